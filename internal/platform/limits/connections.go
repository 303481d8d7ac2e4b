package limits

import (
	"io"
	"sync"
	"time"
)

// ConnectionSet bounds a number of connections. It admits a new one by closing an old one, so that leaked
// connections never lock out a working caller. It is safe for concurrent use.
type ConnectionSet struct {
	capacity int
	mutex    sync.Mutex
	useTimes map[io.Closer]time.Time
}

// NewConnectionSet returns a set for at most capacity connections, which must be positive.
func NewConnectionSet(capacity int) *ConnectionSet {
	return &ConnectionSet{capacity: capacity, useTimes: map[io.Closer]time.Time{}}
}

// AddConnection adds connection, with the present as its use time. A full set first closes and removes the
// connection with the earliest use time.
func (s *ConnectionSet) AddConnection(connection io.Closer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.useTimes) >= s.capacity {
		var evicted io.Closer
		var earliestTime time.Time
		for candidate, useTime := range s.useTimes {
			if evicted == nil || useTime.Before(earliestTime) {
				evicted, earliestTime = candidate, useTime
			}
		}
		delete(s.useTimes, evicted)
		_ = evicted.Close()
	}
	s.useTimes[connection] = time.Now()
}

// SetUseTime changes the use time of connection, unless it was removed.
func (s *ConnectionSet) SetUseTime(connection io.Closer, useTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, exists := s.useTimes[connection]; exists {
		s.useTimes[connection] = useTime
	}
}

// RemoveConnection removes connection without closing it.
func (s *ConnectionSet) RemoveConnection(connection io.Closer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.useTimes, connection)
}
