package clock

import "time"

// HoldoverStore keeps a node's holdover across restarts of the process, and loses it in a reboot. When the
// system's boot clock, less its slew, read bootTime, the true time was between bootTime+low and bootTime+high.
type HoldoverStore interface {
	LoadOffsets() (bootTime, low, high time.Duration, isStored bool)
	StoreOffsets(bootTime, low, high time.Duration)
}

// SetHoldoverStore loads the holdover from store, and has Run update it there. It must precede Run and the transport's Serve.
func (m *Monitor) SetHoldoverStore(store HoldoverStore) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.holdoverStore = store
	now, bootTime := m.bracketClocks()
	m.estimator.interval.loadHoldover(store, now, bootTime)
}

// bracketClocks returns a reading, and the range of the boot clock, less its slew, in which it was taken.
func (m *Monitor) bracketClocks() (now reading, bootTime bounds) {
	bootTime.low, now, bootTime.high = m.host.ReadBootClock(), m.readClocks(), m.host.ReadBootClock()
	return now, bootTime.shiftBy(-m.estimator.slew.totalSlew)
}

func (c *intervalClock) saveHoldover(store HoldoverStore, now reading, bootTime bounds) {
	if current := c.readHoldover(now); current.isKnown {
		trueTime := current.bounds.shiftBy(time.Duration(now.wall))
		store.StoreOffsets(bootTime.low, trueTime.low-bootTime.high, trueTime.high-bootTime.low)
	}
}

// loadHoldover precedes the first update.
func (c *intervalClock) loadHoldover(store HoldoverStore, now reading, bootTime bounds) {
	if storeTime, low, high, isStored := store.LoadOffsets(); isStored {
		trueTime := bounds{bootTime.low + low, bootTime.high + high}
		c.holdover, c.updateTime = holdover{trueTime.shiftBy(-now.monotonic), true}.advanceBy(bootTime.high-storeTime, 0), now
	}
}
