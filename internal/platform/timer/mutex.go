package timer

import "sync"

// Mutex is a lock whose holder may sleep or wait for the network. Under testing/synctest, a goroutine that waits for a
// sync.Mutex stops the clock, so the holder would never continue. The zero value is unlocked.
type Mutex struct {
	initialization sync.Once
	held           chan struct{}
}

// Lock waits until m is unlocked, and locks it.
func (m *Mutex) Lock() {
	m.initialization.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// Unlock must follow Lock.
func (m *Mutex) Unlock() { <-m.held }
