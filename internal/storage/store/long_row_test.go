package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestReadOfLongRowSkipsOlderVersions(t *testing.T) {
	const versionCount = eagerSublevels / 2
	disk, key := disktest.New(1), buildOrderKey(0)
	s := openEvictedStore(t, disk)
	var expected []byte
	for version := range byte(versionCount) {
		expected = bytes.Repeat([]byte{version}, rowformat.MaxValueBytes)
		s.Apply([]Write{{Key: key, Value: expected}}, nil)
		s.Flush()
	}
	readCount := countTableReads(disk, "readRow")
	if actual, _ := s.Get(key); !bytes.Equal(actual, expected) || readCount.Load() == 0 || readCount.Load() >= versionCount {
		t.Errorf("Get returned %.4x after %d reads; expected %.4x after 1 to %d", actual, readCount.Load(), expected, versionCount-1)
	}
}

func TestSmallCacheIngestsManyLongRowsAtOnce(t *testing.T) {
	s, value := openEvictedStore(t, disktest.New(1)), make([]byte, rowformat.MaxValueBytes)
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
		expected := bytes.Repeat([]byte{version}, rowformat.MaxValueBytes)
		s.Apply([]Write{{Key: key, Value: expected}}, nil)
		if actual, _ := s.Get(key); !bytes.Equal(actual, expected) {
			t.Errorf("Get returned %.4x, expected %.4x", actual, expected)
		}
		s.Flush()
	}
}

func TestScanOfLongRowsHoldsFewBlocks(t *testing.T) {
	const maxBlockBytes = 8 * rowformat.MaxValueBytes
	s, value := openEvictedStore(t, disktest.New(1)), make([]byte, rowformat.MaxValueBytes)
	for range eagerSublevels / 2 {
		s.Apply([]Write{{Key: buildOrderKey(0), Value: value}}, nil)
		s.Flush()
	}
	g := s.(*pebbleStore).acquireCurrent()
	defer g.releaseReference()
	iterator, _, err := g.openIterator(nil)
	testutil.RequireNoError(t, err)
	iterator.First()
	blockBytes := iterator.Stats().InternalStats.BlockBytes
	testutil.RequireNoError(t, iterator.Close())
	knownissue.ExpectFailure(t, func() error {
		if blockBytes > maxBlockBytes {
			return fmt.Errorf("an iterator loads %d bytes for its first row, expected at most %d", blockBytes, maxBlockBytes)
		}
		return nil
	})
}
