package changestore

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/keychange"
)

// The errors of ReadBatch.
var (
	// ErrNotRetained reports that a Store lacks the next changes after a position, and will not get them.
	ErrNotRetained = errors.New("the node does not retain the changes after that position")
	// ErrNoWriter reports that only a replica that starts later can add the next changes.
	ErrNoWriter = errors.New("the node runs no replica of the partition")
)

// rangeReader collects one batch from consecutive blocks.
type rangeReader struct {
	store       *Store
	batch       keychange.Batch
	targetBytes int
	byteCount   int
	// limit, unless zero, is the end of the batch. The later blocks are read only for the suspended proposals at or below it.
	limit  order.Position
	tables []epochTable
}

type epochTable struct {
	epoch order.Epoch
	slots slotmap.Table
}

// ReadBatch returns about targetBytes of the changes of a partition that follow after. The batch is empty, with Through equal
// to after, if the partition's replica has yet to execute them. Each damaged or missing file gives ErrNotRetained too.
func (s *Store) ReadBatch(id slotmap.PartitionID, after order.Position, targetBytes int) (*keychange.Batch, error) {
	batch, err := s.readLog(logKey{partition: id}, after, targetBytes)
	if err == nil {
		return batch, nil
	}
	for _, key := range s.listKeys() {
		if key.partition == id && key.origin != 0 {
			if copied, err := s.readLog(key, after, targetBytes); err == nil {
				return copied, nil
			}
		}
	}
	return nil, err
}

func (s *Store) readLog(key logKey, after order.Position, targetBytes int) (*keychange.Batch, error) {
	log := s.copyLog(key)
	r := rangeReader{store: s, batch: keychange.Batch{After: after, Through: after}, targetBytes: targetBytes}
	index := len(log.segments) - 1
	for index >= 0 && after.IsBefore(log.segments[index].after) {
		index--
	}
	isOpen := index >= 0 || len(log.segments) == 0
	for first := index; index >= 0 && index < len(log.segments) && !r.isFinished(); index++ {
		if index > first && log.segments[index].isRunStart {
			isOpen = false
			break
		}
		if err := r.readSegment(key, &log, index); err != nil {
			if r.batch.Through == after {
				return nil, fmt.Errorf("%w: %s: %w", ErrNotRetained, s.getPath(key, log.segments[index]), err)
			}
			break
		}
	}
	if r.batch.Through == after && !isOpen {
		return nil, ErrNotRetained
	}
	if r.batch.Through == after && !log.hasWriter {
		return nil, ErrNoWriter
	}
	return r.finishBatch(), nil
}

func (r *rangeReader) isFinished() bool {
	return r.limit != (order.Position{}) && r.batch.Through == r.limit
}

func (r *rangeReader) readSegment(key logKey, log *partitionLog, index int) error {
	file, err := r.store.options.FileSystem.Open(r.store.getPath(key, log.segments[index]))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	headers, isLast := log.openHeaders, index == len(log.segments)-1
	if !isLast || headers == nil {
		if headers, err = readHeaders(file); err != nil {
			return err
		}
	}
	blockCount := len(headers)
	if !isLast { // A torn block may follow the last one.
		blockCount = int(log.segments[index+1].firstNumber - log.segments[index].firstNumber)
	}
	for _, h := range headers[:min(blockCount, len(headers))] {
		if err := r.readBlock(file, &h); err != nil || r.isFinished() {
			return err
		}
	}
	if len(headers) < blockCount {
		return errInvalidBlock
	}
	return nil
}

func (r *rangeReader) readBlock(file io.ReaderAt, h *blockHeader) error {
	after, hasLimit := r.batch.After, r.limit != (order.Position{})
	hasProposals := after.IsBefore(h.highest) && (!hasLimit || !r.limit.IsBefore(h.lowest))
	hasNewTable := after.IsBefore(h.checkpoint) && (len(r.tables) == 0 || r.tables[len(r.tables)-1].epoch < h.checkpoint.Epoch)
	if hasProposals || hasNewTable {
		slots, err := r.addProposals(file, h)
		if err != nil {
			return err
		}
		if hasNewTable && slots != nil {
			r.tables = append(r.tables, epochTable{h.checkpoint.Epoch, slots})
		}
	}
	// A reader must see each table, since that names the next owners of the slots.
	hasOtherTable := len(r.tables) > 1 && !slices.Equal(r.tables[0].slots, r.tables[len(r.tables)-1].slots)
	if !hasLimit && after.IsBefore(h.checkpoint) && (r.byteCount >= r.targetBytes || hasOtherTable) {
		r.limit, hasLimit, r.batch.IsTruncated = selectLater(h.checkpoint, r.batch.Through), true, true
	}
	if r.batch.Through = selectLater(r.batch.Through, h.complete); hasLimit && r.limit.IsBefore(r.batch.Through) {
		r.batch.Through = r.limit
	}
	return nil
}

// addProposals returns the slot table of the block.
func (r *rangeReader) addProposals(file io.ReaderAt, h *blockHeader) (slots slotmap.Table, _ error) {
	payload, err := h.readPayload(file)
	if err == nil {
		payload, err = s2.Decode(nil, payload)
	}
	if err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(payload)
	slotmap.SerializeTable(decoder, &slots)
	for p, err := range keychange.IterateSequence(decoder.GetBytes(), keychange.SerializeProposal) {
		if err != nil {
			return nil, err
		}
		if r.batch.After.IsBefore(p.Position) {
			r.batch.Proposals, r.byteCount = append(r.batch.Proposals, *p), r.byteCount+len(p.Changes)
		}
	}
	if len(slots) == 0 {
		return nil, nil
	}
	return slots, nil
}

// finishBatch also removes the repetitions of the proposals that the replica has executed again after a restart.
func (r *rangeReader) finishBatch() *keychange.Batch {
	b := &r.batch
	b.Proposals = slices.DeleteFunc(b.Proposals, func(p keychange.Proposal) bool { return b.Through.IsBefore(p.Position) })
	slices.SortFunc(b.Proposals, func(a, b keychange.Proposal) int { return a.Position.Compare(b.Position) })
	b.Proposals = slices.CompactFunc(b.Proposals, func(a, b keychange.Proposal) bool { return a.Position == b.Position })
	for _, table := range r.tables {
		if table.epoch <= b.Through.Epoch {
			b.Slots, b.SlotsEpoch = table.slots, table.epoch
		}
	}
	return b
}
