package versiontable

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

var stressWriteCount = flag.Int("writes", 30_000, "number of writes of each case of TestConcurrentReadersSeeCurrentVersions")

// stressKey is written with values that name the key and the timestamp of their write. It is never deleted.
type stressKey struct {
	key string
	// lastWritten and lastPublished rise after a write with that timestamp is complete, and after it is published.
	lastWritten, lastPublished atomic.Int64
}

func (k *stressKey) formatValue(timestamp int) string {
	return fmt.Sprintf("%d %s", timestamp, strings.Repeat(k.key, timestamp%7))
}

// stressTest has a writer, a publisher that also flushes, a cleaner, and readers of each kind.
type stressTest struct {
	*testTable
	keys []stressKey
	// The first keyCount keys have been written.
	keyCount atomic.Int64
	// maxPublished rises before a batch is published.
	maxPublished atomic.Int64
	isDone       atomic.Bool
}

// checkValue requires a value that was written to k at a timestamp in [minimum, maximum].
func (s *stressTest) checkValue(operation string, k *stressKey, state rowState, minimum, maximum int64) {
	text, _, _ := strings.Cut(state.value, " ")
	timestamp, err := strconv.Atoi(text)
	if !state.exists && minimum == 0 {
		return
	}
	if err != nil || state.value != k.formatValue(timestamp) || int64(timestamp) < minimum || int64(timestamp) > maximum {
		s.t.Errorf("%s of %q: %v, expected a timestamp in [%d, %d]", operation, k.key, state, minimum, maximum)
		s.isDone.Store(true)
	}
}

// drawKey prefers the first keys.
func (s *stressTest) drawKey(random *rand.Rand) *stressKey {
	return &s.keys[random.Int64N(1+random.Int64N(s.keyCount.Load()))>>random.IntN(8)]
}

func (s *stressTest) readLatest(random *rand.Rand) {
	k := s.drawKey(random)
	minimum := k.lastWritten.Load()
	value, status := s.AppendLatest(nil, s.nameRow(k.key))
	s.checkValue("AppendLatest", k, s.resolveRead(k.key, value, status), minimum, int64(*stressWriteCount))
}

func (s *stressTest) readPublished(random *rand.Rand) {
	k := s.drawKey(random)
	minimum := k.lastPublished.Load()
	value, status := s.AppendPublished(nil, s.nameRow(k.key))
	state := s.resolveRead(k.key, value, status)
	s.checkValue("AppendPublished", k, state, minimum, s.maxPublished.Load())
}

func (s *stressTest) resolveRows(random *rand.Rand) {
	var keys [prefetchCount]*stressKey
	var minimums [prefetchCount]int64
	rows := make([]*rowkey.Lookup, prefetchCount)
	for index := range rows {
		keys[index] = s.drawKey(random)
		rows[index], minimums[index] = s.nameRow(keys[index].key), keys[index].lastWritten.Load()
	}
	s.ResolveRows(nil, rows)
	var missingKeys []string
	for index, row := range rows {
		if row.IsResolved {
			s.checkValue("ResolveRows", keys[index], rowState{string(row.Value), row.Exists}, minimums[index], int64(*stressWriteCount))
		} else {
			missingKeys = append(missingKeys, keys[index].key)
		}
	}
	s.CacheRows(s.readFill(missingKeys...))
}

func (s *stressTest) scanKeys(*rand.Rand) {
	view := s.OpenView()
	defer view.Close()
	runtime.Gosched()
	cursor := view.NewCursor(KeyRange{[]byte{cachedKind, '0'}, []byte{cachedKind, '2'}})
	for row := &cursor.Row; cursor.Advance(); {
		if index, err := strconv.Atoi(string(row.Key[1:])); err == nil {
			s.checkValue("a view", &s.keys[index], rowState{string(row.Value), !row.IsDeleted}, int64(view.flushed.Timestamp)+1, int64(view.position.Timestamp))
		}
	}
}

// stressBatch has the key of each of its timestamps.
type stressBatch struct {
	*Batch
	keys []*stressKey
}

