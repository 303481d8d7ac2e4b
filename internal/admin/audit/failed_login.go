package audit

import (
	"slices"
	"time"
)

// A failed login is answered only once a record counts it. Concurrent ones share a batch, and the rate and the size of
// batches are bounded, since no login is needed to cause them.

const (
	// batchInterval separates the batches beyond maxBatchBurst.
	batchInterval = time.Second
	maxBatchBurst = 60
	// maxBatchGroupCount bounds the groups that keep their fields in a batch. The others share one record.
	maxBatchGroupCount = 4
)

// WriteFailedLogins returns once all recorded events of KindFailedLogin are written, which takes up to batchInterval.
// If the output is blocked, it returns after writeTimeout more, and the events stay pending.
func (l *Log) WriteFailedLogins() {
	l.mutex.Lock()
	if l.batchWritten == nil {
		written := make(chan struct{})
		l.batchWritten = written
		time.AfterFunc(l.batchLimiter.Reserve().Delay(), func() {
			defer close(written)
			l.writeGroups(l.endBatchLocked)
		})
	}
	written := l.batchWritten
	l.mutex.Unlock()
	_ = l.waitUntilWritten(written, batchInterval) // The login is refused in either case.
}

// endBatchLocked moves the repetitions of failed logins to pending.
func (l *Log) endBatchLocked() {
	var batch []group
	for index := range l.accesses.groups {
		if repeated := &l.accesses.groups[index]; repeated.Kind == KindFailedLogin && repeated.count > 0 {
			batch, repeated.count = append(batch, *repeated), 0
		}
	}
	if len(batch) > maxBatchGroupCount {
		slices.SortStableFunc(batch, func(a, b group) int { return b.count - a.count })
		rest := group{Event: Event{Kind: KindFailedLogin, User: otherHosts, Address: otherHosts}, lastTime: time.Now()}
		for _, merged := range batch[maxBatchGroupCount:] {
			rest.count += merged.count
		}
		batch = append(batch[:maxBatchGroupCount], rest)
	}
	l.pending, l.batchWritten = append(l.pending, batch...), nil
}
