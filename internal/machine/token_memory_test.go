package machine

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/knownissue"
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
	knownissue.ExpectFailure(t, func() error {
		if usedBytes := d.GetStoreStatistics().MemoryBytes; usedBytes > cacheBytes {
			return fmt.Errorf("%d tokens take %d bytes of memory; expected at most the cache's %d", batchCount*batchSize, usedBytes, cacheBytes)
		}
		return nil
	})
}
