package wal

import (
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
)

func TestQuietPartitionNeedsRewrite(t *testing.T) {
	const quiet, busy, neededBytes = 0, 1, 3 * testSegmentSize
	l, _ := requireLog(t, disktest.New(1))
	appendAndWait(l, quiet, 100)
	l.SetNeededBytes(busy, neededBytes)
	for l.GetSize() <= slackSegmentCount*testSegmentSize+2*neededBytes {
		if l.NeedsRewrite(quiet) {
			t.Fatalf("a log of %d bytes, of which %d are needed, asks for a rewrite", l.GetSize(), neededBytes)
		}
		l.Release(busy, appendAndWait(l, busy, 3000).offset)
	}
	if !l.NeedsRewrite(quiet) || l.NeedsRewrite(busy) {
		t.Fatal("expected that only the quiet partition needs a rewrite")
	}
	if l.Release(quiet, appendAndWait(l, quiet, 100).offset); l.NeedsRewrite(quiet) {
		t.Error("the partition needs another rewrite after its release")
	}
}
