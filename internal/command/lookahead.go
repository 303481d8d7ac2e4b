package command

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

const (
	// A payload above maxLookaheadBytes is skipped, since its rows would displace those of the others from the processor's cache.
	maxLookaheadBytes = 8 << 10
	// maxLookaheadRows ends a lookahead.
	maxLookaheadRows = 2048
)

// Lookahead holds the decoded payloads of the next commands, and the rows that they read. The zero value is empty.
type Lookahead struct {
	// programs has reusable elements beyond its length.
	programs []*preparedProgram
	// nextIndex follows the last program that was used.
	nextIndex int
	rows      []*rowkey.Lookup
	// tokenBoundRow is among rows if hasToken.
	hasToken      bool
	tokenBoundRow rowkey.Lookup
}

type preparedProgram struct {
	program
	payload []byte
}

// locatedKey is a client key with the name of its row.
type locatedKey struct {
	hash order.KeyHash
	row  rowkey.Lookup
}

func (k *locatedKey) getKey() []byte { return k.row.Key[rowformat.RecordPrefixBytes:] }

// DecodePayloads replaces the content of l, which then aliases the elements of payloads. The caller may resolve the returned rows.
func (l *Lookahead) DecodePayloads(payloads [][]byte) []*rowkey.Lookup {
	l.Clear()
	for _, payload := range payloads {
		if len(payload) <= maxLookaheadBytes && len(l.rows) < maxLookaheadRows {
			l.addPayload(payload)
		}
	}
	return l.rows
}

// Clear must precede any change of the store that a resolved row would hide.
func (l *Lookahead) Clear() {
	l.programs, l.nextIndex, l.rows, l.hasToken = l.programs[:0], 0, l.rows[:0], false
}

func (l *Lookahead) addPayload(payload []byte) {
	p := appendReused(&l.programs)
	p.clearProgram()
	if p.payload = payload; p.decodePayload(payload) != nil {
		l.programs = l.programs[:len(l.programs)-1]
		return
	}
	p.locateKeys()
	for index := range p.located {
		l.rows = append(l.rows, &p.located[index].row)
	}
	if p.tokenKey != nil {
		l.rows = append(l.rows, &p.compactTokenRow, &p.tokenRow)
		if p.tokenBoundRow = &l.tokenBoundRow; !l.hasToken {
			l.tokenBoundRow.SetKey(tokenBoundKey)
			l.rows, l.hasToken = append(l.rows, &l.tokenBoundRow), true
		}
	}
}

// findProgram returns nil unless l has payload.
func (l *Lookahead) findProgram(payload []byte) *program {
	for range l.programs {
		if l.nextIndex == len(l.programs) {
			l.nextIndex = 0
		}
		p := l.programs[l.nextIndex]
		if l.nextIndex++; bytes.Equal(p.payload, payload) {
			return &p.program
		}
	}
	return nil
}

// locateKeys fills located and the token's rows, once for a decoded program.
func (p *program) locateKeys() {
	if p.isLocated {
		return
	}
	p.isLocated = true
	p.locateRecords()
	if start := len(p.storageKeys); p.tokenKey != nil {
		p.storageKeys = rowformat.AppendCompactTokenKey(p.storageKeys, p.tokenKey)
		p.compactTokenRow.SetKey(p.storageKeys[start:])
		p.tokenRow.SetKey(p.tokenKey)
	}
}

func (p *program) locateRecords() {
	for index := 0; index < len(p.watches); index += 2 {
		p.locateKey(p.watches[index])
	}
	for index := range p.table.keys {
		p.addLocatedKey(p.table.keys[index].hash, p.table.getStorageKey(index))
	}
	for index := 0; !p.hasTable && index < len(p.instructions); index++ {
		for key := range iterateInstructionKeys(&p.instructions[index]) {
			p.locateKey(key)
		}
	}
}

func (p *program) locateKey(key []byte) {
	start, hash := len(p.storageKeys), order.HashKey(key)
	p.storageKeys = rowformat.AppendRecordKey(p.storageKeys, key, hash)
	p.addLocatedKey(hash, p.storageKeys[start:])
}

func (p *program) addLocatedKey(hash order.KeyHash, storageKey []byte) {
	index := len(p.located)
	p.located = slices.Grow(p.located, 1)[:index+1]
	p.located[index].hash = hash
	p.located[index].row.SetKey(storageKey)
}

// appendReused extends list by the element beyond its length, or else by a new one.
func appendReused[T any](list *[]*T) *T {
	last := len(*list)
	if last < cap(*list) && (*list)[:last+1][last] != nil {
		*list = (*list)[:last+1]
	} else {
		*list = append(*list, new(T))
	}
	return (*list)[last]
}
