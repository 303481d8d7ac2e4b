package server

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/router"
)

// unsplitKeysPerOperation keys of a read of several slots count as one operation in flight. That bounds their entries
// in multiSlotReads and in the router.
const unsplitKeysPerOperation = 16

// addMultiSlotReadLocked records the multiSlotKeys of a request that is entering the pipeline.
func (p *pipeline) addMultiSlotReadLocked(r *request) {
	if p.multiSlotReads == nil {
		p.multiSlotReads = make(map[order.KeyHash]*request, len(r.multiSlotKeys))
		p.hasMultiSlotReads.Store(true)
	}
	for _, key := range r.multiSlotKeys {
		p.multiSlotReads[key] = r
	}
	r.extraPartCount = len(r.multiSlotKeys) / unsplitKeysPerOperation
}

func (p *pipeline) removeMultiSlotReadLocked(r *request) {
	for _, key := range r.multiSlotKeys {
		delete(p.multiSlotReads, key)
	}
	if r.multiSlotKeys = nil; len(p.multiSlotReads) == 0 {
		p.multiSlotReads = nil
		p.hasMultiSlotReads.Store(false)
	}
}

// chargeSplitReads precedes the wait for the capacity of an operation on keys. For that operation, the router divides by slot
// each unanswered read of several slots that shares a key, so each key of those now counts as an operation in flight.
func (c *connection) chargeSplitReads(keys []order.KeyHash) {
	p := c.pipeline
	if !p.hasMultiSlotReads.Load() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, key := range keys {
		if r := p.multiSlotReads[key]; r != nil {
			p.inFlightCount += len(r.multiSlotKeys) - r.extraPartCount
			r.extraPartCount, c.hasCapacity = len(r.multiSlotKeys), false
			// The router holds the parts in addition to the read, each with the overhead of an empty operation.
			partBytes := r.routedBytes + len(r.multiSlotKeys)*router.GetOperationBytes(&command.Operation{})
			r.routedBytes += partBytes
			p.routedBytes += partBytes
			p.removeMultiSlotReadLocked(r)
		}
	}
}
