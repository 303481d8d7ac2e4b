package store

// ApplyStreamed is Apply for a batch that need not fit in memory. writes must be sorted. buildValue returns the value
// to store for each write outside the token table, its manifest included, and may read the present row of its key.
func (s *TokenStore) ApplyStreamed(writes []Write, header []byte, buildValue func(Write) []byte) {
	s.applyBatch(writes, header, func(writes []Write, header []byte) { s.ingestBatch(writes, header, buildValue) })
}

// ingestBatch writes one row at a time to sorted tables, and ingests them after the runs. Since the batch
// is never a run, applyFillsLocked drops the fills that began before its end. None may be applied until then.
func (s *pebbleStore) ingestBatch(writes []Write, header []byte, buildValue func(Write) []byte) {
	g := s.acquireCurrent()
	defer g.releaseReference()
	s.stopOnError(g.ingestRuns())
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	writer := tableWriter{generation: g}
	for _, write := range writes {
		write.Value = buildValue(write)
		s.updateTableLocked(g, []Write{write})
		s.stopOnError(writer.addRow(appendRowKey(nil, write.Key), write.Value, !write.IsDeleted))
	}
	s.stopOnError(writer.addRow(headerKey, encodeHeaderValue(g.batchCount.Load()+1, header), true))
	s.stopOnError(writer.ingestTables())
	g.batchCount.Add(1)
}
