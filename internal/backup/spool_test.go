package backup

import (
	"bytes"
	"fmt"
	"maps"
	"testing"

	"pgregory.net/rapid"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestSpoolYieldsTheLastRowOfEachKeyInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		file, err := createTemporaryFile(0)
		testutil.RequireNoError(t, err)
		defer func() { _ = file.Close() }()
		rows := &spool{file: file, maxRunCost: rapid.IntRange(1, 20*chunkRowCost).Draw(t, "maxRunCost")}
		actual, expected := map[string]string{}, map[string]string{}
		for index, name := range rapid.SliceOfN(rapid.StringMatching(`(\{a\})?[a-d]{0,2}`), 0, 200).Draw(t, "names") {
			expected[name] = fmt.Sprint(index)
			row, err := rowformat.EncodeKey(rowformat.Key{Name: []byte(name), Value: []byte(expected[name])})
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, rows.addRow(row))
		}
		testutil.RequireNoError(t, rows.flushRun())
		var previousKey []byte
		for segment := range segmentCount {
			testutil.RequireNoError(t, rows.scanKeys(segment, func(key rowformat.Key, row rowformat.Row) error {
				if bytes.Compare(row.StorageKey, previousKey) <= 0 || int(row.GetSlot())/segmentSlots != segment {
					return fmt.Errorf("storage key %q follows %q in segment %d", row.StorageKey, previousKey, segment)
				}
				previousKey, actual[string(key.Name)] = row.StorageKey, string(key.Value)
				return nil
			}))
		}
		if !maps.Equal(actual, expected) {
			t.Fatalf("the spool has %v, expected %v", actual, expected)
		}
	})
}
