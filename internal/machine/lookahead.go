package machine

import "github.com/vurelia/onetrip/internal/command"

const (
	// maxLookaheadKeys is the number of keys whose rows are prefetched together.
	maxLookaheadKeys = 64
	// A payload above maxLookaheadPayloadSize is skipped, since its rows would displace those of the others.
	maxLookaheadPayloadSize = 4 << 10
)

// lookahead holds the storage keys of the next commands.
type lookahead struct {
	keys   [][]byte // alias buffer
	buffer []byte
	// visitKey is addKey, bound once.
	visitKey func(storageKey []byte)
}

func (l *lookahead) addKey(storageKey []byte) {
	if len(l.keys) < maxLookaheadKeys {
		l.buffer = append(l.buffer, storageKey...)
		l.keys = append(l.keys, l.buffer[len(l.buffer)-len(storageKey):])
	}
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
	for _, key := range l.keys {
		m.overlay.rows.Prefetch(m.overlay.hashKey(key))
	}
	m.store.PrefetchResident(l.keys)
}
