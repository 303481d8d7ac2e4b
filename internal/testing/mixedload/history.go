package mixedload

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// maxReportedCount bounds the violations in the error of one check.
const maxReportedCount = 4

// History is what the clients of a load observed.
type History struct {
	operations []*operation
	// attempts is in the order of sending, and has no RESOLVE.
	attempts      []*attempt
	subscriptions []*subscription
	// queuedJobs and takenJobs count the members of the two lists at the end.
	queuedJobs, takenJobs map[string]int
}

type violationList []error

func (v *violationList) addViolation(format string, arguments ...any) {
	*v = append(*v, fmt.Errorf(format, arguments...))
}

func (v violationList) joinViolations() error {
	if len(v) == 0 {
		return nil
	}
	return fmt.Errorf("%d violations, first:\n%w", len(v), errors.Join(v[:min(len(v), maxReportedCount)]...))
}

// outcome is what all replies say about an operation.
type outcome struct {
	// reply is the final one, or nil.
	reply *resp.Value
	// isIndeterminate means that no reply says whether it took effect.
	isIndeterminate bool
}

func (o outcome) isCommitted() bool { return o.reply != nil && o.reply.Type != resp.TypeError }

// listFinalReplies returns the replies of the attempts and the recorded ones of RESOLVE, and whether RESOLVE replied with aborted.
func (o *operation) listFinalReplies() (replies []*resp.Value, isAborted bool) {
	for _, a := range o.attempts {
		if a.isFinal() {
			replies = append(replies, a.reply)
		}
	}
	for _, a := range o.resolutions {
		switch {
		case !a.isFinal():
		case len(a.reply.Elements) == 2:
			replies = append(replies, &a.reply.Elements[1])
		case len(a.reply.Elements) == 1 && string(a.reply.Elements[0].Text) == "aborted":
			isAborted = true
		default:
			replies = append(replies, a.reply) // It equals no right reply.
		}
	}
	return replies, isAborted
}

func (o *operation) getOutcome() outcome {
	replies, isAborted := o.listFinalReplies()
	if len(replies) > 0 {
		return outcome{reply: replies[0]}
	}
	return outcome{isIndeterminate: !isAborted && slices.ContainsFunc(o.attempts, (*attempt).isIndeterminate)}
}

func (o *operation) listUnrefusedAttempts() []*attempt {
	return slices.DeleteFunc(slices.Clone(o.attempts), (*attempt).isRefused)
}

// CheckReplies checks each operation by itself: its errors are documented ones, all repeats and RESOLVEs of its token agree,
// a refused attempt is not recorded, and a read of the shows has each refund exactly once.
func (h *History) CheckReplies() error {
	var violations violationList
	for _, o := range h.operations {
		if err := o.checkReplies(); err != nil {
			violations.addViolation("%w: %v", err, o)
		}
	}
	return violations.joinViolations()
}

func (o *operation) checkReplies() error {
	replies, isAborted := o.listFinalReplies()
	switch result := o.getOutcome(); {
	case slices.ContainsFunc(replies, func(reply *resp.Value) bool { return formatReply(*reply) != formatReply(*replies[0]) }):
		return errors.New("the replies to one token differ")
	case isAborted && result.isCommitted():
		return errors.New("an aborted token has committed")
	case !isAborted && slices.ContainsFunc(o.attempts, func(a *attempt) bool { return a.hasError("ABORTED") }):
		return errors.New("no RESOLVE has aborted the token")
	case result.isIndeterminate && o.token != "":
		return errors.New("RESOLVE has not settled the token")
	case result.reply == nil:
		return nil
	case len(o.listUnrefusedAttempts()) == 0:
		return errors.New("a refused write has taken effect")
	case !result.isCommitted() && !isError(*result.reply, o.allowedErrors...):
		return errors.New("the error is unexpected")
	case result.isCommitted() && o.checkResults != nil:
		return o.checkResults(result.reply.Elements)
	default:
		return nil
	}
}

// CheckService checks that every attempt which was sent from start on, and ended before end, has a final reply.
func (h *History) CheckService(start, end time.Duration) error {
	var violations violationList
	attemptCount := 0
	for _, a := range h.attempts {
		if a.start < start || a.end >= end {
			continue
		}
		if attemptCount++; !a.isFinal() && !a.hasError("ABORTED") {
			violations.addViolation("no final reply after %v: %v", start, a.operation)
		}
	}
	if attemptCount == 0 {
		violations.addViolation("no attempt lies between %v and %v", start, end)
	}
	return violations.joinViolations()
}

// CheckReplyTimes checks that every attempt ends within limit, beyond the timeout of a blocking command. It omits the nodes at stalledAddresses.
func (h *History) CheckReplyTimes(limit time.Duration, stalledAddresses []string) error {
	var violations violationList
	for _, a := range h.attempts {
		if a.end-a.start > limit+a.operation.blockDuration && !slices.Contains(stalledAddresses, a.address) {
			violations.addViolation("no reply within %v: %v", limit, a.operation)
		}
	}
	return violations.joinViolations()
}

// FormatSummary counts the attempts by their results.
func (h *History) FormatSummary() string {
	counts := map[string]int{}
	for _, a := range h.attempts {
		switch {
		case a.reply == nil:
			counts["no reply"]++
		case a.reply.Type == resp.TypeError:
			counts[strings.Fields(string(a.reply.Text))[0]]++
		default:
			counts["success"]++
		}
	}
	summary := fmt.Sprintf("%d operations, %d subscriptions, %d jobs taken", len(h.operations), len(h.subscriptions), len(h.takenJobs))
	for _, result := range slices.Sorted(maps.Keys(counts)) {
		summary += fmt.Sprintf(", %d %s", counts[result], result)
	}
	return summary
}
