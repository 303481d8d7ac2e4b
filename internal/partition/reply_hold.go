package partition

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
)

// This file withholds the replies that could reveal a write above a cut, until every partition has passed that cut. A client's
// next write is then above it too, whatever its partition's clock reads (rules X24 and X26).

const (
	// maxReplyHold bounds the delay of a reply, if the release is late or lost.
	maxReplyHold = time.Second
	// replyHoldLifetime ends a hold whose timestamp the replica does not reach.
	replyHoldLifetime = 15 * time.Second
)

// replyHolds is owned by the loop. The zero value is ready for use.
type replyHolds struct {
	holds map[PinID]*replyHold
	// releasedID is that of the last released hold, whose request may arrive again through a relay.
	releasedID PinID
	// replies ascend by executedPosition.
	replies []heldReply
	// revealedPosition is the highest executed position at a delivered reply. It is current only while there are holds.
	revealedPosition order.Position
	// timedOutID is that of the last hold that released replies at its timeout. Any goroutine may read it.
	timedOutID atomic.Uint64
}

type replyHold struct {
	position order.Position
	maxDelay time.Duration
	expiry   *time.Timer
	isActive bool
}

type heldReply struct {
	// executedPosition is the highest that the replica had executed.
	executedPosition order.Position
	done             func(operation.Reply)
	reply            operation.Reply
}

// HoldReplies withholds the replies that follow an execution above the timestamp of position, until ReleaseReplies or for maxReplyHold.
func (p *Partition) HoldReplies(ctx context.Context, id PinID, position order.Position) error {
	return p.callOnLoop(ctx, func() error {
		p.addHold(id, position, maxReplyHold)
		return nil
	})
}

func (p *Partition) addHold(id PinID, position order.Position, maxDelay time.Duration) {
	h := &p.replyHolds
	if id == h.releasedID {
		return
	}
	if len(h.holds) == 0 {
		h.holds, h.revealedPosition = map[PinID]*replyHold{}, p.replica.GetExecutedPosition()
	}
	if h.holds[id] == nil {
		h.holds[id] = &replyHold{position: position, maxDelay: maxDelay, expiry: time.AfterFunc(replyHoldLifetime, func() { p.expireHold(id) })}
	}
}

// StartBarrier is HoldReplies for at most maxDelay, and does not wait for the loop.
func (p *Partition) StartBarrier(id PinID, position order.Position, maxDelay time.Duration) {
	p.inbox.addCall(func() { p.addHold(id, position, maxDelay) })
}

// FinishBarrier ends the hold of StartBarrier, if it exists. It returns the highest position that a reply could reveal until then.
func (p *Partition) FinishBarrier(ctx context.Context, id PinID) (order.Position, error) {
	revealed := make(chan order.Position, 1)
	if err := p.callOnLoop(ctx, func() error {
		h := &p.replyHolds
		if len(h.holds) == 0 {
			h.revealedPosition = p.replica.GetExecutedPosition()
		}
		// A slot migration copies the rows of a finished epoch, and so reveals them too.
		if epochStart := (order.Position{Epoch: p.replica.GetStatus().Stable.Epoch}); h.revealedPosition.IsBefore(epochStart) && p.hasFencedSlots(epochStart.Epoch) {
			revealed <- epochStart
		} else {
			revealed <- h.revealedPosition
		}
		h.releaseHold(id)
		return nil
	}); err != nil {
		return order.Position{}, err
	}
	return <-revealed, nil
}

// ReleaseReplies ends a hold, if it exists.
func (p *Partition) ReleaseReplies(id PinID) {
	p.inbox.addCall(func() { p.replyHolds.releaseHold(id) })
}

func (p *Partition) expireHold(id PinID) {
	p.inbox.addCall(func() {
		h := &p.replyHolds
		if hold := h.holds[id]; hold != nil && hold.isActive {
			h.timedOutID.Store(uint64(id))
		}
		h.releaseHold(id)
	})
}

// HasHoldTimedOut reports whether the hold has released replies before ReleaseReplies, and is the last one that has.
func (p *Partition) HasHoldTimedOut(id PinID) bool {
	return p.replyHolds.timedOutID.Load() == uint64(id)
}

// deliverReply calls done with the reply of an executed operation, now or after the holds that cover it.
func (p *Partition) deliverReply(done func(operation.Reply), reply operation.Reply) {
	h := &p.replyHolds
	if len(h.holds) == 0 {
		done(reply)
		return
	}
	held := heldReply{p.replica.GetExecutedPosition(), done, reply}
	if !h.activateHolds(held.executedPosition) {
		h.revealReply(held)
		return
	}
	held.reply.Data = bytes.Clone(reply.Data)
	h.replies = append(h.replies, held)
}

func (h *replyHolds) revealReply(held heldReply) {
	if h.revealedPosition.IsBefore(held.executedPosition) {
		h.revealedPosition = held.executedPosition
	}
	held.done(held.reply)
}

// activateHolds starts the timeout of each hold below executed, and reports whether there is one.
func (h *replyHolds) activateHolds(executed order.Position) (isHeld bool) {
	for _, hold := range h.holds {
		if executed.Epoch < hold.position.Epoch || hold.position.Timestamp >= executed.Timestamp {
			continue
		}
		if isHeld = true; !hold.isActive {
			hold.isActive = true
			hold.expiry.Reset(hold.maxDelay)
		}
	}
	return isHeld
}

func (h *replyHolds) releaseHold(id PinID) {
	hold := h.holds[id]
	if hold == nil {
		return
	}
	hold.expiry.Stop()
	delete(h.holds, id)
	h.releasedID = id
	for len(h.replies) > 0 && !h.activateHolds(h.replies[0].executedPosition) {
		released := h.replies[0]
		h.replies[0], h.replies = heldReply{}, h.replies[1:]
		h.revealReply(released)
	}
}

func (h *replyHolds) releaseAll() {
	for id := range h.holds {
		h.releaseHold(id)
	}
}
