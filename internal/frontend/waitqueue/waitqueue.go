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
}

type queueID struct {
	key  order.KeyHash
	name string
}

type queue struct {
	slotKey order.KeyHash
	waiters list.List // of *Waiter, the oldest first
	// claimedCount is the number of members that the pops in flight may remove.
	claimedCount int
}

// findFirst returns the oldest waiter without a claim, or nil.
func (q *queue) findFirst() *Waiter {
	for element := q.waiters.Front(); element != nil; element = element.Next() {
		if w := element.Value.(*Waiter); w.claimed == nil {
			return w
		}
	}
	return nil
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
	elements  map[order.KeyHash]*list.Element
	// claimed is the queue whose claimedCount includes takenCount, or nil.
	claimed    *queue
	takenCount int
}

// AddWaiter appends a waiter to the queue with queueName of each of keys. signal is called when it is the first of a queue whose key,
// claims or order may have changed. It must not block or call this package. slots has the slot of each key.
func (t *Table) AddWaiter(slots []uint16, keys []order.KeyHash, queueName string, signal func()) *Waiter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queues == nil {
		t.queues, t.queuesByKey = map[queueID]*queue{}, map[order.KeyHash]map[*queue]bool{}
	}
	t.waiterCount++
	w := &Waiter{table: t, queueName: queueName, signal: signal, elements: map[order.KeyHash]*list.Element{}}
	for index, key := range keys {
		if w.getQueue(key) == nil {
			t.addQueue(queueID{key, queueName}, order.GetSlotKey(slots[index]))
		}
		if w.elements[key] == nil {
			w.elements[key] = w.getQueue(key).waiters.PushBack(w)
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

// StartProbe reports whether w is the oldest waiter without a claim on one of its keys. Only then may it count that
// key's members, and pass claimedCount to ClaimMembers.
func (w *Waiter) StartProbe(key order.KeyHash) (claimedCount int, isFirst bool) {
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	q := w.getQueue(key)
	return q.claimedCount, q.findFirst() == w
}

// ClaimMembers reports whether the caller may attempt a pop of up to takenCount of the memberCount members of key, and
// then call ReleaseClaim or LeaveQueues. Pops in flight have no order, so beside others it needs enough members for all.
func (w *Waiter) ClaimMembers(key order.KeyHash, takenCount, memberCount, claimedCount int) bool {
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	if memberCount == 0 || claimedCount > 0 && memberCount < claimedCount+takenCount {
		return false
	}
	w.claimed, w.takenCount = w.getQueue(key), takenCount
	w.claimed.claimedCount += takenCount
	for key := range w.elements {
		w.getQueue(key).signalFirst()
	}
	return true
}

// ReleaseClaim follows a pop that found no member. w keeps its position in each queue.
func (w *Waiter) ReleaseClaim() {
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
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
		if q.waiters.Remove(element); q.waiters.Len() == 0 {
			t.removeQueue(queueID{key, w.queueName})
		} else if wasFirst {
			q.signalFirst()
		}
	}
	if w.claimed != nil {
		w.releaseClaimLocked()
	}
}
