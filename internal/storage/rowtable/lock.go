package rowtable

import "sync"

// spinCount lasts about as long as the longest usual hold of a spinningMutex.
const spinCount = 4096

// spinningMutex retries before it parks. sync.Mutex does that only if the run queue is empty, and a goroutine that it
// wakes waits behind its waker.
type spinningMutex struct{ sync.Mutex }

// Lock implements sync.Locker.
func (m *spinningMutex) Lock() {
	for range spinCount {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}

// writerLock lets the writer hold the readers' mutex across several changes, because each atomic
// instruction waits for the cache misses of the preceding writes. The writer releases it before any slow step.
type writerLock struct {
	mutex  spinningMutex
	isHeld bool
}

func (l *writerLock) excludeReaders() {
	if !l.isHeld {
		l.mutex.Lock()
		l.isHeld = true
	}
}

func (l *writerLock) admitReaders() {
	if l.isHeld {
		l.isHeld = false
		l.mutex.Unlock()
	}
}
