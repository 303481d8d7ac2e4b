package server

import (
	"runtime/debug"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

const (
	defaultMaxClientBytes = 256 << 20
	// accountingUnitBytes is the granularity of an account, so that light traffic writes no shared counter.
	accountingUnitBytes = 16 << 10
	// minShareCount caps an equal share. Otherwise the nth client to stall would add an nth of the limit.
	minShareCount = 512
	// An idle connection holds up to this much outside the memoryBudget. crypto/tls never shrinks its input buffer.
	plainConnectionBytes = 8 << 10
	tlsConnectionBytes   = 56 << 10
)

const errClientMemory = resp.LimitError("OVERLOADED the node's memory for client requests is full" + resp.RefusalSuffix)

func computeClientMemoryLimit() int {
	return int(min(defaultMaxClientBytes, debug.SetMemoryLimit(-1)/4))
}

// computeMaxConnectionCount lets idle connections hold half of heapLimit.
func computeMaxConnectionCount(descriptorCount, heapLimit int, hasTLS bool) int {
	if hasTLS {
		return min(descriptorCount, heapLimit/2/tlsConnectionBytes)
	}
	return min(descriptorCount, heapLimit/2/plainConnectionBytes)
}

// memoryBudget sums the partial requests, queued transactions and unsent replies of all connections.
type memoryBudget struct {
	limitBytes int
	usedBytes  atomic.Int64
	// holderCount is the number of accounts that are not empty.
	holderCount atomic.Int64
	// maxRoutedBytes bounds the routedBytes of each pipeline.
	maxRoutedBytes int
	sharedPushes   sharedPushTable
}

// memoryAccount is the part of a memoryBudget that one direction of a connection holds. Any goroutine may load heldBytes.
type memoryAccount struct {
	budget    *memoryBudget
	heldBytes atomic.Int64
}

func roundToAccountingUnit(byteCount int) int64 { return int64(byteCount &^ (accountingUnitBytes - 1)) }

// setHeldBytes must not be called concurrently.
func (a *memoryAccount) setHeldBytes(byteCount int) {
	previous, current := a.heldBytes.Load(), roundToAccountingUnit(byteCount)
	if current == previous {
		return
	}
	a.heldBytes.Store(current)
	a.budget.usedBytes.Add(current - previous)
	a.budget.holderCount.Add(min(current, 1) - min(previous, 1))
}

// canHold reports whether the account may grow to byteCount: either the node stays within limitFactor times its
// limit, or the account stays within an equal share of that. So large holders cannot starve small ones.
func (a *memoryAccount) canHold(byteCount, limitFactor int) bool {
	requested, limit := roundToAccountingUnit(byteCount), int64(limitFactor*a.budget.limitBytes)
	return requested == 0 || a.budget.usedBytes.Load()-a.heldBytes.Load()+requested <= limit ||
		requested <= limit/max(a.budget.holderCount.Load(), minShareCount)
}
