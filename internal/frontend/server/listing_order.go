package server

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/command"
)

// A listing, which is a KEYS, a SCAN or a DBSIZE, shares no key with any write, so no replica orders the two. Its
// connection does: it starts neither while the other is in flight on a common slot.

// defaultMaxOrderWait is needed because each such wait takes round trips. The callers that share a connection can send
// listings faster than that. See journal/bugs/listings-stall-shared-connection.md.
const defaultMaxOrderWait = 1500 * time.Millisecond

var replyListingUnordered = []byte("-OVERLOADED the listings of this connection have delayed it for too long, by waiting for its writes; " +
	"send SCAN, KEYS and DBSIZE on a connection of their own\r\n")

// listingTable counts the listings in flight by their slot, or under allSlotsIndex.
type listingTable map[int]int

const allSlotsIndex = -1

func (t *listingTable) addListings(r *request, delta int) {
	index := allSlotsIndex
	if r.isConfined {
		index = int(r.slot)
	}
	if *t == nil {
		*t = listingTable{}
	}
	if (*t)[index] += delta; (*t)[index] == 0 {
		delete(*t, index)
	}
}

// isOrderedLocked reports whether no operation in flight must precede operation.
func (p *pipeline) isOrderedLocked(operation *command.Operation) bool {
	switch {
	case operation.Kind == command.KindPartitionRead && operation.IsConfined:
		return !p.isSlotWrittenLocked(operation.Slot)
	case operation.Kind == command.KindPartitionRead:
		return p.writeCost == 0
	case operation.Kind != command.KindWrite || len(p.listings) == 0:
		return true
	}
	isListed := func(slot uint16) bool { return p.listings[int(slot)] > 0 }
	return p.listings[allSlotsIndex] == 0 && !slices.ContainsFunc(command.ListSlots(operation.Payload), isListed)
}

func (p *pipeline) isSlotWrittenLocked(slot uint16) bool {
	for r := p.firstIncomplete; r != nil && p.writeCost > 0; r = r.next {
		if !r.isComplete && r.writeCost > 0 && (r.slot == slot || r.multiSlotPayload != nil && slices.Contains(command.ListSlots(r.multiSlotPayload), slot)) {
			return true
		}
	}
	return false
}

// confineLateListing confines listing to one slot if the connection has reached Options.MaxOrderWait.
// If it would still have to wait, it queues a refusal and returns false.
func (c *connection) confineLateListing(listing *command.Operation) bool {
	if c.arrivals.orderWait < c.server.options.MaxOrderWait {
		return true
	}
	*listing = command.ConfineListing(*listing)
	isOrdered := c.pipeline.waitUntil(time.Now(), func() bool { return c.pipeline.isOrderedLocked(listing) })
	if !isOrdered {
		c.queueReply(replyListingUnordered)
	}
	return isOrdered
}

// waitForOrder is waitToStart for isOrderedLocked. It takes no lock for an ordinary command.
func (c *connection) waitForOrder(operation *command.Operation) bool {
	if operation.Kind != command.KindPartitionRead && (operation.Kind != command.KindWrite || !c.mayHaveListings) {
		return true
	}
	startTime := time.Now()
	defer func() { c.arrivals.recordOrderWait(startTime, time.Now()) }()
	return c.waitToStart(func() bool {
		c.mayHaveListings = len(c.pipeline.listings) > 0
		return c.pipeline.isOrderedLocked(operation)
	})
}
