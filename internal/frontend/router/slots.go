package router

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/slab"
)

// claimSlabLength is the number of single claims in one allocation.
const claimSlabLength = 64

// For replicaStartTimeout, a new router assumes that a reachable replica which has not served yet is about to. Clients
// keep their topology, so those that connect while a site starts would otherwise all stay at one node.
const replicaStartTimeout = time.Minute

// slotRouting is the part of a core that maps slots to partitions.
type slotRouting struct {
	table      slotmap.Table
	claims     slab.Allocator[slotmap.Run]
	holds      map[operation.Session]*hold
	taskCount  uint64
	affinities map[operation.Session]*affinity
	// spanningReads has the latest unfinished read of each session and key.
	spanningReads   map[operation.Session]map[order.KeyHash]*spanningRead
	slotReadIndexes map[operation.Session]slotReadIndex
	// isInterrupted has the last known state of each partition's replica at this site, and hasServed those that were seen serving.
	isInterrupted, hasServed map[slotmap.PartitionID]bool
}

// findClaim returns the run of slot alone. The table is short, so a search is faster than the cache miss of an array by slot.
func (s *slotRouting) findClaim(slot uint16) slotmap.Run {
	claim := s.table.FindRun(slot)
	claim.First, claim.Last = slot, slot
	return claim
}

// LearnSlots merges table into the router's hints, and returns them.
func (r *Router) LearnSlots(table slotmap.Table) slotmap.Table {
	c := r.lockCore()
	defer r.unlockCore()
	if c.mergeTable(table) {
		c.advanceHolds()
	}
	return c.table
}

// GetSlotTable returns the router's hints. A slot that is missing has no known owner yet.
func (r *Router) GetSlotTable() slotmap.Table { return r.LearnSlots(nil) }

// ListInterruptedPartitions returns the partitions whose replica at this site does not serve. Behind a link that is
// opened on demand, it reports the state at the link's last use, and keeps the link in use until the replica serves again.
func (r *Router) ListInterruptedPartitions() []slotmap.PartitionID {
	defer r.unlockCore()
	return r.lockCore().listInterruptedPartitions()
}

func (c *core) listInterruptedPartitions() (interrupted []slotmap.PartitionID) {
	for index, ownSite := range c.ownSiteRoutes {
		id := slotmap.PartitionID(index)
		switch l := ownSite.link; {
		case l != nil && (!c.isInUse(l) || c.isOpening(l)):
		case ownSite.isServing(id) && (ownSite.local == nil || !c.isWithdrawn):
			c.isInterrupted[id], c.hasServed[id] = false, true
		default:
			c.isInterrupted[id] = c.hasServed[id] || c.now >= replicaStartTimeout || l != nil && !l.isReachable && c.now >= startupGrace
		}
		if c.isInterrupted[id] {
			interrupted = append(interrupted, id)
			c.useLink(ownSite.link)
		}
	}
	return interrupted
}

// ListUnreachablePartitions returns those of ListInterruptedPartitions whose node at this site is unreachable.
func (r *Router) ListUnreachablePartitions() []slotmap.PartitionID {
	defer r.unlockCore()
	c := r.lockCore()
	return slices.DeleteFunc(c.listInterruptedPartitions(), func(id slotmap.PartitionID) bool {
		l := c.ownSiteRoutes[id].link
		return l == nil || l.isReachable
	})
}

// ProbeSite opens the links to the other nodes of this site, so that ListInterruptedPartitions learns of their failures.
// isPending holds until each link has opened or failed, which takes at most openTimeout.
func (r *Router) ProbeSite() (isPending bool) {
	defer r.unlockCore()
	return r.lockCore().probeSite()
}

func (c *core) probeSite() (isPending bool) {
	for _, ownSite := range c.ownSiteRoutes {
		c.useLink(ownSite.link)
		isPending = isPending || c.isOpening(ownSite.link)
	}
	return isPending
}

