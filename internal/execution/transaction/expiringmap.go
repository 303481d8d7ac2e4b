package transaction

import "time"

// expiringMap is a cache that keeps an entry for one or two generations. The zero value is empty.
type expiringMap[K comparable, V any] struct {
	current, previous map[K]V
	currentBytes      int
	startedAt         time.Duration
}

func (m *expiringMap[K, V]) findValue(key K) V {
	if value, isFound := m.current[key]; isFound {
		return value
	}
	return m.previous[key]
}

// putValue takes the size of the data to which value refers. A generation ends once it exceeds maxGenerationBytes.
func (m *expiringMap[K, V]) putValue(key K, value V, size, maxGenerationBytes int) {
	const entryOverheadBytes = 256
	if m.currentBytes > maxGenerationBytes {
		m.startGeneration()
	}
	if m.current == nil {
		m.current = make(map[K]V, len(m.previous))
	}
	m.current[key] = value
	m.currentBytes += entryOverheadBytes + size
}

func (m *expiringMap[K, V]) takeValue(key K) V {
	value := m.findValue(key)
	delete(m.current, key)
	delete(m.previous, key)
	return value
}

// expireEntries starts a generation once each period.
func (m *expiringMap[K, V]) expireEntries(now, period time.Duration) {
	if now-m.startedAt >= period {
		m.startedAt = now
		m.startGeneration()
	}
}

func (m *expiringMap[K, V]) startGeneration() {
	m.previous, m.current, m.currentBytes = m.current, nil, 0
}
