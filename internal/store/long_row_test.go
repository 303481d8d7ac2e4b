package store

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestReadOfLongRowSkipsOlderVersions(t *testing.T) {
	const versionCount = eagerSublevels / 2
	disk, key := disktest.New(1), buildOrderKey(0)
	s := openEvictedStore(t, disk)
	var expected []byte
	for version := range byte(versionCount) {
		expected = bytes.Repeat([]byte{version}, command.MaxValueBytes)
		s.Apply([]Write{{Key: key, Value: expected}}, nil)
		s.Flush()
	}
	readCount := countTableReads(disk, "readRow")
	if actual, _ := s.Get(key); !bytes.Equal(actual, expected) || readCount.Load() == 0 || readCount.Load() >= versionCount {
		t.Errorf("Get returned %.4x after %d reads; expected %.4x after 1 to %d", actual, readCount.Load(), expected, versionCount-1)
	}
}

func TestSmallCacheIngestsManyLongRowsAtOnce(t *testing.T) {
	s, value := openEvictedStore(t, disktest.New(1)), make([]byte, command.MaxValueBytes)
	for index := range eagerSublevels / 2 {
		s.Apply([]Write{{Key: buildOrderKey(index), Value: value}}, nil)
	}
	if s.Flush(); countSublevels(s) > 1 {
		t.Errorf("level 0 has %d sublevels, expected at most 1", countSublevels(s))
	}
}

func TestReadOfLongRowPrefersTheRuns(t *testing.T) {
	s, key := openEvictedStore(t, disktest.New(1)), buildOrderKey(0)
	for version := range byte(2) {
		expected := bytes.Repeat([]byte{version}, command.MaxValueBytes)
		s.Apply([]Write{{Key: key, Value: expected}}, nil)
		if actual, _ := s.Get(key); !bytes.Equal(actual, expected) {
			t.Errorf("Get returned %.4x, expected %.4x", actual, expected)
		}
		s.Flush()
	}
}

// measureFirstBlocks returns the bytes that an iterator loads for its first row.
func measureFirstBlocks(t *testing.T, s Store) uint64 {
	g := s.(*pebbleStore).acquireCurrent()
	defer g.releaseReference()
	iterator, _, err := g.openIterator(nil)
	testutil.RequireNoError(t, err)
	iterator.First()
	blockBytes := iterator.Stats().InternalStats.BlockBytes
	testutil.RequireNoError(t, iterator.Close())
	return blockBytes
}

func TestScanOfLongRowsHoldsFewBlocks(t *testing.T) {
	const maxBlockBytes = 8 * command.MaxValueBytes
	s, value := openEvictedStore(t, disktest.New(1)), make([]byte, command.MaxValueBytes)
	for range eagerSublevels / 2 {
		s.Apply([]Write{{Key: buildOrderKey(0), Value: value}}, nil)
		s.Flush()
	}
	if blockBytes := measureFirstBlocks(t, s); blockBytes > maxBlockBytes {
		t.Errorf("an iterator loads %d bytes for its first row, expected at most %d", blockBytes, maxBlockBytes)
	}
}

// The tables of the short rows put the long ones in different sublevels.
func TestScanOfLongRowsAmongShortOnesHoldsFewBlocks(t *testing.T) {
	s, model, random := openEvictedStore(t, disktest.New(1)), map[string][]byte{}, rand.New(rand.NewPCG(1, 1))
	for version := range byte(eagerSublevels) {
		writes := make([]Write, 10)
		for index, keyIndex := range random.Perm(100)[:len(writes)] {
			writes[index] = Write{Key: buildOrderKey(keyIndex), Value: []byte{version}}
		}
		writes[0].Value = bytes.Repeat([]byte{version}, command.MaxValueBytes)
		for _, write := range writes {
			model[write.Key] = write.Value
		}
		s.Apply(writes, nil)
		s.Flush()
		if blockBytes := measureFirstBlocks(t, s); blockBytes > minPinnedLimitBytes {
			t.Fatalf("an iterator loads %d bytes after flush %d, expected at most %d", blockBytes, version, minPinnedLimitBytes)
		}
	}
	actual := map[string][]byte{}
	s.Scan(nil, nil, func(key, value []byte) bool {
		actual[string(key)] = bytes.Clone(value)
		return true
	})
	if !maps.EqualFunc(actual, model, bytes.Equal) {
		t.Errorf("the %d stored rows differ from the %d written ones", len(actual), len(model))
	}
}

func TestGuardDeletesNoRow(t *testing.T) {
	for _, key := range []string{"b", "b\x00\x00"} {
		for _, isFlushedEarlier := range []bool{false, true} {
			s, otherKey := openEvictedStore(t, disktest.New(1)), string(buildGuardKey(appendRowKey(nil, key))[1:])
			if s.Apply([]Write{{Key: otherKey}}, nil); isFlushedEarlier {
				s.Flush()
			}
			longValue := make([]byte, command.MaxValueBytes)
			s.Apply([]Write{{Key: "\x00", Value: longValue}, {Key: key, Value: longValue}}, nil)
			s.Flush()
			if actual, expected := listKeys(s, nil, nil), []string{"\x00", otherKey, key}; !slices.Equal(actual, expected) {
				t.Errorf("the store has the keys %q, expected %q", actual, expected)
			}
		}
	}
}
