package machine

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/store"
)

// maxLookaheadKeys is the number of announced keys at which their rows are loaded.
const maxLookaheadKeys = 32

// lookahead collects the storage keys of the next commands, so that the row table loads their rows together.
type lookahead struct {
	store  store.Store
	keys   [][]byte // alias buffer
	buffer []byte
	// visitKey is addKey, bound once.
	visitKey func(storageKey []byte)
}

func newLookahead(rows store.Store) *lookahead {
	l := &lookahead{store: rows}
	l.visitKey = l.addKey
	return l
}

// Announce declares that payload is among the next commands to be executed or read. Announcing several
// before the first one runs overlaps their cache misses. It affects only speed.
func (m *Machine) Announce(payload []byte) {
	command.VisitStorageKeys(payload, m.overlay.lookahead.visitKey)
}

func (l *lookahead) addKey(storageKey []byte) {
	l.buffer = append(l.buffer, storageKey...)
	if l.keys = append(l.keys, l.buffer[len(l.buffer)-len(storageKey):]); len(l.keys) == maxLookaheadKeys {
		l.loadRows()
	}
}

func (l *lookahead) loadRows() {
	if len(l.keys) > 1 {
		l.store.PrefetchResident(l.keys)
	}
	l.keys, l.buffer = l.keys[:0], l.buffer[:0]
}
