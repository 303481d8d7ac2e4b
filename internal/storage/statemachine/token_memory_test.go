package statemachine

import (
	"testing"
	"time"
)

func TestTokenIndexStaysWithinCacheBytes(t *testing.T) {
	const cacheBytes, batchCount, batchSize = 256 << 10, 40, 1000
	d := newTokenDriver(t, memoryLimits{cacheBytes: cacheBytes})
	for batch := range batchCount {
		for index := range batchSize {
			d.useToken(batch*batchSize+index, time.Hour)
		}
		d.applyBatch()
	}
	flushAndWait(d.Machine)
	checkIndex := func(stage string) {
		if usedBytes := d.GetStoreStatistics().MemoryBytes; usedBytes > cacheBytes {
			t.Errorf("%d tokens take %d bytes of memory after %s; expected at most the cache's %d", batchCount*batchSize, usedBytes, stage, cacheBytes)
		}
		for index := 0; index < batchCount*batchSize; index += 17 {
			d.useToken(index, time.Hour) // It must repeat the model's reply.
		}
		d.applyBatch()
	}
	checkIndex("a flush")
	d.crashDuringFlush(0, 50)
	checkIndex("a crash")
	d.transferState(d.applyBatch)
	checkIndex("a transfer")
}