// mergeTable reports whether table had a newer hint.
func (c *core) mergeTable(table slotmap.Table) bool {
	if c.table.Includes(table) {
		return false
	}
	c.table = c.table.Merge(table)
	for _, f := range c.flows {
		for r := f.first; r != nil && !f.isForwarded; r = r.next {
			if r.state != stateAnswered && c.table.Supersedes(r.operation.Claims) {
				c.awaitRequest(r)
			}
		}
	}
	for _, h := range c.holds {
		if h.spansSlots {
			c.awaitDependentRequests(h)
		}
	}
	return true
}

// routeTask sends a task of this node's client to the owners of its slots.
func (c *core) routeTask(session operation.Session, t *task) {
	if len(c.spanningReads) > 0 && c.orderAfterReads(session, t) {
		return
	}
	switch compiled := &t.operation; {
	case compiled.Watch != 0: // Its watch may be at a former owner.
		c.sendReply(t.requester, operation.ReplyChanged)
	case compiled.IsMultiSlot:
		c.routeMultiSlotTask(session, t)
	case compiled.MaySpanSlots():
		c.routeSplitRead(session, t)
	default:
		c.claimSlot(compiled)
		c.startOrHoldTask(session, t)
	}
}

// claimSlot sets the Claims and the Partition of an operation on one slot.
func (c *core) claimSlot(operation *command.Operation) {
	operation.Claims = c.claims.AllocateSlice(1, claimSlabLength)
	operation.Claims[0] = c.findClaim(operation.Slot)
	operation.Partition = operation.Claims[0].Owner
}

func (c *core) routeSplitRead(session operation.Session, t *task) {
	switch parts, partIndexes, err := command.SplitRead(t.operation, c.table); {
	case err != nil:
		c.sendReply(t.requester, operation.NewExecutedReply(formatMergeError(err)))
	case len(parts) > 1 && t.operation.Kind == command.KindRead:
		c.startSpanningRead(&spanningRead{task: *t, session: session, parts: parts, partIndexes: partIndexes})
	case needsCut(&t.operation, parts):
		c.startUndividedListing(session, t, &parts[0])
	default:
		c.startParts(session, t, parts, partIndexes)
	}
}

// startParts takes the results of command.SplitRead, and answers t with the merged replies of the parts.
// A task with a receiveReply has one part, since routeTaskAgain divides no read.
func (c *core) startParts(session operation.Session, t *task, parts []command.Operation, partIndexes []uint16) {
	for index, done := range newPartCallbacks(len(parts), partIndexes, t.requester.done) {
		part := t.deriveTask(parts[index], t.requester.receiveReply)
		part.requester.done = done
		c.startOrHoldTask(session, part)
	}
}

func (c *core) isOwnerKnown(operation *command.Operation) bool {
	return operation.Claims[0].Version != 0 && c.placement.HasPartition(operation.Partition)
}

func (c *core) startOrHoldTask(session operation.Session, t *task) {
	if c.isOwnerKnown(&t.operation) && (len(c.holds) == 0 || !c.holds[session].conflictsWith(&t.operation)) {
		c.startRequest(session, t)
	} else {
		c.holdTask(session, t)
	}
}

// mergeMovedSlots takes a reply with OutcomeMoved.
func (c *core) mergeMovedSlots(r *request, reply operation.Reply) {
	if !c.table.Supersedes(r.operation.Claims) {
		if table, err := slotmap.DecodeTable(reply.Data); err == nil {
			c.mergeTable(table)
		}
	}
}

// handleMovedReply moves the task of r to its session's hold, or else returns the reply to send instead.
func (c *core) handleMovedReply(r *request, reply operation.Reply) operation.Reply {
	if c.mergeMovedSlots(r, reply); r.hold == nil { // The table was malformed, or did not supersede the claims.
		return operation.ReplyNoQuorum
	}
	r.isMoved = true
	c.holdTask(r.flow.key.session, &r.task)
	return reply
}
