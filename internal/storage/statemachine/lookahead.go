package statemachine

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

const (
	// maxLookaheadKeys bounds the keys of collectKeys.
	maxLookaheadKeys = 512
	// A payload above maxLookaheadPayloadSize is skipped, since its rows would displace those of the others.
	maxLookaheadPayloadSize = 4 << 10
)

// lookahead has the buffers of PrefetchMemory, changes and values, and those of collectKeys. The two may run concurrently.
type lookahead struct {
	keys    [][]byte // alias buffer
	buffer  []byte
	changes []*change // a buffer
	values  []byte    // of the resolved rows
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

// NeedsPrefetch reports whether Prefetch could read anything. The loop may call it while another goroutine executes.
func (m *Machine) NeedsPrefetch(payload []byte) bool {
	return !m.store.IsResident() && (m.overlay.pages.isActive() || !m.lookahead.collectKeys(payload) || len(m.store.SelectEvicted(m.lookahead.keys)) > 0)
}

// PrefetchMemory decodes the payloads of the next commands, and looks up their rows in memory together. It affects only speed.
func (m *Machine) PrefetchMemory(payloads [][]byte) {
	l, j := &m.lookahead, &m.overlay.journal
	rows := j.lookahead.DecodePayloads(payloads)
	for _, row := range rows {
		j.log.prefetchBucket(row.Hash)
	}
	storedRows, changes := rows[:0], l.changes[:0]
	for _, row := range rows {
		if c := j.log.guessChange(row.Hash); c != nil {
			cacheline.Prefetch(c)
			changes = append(changes, c)
		} else if storedRows = append(storedRows, row); m.overlay.rows.GetCount() > 0 {
			m.overlay.rows.Prefetch(row.Hash)
		}
	}
	l.values = m.store.ResolveResident(l.values[:0], storedRows)
	for _, c := range changes {
		cacheline.PrefetchSlice(c.data)
	}
	clear(changes)
	l.changes = changes
}
