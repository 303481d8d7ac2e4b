package router

import (
	"bytes"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/command"
)

// A refusal by a replica costs several times as much as one before the command is compiled, and more if the
// replica is at another node. So while a partition refuses a node's commands, that node passes on only a share
// of them, and spares the connections that send few. See journal/admission.md.
const (
	// exemptCommandCount commands of each tick always pass, so a node with few commands is not throttled.
	exemptCommandCount = 100
	// passedPerAccepted is the steady-state ratio of passed to accepted commands. The excess keeps the replica busy.
	passedPerAccepted = 1.25
	// These bound the factor on the share in one tick. Replies from another site are up to two ticks late.
	minShareFactor, maxShareFactor = 0.7, 2.0
	// From minPassedShare a throttle opens before the replica stops shedding, which would lengthen its queue again.
	minPassedShare = 1.0 / 16
	// A session is protected up to this share of an equal quota. Equal quotas would refuse mostly reads, which are cheap.
	protectedShare = 0.5
)

// throttle is the state of a partition that has refused this node's commands lately.
type throttle struct {
	passedShare float64
	// protectedCount commands of each session pass in a tick, even if that exceeds passedShare.
	protectedCount float64
	// credit accumulates the sessions' shares, and pays 1 for each command that passes.
	credit float64
	// The counts are those of the current tick.
	commandCount, replyCount, refusalCount int
	// These count the commands of each session.
	sessionCounts, previousSessionCounts map[uint64]int
}

// newThrottle returns the throttle for one tick. The quota is the limit for each session that would have passed passedShare
// of the previous tick's commands, or exemptCommandCount if that tick had no more than that.
func newThrottle(passedShare float64, previousSessionCounts map[uint64]int) *throttle {
	counts, totalCount := slices.Sorted(maps.Values(previousSessionCounts)), 0
	for _, count := range counts {
		totalCount += count
	}
	remainder := max(passedShare*float64(totalCount), exemptCommandCount)
	quota := remainder
	for index, count := range counts {
		if equalPart := remainder / float64(len(counts)-index); float64(count) > equalPart {
			quota = equalPart
			break
		}
		remainder -= float64(count)
	}
	return &throttle{passedShare: passedShare, protectedCount: protectedShare * quota, previousSessionCounts: previousSessionCounts, sessionCounts: map[uint64]int{}}
}

// ShouldRefuse reports whether the caller should answer a read or write of session on slot with ReplyOverloaded,
// instead of submitting it. Each call counts as one command.
func (r *Router) ShouldRefuse(session uint64, slot uint16) bool {
	if !r.hasThrottles.Load() {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.shouldRefuse(session, slot)
}

func (c *core) shouldRefuse(session uint64, slot uint16) bool {
	t := c.throttles[c.owners[slot].Owner]
	if t == nil {
		return false
	}
	t.sessionCounts[session]++
	if t.commandCount++; t.commandCount <= exemptCommandCount {
		return false
	}
	offeredCount := max(t.sessionCounts[session], t.previousSessionCounts[session])
	if t.credit += min(max(t.passedShare, t.protectedCount/float64(offeredCount)), 1); t.credit < 1 {
		return true
	}
	t.credit--
	return false
}

// countReply records a replica's reply to a command of this node's clients.
func (c *core) countReply(r *request, reply []byte) {
	if r.requester.link != nil || r.requester.isAddressed || r.operation.Kind == command.KindStaleRead {
		return
	}
	t, isRefusal := c.throttles[r.operation.Partition], bytes.Equal(reply, ReplyOverloaded)
	if t == nil && isRefusal {
		t = newThrottle(1, nil)
		c.throttles[r.operation.Partition] = t
	}
	if t != nil {
		t.replyCount++
		if isRefusal {
			t.refusalCount++
		}
	}
}

// adjustThrottles runs once each tick. It deletes a throttle that passes every command and saw no refusal.
func (c *core) adjustThrottles() {
	for partition, t := range c.throttles {
		factor := maxShareFactor
		if t.refusalCount > 0 {
			factor = max(passedPerAccepted*(1-float64(t.refusalCount)/float64(t.replyCount)), minShareFactor)
		} else if t.passedShare == 1 {
			delete(c.throttles, partition)
		}
		*t = *newThrottle(min(max(t.passedShare*factor, minPassedShare), 1), t.sessionCounts)
	}
}
