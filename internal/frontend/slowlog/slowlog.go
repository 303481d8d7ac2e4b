// Package slowlog keeps a node's latest slow commands, for SLOWLOG.
package slowlog

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

const (
	// defaultThreshold exceeds two wide-area round trips to a majority, which a write that is proposed twice takes.
	defaultThreshold = 500 * time.Millisecond
	defaultCapacity  = 128
	// MaxCapacity bounds the parameter of SetCapacity, and so the time for which ListEntries holds the mutex.
	MaxCapacity = 10_000
)

// Entry is one slow command.
type Entry struct {
	id            int64
	StartTime     time.Time
	Duration      time.Duration
	ClientAddress net.Addr
	ClientName    string
	Arguments     Arguments
}

// AppendReply appends the element of SLOWLOG GET.
func (e *Entry) AppendReply(reply []byte) []byte {
	const fieldCount = 6
	reply = resp.AppendArrayHeader(reply, fieldCount)
	for _, number := range []int64{e.id, e.StartTime.Add(e.Duration).Unix(), e.Duration.Microseconds()} {
		reply = resp.AppendInteger(reply, number)
	}
	reply = resp.AppendRequest(reply, e.Arguments.listWords()...)
	return resp.AppendBulk(resp.AppendBulk(reply, e.ClientAddress.String()), e.ClientName)
}

// Log is safe for concurrent use.
type Log struct {
	thresholdMicroseconds, capacity atomic.Int64

	// mutex also guards the writes to capacity.
	mutex sync.Mutex
	// entries is a ring that starts at oldestIndex.
	entries     []Entry
	oldestIndex int
	nextID      int64
}

// New returns an empty Log with the default threshold and capacity.
func New() *Log {
	l := new(Log)
	l.SetThreshold(defaultThreshold.Microseconds())
	l.SetCapacity(defaultCapacity)
	return l
}

// GetThreshold returns the parameter of SetThreshold.
func (l *Log) GetThreshold() (microseconds int64) { return l.thresholdMicroseconds.Load() }

// SetThreshold sets the least duration that is slow. With a negative one, none is.
func (l *Log) SetThreshold(microseconds int64) { l.thresholdMicroseconds.Store(microseconds) }

// IsSlow reports whether duration reaches the threshold.
func (l *Log) IsSlow(duration time.Duration) bool {
	threshold := l.GetThreshold()
	return threshold >= 0 && duration.Microseconds() >= threshold
}

// GetCapacity returns the parameter of SetCapacity.
func (l *Log) GetCapacity() int64 { return l.capacity.Load() }

// SetCapacity keeps only the latest capacity entries, now and later.
func (l *Log) SetCapacity(capacity int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries, l.oldestIndex = l.listEntriesLocked(int(capacity)), 0
	slices.Reverse(l.entries)
	l.capacity.Store(capacity)
}

// AddEntry stores a copy of entry. In a full Log it replaces the oldest one, without an allocation.
func (l *Log) AddEntry(entry *Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry.id = l.nextID
	l.nextID++
	if int64(len(l.entries)) < l.GetCapacity() {
		l.entries = append(l.entries, *entry)
	} else if len(l.entries) > 0 {
		l.entries[l.oldestIndex] = *entry
		l.oldestIndex = (l.oldestIndex + 1) % len(l.entries)
	}
}

// ListEntries returns at most maxCount entries, the latest first.
func (l *Log) ListEntries(maxCount int) []Entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.listEntriesLocked(maxCount)
}

func (l *Log) listEntriesLocked(maxCount int) []Entry {
	listed := make([]Entry, min(maxCount, len(l.entries)))
	for index := range listed {
		listed[index] = l.entries[(l.oldestIndex+len(l.entries)-1-index)%len(l.entries)]
	}
	return listed
}

// CountEntries returns the number of stored entries.
func (l *Log) CountEntries() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.entries)
}

// RemoveEntries empties the Log. The IDs of later entries continue to rise.
func (l *Log) RemoveEntries() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries, l.oldestIndex = nil, 0
}
