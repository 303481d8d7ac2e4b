package migration

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRule12SecondAttemptReplacesOnlyDifferingBuckets(t *testing.T) {
	random, ctx := rand.New(rand.NewPCG(5, 6)), t.Context()
	source, destination := newTestPartition(t), newTestPartition(t)
	source.runRandomWrites(random, 12000)
	first := destination.startAttempt(movedSlots, 1, nil)
	testutil.RequireNoError(t, first.WriteDifference(ctx, nil, source))
	testutil.RequireNoError(t, first.Flush(ctx))
	source.runRandomWrites(random, 150)

	second := destination.startAttempt(movedSlots, 2, nil)
	summary := GetLimits(formats.MaxCluster).SummarizeRows(source, movedSlots, random.Uint64())
	buckets := summary.FindDifferences(destination, movedSlots)
	testutil.RequireNoError(t, second.WriteBuckets(ctx, summary, destination.Clone(), nil, buckets))
	testutil.RequireNoError(t, second.Flush(ctx))
	testutil.RequireNoError(t, second.WriteBuckets(ctx, summary, nil, source, buckets))
	testutil.RequireNoError(t, second.Finish(ctx, command.SlotImported))
	if !maps.Equal(selectRows(destination.State, movedSlots), selectRows(source.State, movedSlots)) {
		t.Error("the copy differs from its source")
	}
	if firstCount, secondCount := first.GetLastStep().Sequence, second.GetLastStep().Sequence; firstCount < 5 || secondCount != 2 {
		t.Errorf("the attempts took %d and %d steps, expected at least 5 and exactly 2", firstCount, secondCount)
	}
}

// checkPassReadsNoUnchangedRows fills a slot with the writes of format. A slot's commands wait during the last pass of its
// copy, so the work of that pass must not grow with the slot.
func checkPassReadsNoUnchangedRows(t *testing.T, format string, runPass func(rows rowformat.RowScanner, slot uint16)) error {
	const storedCount = 1000
	source, readCount := newTestPartition(t), 0
	for index := range storedCount {
		source.executeOperation(source.compileLine(fmt.Sprintf(format, index)))
	}
	runPass(rowformat.ScanFunc(func(from, to []byte, visit func(storageKey, value []byte) bool) {
		source.Scan(from, to, func(storageKey, value []byte) bool { readCount++; return visit(storageKey, value) })
	}), slotmap.GetSlot([]byte("show")))
	if readCount >= storedCount {
		return fmt.Errorf("the pass read %d rows of a slot in which none had changed", readCount)
	}
	return nil
}

func TestFencedPassReadsNoUnchangedTokens(t *testing.T) {
	testutil.RequireNoError(t, checkPassReadsNoUnchangedRows(t, "ONCE t%d INCR show", func(rows rowformat.RowScanner, slot uint16) {
		rowformat.ScanRows(rowformat.SelectRecords(rows, nil), slot, slot, func(rowformat.Row) bool { return true })
	}))
}

// It runs the pass of a coordinator that takes over after the fence.
func TestFencedPassReadsNoUnchangedRows(t *testing.T) {
	knownissue.ExpectFailure(t, func() error {
		return checkPassReadsNoUnchangedRows(t, "SET {show}%d 1", func(rows rowformat.RowScanner, slot uint16) {
			GetLimits(formats.MaxCluster).SummarizeRows(rows, slotmap.Table{{First: slot, Last: slot}}, 1)
		})
	})
}
