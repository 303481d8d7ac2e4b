// Package waitqueue orders the clients of one node that are blocked on empty keys. It decides only when a client
// attempts its pop, so no result depends on it. See journal/design/blocking-pops.md.
package waitqueue

import (
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

const filterSize = 4096

// Table has a queue of waiters for each key and queue name. It is safe for concurrent use, and its zero value is empty.
type Table struct {
	// queueCount and filter count all queues, and those of each remainder of a key or slot key, so that NotifyKeys rarely locks.
	queueCount atomic.Int32
	filter     [filterSize]atomic.Int32

	mutex  sync.Mutex
	queues map[queueID]*queue
	// queuesByKey has each queue under its key, and under the slot key of the slot-wide proposals that may modify that.
	queuesByKey map[order.KeyHash]map[*queue]bool
	waiterCount int
	lastNumber  uint64
}

type queueID struct {
	key  order.KeyHash
	name string
}

type queue struct {
	slotKey order.KeyHash
	// waiters has each *Waiter without a claim, the oldest first. waiterCount includes the others.
	waiters     list.List
	waiterCount int
	// claimedCount is the number of members that the pops in flight may remove.
	claimedCount int
}

// findFirst returns the oldest waiter without a claim, or nil.
func (q *queue) findFirst() *Waiter {
	if element := q.waiters.Front(); element != nil {
		return element.Value.(*Waiter)
	}
	return nil
}

// insertWaiter returns w to its position.
func (q *queue) insertWaiter(w *Waiter) *list.Element {
	for element := q.waiters.Front(); element != nil; element = element.Next() {
		if element.Value.(*Waiter).number > w.number {
			return q.waiters.InsertBefore(w, element)
		}
	}
	return q.waiters.PushBack(w)
}

func (q *queue) signalFirst() {
	if first := q.findFirst(); first != nil {
		first.signal()
	}
}

// NotifyKeys signals the first waiter of each of keys, which may have changed. t may be nil.
func (t *Table) NotifyKeys(keys []order.KeyHash) {
	if t != nil && t.queueCount.Load() > 0 {
		t.signalQueues(keys)
	}
}

func (t *Table) signalQueues(keys []order.KeyHash) {
	for _, key := range keys {
		if t.filter[key%filterSize].Load() == 0 {
			continue
		}
		t.mutex.Lock()
		for q := range t.queuesByKey[key] {
			q.signalFirst()
		}
		t.mutex.Unlock()
	}
}

// Waiter is one blocked client.
type Waiter struct {
	table     *Table
	queueName string
	signal    func()
	// number rises in the order of arrival.
	number uint64
	// elements has each awaited key. Its elements are in their lists unless the waiter has a claim.
	elements map[order.KeyHash]*list.Element
	// claimed is the queue whose claimedCount includes takenCount, or nil.
	claimed    *queue
	takenCount int
}

// AddWaiter appends a waiter to the queue with queueName of each of keys. signal is called when it is the first of a queue whose key,
// claims or order may have changed, and when it gets a claim. It must not block or call this package. slots has the slot of each key.
// takenCount is the number of members that one pop may remove.
func (t *Table) AddWaiter(slots []uint16, keys []order.KeyHash, queueName string, takenCount int, signal func()) *Waiter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queues == nil {
		t.queues, t.queuesByKey = map[queueID]*queue{}, map[order.KeyHash]map[*queue]bool{}
	}
	t.waiterCount, t.lastNumber = t.waiterCount+1, t.lastNumber+1
	w := &Waiter{table: t, queueName: queueName, signal: signal, number: t.lastNumber, takenCount: takenCount, elements: map[order.KeyHash]*list.Element{}}
	for index, key := range keys {
		if w.getQueue(key) == nil {
			t.addQueue(queueID{key, queueName}, order.GetSlotKey(slots[index]))
		}
		if q := w.getQueue(key); w.elements[key] == nil {
			w.elements[key], q.waiterCount = q.waiters.PushBack(w), q.waiterCount+1
		}
	}
	return w
}

