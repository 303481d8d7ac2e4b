package store

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// ApplyStreamed is Apply for a batch that need not fit in memory. writes must be sorted. buildValue returns the value
// to store for each write outside the token table, its manifest included, and may read the present row of its key.
func (s *TokenStore) ApplyStreamed(writes []Write, header []byte, buildValue func(Write) []byte) {
	s.applyBatch(writes, header, func(writes []Write, header []byte) { s.streamBatch(writes, header, buildValue) })
}

// streamBatch writes one row at a time to a layer in files, after a flush. Since the batch is never in
// memory, applyFillsLocked drops the fills that began before its end. None may be applied until then.
func (s *fileStore) streamBatch(writes []Write, header []byte, buildValue func(Write) []byte) {
	g := s.acquireCurrent()
	defer g.releaseReference()
	g.flushPacer.endPacing()
	g.flushMutex.Lock()
	defer g.flushMutex.Unlock()
	s.stopOnError(g.flushBatchesLocked())
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	writer, row := g.files.NewWriter(true), sortedrun.Row{}
	defer writer.Close()
	for _, write := range writes {
		built := []Write{write}
		built[0].Value = buildValue(write)
		s.updateTableLocked(built)
		convertWrite(&built[0], &row)
		s.stopOnError(writer.AddRow(&row))
	}
	s.stopOnError(g.appendFileLayer(writer, 0, bytes.Clone(header)))
	s.batchCount.Add(1)
}
