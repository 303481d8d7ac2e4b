package machine

import (
	"github.com/vurelia/onetrip/internal/cacheline"
	"github.com/vurelia/onetrip/internal/command"
)

const (
	// maxLookaheadKeys is the number of keys whose rows are prefetched together.
	maxLookaheadKeys = 512
	// A payload above maxLookaheadPayloadSize is skipped, since its rows would displace those of the others.
	maxLookaheadPayloadSize = 4 << 10
)

// lookahead holds the storage keys of the next commands.
type lookahead struct {
	keys       [][]byte // alias buffer
	buffer     []byte
	hashes     [maxLookaheadKeys]uint64 // parallel to keys
	changes    []*change                // a buffer
	storedKeys [][]byte                 // a buffer
	// visitKey is addKey, bound once.
	visitKey func(storageKey []byte)
}

func (l *lookahead) addKey(storageKey []byte) {
	if len(l.keys) < maxLookaheadKeys {
		l.buffer = append(l.buffer, storageKey...)
		l.keys = append(l.keys, l.buffer[len(l.buffer)-len(storageKey):])
	}
}

// collectKeys replaces keys by those of payload, and reports whether it has all of them.
func (l *lookahead) collectKeys(payload []byte) bool {
	l.keys, l.buffer = l.keys[:0], l.buffer[:0]
	if len(payload) > maxLookaheadPayloadSize {
		return false
	}
	command.VisitStorageKeys(payload, l.visitKey)
	return len(l.keys) < maxLookaheadKeys
}

// PrefetchMemory starts to load the resident rows of payloads into the processor's cache. It affects only speed.
func (m *Machine) PrefetchMemory(payloads [][]byte) {
	l := &m.lookahead
	l.keys, l.buffer = l.keys[:0], l.buffer[:0]
	for _, payload := range payloads {
		if len(payload) <= maxLookaheadPayloadSize {
			command.VisitStorageKeys(payload, l.visitKey)
		}
	}
	m.prefetchLookaheadKeys()
}

func (m *Machine) prefetchLookaheadKeys() {
	l, latest := &m.lookahead, &m.overlay.journal.latest
	hasCachedRows := m.overlay.rows.GetCount() > 0
	for index, key := range l.keys {
		l.hashes[index] = m.overlay.hashKey(key)
		latest.Prefetch(l.hashes[index])
		if hasCachedRows {
			m.overlay.rows.Prefetch(l.hashes[index])
		}
	}
	storedKeys, changes := l.storedKeys[:0], l.changes[:0]
	for index, key := range l.keys {
		if c := latest.Find(l.hashes[index], nil); c != nil {
			cacheline.Prefetch(c)
			changes = append(changes, c)
		} else {
			storedKeys = append(storedKeys, key)
		}
	}
	m.store.PrefetchResident(storedKeys)
	for _, c := range changes {
		cacheline.PrefetchSlice(c.data)
	}
	clear(changes)
	l.storedKeys, l.changes = storedKeys, changes
}
