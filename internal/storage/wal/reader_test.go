package wal

import (
	"bytes"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestReadRecordsReturnsUnreleasedRecordsOfOnePartition(t *testing.T) {
	l, _, err := openLog(t.TempDir(), buildOptions(nil))
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, l.Close()) }()
	var expected [][]byte
	for index := range 12 {
		l.Release(2, appendAndWait(l, 2, testSegmentSize/3).offset)
		appended := appendAndWait(l, 1, 1+index*testSegmentSize/5)
		if index == 1 || index == 5 { // The first release is inside a segment.
			l.Release(1, appended.offset)
			waitUntilReclaimed(l)
			expected = nil
		}
		expected = append(expected, appended.data)
		if actual, err := l.ReadRecords(1); err != nil || !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("ReadRecords returned %d records and the error %v, expected the last %d", len(actual), err, len(expected))
		}
	}
	if actual, err := l.ReadRecords(3); err != nil || actual != nil {
		t.Errorf("a partition without records has %d, with the error %v", len(actual), err)
	}
}
