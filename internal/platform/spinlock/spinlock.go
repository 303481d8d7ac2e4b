// Package spinlock has mutexes for critical sections of a few microseconds.
package spinlock

import "sync"

// spinCount lasts about as long as the longest usual hold of a Mutex.
const spinCount = 4096

// Mutex retries before it parks. sync.Mutex does that only if the run queue is empty, and a goroutine that it
// wakes waits behind its waker.
type Mutex struct{ sync.Mutex }

// Lock implements sync.Locker.
func (m *Mutex) Lock() {
	for range spinCount {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}

// WriterLock lets the writer hold the readers' mutex across several changes, because each atomic
// instruction waits for the cache misses of the preceding writes. The writer releases it before any slow step.
type WriterLock struct {
	// Readers is locked by each reader.
	Readers Mutex
	isHeld  bool
}

// ExcludeReaders locks Readers, unless the writer holds it.
func (l *WriterLock) ExcludeReaders() {
	if !l.isHeld {
		l.Readers.Lock()
		l.isHeld = true
	}
}

// AdmitReaders unlocks Readers, if the writer holds it.
func (l *WriterLock) AdmitReaders() {
	if l.isHeld {
		l.isHeld = false
		l.Readers.Unlock()
	}
}
