package handover

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/slotmap"
	"github.com/vurelia/onetrip/internal/testutil"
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
	buckets := SummarizeRows(source, movedSlots, random.Uint64()).FindDifferences(destination, movedSlots)
	testutil.RequireNoError(t, second.WriteBuckets(ctx, destination.Clone(), nil, buckets))
	testutil.RequireNoError(t, second.Flush(ctx))
	testutil.RequireNoError(t, second.WriteBuckets(ctx, nil, source, buckets))
	testutil.RequireNoError(t, second.Finish(ctx, command.SlotImported))
	if !maps.Equal(selectRows(destination.State, movedSlots), selectRows(source.State, movedSlots)) {
		t.Error("the copy differs from its source")
	}
	if firstCount, secondCount := first.GetLastStep().Sequence, second.GetLastStep().Sequence; firstCount < 5 || secondCount != 2 {
		t.Errorf("the attempts took %d and %d steps, expected at least 5 and exactly 2", firstCount, secondCount)
	}
}

// A slot's commands wait during the last pass of its copy, so the work of that pass must not grow with the slot.
func TestFencedPassReadsNoUnchangedRows(t *testing.T) {
	const storedCount = 1000
	slot := command.GetSlot([]byte("show"))
	slots := slotmap.Table{{First: slot, Last: slot}}
	for name, test := range map[string]struct {
		format  string
		runPass func(command.RowScanner)
	}{
		"tokens": {"ONCE t%d INCR show", func(rows command.RowScanner) {
			command.ScanRows(command.SelectRecords(rows, nil), slot, slot, func(command.Row) bool { return true })
		}},
		"keys after a failover": {"SET {show}%d 1", func(rows command.RowScanner) { SummarizeRows(rows, slots, 1) }},
	} {
		t.Run(name, func(t *testing.T) {
			source, readCount := newTestPartition(t), 0
			for index := range storedCount {
				source.executeOperation(source.compileLine(fmt.Sprintf(test.format, index)))
			}
			test.runPass(command.ScanFunc(func(from, to []byte, visit func(storageKey, value []byte) bool) {
				source.Scan(from, to, func(storageKey, value []byte) bool { readCount++; return visit(storageKey, value) })
			}))
			knownissue.ExpectFailure(t, func() error {
				if readCount >= storedCount {
					return fmt.Errorf("the pass read %d rows of a slot in which none had changed", readCount)
				}
				return nil
			})
		})
	}
}
