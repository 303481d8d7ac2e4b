package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
)

// This file finds the position through which this partition needs no input, and proposes the garbage collection of its own (rule X10).

func selectEarlier(a, b order.Position) order.Position {
	if b.IsBefore(a) {
		return b
	}
	return a
}

// limitBySuspension returns the lower of position and the position before firstSuspended, unless that is zero.
func limitBySuspension(position, firstSuspended order.Position) order.Position {
	if firstSuspended.Epoch == 0 {
		return position
	}
	return selectEarlier(position, order.Position{Epoch: firstSuspended.Epoch, Timestamp: firstSuspended.Timestamp - 1})
}

// getMajorityCompletePosition returns the position through which a majority's durable stores have every result. It is
// below each suspended proposal of a store that may become the source of a snapshot.
func (r *Replica) getMajorityCompletePosition() order.Position {
	complete := []order.Position{limitBySuspension(r.positions.durable, r.transactions.suspension.FindFirstSuspended(r.positions.durable))}
	limit := complete[0]
	for site := range r.getOtherSites().All() {
		h := &r.peers[site].header
		if complete = append(complete, limitBySuspension(h.durable, h.firstSuspended)); !h.stable.IsBefore(r.positions.truncationPosition) {
			limit = limitBySuspension(limit, h.firstSuspended)
		}
	}
	slices.SortFunc(complete, order.Position.Compare)
	return selectEarlier(complete[len(complete)-r.getMajority()], limit)
}

// getFloor returns the position through which this partition needs no input. It spares a replica that can catch up from the log a snapshot.
func (r *Replica) getFloor() order.Position {
	return selectEarlier(r.getMajorityCompletePosition(), r.positions.truncationPosition)
}

// NeedsPartner reports whether a replica may still ask partition about a piece that this one holds or is about to issue (rule X16).
func (r *Replica) NeedsPartner(partition slotmap.PartitionID) bool {
	for _, q := range r.requests.timeouts {
		if !q.isAnswered && q.Transaction != nil && slices.Contains(q.Transaction.Partitions, partition) {
			return true
		}
	}
	complete := r.getMajorityCompletePosition()
	return complete.IsBefore(r.transactions.exchange.GetLastPosition(partition)) || genesis.IsBefore(r.positions.restored) && complete.IsBefore(r.positions.restored)
}

// Collector finds the input rows that can be deleted. The driver alternates between CollectInputs, on the loop, and its ScanInputs.
type Collector = transaction.GarbageCollector

// CollectInputs proposes the garbage collections of the last scan, and asks for the floors that the next one needs. It reports whether
// there may be anything to scan. isRetired reports whether a partition has left the cluster.
func (r *Replica) CollectInputs(now Clock, c *Collector, isRetired func(slotmap.PartitionID) bool) (shouldScan bool) {
	for _, built := range c.TakeProposals() {
		r.Submit(now, Request{Keys: built.Keys, Payload: built.Payload, IsBackground: true, isCollection: true, Done: func(Result) {}})
	}
	r.transactions.exchange.RequestFloors(c, isRetired)
	return r.transactions.isUsed
}
