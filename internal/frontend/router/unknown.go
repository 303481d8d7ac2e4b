package router

import (
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
)

// A write that got ReplyUnknown may still run on its route, after anything that takes another route. So no task of its
// session and keys that the router had by then is handed over, wherever it has waited. Connection covers later tasks.

type sessionKey struct {
	session operation.Session
	key     order.KeyHash
}

// recordUnknownWrite blocks the keys of t for its connection, and for the tasks of its session through lastIndex.
func (c *core) recordUnknownWrite(session operation.Session, t *task, lastIndex uint64) {
	keys := listRecordedKeys(&t.operation)
	c.blockSessionKeys(session, keys, lastIndex)
	if t.requester.connection != nil {
		t.requester.connection.BlockKeys(keys)
	}
}

func (c *core) blockSessionKeys(session operation.Session, keys []order.KeyHash, lastIndex uint64) {
	for _, key := range keys {
		c.unknownWrites[sessionKey{session, key}] = lastIndex
	}
}

func (c *core) isBehindUnknownWrite(r *request) bool {
	return len(c.unknownWrites)+len(c.lostKeyCounts) > 0 && slices.ContainsFunc(listConflictingKeys(&r.operation), func(key order.KeyHash) bool {
		blocked := sessionKey{r.flow.key.session, key}
		return r.index <= c.unknownWrites[blocked] || c.lostKeyCounts[blocked] > 0
	})
}

// pruneUnknownWrites deletes the entries that precede every unanswered task.
func (c *core) pruneUnknownWrites() {
	if len(c.unknownWrites) == 0 {
		return
	}
	oldestIndex := c.taskCount + 1
	for _, f := range c.flows {
		for r := f.first; r != nil; r = r.next {
			oldestIndex = min(oldestIndex, r.index)
		}
	}
	for _, h := range c.holds {
		for index := range h.tasks {
			oldestIndex = min(oldestIndex, h.tasks[index].index)
		}
	}
	for index := range c.lostWrites { // sendDuplicates examines each again at the next failure of a link.
		oldestIndex = min(oldestIndex, c.lostWrites[index].index)
	}
	maps.DeleteFunc(c.unknownWrites, func(key sessionKey, lastIndex uint64) bool {
		return lastIndex < oldestIndex && c.spanningReads[key.session] == nil // Those may be routed again.
	})
}
