package replica

import "github.com/vurelia/onetrip/internal/consensus/order"

// genesis is the stable position of an empty store.
var genesis = order.Position{Epoch: 1}

// positions has the replica's progress in the execution order.
//
// Invariants:
//  1. restored <= durable <= checkpointed <= stable <= frontier.
//  2. Only resetToCheckpoint lowers a position, and only the frontier.
type positions struct {
	frontier           order.Position // every proposal at or below it is held or aborted
	stable             order.Position // every proposal at or below it is executed, aborted or suspended
	checkpointed       order.Position // of the last checkpoint
	durable            order.Position // of the last checkpoint that survives a power loss
	restored           order.Position // of the checkpoint that the state machine started from
	truncationPosition order.Position // the log at or below it is discarded
	// needsSnapshot is set while a pending piece lacks an input that no longer exists (rule X11).
	needsSnapshot bool
}

// raisePosition sets field, which is one of p, to position unless that is lower.
func (p *positions) raisePosition(field *order.Position, position order.Position) (isRaised bool) {
	if !field.IsBefore(position) {
		return false
	}
	*field = position
	if p.frontier.IsBefore(p.stable) || p.stable.IsBefore(p.checkpointed) || p.checkpointed.IsBefore(p.durable) {
		failInvariant("positions %+v violate durable <= checkpointed <= stable <= frontier", *p)
	}
	return true
}

func (p *positions) raiseFrontier(position order.Position) { p.raisePosition(&p.frontier, position) }

func (p *positions) raiseStable(position order.Position) (isRaised bool) {
	return p.raisePosition(&p.stable, position)
}

func (p *positions) raiseCheckpointed() (isRaised bool) {
	return p.raisePosition(&p.checkpointed, p.stable)
}

func (p *positions) raiseDurable(position order.Position) { p.raisePosition(&p.durable, position) }

func (p *positions) raiseTruncationPosition(position order.Position) {
	p.raisePosition(&p.truncationPosition, position)
}

func (p *positions) resetToCheckpoint(position order.Position) {
	if position.IsBefore(p.stable) {
		failInvariant("the restored checkpoint %v is below the stable position %v", position, p.stable)
	}
	p.frontier, p.stable, p.checkpointed, p.durable, p.restored = position, position, position, position, position
}

// canExecute is false while the log lacks proposals above the stable position, which only a snapshot replaces.
func (p *positions) canExecute() bool {
	return !p.stable.IsBefore(p.truncationPosition) && !p.needsSnapshot
}

// isFinished reports whether every proposal of e is executed or aborted here.
func (p *positions) isFinished(e *epoch) bool { return !p.stable.IsBefore(e.getEnd()) }

// isNextAfterStable reports whether every proposal before next is executed or aborted.
func (p *positions) isNextAfterStable(next *proposal) bool {
	return next.isSuspended || p.stable == order.Position{Epoch: next.stream.epoch.number, Timestamp: next.timestamp - 1}
}
