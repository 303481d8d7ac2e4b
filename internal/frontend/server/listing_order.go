package server

import "github.com/vurelia/onetrip/internal/command"

// A listing, which is a KEYS, a SCAN or a DBSIZE, shares no key with any write, so no replica orders the two. Its
// connection does: it starts neither while the other is in flight.

// isOrderedLocked reports whether no operation in flight must precede one of this kind.
func (p *pipeline) isOrderedLocked(kind command.Kind) bool {
	switch kind {
	case command.KindPartitionRead:
		return p.writeCost == 0
	case command.KindWrite:
		return p.listingCount == 0
	}
	return true
}

// mayNeedOrder is false if isOrderedLocked is certain to hold. It saves ordinary commands the lock.
func (c *connection) mayNeedOrder(kind command.Kind) bool {
	return kind == command.KindPartitionRead || kind == command.KindWrite && c.mayHaveListings
}
