package tokentable

import (
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// segmentBatch is the part of a batch that goes to one segment.
type segmentBatch struct {
	writes  []*Write
	summary rowformat.TokenSummary
}

// Apply applies writes, which are sorted and have distinct keys, and returns the writes to the manifest.
// It retains no memory of its argument. It reads a file only for a key that exists.
func (t *Table) Apply(writes []Write) (manifest []Write, err error) {
	batches, blocks := map[int64]*segmentBatch{}, blockCache{}
	// addWrite adds write to the segment of the token whose record is value.
	addWrite := func(write *Write, value []byte) (end int64) {
		token := rowformat.DecodeTokenLifetime(value)
		end = computeSegmentEnd(token)
		batch := batches[end]
		if batch == nil {
			batch = &segmentBatch{summary: token.GetSummary()}
			batches[end] = batch
		}
		batch.writes, batch.summary = append(batch.writes, write), batch.summary.Merge(token.GetSummary())
		return end
	}
	for index := range writes {
		write := &writes[index]
		var previous []byte
		if !write.IsInsertion {
			if previous, err = t.findValue(write.GetKey(), true, blocks); err != nil {
				return nil, err
			}
		}
		var end int64
		if !write.IsDeleted {
			end = addWrite(write, write.Value)
		}
		// The tombstone is in the segment of the previous record, so it lasts exactly as long.
		if previous != nil && (write.IsDeleted || computeSegmentEnd(rowformat.DecodeTokenLifetime(previous)) != end) {
			addWrite(&Write{Key: write.Key}, previous)
		}
	}
	for end, batch := range batches {
		r := t.buildRun(batch.writes)
		r.segment = t.extendSegment(end, batch)
		if err := t.addRun(r, t.builder.hashes, t.index.insertHashes); err != nil {
			return nil, err
		}
		manifest = r.appendChunkWrites(append(manifest, r.segment.buildWrite()), false)
	}
	return manifest, nil
}

// buildRun returns a run in memory, and leaves its hashes in the table's builder.
func (t *Table) buildRun(writes []*Write) *run {
	b := &t.builder
	b.clearBuilder()
	for _, write := range writes {
		b.addRecord(write.GetKey(), write.Value)
	}
	b.finishRun()
	t.lastSequence++
	r := &run{sequence: t.lastSequence, fences: slices.Clone(b.fences), data: slices.Clone(b.data)}
	if len(b.data) > minSpillBytes {
		b.data = nil
	}
	return r
}

// extendSegment adds batch to the state of the segment with this end, which it creates if necessary.
func (t *Table) extendSegment(end int64, batch *segmentBatch) *segment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.segments[end]
	if s == nil {
		t.lastSegmentNumber++
		s = t.newSegment(t.lastSegmentNumber)
		s.end, s.summary, t.segments[end] = end, batch.summary, s
	}
	s.summary, s.recordCount = s.summary.Merge(batch.summary), s.recordCount+uint64(len(batch.writes))
	return s
}

// addRun adds r, whose keys have these hashes, to its segment's open group and, by insertHashes, to the index.
func (t *Table) addRun(r *run, hashes []uint64, insertHashes func([]uint64, groupNumber)) error {
	t.mutex.Lock()
	g := r.segment.getOpenGroup()
	if g == nil {
		g = &group{number: groupNumber(len(t.groups))}
		if freeCount := len(t.freeNumbers); freeCount > 0 {
			g.number, t.freeNumbers = t.freeNumbers[freeCount-1], t.freeNumbers[:freeCount-1]
		} else {
			t.groups = append(t.groups, nil)
		}
		t.groups[g.number], r.segment.groups = g, append(r.segment.groups, g)
	}
	if g.runs = append(g.runs, r); r.data != nil {
		g.memoryRunCount, g.memoryBytes = g.memoryRunCount+1, g.memoryBytes+len(r.data)
	}
	t.mutex.Unlock()
	if g.number > groupMask {
		return fmt.Errorf("the token table has reached its limit of %d groups of runs", groupMask)
	}
	insertHashes(hashes, g.number)
	return nil
}
