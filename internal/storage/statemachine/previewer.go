package statemachine

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
	"github.com/vurelia/onetrip/internal/storage/store"
)

// Previewer is the part of a Machine that the admission of a write needs.
type Previewer interface {
	PrefetchMemory(payloads [][]byte)
	PreviewWrite(now order.Timestamp, payload []byte) command.Preview
	IsBacklogged() bool
}

// GetStorePreviewer returns a Previewer for use while another goroutine has the machine. It lacks the
// writes that the store lacks, so it may miss the refund of a key that expires at once.
func (m *Machine) GetStorePreviewer() Previewer {
	m.previewer.store, m.previewer.lengths, m.previewer.isBacklogged = m.store, m.GetLengthTable(), m.IsBacklogged()
	return &m.previewer
}

// NewStorePreviewer is like GetStorePreviewer, but any one goroutine may use the result at any time. That is never backlogged.
func (m *Machine) NewStorePreviewer() Previewer {
	return &storePreviewer{store: m.store, lengths: m.GetLengthTable()}
}

// storePreviewer is also the command.State of its previews, which call only GetLookahead and GetRecord.
type storePreviewer struct {
	command.State
	command.BodyState
	store        store.Store
	lengths      *command.LengthTable
	isBacklogged bool
	lookahead    command.Lookahead
	values       []byte // of the resolved rows
}

func (p *storePreviewer) IsBacklogged() bool               { return p.isBacklogged }
func (p *storePreviewer) GetLookahead() *command.Lookahead { return &p.lookahead }

func (p *storePreviewer) PrefetchMemory(payloads [][]byte) {
	records := slices.DeleteFunc(p.lookahead.DecodePayloads(payloads), func(row *rowkey.Lookup) bool { return command.GetRecordSlot(row.Key) < 0 })
	p.values = p.store.ResolveResident(p.values[:0], records)
}

func (p *storePreviewer) PreviewWrite(now order.Timestamp, payload []byte) command.Preview {
	return command.PreviewWrite(p, now, payload)
}

func (p *storePreviewer) GetRecord(row *rowkey.Lookup) ([]byte, *command.Body, bool) {
	switch {
	case row.IsResolved:
		return row.Value, nil, row.Exists
	case p.lengths.GetRowLength(row.Key) > 0:
		return p.lengths.EstimateRecord(row.Key)
	}
	value, exists, _ := p.store.GetResident(nil, row.Key)
	return value, nil, exists
}
