package router

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
)

// A replica that stops serving returns the requests of which no proposal can take effect. The node that they started at
// waits until nothing else of their flow is outstanding, and then sends them to a replica that serves; see requeueRequests.

func (c *core) receiveReturnedRequest(r *request, reply operation.Reply) {
	r.flow.removeFromRoute(r)
	r.state, r.returnReason = stateReturned, reply.Reason
	r.flow.returnedCount++
	if r.flow.overloadEnd = 0; reply.Reason == operation.ReasonOverloaded {
		r.flow.overloadEnd = c.now + operation.RequestTimeout - operation.MinExecutionTime
	}
	if r.transaction != nil {
		if r.flow.partnerDelayEnd = 0; c.isServedAtOwnSite(r) {
			r.flow.partnerDelayEnd = c.now + operation.RequestTimeout - operation.MinExecutionTime
		}
	}
	c.advanceFlow(r.flow)
}

// isDelayedByPartner reports whether r may have waited for a partner that was slow to offer, as after a failover with a backlog (rule X1),
// or that returned requests as overloaded. If r is then too late to start, it gets ReplyOverloaded, since no partition has lacked a majority.
func (c *core) isDelayedByPartner(r *request) bool {
	return r.flow.partnerDelayEnd != 0 && r.submitTime < r.flow.partnerDelayEnd && c.isServedAtOwnSite(r) || r.transaction.followsOverload()
}

// isServedAtOwnSite reports whether this site serves the partition of r, and each participant if r is a piece.
func (c *core) isServedAtOwnSite(r *request) bool {
	if r.transaction != nil {
		return !slices.ContainsFunc(r.operation.Participation.Partitions, c.isUnservedHere)
	}
	return !c.isUnservedHere(r.flow.key.partition)
}

// recordDrain notes that f may be waiting for the replies of a loaded replica. Through transactions, any flow can wait for that one.
func (c *core) recordDrain(f *flow) {
	if f.outstandingCount > 0 && f.route.canRun(f.key.partition) && f.route.getDelay(f.key.partition) > 0 {
		c.drainTime = c.now
	}
}

// canRunAtSomeSite reports whether the partition of r, and each participant if r is a piece, has a replica with a majority.
func (c *core) canRunAtSomeSite(r *request) bool {
	lacksReplica := func(partition placement.PartitionID) bool {
		return !c.getOwnSiteRoute(partition).canRun(partition) && !c.hasFallbackRoute(partition)
	}
	if r.transaction != nil {
		return !slices.ContainsFunc(r.operation.Participation.Partitions, lacksReplica)
	}
	return !lacksReplica(r.flow.key.partition)
}

// unblockStaleReads refuses the returned requests ahead of a stale read that is about to expire, since that needs no serving replica.
func (c *core) unblockStaleReads(f *flow) {
	const margin = 4 * tickInterval // covers the period of this check, and the earlier deadline of each hop
	earlier := f.first
	for r := f.firstWaiting; r != nil; r = r.next {
		if r.state != stateWaiting || r.operation.Kind != command.KindStaleRead || c.now+margin < r.deadline-operation.MinExecutionTime {
			continue
		}
		for ; earlier != r; earlier = earlier.next {
			if earlier.state == stateReturned || earlier.state == stateWaiting && earlier.wasReturned() {
				c.answerRequest(earlier, c.getReturnRefusal(earlier))
			}
		}
	}
}

func (r *request) followsOverload() bool { return r.submitTime < r.flow.overloadEnd }

// followsOverload reports whether any piece of t does, since all pieces wait for each one's flow. t may be nil.
func (t *transaction) followsOverload() bool {
	return t != nil && slices.ContainsFunc(t.pieces, func(r *request) bool { return r != nil && r.followsOverload() })
}

func (r *request) wasReturned() bool { return r.returnReason != operation.NotRefused }

// getReturnRefusal returns the reply to a returned request that cannot run elsewhere.
func (c *core) getReturnRefusal(r *request) operation.Reply {
	if r.returnReason == operation.ReasonNoQuorum {
		return c.getNoRouteRefusal(r)
	}
	refusal := r.returnReason.GetReply()
	refusal.Outcome = replica.OutcomeNoQuorum // OutcomeOverloaded would say that the replica has shed it.
	return refusal
}