func (s *stressTest) runPublisher(batches <-chan stressBatch) {
	for b := range batches {
		last := int64(b.position.Timestamp)
		s.maxPublished.Store(last)
		s.Publish(b.Batch, nil).Close()
		for offset, k := range b.keys {
			k.lastPublished.Store(last - int64(len(b.keys)-1-offset))
		}
		if last%4 == 0 {
			s.flushPublished()
		}
	}
}

// runWriter adds keys, overwrites them, and adds and deletes others, so that pages split and slots are freed.
func (s *stressTest) runWriter(random *rand.Rand, batches chan<- stressBatch) {
	const checkpointInterval = 101
	var writtenKeys []*stressKey
	for timestamp := 1; timestamp <= *stressWriteCount && !s.isDone.Load(); timestamp++ {
		s.StartExecution(newPosition(timestamp))
		k, keyCount := s.drawKey(random), s.keyCount.Load()
		isNew := timestamp%2 == 0 && int(keyCount) < len(s.keys)
		if isNew {
			k = &s.keys[keyCount]
		}
		s.checkValue("Get", k, s.getRow(k.key), k.lastWritten.Load(), k.lastWritten.Load())
		if value := []byte(k.formatValue(timestamp)); k.key[0] == cachedKind && timestamp%5 == 0 {
			s.SetShared(s.nameRow(k.key), Value{value[:1], value[1:]})
		} else {
			s.Set(s.nameRow(k.key), value, true)
		}
		if k.lastWritten.Store(int64(timestamp)); isNew {
			s.keyCount.Add(1)
		}
		s.setRow(fmt.Sprintf("%c-%d", cachedKind, timestamp/2), rowState{exists: timestamp%2 == 0})
		s.ReleaseValues()
		// Each checkpoint leaves one interval pending.
		if writtenKeys = append(writtenKeys, k); len(writtenKeys) == 2*checkpointInterval {
			s.addCheckpoint(newPosition(timestamp - checkpointInterval))
			batches <- stressBatch{s.batch, writtenKeys[:checkpointInterval]}
			s.batch, writtenKeys = nil, writtenKeys[checkpointInterval:]
		}
	}
}

// A reader that has a stale address reads poison or another row, and the race detector reports the reuse of its segment.
func TestConcurrentReadersSeeCurrentVersions(t *testing.T) {
	for name, limitBytes := range map[string]int64{"resident": 1 << 40, "evicting": 192 << 10} {
		t.Run(name, func(t *testing.T) {
			s := &stressTest{testTable: newCompleteTable(t, limitBytes), keys: make([]stressKey, *stressWriteCount/2)}
			s.arena.segmentSize = minSegmentSize
			for index := range s.keys {
				s.keys[index].key = fmt.Sprintf("%c%d", []byte{cachedKind, cachedKind, cachedKind, transientKind}[index%4], index)
			}
			s.keyCount.Store(1)
			var workers sync.WaitGroup
			batches := make(chan stressBatch, 2)
			workers.Go(func() { s.runPublisher(batches) })
			for seed, step := range []func(*rand.Rand){s.readLatest, s.readPublished, s.resolveRows, s.scanKeys, func(*rand.Rand) { s.Clean() }} {
				workers.Go(func() {
					for random := rand.New(rand.NewPCG(uint64(seed), 1)); !s.isDone.Load(); {
						if step(random); random.IntN(16) == 0 {
							runtime.Gosched()
						}
					}
				})
			}
			s.runWriter(rand.New(rand.NewPCG(0, 0)), batches)
			close(batches)
			s.isDone.Store(true)
			workers.Wait()
			if s.checkAccounting(); s.indexes[Cached].splitCount.Load() == 0 || s.readers.phase.Load() == 0 || s.IsComplete() != (name == "resident") {
				t.Errorf("the load caused %d splits and %d grace periods, and IsComplete is %v", s.indexes[Cached].splitCount.Load(), s.readers.phase.Load(), s.IsComplete())
			}
			s.Close()
			s.waitUntilUnmapped()
		})
	}
}
