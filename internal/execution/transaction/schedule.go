package transaction

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file delays an agreed attempt until a flush would pass its timestamp. The replica then issues it at exactly that timestamp (rule X3).

// issueTolerance exceeds the range of the timestamps that one flush gives to other proposals.
const issueTolerance = 100 * time.Microsecond

type scheduledAttempt struct {
	dueTime     order.Timestamp
	negotiation *Negotiation
	attempt     AttemptID
	timestamp   order.Timestamp
	isRetry     bool
}

func (t *Negotiator) scheduleIfAgreed(n *Negotiation) {
	if n.state != stateOffered {
		return
	}
	derived, isComplete := n.deriveAgreement()
	if !isComplete {
		return
	}
	lowBits, lead, isFound := t.host.FindStream(derived.IsRetry())
	if !isFound {
		return
	}
	t.recordOfferDelay(t.host.GetMonotonic(), t.host.GetTimestamp().Sub(derived.lastOfferTime))
	derived.Timestamp += lowBits
	n.state, n.agreement = stateScheduled, derived
	t.scheduleAttempt(scheduledAttempt{derived.Timestamp.Add(-lead - derived.RetryLead), n, derived.Attempt, derived.Timestamp, derived.IsRetry()})
}

// scheduleAttempt keeps the attempts of the retry lane in the order of their timestamps, although their leads differ.
// One with a long lead would otherwise be issued first, and make the others late in every round.
func (t *Negotiator) scheduleAttempt(added scheduledAttempt) {
	for index := 0; added.isRetry && index < len(t.scheduled); index++ {
		switch other := &t.scheduled[index]; {
		case !other.isRetry:
		case other.timestamp > added.timestamp:
			added.dueTime = min(added.dueTime, other.dueTime)
		default:
			other.dueTime = min(other.dueTime, added.dueTime)
		}
	}
	if added.isRetry {
		slices.SortStableFunc(t.scheduled, compareScheduledAttempts)
	}
	index := sort.Search(len(t.scheduled), func(index int) bool { return compareScheduledAttempts(t.scheduled[index], added) > 0 })
	t.scheduled = slices.Insert(t.scheduled, index, added)
}

func compareScheduledAttempts(a, b scheduledAttempt) int {
	return cmp.Or(cmp.Compare(a.dueTime, b.dueTime), cmp.Compare(a.timestamp, b.timestamp))
}

// FindFirstDueTime returns the time at which AssignDueAttempts next has work.
func (t *Negotiator) FindFirstDueTime() (dueTime order.Timestamp, isFound bool) {
	if len(t.scheduled) == 0 {
		return 0, false
	}
	return t.scheduled[0].dueTime, true
}

// AssignDueAttempts passes each attempt that is due at now to assign, and starts another round if that returns false.
// It reports whether any was due.
func (t *Negotiator) AssignDueAttempts(now order.Timestamp, assign func(*Negotiation) bool) bool {
	dueCount := 0
	for ; dueCount < len(t.scheduled) && t.scheduled[dueCount].dueTime <= now.Add(issueTolerance); dueCount++ {
		switch n := t.scheduled[dueCount].negotiation; {
		case !n.isIn(stateScheduled) || n.agreement.Attempt != t.scheduled[dueCount].attempt:
		case assign(n):
			n.state = stateAssigned
		default:
			t.startRound(n)
		}
	}
	t.scheduled = slices.Delete(t.scheduled, 0, dueCount)
	return dueCount > 0
}
