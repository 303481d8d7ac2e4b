package migration

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The second pass of measureSecondPass changes changedBytes of long values and pages.
const longValueCount, longValueBytes, changedBytes = 20, 50_000, longValueCount * longValueBytes

// measureSecondPass copies long values and a hash, and then small changes of them. It returns the bytes of that pass's steps.
func measureSecondPass(t *testing.T, changeDestination func(*testPartition)) (sentBytes int) {
	source, destination, ctx := newTestPartition(t), newTestPartition(t), t.Context()
	tag := testTags[slices.IndexFunc(testTags, func(tag string) bool { return slotmap.GetSlot([]byte(tag)) <= movedSlots[0].Last })]
	runWrites := func(format string, count int) {
		for index := range count {
			source.executeOperation(source.compileLine(fmt.Sprintf(strings.ReplaceAll(format, "{}", tag), index)))
		}
	}
	runWrites("SET {}log%d "+strings.Repeat("v", longValueBytes), longValueCount)
	runWrites("HSET {}hash %d "+strings.Repeat("v", 200), 1000)
	writer, older := destination.startAttempt(movedSlots, 1, nil), source.Clone()
	testutil.RequireNoError(t, writer.WriteDifference(ctx, nil, older))
	testutil.RequireNoError(t, writer.Flush(ctx))

	runWrites("ONCE t%[1]d APPEND {}log%[1]d x", longValueCount)
	runWrites("EXPIRE {}log%d 100", 5)
	runWrites("DEL {}log1%d", 2)
	runWrites("SET {}new%d 1", 5)
	runWrites("HSET {}hash short%d 1", 200)
	changeDestination(destination)
	destination.steps = nil
	testutil.RequireNoError(t, writer.WriteDifference(ctx, older, source))
	testutil.RequireNoError(t, writer.Finish(ctx, command.SlotImported))
	if !maps.Equal(selectRows(destination.State, movedSlots), selectRows(source.State, movedSlots)) || destination.KeyCount != source.KeyCount {
		t.Error("the copy differs from its source")
	}
	for _, step := range destination.steps {
		sentBytes += len(step.Payload)
	}
	return sentBytes
}

func TestLaterPassSendsOnlyChangedBytes(t *testing.T) {
	if sentBytes := measureSecondPass(t, func(*testPartition) {}); sentBytes > changedBytes/20 {
		t.Errorf("the pass sent %d bytes; expected at most %d", sentBytes, changedBytes/20)
	}
}

func TestRule12DeltaOfAnotherBaseIsReplacedByTheWholeRow(t *testing.T) {
	measureSecondPass(t, func(destination *testPartition) {
		for storageKey, value := range destination.Rows {
			if storageKey[0] == rowformat.RowRecord && strings.HasSuffix(storageKey, "log7") {
				destination.Rows[storageKey] = []byte(strings.ReplaceAll(string(value), "vvvv", "wwww"))
			}
		}
	})
}
