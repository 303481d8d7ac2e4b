package router

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A read of several slots is refused as a whole when one of them moves, while its session's later operations on the
// others still run. It could then not be repeated in order. So before such an operation is sent, the read is sent
// again as one part for each slot, and the reply to the original is ignored.

type sessionKey struct {
	session Session
	key     order.KeyHash
}

// hasSeveralSlots is true for the reads of this node's clients that are in multiSlotReads until they are answered.
func (r *request) hasSeveralSlots() bool {
	return len(r.operation.Keys) > 1 && r.requester.link == nil && r.operation.Claims.CountSlots() > 1
}

func (c *core) addMultiSlotRead(r *request) {
	for _, key := range r.operation.Keys {
		c.multiSlotReads[sessionKey{r.flow.key.session, key}] = r
	}
}

func (c *core) removeMultiSlotRead(r *request) {
	for _, key := range r.operation.Keys {
		if entryKey := (sessionKey{r.flow.key.session, key}); c.multiSlotReads[entryKey] == r {
			delete(c.multiSlotReads, entryKey)
		}
	}
}

// splitEarlierReads replaces the session's unanswered reads of several slots that have any of keys. One that a hold
// awaits stays, since the hold keeps every later operation on its keys behind it. So does one whose parts would be refused as late.
func (c *core) splitEarlierReads(session Session, keys []order.KeyHash) {
	for _, key := range keys {
		r := c.multiSlotReads[sessionKey{session, key}]
		if r == nil || r.hold != nil {
			continue
		}
		c.removeMultiSlotRead(r)
		if c.isTooLateToStart(&r.task) {
			continue
		}
		r.isMoved = true
		original := r.task
		c.startParts(session, &original, command.SplitReadBySlot, original.operation.Claims)
	}
}
