package router

import (
	"maps"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// A refusal by a replica costs several times as much as one before the command is compiled, and more if the
// replica is at another node. So while a partition refuses a node's commands, each needs a credit, which its
// reply returns. A replica that does not answer therefore gets no further commands. See journal/design/credit-throttle.md.
const (
	// minCreditCount keeps a node with few commands from being throttled.
	minCreditCount = 100
	// A refusal removes its credit, and any other reply adds creditsPerReply. That is the steady-state
	// ratio of refused to accepted commands, and keeps the replica busy.
	creditsPerReply = 0.125
	// SheddingDuration is how long a throttle, and a partition's short queue, outlast the overload.
	SheddingDuration = 500 * time.Millisecond
)

// throttle is the state of a partition that has refused this node's commands lately.
type throttle struct {
	creditCount float64
	// usedCount is the sum of sessionCounts, which has the unanswered commands of each session that has any.
	usedCount     int
	sessionCounts map[uint64]int
	// lastRefusalTime and lastAcceptanceTime are those of the replica's replies.
	lastRefusalTime, lastAcceptanceTime time.Duration
}

// ShouldRefuse reports whether the caller should answer a read or write of session on slot with ReplyOverloaded,
// instead of submitting it.
func (r *Router) ShouldRefuse(session uint64, slot uint16) bool {
	if !r.hasThrottles.Load() {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.shouldRefuse(session, slot)
}

// shouldRefuse lets the sessions below half of an equal share overdraw the credits, up to twice their number.
// A pipeline that preceded the throttle can hold more than that, so a session's only command counts against the sessions instead.
func (c *core) shouldRefuse(session uint64, slot uint16) bool {
	t := c.throttles[c.owners[slot].Owner]
	if t == nil {
		return false
	}
	creditCount := int(t.creditCount)
	hasCredit := t.usedCount < creditCount || t.usedCount < 2*creditCount && 2*t.sessionCounts[session]*len(t.sessionCounts) < creditCount ||
		t.sessionCounts[session] == 0 && len(t.sessionCounts) < creditCount
	return !hasCredit
}

func (r *request) needsCredit() bool {
	return r.requester.link == nil && !r.requester.isAddressed && r.operation.Kind != command.KindStaleRead
}

// wasLateAtSubmission reports whether even an idle replica could refuse r for its deadline. That says nothing about the load.
func (r *request) wasLateAtSubmission() bool { return r.isLateForDispatch(r.dispatchTime) }

func (r *request) isLateForDispatch(dispatchTime time.Duration) bool {
	const maxHopCount = 3
	forwardingTime := maxHopCount * tickInterval
	if l := r.flow.route.link; l != nil {
		forwardingTime += l.roundTrip
	}
	return dispatchTime+forwardingTime >= r.deadline-MinExecutionTime
}

// findThrottle returns nil unless r uses a credit.
func (c *core) findThrottle(r *request) *throttle {
	if len(c.throttles) == 0 || !r.needsCredit() {
		return nil
	}
	return c.throttles[r.operation.Partition]
}

func (c *core) takeCredit(r *request) {
	if t := c.findThrottle(r); t != nil {
		r.wasThrottled = true
		t.usedCount++
		t.sessionCounts[r.flow.key.session.Number]++
	}
}

func (c *core) returnCredit(r *request) {
	if t := c.findThrottle(r); t != nil {
		session := r.flow.key.session.Number
		t.usedCount--
		if t.sessionCounts[session]--; t.sessionCounts[session] == 0 {
			delete(t.sessionCounts, session)
		}
	}
}

// adjustCredits takes a replica's reply to r. The credits double in each round trip once the refusals have stopped.
func (c *core) adjustCredits(r *request, reply Reply) {
	t := c.findThrottle(r)
	if t != nil && reply.Outcome == replica.OutcomeExecuted {
		t.lastAcceptanceTime = c.now
	}
	switch {
	case reply.Outcome == replica.OutcomeOverloaded && r.wasLateAtSubmission():
	case reply.Outcome == replica.OutcomeOverloaded && r.needsCredit():
		if t == nil {
			t = c.startThrottle(r.operation.Partition)
		}
		t.creditCount, t.lastRefusalTime = max(t.creditCount-1, minCreditCount), c.now
	case t == nil || 2*t.usedCount < int(t.creditCount):
	case c.now-t.lastRefusalTime > SheddingDuration/2:
		t.creditCount++
	default:
		t.creditCount += creditsPerReply
	}
}

func (c *core) startThrottle(partition placement.PartitionID) *throttle {
	t := &throttle{sessionCounts: map[uint64]int{}}
	c.throttles[partition] = t
	for _, f := range c.flows {
		for r := f.first; r != nil && f.key.partition == partition; r = r.next {
			if r.state != stateAnswered {
				c.takeCredit(r)
			}
		}
	}
	t.creditCount = (1 + creditsPerReply) * float64(t.usedCount)
	return t
}

// expireThrottles removes a throttle SheddingDuration after the last refusal, unless its credits are used up and the
// replica has executed none of its commands for a tick. That replica may be too slow even to refuse.
func (c *core) expireThrottles() {
	maps.DeleteFunc(c.throttles, func(_ placement.PartitionID, t *throttle) bool {
		isReplicaSilent := t.usedCount >= int(t.creditCount) && c.now-t.lastAcceptanceTime > tickInterval
		return c.now-t.lastRefusalTime >= SheddingDuration && !isReplicaSilent
	})
}
