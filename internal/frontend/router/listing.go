package router

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
)

// A listing of all slots reads a cut, which takes three calls to a replica of each partition. Across the wide area those would
// exceed its deadline. So it travels undivided to a site that serves the partition that this site lacks, and takes the cut there.

// SubmitListing answers an operation for which ListsAllSlots holds, by Options.ReadListing of this node or another.
// It needs cluster version 2.
func (r *Router) SubmitListing(connection *Connection, operation command.Operation, done func(reply []byte)) {
	c := r.lockCore()
	interrupted := slices.DeleteFunc(c.listInterruptedPartitions(), func(id placement.PartitionID) bool { return !c.placement.HasPartition(id) })
	if r.unlockCore(); len(interrupted) > 0 {
		r.SubmitTo(interrupted[0], connection.Session, operation, done)
	} else {
		r.readListing(operation, done)
	}
}

// submitToLocal passes an undivided listing, which claims no slots, to readListing instead of the replica.
func (r *Router) submitToLocal(s *submission) {
	if s.operation.Kind == command.KindPartitionRead && len(s.operation.Claims) == 0 {
		done := s.done
		r.readListing(s.operation, func(reply []byte) { done(NewExecutedReply(reply)) })
	} else {
		s.local.Submit(s.session, s.operation, s.done)
	}
}
