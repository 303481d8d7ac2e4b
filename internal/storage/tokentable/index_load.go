package tokentable

import "github.com/vurelia/onetrip/internal/platform/cacheline"

// bulkEntryCount is the number of entries that a bulk load buffers for one shard: 16 MiB in all.
const bulkEntryCount = 2048

// bulkLoad fills an index that no other goroutine uses yet. It inserts into one shard at a time, whose pages fit the TLB.
type bulkLoad struct {
	index      *index
	limitBytes int64
	buffers    [1 << shardBits][]entry
}

// startBulkLoad sizes an empty index for entryCount entries, or as many as fit limitBytes.
func (x *index) startBulkLoad(entryCount int, limitBytes int64) *bulkLoad {
	entryCount = min(entryCount, int(limitBytes/entrySize/8*minLoadEighths))
	x.updateShards(func(s *shard) { x.growShard(s, entryCount/len(x.shards)) })
	return &bulkLoad{index: x, limitBytes: limitBytes}
}

func (b *bulkLoad) addHashes(hashes []uint64, number groupNumber) {
	for _, hash := range hashes {
		shardIndex, fingerprint := b.index.splitHash(hash)
		b.buffers[shardIndex] = append(b.buffers[shardIndex], fingerprint|entry(number))
		if len(b.buffers[shardIndex]) == bulkEntryCount {
			b.flushBuffer(shardIndex)
		}
	}
}

func (b *bulkLoad) flushBuffer(shardIndex int) {
	s, entries := &b.index.shards[shardIndex], b.buffers[shardIndex]
	b.index.growShard(s, len(entries))
	for entryIndex, e := range entries {
		cacheline.Prefetch(&s.entries[s.getHomeIndex(entries[min(entryIndex+prefetchDistance, len(entries)-1)])])
		s.insertEntry(e)
	}
	b.buffers[shardIndex] = entries[:0]
}

func (b *bulkLoad) finishLoad() error {
	for shardIndex := range b.buffers {
		b.flushBuffer(shardIndex)
		if err := b.index.evictShards(b.limitBytes); err != nil {
			return err
		}
	}
	return nil
}
