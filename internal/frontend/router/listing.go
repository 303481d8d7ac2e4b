package router

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
)

// A listing of all slots reads a cut, which takes three calls to a replica of each partition. Across the wide area those would
// exceed its deadline. So it travels undivided to a site that serves the partition that this site lacks, and takes the cut there.

// SubmitListing answers an operation for which ListsAllSlots holds, by Options.ReadListing of this node or another.
func (r *Router) SubmitListing(connection *Connection, operation command.Operation, done func(reply []byte)) {
	c := r.lockCore()
	interrupted := slices.DeleteFunc(c.listInterruptedPartitions(), func(id placement.PartitionID) bool { return !c.placement.HasPartition(id) })
	if r.unlockCore(); len(interrupted) > 0 {
		r.SubmitTo(interrupted[0], connection.Session, operation, done)
	} else {
		r.readListing(operation, done)
	}
}

// needsCut reports whether parts, from command.SplitRead, divide a listing of all slots that must read a cut instead.
// Such a listing was submitted before this node knew that there are several partitions.
func needsCut(operation *command.Operation, parts []command.Operation) bool {
	slotCount := 0
	for index := range parts {
		slotCount += parts[index].Claims.CountSlots()
	}
	return len(parts) > 1 && slotCount == slotmap.SlotCount && operation.ListsAllSlots()
}

// startUndividedListing sends t to a node that serves the partition of part, which takes the cut.
func (c *core) startUndividedListing(session operation.Session, t *task, part *command.Operation) {
	if c.isOwnerKnown(part) {
		t.operation.Partition, t.operation.Claims = part.Partition, nil
		c.startRequest(session, t)
	} else {
		c.holdTask(session, t)
	}
}

// submitToLocal passes an undivided listing, which claims no slots, to readListing instead of the replica.
func (r *Router) submitToLocal(s *submission) {
	if s.operation.Kind == command.KindPartitionRead && len(s.operation.Claims) == 0 {
		done := s.done
		r.readListing(s.operation, func(reply []byte) { done(operation.NewExecutedReply(reply)) })
	} else {
		s.local.Submit(s.session, s.operation, s.done)
	}
}
