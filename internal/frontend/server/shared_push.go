package server

import (
	"sync"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// This file sends a large message to many subscribers from one copy, which the memoryBudget counts once.

// sharedPushTable counts the connections that have yet to send each push, by the address of its first byte.
type sharedPushTable struct {
	mutex           sync.Mutex
	referenceCounts map[*byte]int
}

// countSharedPushLocked adds delta, which is 1 or -1, to the references to the push of r.
func (p *pipeline) countSharedPushLocked(r *request, delta int) {
	budget, address := p.memory.budget, &r.reply[0]
	p.sharedBytes += delta * len(r.reply)
	table := &budget.sharedPushes
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.referenceCounts == nil {
		table.referenceCounts = map[*byte]int{}
	}
	previousCount := table.referenceCounts[address]
	count := previousCount + delta
	if table.referenceCounts[address] = count; count == 0 {
		delete(table.referenceCounts, address)
	}
	budget.usedBytes.Add(int64((min(count, 1) - min(previousCount, 1)) * len(r.reply)))
}

// writeSharedPush needs no conversion to RESP3 beyond the first byte, since a push of that size has no null.
func (c *connection) writeSharedPush(r *request) error {
	defer func() {
		c.pipeline.mutex.Lock()
		defer c.pipeline.mutex.Unlock()
		c.pipeline.countSharedPushLocked(r, -1)
		r.returnToPool()
	}()
	c.sentBytes.Add(uint64(len(r.reply)))
	if r.protocol != resp.RESP3 {
		return c.writeOutput(r.reply)
	}
	if err := c.writeOutput([]byte{pushPrefix}); err != nil {
		return err
	}
	return c.writeOutput(r.reply[1:])
}
