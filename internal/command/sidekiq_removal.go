package command

import (
	"bytes"
	"errors"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Sidekiq moves one job by removing all jobs of its due time in one transaction, and adding the others again in a second.
// A refusal of the second would lose them, so the first is refused instead. See journal/bugs/library-scripts-exceed-limits.md.

// Results depend on these constants, so they are part of the log's format.
const (
	// maxReinsertionWorkBytes leaves a margin for the writes and the sweep between the two transactions.
	maxReinsertionWorkBytes = maxCopiedBytes * 7 / 8
	// reinsertionOverheadBytes is at least what each ZADD counts toward MaxRequestBytes beside its arguments.
	reinsertionOverheadBytes = 32
)

// isSidekiqJob reports whether member has the three fields of every job. It is part of the log's format too.
func isSidekiqJob(member []byte) bool {
	return bytes.Contains(member, []byte(`"jid":`)) && bytes.Contains(member, []byte(`"class":`)) && bytes.Contains(member, []byte(`"args":`))
}

var errIrreversibleRemoval = registry.MarkLimit(errors.New(
	"ERR transaction removes more Sidekiq jobs of one score than one transaction can add again; it had no effect. Remove the job with ZREM, as its delete method does"))

// isScoreRemoval reports whether the program only reads and then removes the members of one score.
func (p *program) isScoreRemoval() bool {
	if len(p.instructions) != 2 || p.instructions[0].Invocation == nil || p.instructions[1].Invocation == nil {
		return false
	}
	read, removal := p.instructions[0].Invocation, p.instructions[1].Invocation
	return removal.Spec.Name == "zremrangebyscore" && bytes.Equal(removal.Arguments[2], removal.Arguments[3]) &&
		(read.Spec.Name == "zrangebyscore" || read.Spec.Name == "zrange") && slices.EqualFunc(read.Arguments[1:4], removal.Arguments[1:], bytes.Equal)
}

// evaluateReinsertion reports whether the program may run, and replies if it removes jobs that Sidekiq could not add again.
// It runs both transactions, and discards their modifications.
func (x *executor) evaluateReinsertion() bool {
	if !x.program.isScoreRemoval() || x.GetClusterVersion() < 2 {
		return true
	}
	outerReply := x.reply
	x.reply, x.copiedBytes = registry.Reply{}, 0
	x.runInstruction(&x.program.instructions[0])
	jobs := parseSidekiqJobs(&x.reply)
	x.reply = registry.Reply{IsDiscarding: true}
	isWithinLimits := len(jobs) < 2 || x.simulateReinsertion(jobs)
	x.reply = outerReply
	x.discardEntries()
	if x.loadKeys(); !isWithinLimits {
		x.reply.WriteError(errIrreversibleRemoval)
	}
	return isWithinLimits
}

// parseSidekiqJobs returns the members in reply, or nil unless all are jobs of Sidekiq.
func parseSidekiqJobs(reply *registry.Reply) (jobs [][]byte) {
	header, rest, err := resp.CutToken(reply.Buffer)
	if err != nil || reply.IsOversized() {
		return nil
	}
	for range header.ElementCount {
		var member resp.Token
		if member, rest, err = resp.CutToken(rest); err != nil || !isSidekiqJob(member.Text) {
			return nil
		}
		jobs = append(jobs, member.Text)
	}
	return jobs
}

// simulateReinsertion runs the program's removal, and reports whether one transaction can then have a ZADD for each of jobs.
func (x *executor) simulateReinsertion(jobs [][]byte) (isWithinLimits bool) {
	removal := &x.program.instructions[1]
	x.runInstruction(removal)
	state := x.state
	defer func() { x.state = state }()
	x.state, x.collections.pages, x.copiedBytes = pageOverlay{state, x.collections.pages}, pageBuffer{}, 0
	spec, key, score := x.lookupCommand([]byte("zadd")), removal.Invocation.Arguments[1], removal.Invocation.Arguments[2]
	requestBytes := 0
	for _, job := range jobs {
		arguments := [][]byte{[]byte(spec.Name), key, score, job}
		addition, _ := parseInvocation(spec, arguments) // It fails only without a key.
		x.runInstruction(&addition)
		if requestBytes += countBytes(arguments) + reinsertionOverheadBytes; requestBytes > MaxRequestBytes || x.copiedBytes > maxReinsertionWorkBytes {
			return false
		}
	}
	return true
}

// pageOverlay returns uncommitted pages as stored ones, so that they are charged as in a later transaction.
type pageOverlay struct {
	State
	pages pageBuffer
}

func (o pageOverlay) Get(storageKey []byte) ([]byte, bool) {
	if len(storageKey) == len(rowformat.PageKey{}) {
		if write := o.pages.writesByKey[rowformat.PageKey(storageKey)]; write != nil {
			return write.data, len(write.data) > 0
		}
	}
	return o.State.Get(storageKey)
}
