package store

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestReadDuringStreamedBatchCachesNoStaleRow(t *testing.T) {
	s, _, err := OpenWithTokens(testDirectory, Options{FileSystem: disktest.New(1), Cache: NewCache(64 << 20)})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, s.Close()) })
	s.Apply([]Write{{Key: "k1", Value: []byte("old")}}, nil)
	s.ApplyStreamed([]Write{{Key: "k1", Value: []byte("new")}, {Key: "k2"}}, nil, func(write Write) []byte {
		s.GetMany([]string{"k1"}, func(int, []byte, bool) bool { return true }) // as a delayed prefetch does
		return write.Value
	})
	for batchCount := range 2 {
		if value, _ := s.Get("k1"); string(value) != "new" {
			t.Fatalf("k1 is %q after %d further batches, expected \"new\"", value, batchCount)
		}
		s.Apply(nil, nil)
	}
}

func TestStreamedBatchOverridesUnflushedOne(t *testing.T) {
	s, _, err := Open(testDirectory, Options{FileSystem: disktest.New(1), Cache: NewCache(64 << 20)})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, s.Close()) })
	s.Apply([]Write{{Key: "k", Value: []byte("old")}}, nil)
	g := s.(*fileStore).acquireCurrent()
	defer g.releaseReference()
	if batchCount, _ := g.measureUnflushedBatches(); batchCount != 1 {
		t.Fatalf("%d batches are unflushed before the streamed batch, expected 1", batchCount)
	}
	g.store.streamBatch([]Write{{Key: "k"}}, nil, func(Write) []byte { return []byte("new") })
	if actual, expected := listRows(s, "k", "l"), listModelRows(map[string]string{"k": "new"}, "k", "l"); !slices.Equal(actual, expected) {
		t.Fatalf("the rows are %v, expected %v", actual, expected)
	}
}
