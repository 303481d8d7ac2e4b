package history

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/testing/workload"
)

const (
	// ShardCount is the number of parts of a Log that can be read independently.
	ShardCount = 128
	// chunkSize bounds the memory that one AppendRecord call allocates or copies.
	chunkSize = 1024
)

// Key identifies a key of any key space.
type Key struct {
	Space workload.KeySpace
	Index workload.KeyIndex
}

// GetKey returns the key of the operation.
func (r *Record) GetKey() Key { return Key{r.Kind.GetSpace(), r.Key} }

// Log collects records from many goroutines. The zero value is an empty log.
type Log struct {
	shards [ShardCount]struct {
		mutex  sync.Mutex
		chunks [][]Record
	}
}

// AppendRecord adds record to the log.
func (l *Log) AppendRecord(record Record) {
	shard := &l.shards[record.Key%ShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if len(shard.chunks) == 0 || len(shard.chunks[len(shard.chunks)-1]) == chunkSize {
		shard.chunks = append(shard.chunks, make([]Record, 0, chunkSize))
	}
	chunk := &shard.chunks[len(shard.chunks)-1]
	*chunk = append(*chunk, record)
}

// ListWrittenKeys returns the keys that were the target of a write, whatever its outcome.
// It must not run concurrently with AppendRecord.
func (l *Log) ListWrittenKeys() []Key {
	var keys []Key
	isListed := make(map[Key]bool)
	for shardIndex := range l.shards {
		clear(isListed)
		for _, chunk := range l.shards[shardIndex].chunks {
			for index := range chunk {
				if key := chunk[index].GetKey(); chunk[index].Kind.IsWrite() && !isListed[key] {
					keys, isListed[key] = append(keys, key), true
				}
			}
		}
	}
	return keys
}

// DrainShard removes one shard's records and iterates over them by key, each key's sorted by call time.
// It must not run concurrently with AppendRecord.
func (l *Log) DrainShard(shardIndex int) iter.Seq2[Key, []Record] {
	records := slices.Concat(l.shards[shardIndex].chunks...)
	l.shards[shardIndex].chunks = nil
	slices.SortFunc(records, func(a, b Record) int {
		if a.Key != b.Key {
			return cmp.Compare(a.Key, b.Key)
		}
		return cmp.Or(cmp.Compare(a.Kind.GetSpace(), b.Kind.GetSpace()), cmp.Compare(a.Call, b.Call))
	})
	return func(yield func(Key, []Record) bool) {
		for start, end := 0, 0; start < len(records); start = end {
			key := records[start].GetKey()
			for end < len(records) && records[end].GetKey() == key {
				end++
			}
			if !yield(key, records[start:end]) {
				return
			}
		}
	}
}

// CountOverlaps counts the answered operations that were called while an operation from another site
// was in progress, one of the two being a write. The records must be sorted by call time.
func CountOverlaps(records []Record) (overlapCount int) {
	var lastWrite, lastOperation *Record // those that return last
	for index := range records {
		current := &records[index]
		if current.Outcome >= OutcomeUnknown {
			continue
		}
		other := lastWrite
		if current.Kind.IsWrite() {
			other = lastOperation
		}
		if other != nil && other.Site != current.Site && other.Return > current.Call {
			overlapCount++
		}
		if lastOperation == nil || current.Return > lastOperation.Return {
			lastOperation = current
		}
		if current.Kind.IsWrite() && (lastWrite == nil || current.Return > lastWrite.Return) {
			lastWrite = current
		}
	}
	return overlapCount
}
