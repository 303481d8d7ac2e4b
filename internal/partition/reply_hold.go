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
// next write is then above it too, whatever its partition's clock reads (rule X24).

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
	// replies ascend by executedTimestamp.
	replies []heldReply
	// timedOutID is that of the last hold that released replies at its timeout. Any goroutine may read it.
	timedOutID atomic.Uint64
}

type replyHold struct {
	timestamp order.Timestamp
	expiry    *time.Timer
	isActive  bool
}

type heldReply struct {
	// executedTimestamp is the highest that the replica had executed.
	executedTimestamp order.Timestamp
	done              func(operation.Reply)
	reply             operation.Reply
}

// HoldReplies withholds the replies that follow an execution above timestamp, until ReleaseReplies or for maxReplyHold.
func (p *Partition) HoldReplies(ctx context.Context, id PinID, timestamp order.Timestamp) error {
	return p.callOnLoop(ctx, func() error {
		h := &p.replyHolds
		if id == h.releasedID {
			return nil
		}
		if len(h.holds) == 0 {
			h.holds = map[PinID]*replyHold{}
			p.replica.ResetExecutedTimestamp() // An earlier epoch may have had higher timestamps.
		}
		if h.holds[id] == nil {
			h.holds[id] = &replyHold{timestamp: timestamp, expiry: time.AfterFunc(replyHoldLifetime, func() { p.expireHold(id) })}
		}
		return nil
	})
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
	if len(h.holds) == 0 || !h.activateHolds(p.replica.GetExecutedTimestamp()) {
		done(reply)
		return
	}
	reply.Data = bytes.Clone(reply.Data)
	h.replies = append(h.replies, heldReply{p.replica.GetExecutedTimestamp(), done, reply})
}

// activateHolds starts the timeout of each hold below executedTimestamp, and reports whether there is one.
func (h *replyHolds) activateHolds(executedTimestamp order.Timestamp) (isHeld bool) {
	for _, hold := range h.holds {
		if hold.timestamp >= executedTimestamp {
			continue
		}
		if isHeld = true; !hold.isActive {
			hold.isActive = true
			hold.expiry.Reset(maxReplyHold)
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
	for len(h.replies) > 0 && !h.activateHolds(h.replies[0].executedTimestamp) {
		released := h.replies[0]
		h.replies[0], h.replies = heldReply{}, h.replies[1:]
		released.done(released.reply)
	}
}

func (h *replyHolds) releaseAll() {
	for id := range h.holds {
		h.releaseHold(id)
	}
}
