package statemachine

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/slab"
)

// collectedRun has ascending keys that one sweep collected.
type collectedRun struct {
	collectedAt order.Timestamp
	keys        [][]byte
}

// isExpired is also true for a run from after now.
func (r collectedRun) isExpired(now order.Timestamp) bool {
	return now < r.collectedAt || now >= r.collectedAt.Add(sweepRetryDelay)
}

// collectedRows is the set of the keys that were collected within sweepRetryDelay. Scans add and look up ascending keys,
// so most calls need only a comparison or two.
type collectedRows struct {
	runs     []collectedRun
	keySlabs slab.Allocator[byte]
	// expectedKeys follows the last key that was found, in its run.
	expectedKeys [][]byte
	// The set has no key strictly between gapStart and gapEnd. A nil gapEnd is unbounded.
	gapStart, gapEnd []byte
}

func (c *collectedRows) dropExpiredRuns(now order.Timestamp) {
	c.expectedKeys = nil
	c.runs = slices.DeleteFunc(c.runs, func(run collectedRun) bool { return run.isExpired(now) })
}

// addKey copies key.
func (c *collectedRows) addKey(key []byte, now order.Timestamp) { c.addOwnedKey(c.copyKey(key), now) }

func (c *collectedRows) copyKey(key []byte) []byte {
	copied := c.keySlabs.AllocateSlice(len(key), bytesPerSlab)
	copy(copied, key)
	return copied
}

// addOwnedKey retains key.
func (c *collectedRows) addOwnedKey(key []byte, now order.Timestamp) {
	last := len(c.runs) - 1
	if last < 0 || c.runs[last].collectedAt != now || bytes.Compare(key, c.runs[last].keys[len(c.runs[last].keys)-1]) <= 0 {
		c.runs, last = append(c.runs, collectedRun{collectedAt: now}), last+1
	}
	if c.runs[last].keys = append(c.runs[last].keys, key); bytes.Compare(key, c.gapStart) > 0 {
		c.gapStart = key
	}
}

func (c *collectedRows) containsKey(key []byte) bool {
	if len(c.expectedKeys) > 0 && bytes.Equal(c.expectedKeys[0], key) {
		c.expectedKeys = c.expectedKeys[1:]
		return true
	}
	if bytes.Compare(key, c.gapStart) > 0 && (c.gapEnd == nil || bytes.Compare(key, c.gapEnd) < 0) {
		return false
	}
	var gapEnd []byte
	for _, run := range slices.Backward(c.runs) {
		index, isFound := slices.BinarySearchFunc(run.keys, key, bytes.Compare)
		if isFound {
			c.expectedKeys = run.keys[index+1:]
			return true
		}
		if index < len(run.keys) && (gapEnd == nil || bytes.Compare(run.keys[index], gapEnd) < 0) {
			gapEnd = run.keys[index]
		}
	}
	c.gapStart, c.gapEnd = bytes.Clone(key), gapEnd
	return false
}
