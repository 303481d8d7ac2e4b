package store

import (
	"slices"
	"unsafe"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
	"github.com/vurelia/onetrip/internal/storage/tokentable"
	"github.com/vurelia/onetrip/internal/storage/versiontable"
)

// tokenChunkSize is that of the buffers to which a flush copies tokens.
const tokenChunkSize = 256 << 10

// versionFlusher has the buffers of a flush.
type versionFlusher struct {
	run         versiontable.MergedRun
	tokenWrites []Write
}

func convertToString(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

// AppendWrites appends the rows of cursor, which the writes alias.
func AppendWrites(writes []Write, cursor *versiontable.Cursor) []Write {
	for row := &cursor.Row; cursor.Advance(); {
		writes = append(writes, Write{Key: convertToString(row.Key), Value: row.Value, IsDeleted: row.IsDeleted, ReplacedSize: row.ReplacedSize})
	}
	return writes
}

// MeasureReplacedRows replaces each unknown ReplacedSize outside the token table by the size of the stored row. That is an
// estimate once a flush may have stored the write.
func (s *VersionStore) MeasureReplacedRows(writes []Write) {
	reader := s.acquireSnapshot().newRowReader()
	defer reader.Close()
	for index := range writes {
		if write := &writes[index]; write.ReplacedSize == sortedrun.UnknownSize && !isCompactToken(write.Key) {
			write.ReplacedSize = reader.measureRow(write.Key)
		}
	}
}

// Publish is Apply for a batch of the table, and retains header. It returns a view of that batch, which the caller must close.
// Like Apply, it flushes in the background from half of the bounds on unflushed batches, and waits only at a bound.
func (s *VersionStore) Publish(batch *versiontable.Batch, header []byte) *versiontable.View {
	table := s.GetTable()
	view := table.Publish(batch, header)
	if fillRatio := s.computeFillRatio(table.MeasureUnflushed()); fillRatio >= 1 {
		s.spillMutex.Lock()
	} else if fillRatio < 0.5 || !s.spillMutex.TryLock() {
		return view
	}
	s.background.Go(func() {
		defer s.spillMutex.Unlock()
		s.flushVersionsLocked()
	})
	return view
}

// Flush implements Store.
func (s *VersionStore) Flush() bool {
	s.spillMutex.Lock()
	defer s.spillMutex.Unlock()
	if !s.isClosed {
		s.flushVersionsLocked()
	}
	return !s.isClosed
}

// flushVersionsLocked makes the published batches durable with one replacement of the state file. It needs spillMutex.
func (s *VersionStore) flushVersionsLocked() {
	table := s.GetTable()
	view := table.OpenView()
	if view.GetHeader() == nil {
		view.Close()
		return
	}
	s.flushCount.Add(1)
	s.flusher.run.LoadView(view)
	manifest, cleanup := s.flushTokensLocked()
	g := s.acquireCurrent()
	defer g.releaseReference()
	s.writeLayerLocked(g, manifest, view.GetHeader())
	s.writeMutex.Lock() // See versionCache.LoadRows.
	table.FinishFlush(view)
	s.writeMutex.Unlock()
	view.Close()
	s.cache.requestCleaning()
	s.stopOnError(cleanup.Finish())
	s.stopOnError(s.limitIndex())
	s.chargeIndexToCache()
	s.chargeFileIndexes(g)
}

// flushTokensLocked passes the tokens of the flusher's run to the token table, and returns the sorted writes to its manifest.
func (s *VersionStore) flushTokensLocked() (manifest []Write, cleanup *tokentable.Cleanup) {
	f, tokens := &s.flusher, s.tokens.Load()
	var bound rowformat.TokenLifetime
	if cursor := f.run.NewCursor(versiontable.KeyRange{From: []byte(rowformat.TokenBoundKey), To: []byte(rowformat.TokenBoundKey + "\x00")}); cursor.Advance() {
		bound = rowformat.DecodeDroppedBound(cursor.Row.Value)
	}
	writes, chunk := f.tokenWrites, []byte(nil)
	cursor := f.run.NewCursor(versiontable.KeyRange{From: tokenRangeStart, To: tokenRangeEnd})
	for row := &cursor.Row; cursor.Advance(); { // The token table reads each row several times, so a contiguous copy is faster.
		if size := len(row.Key) + len(row.Value); size > cap(chunk) {
			chunk = make([]byte, 0, max(size, tokenChunkSize))
		}
		copied := append(append(chunk, row.Key...), row.Value...)
		chunk = copied[len(copied):]
		writes = append(writes, Write{Key: convertToString(copied[:len(row.Key)]), Value: slices.Clip(copied[len(row.Key):]), IsDeleted: row.IsDeleted, IsInsertion: row.ReplacedSize == 0})
	}
	s.applyMutex.Lock()
	dropped := tokens.DropSegments(bound)
	manifest, err := tokens.Apply(writes)
	s.stopOnError(err)
	spill := tokens.StartSpill()
	s.applyMutex.Unlock()
	clear(writes)
	f.tokenWrites = writes[:0]
	s.stopOnError(spill.WriteFiles())
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	return SortWrites(slices.Concat(dropped, manifest, spill.Commit())), tokens.StartCleanup()
}

// writeLayerLocked commits the flusher's run, with manifest in place of its tokens, as a layer in files.
func (s *VersionStore) writeLayerLocked(g *generation, manifest []Write, header []byte) {
	g.flushMutex.Lock()
	defer g.flushMutex.Unlock()
	g.waitForMerges()
	writer, reader := g.files.NewWriter(true), s.acquireSnapshot().newRowReader()
	defer writer.Close()
	defer reader.Close()
	writeRange := func(keys versiontable.KeyRange) {
		cursor := s.flusher.run.NewCursor(keys)
		for row := &cursor.Row; cursor.Advance(); {
			if row.ReplacedSize == sortedrun.UnknownSize { // That is rare, since a command caches the rows that it reads.
				row.ReplacedSize = reader.measureRow(convertToString(row.Key))
			}
			if row.HasEffect() {
				s.stopOnError(writer.AddRow(row))
			}
		}
	}
	writeRange(versiontable.KeyRange{To: tokenRangeStart})
	for index := range manifest {
		var row sortedrun.Row
		manifest[index].ReplacedSize = codec.SelectFlag(!manifest[index].IsInsertion, sortedrun.UnknownSize)
		if convertWrite(&manifest[index], &row); row.HasEffect() {
			s.stopOnError(writer.AddRow(&row))
		}
	}
	writeRange(versiontable.KeyRange{From: tokenRangeEnd})
	s.stopOnError(g.appendFileLayer(writer, 0, header))
}