func (t *Table) addQueue(id queueID, slotKey order.KeyHash) {
	q := &queue{slotKey: slotKey}
	t.queues[id] = q
	for _, key := range [...]order.KeyHash{id.key, slotKey} {
		if t.queuesByKey[key] == nil {
			t.queuesByKey[key] = map[*queue]bool{}
		}
		t.queuesByKey[key][q] = true
	}
	t.countQueue(id.key, slotKey, 1)
}

func (t *Table) removeQueue(id queueID) {
	q := t.queues[id]
	delete(t.queues, id)
	for _, key := range [...]order.KeyHash{id.key, q.slotKey} {
		if delete(t.queuesByKey[key], q); len(t.queuesByKey[key]) == 0 {
			delete(t.queuesByKey, key)
		}
	}
	t.countQueue(id.key, q.slotKey, -1)
}

func (t *Table) countQueue(key, slotKey order.KeyHash, delta int32) {
	t.filter[slotKey%filterSize].Add(delta)
	t.queueCount.Add(delta)
	t.filter[key%filterSize].Add(delta)
}

// GetWaiterCount returns the number of blocked clients.
func (t *Table) GetWaiterCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.waiterCount
}

func (w *Waiter) getQueue(key order.KeyHash) *queue { return w.table.queues[queueID{key, w.queueName}] }

// StartProbe precedes a count of the members of one of w's keys, and returns the claimedCount for ClaimMembers.
// isFirst means that w is the oldest waiter without a claim, whose counts serve the whole queue.
func (w *Waiter) StartProbe(key order.KeyHash) (claimedCount int, isFirst bool) {
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	q := w.getQueue(key)
	return q.claimedCount, q.findFirst() == w
}

// ClaimMembers divides the memberCount members of key among its oldest waiters, and returns HasClaim. Pops in flight
// have no order, so a waiter gets a claim beside others only if there are enough members for all.
func (w *Waiter) ClaimMembers(key order.KeyHash, memberCount, claimedCount int) bool {
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	q := w.getQueue(key)
	claimedCount, first := max(claimedCount, q.claimedCount), q.findFirst()
	next := first
	for ; next != nil && memberCount > 0 && (claimedCount == 0 || memberCount >= claimedCount+next.takenCount); next = q.findFirst() {
		claimedCount += next.takenCount
		if next.takeClaimLocked(q); next != w {
			next.signal()
		}
	}
	if next != first {
		q.signalFirst()
	}
	return w.claimed != nil
}

// HasClaim reports whether w may attempt its pop, and then call ReleaseClaim or LeaveQueues.
func (w *Waiter) HasClaim() bool {
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	return w.claimed != nil
}

func (w *Waiter) takeClaimLocked(claimed *queue) {
	w.claimed, claimed.claimedCount = claimed, claimed.claimedCount+w.takenCount
	for key, element := range w.elements {
		q := w.getQueue(key)
		wasFirst := q.findFirst() == w
		if q.waiters.Remove(element); wasFirst && q != claimed {
			q.signalFirst()
		}
	}
}

// ReleaseClaim follows a pop that found no member. w keeps its position in each queue.
func (w *Waiter) ReleaseClaim() {
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	for key := range w.elements {
		w.elements[key] = w.getQueue(key).insertWaiter(w)
	}
	w.releaseClaimLocked()
}

func (w *Waiter) releaseClaimLocked() {
	q := w.claimed
	w.claimed, q.claimedCount = nil, q.claimedCount-w.takenCount
	q.signalFirst()
}

// LeaveQueues removes w, which must not be used afterwards.
func (w *Waiter) LeaveQueues() {
	t := w.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.waiterCount--
	for key, element := range w.elements {
		q := w.getQueue(key)
		wasFirst := q.findFirst() == w
		q.waiters.Remove(element) // That has no effect after takeClaimLocked.
		if q.waiterCount--; q.waiterCount == 0 {
			t.removeQueue(queueID{key, w.queueName})
		} else if wasFirst {
			q.signalFirst()
		}
	}
	if w.claimed != nil {
		w.releaseClaimLocked()
	}
}
