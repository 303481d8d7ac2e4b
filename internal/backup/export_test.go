package backup

import (
	"bytes"
	"errors"
	"testing"

	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestExportKeepsExpiredCounterOfAnOverdueHold(t *testing.T) {
	newKey := func(name string, deadlineMilliseconds int64, counters ...string) rowformat.Key {
		key := rowformat.Key{Name: []byte("{e}" + name), Value: []byte("1"), DeadlineMilliseconds: deadlineMilliseconds}
		for _, counter := range counters {
			key.Refunds = append(key.Refunds, rowformat.Refund{Counter: []byte("{e}" + counter), Amount: 1})
		}
		return key
	}
	omitted := []rowformat.Key{newKey("unrelated", 20), newKey("quota", 20)}
	exported := []rowformat.Key{newKey("stock", 20), newKey("overdue", 10, "stock"), newKey("live", 40, "quota")}
	received := part{Header: rowstream.Header{SlotRange: rowstream.SlotRange{LastSlot: slotmap.SlotCount - 1}, ClockMilliseconds: 30}}
	file, err := createTemporaryFile(0)
	testutil.RequireNoError(t, err)
	defer func() { _ = file.Close() }()
	compressed := &partWriter{file: file}
	testutil.RequireNoError(t, compressed.resetFile())
	stream := rowstream.NewWriter(compressed, received.Header)
	for _, key := range append(omitted, exported...) {
		row, err := rowformat.EncodeKey(key)
		testutil.RequireNoError(t, errors.Join(err, stream.WriteRow(row)))
		received.countRow(row)
	}
	testutil.RequireNoError(t, errors.Join(stream.Close(), compressed.compressor.Close()))

	var output bytes.Buffer
	e := &export{output: &output}
	testutil.RequireNoError(t, e.writePart(received, file))
	var expected []byte
	for _, key := range exported {
		expected = appendLine(expected, key)
	}
	if actual := append(output.Bytes(), e.withheld...); !bytes.Equal(actual, expected) {
		t.Fatalf("the export is\n%sexpected\n%s", actual, expected)
	}
}
