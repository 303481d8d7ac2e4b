package router

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Connection is the session of a client connection. A write that got ReplyUnknown may still run on its route, and the
// commands pipelined behind it may still be unread. So operations on its keys are refused until ReleaseKeys.
// It is safe for concurrent use.
type Connection struct {
	Session uint64
	// Credits gets the costs in the replies. It may be nil.
	Credits *Credits

	// hasBlockedKeys saves the lock while blockedKeys is nil.
	hasBlockedKeys atomic.Bool
	mutex          sync.Mutex
	blockedKeys    map[order.KeyHash]bool
	// unsentCount is the number of calls of BlockKeys whose reply has not been sent to the client.
	unsentCount int
}

// ComputeMaxConnectionBytes returns the sum of GetOperationBytes at which a connection must pause. One connection then
// stays below the router's bound on the memory of requests, at which it would be refused.
func ComputeMaxConnectionBytes() int { return computeMaxHeldBytes() / 2 }

// GetOperationBytes returns what the router charges for operation while it is in flight.
func GetOperationBytes(operation *command.Operation) int { return getChargedBytes(operation) }

// BlockKeys records that a write on keys is about to be answered with ReplyUnknown.
func (c *Connection) BlockKeys(keys []order.KeyHash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.blockedKeys == nil {
		c.blockedKeys = map[order.KeyHash]bool{}
	}
	for _, key := range keys {
		c.blockedKeys[key] = true
	}
	c.unsentCount++
	c.hasBlockedKeys.Store(true)
}

// IsBlocked reports whether operation must be refused. It is false for a nil Connection.
func (c *Connection) IsBlocked(operation *command.Operation) bool {
	if c == nil || !c.hasBlockedKeys.Load() {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(listConflictingKeys(operation), func(key order.KeyHash) bool { return c.blockedKeys[key] })
}

// ReleaseKeys must precede each sending of replies, of which unknownCount answer a write with ReplyUnknown. It unblocks
// all keys if no such reply remains unsent, and canRelease reports that every received command has been submitted
// and that those replies have left without waiting. IsBlocked waits while canRelease runs.
func (c *Connection) ReleaseKeys(unknownCount int, canRelease func() bool) {
	if !c.hasBlockedKeys.Load() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unsentCount -= unknownCount; c.unsentCount == 0 && canRelease() {
		c.blockedKeys = nil
		c.hasBlockedKeys.Store(false)
	}
}
