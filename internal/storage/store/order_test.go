package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
)

// maxCollidingKey is above every result of drawCollidingWrites.
var maxCollidingKey = strings.Repeat("\xff", 40)

// drawCollidingWrites applies to model, and returns, writes whose keys repeat, share long prefixes and end in zeros.
func drawCollidingWrites(random *rand.Rand, count int, model map[string]string) []Write {
	writes := make([]Write, count)
	for index := range writes {
		write := Write{Value: fmt.Append(nil, random.Uint32()), IsDeleted: random.IntN(2) == 0}
		for range random.IntN(5) {
			write.Key += strings.Repeat([]string{"\x00", "a", "\xff"}[random.IntN(3)], 1+4*random.IntN(3))
		}
		if model[write.Key] = string(write.Value); write.IsDeleted {
			delete(model, write.Key)
		}
		writes[index] = write
	}
	return writes
}

func TestSortWritesKeepsTheLastWriteOfEachKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{0, 1, 5, 100, 5000} {
		model := map[string]string{}
		var rows []string
		for _, write := range SortWrites(drawCollidingWrites(random, count, model)) {
			if !write.IsDeleted {
				rows = append(rows, write.Key+"="+string(write.Value))
			}
		}
		if !slices.Equal(rows, listModelRows(model, "", maxCollidingKey)) {
			t.Fatalf("the result for %d writes differs from the model", count)
		}
	}
}

func TestBoundedScansTogetherMatchMap(t *testing.T) {
	s, model, random := openCachedStore(t, disktest.New(1), testDirectory, nil), map[string]string{}, rand.New(rand.NewPCG(1, 1))
	for batchIndex := range 100 {
		if s.Apply(SortWrites(drawCollidingWrites(random, 40, model)), nil); batchIndex%23 == 0 {
			s.Flush()
		}
		var rows []string
		for from := []byte{}; from != nil; {
			from = s.ScanBounded(from, nil, 1+random.IntN(30), func(key, value []byte) bool {
				rows = append(rows, fmt.Sprintf("%s=%s", key, value))
				return true
			})
		}
		if !slices.Equal(rows, listModelRows(model, "", maxCollidingKey)) {
			t.Fatalf("after batch %d, the scans differ from the model", batchIndex)
		}
	}
}

func TestBoundedScanCountsTombstones(t *testing.T) {
	s := openCachedStore(t, buildFlushedStore(t), testDirectory, nil)
	for index := range rowCount {
		s.Apply([]Write{{Key: formatKey(index), IsDeleted: true}}, nil)
	}
	for _, location := range []string{"memory", "files"} {
		if nextKey := string(s.ScanBounded(nil, nil, 10, nil)); nextKey <= formatKey(9) || nextKey > formatKey(10) {
			t.Fatalf("a scan of 10 tombstones in %s continues at %q", location, nextKey)
		}
		s.Flush()
	}
}
