package migration

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// movedSlots has two runs, and about half of the keys.
var movedSlots = slotmap.Table{{Last: 99, Owner: 1, Version: 2}, {First: 200, Last: 299, Owner: 1, Version: 2}}

// testPartition executes operations at once.
type testPartition struct {
	*commandtest.State
	t   *testing.T
	now order.Timestamp
	// steps has every step that a Writer has submitted.
	steps []command.Operation
}

func newTestPartition(t *testing.T) *testPartition {
	return &testPartition{State: commandtest.NewState(), t: t, now: order.Timestamp(time.Hour)}
}

func (p *testPartition) executeOperation(operation command.Operation) string {
	p.now++
	reply, _, _ := command.Execute(p.State, order.Position{Epoch: 1, Timestamp: p.now}, operation.Keys, operation.Payload, true)
	return string(reply)
}

func (p *testPartition) compileLine(line string) command.Operation {
	operation, err := command.Compile(commandtest.SplitArguments(line), command.Options{})
	if err != nil {
		p.t.Fatal(err)
	}
	return operation
}

// testTags are hash tags of the slots below 400.
var testTags = func() (tags []string) {
	for number := 0; len(tags) < 300; number++ {
		if tag := fmt.Sprintf("{%d}", number); slotmap.GetSlot([]byte(tag)) < 400 {
			tags = append(tags, tag)
		}
	}
	return tags
}()

func (p *testPartition) runRandomWrites(random *rand.Rand, count int) {
	templates := []string{"SET %[1]s %[2]d", "SET %[1]s %[2]d EX 1%[2]d", "DEL %[1]s", "ONCE t%[2]d INCR %[1]s", "ONEXPIRE %[1]s %[1]sc %[2]d"}
	for range count {
		key := fmt.Sprint(testTags[random.IntN(len(testTags))], random.IntN(8))
		line := strings.ReplaceAll(templates[random.IntN(len(templates))], "%[2]d", fmt.Sprint(random.IntN(1000)))
		p.executeOperation(p.compileLine(strings.ReplaceAll(line, "%[1]s", key)))
	}
}

// startAttempt returns nil if the slot migration has finished. deliver, unless nil, replaces the execution of later steps.
func (p *testPartition) startAttempt(slots slotmap.Table, attempt uint64, deliver func(command.Operation) string) *Writer {
	isStarted := false
	writer := NewWriter(command.SlotMigrationStep{Slots: slots, Attempt: attempt}, func(operation command.Operation, done func([]byte)) {
		if p.steps = append(p.steps, operation); isStarted && deliver != nil {
			done([]byte(deliver(operation)))
		} else {
			done([]byte(p.executeOperation(operation)))
		}
	})
	isStarted, err := writer.Start(p.t.Context())
	if testutil.RequireNoError(p.t, err); !isStarted {
		return nil
	}
	return writer
}

// selectRows returns the rows of slots, with their rows of the expiry index.
func selectRows(state *commandtest.State, slots slotmap.Table) map[string]string {
	rows := map[string]string{}
	for _, run := range slots {
		for row := range iterateRows(state, run) {
			rows[string(row.StorageKey)] = string(row.Value)
		}
	}
	for key := range state.Rows {
		if key[0] == 'x' && !rowformat.IsForeignExpiryRow([]byte(key), slots) {
			rows[key] = ""
		}
	}
	return rows
}

// countKeys runs DBSIZE as a router with table would, with source as partition 0.
func countKeys(source, destination *testPartition, table slotmap.Table) (total int64) {
	parts, _, err := command.SplitRead(source.compileLine("DBSIZE"), table)
	testutil.RequireNoError(source.t, err)
	for _, part := range parts {
		reply, _ := command.Read([]*testPartition{source, destination}[part.Partition], formats.MaxCluster, order.NewInstant(source.now), part.Payload)
		var count int64
		_, err := fmt.Sscanf(string(reply), ":%d", &count)
		testutil.RequireNoError(source.t, err)
		total += count
	}
	return total
}

func TestCopyIsExactDespiteLostAndRepeatedSteps(t *testing.T) {
	random, ctx := rand.New(rand.NewPCG(1, 2)), t.Context()
	source, destination, before := newTestPartition(t), newTestPartition(t), slotmap.DivideEvenly([]slotmap.PartitionID{0})
	source.runRandomWrites(random, 8000)
	deliveryCount := 0
	writer := destination.startAttempt(movedSlots, 1, func(operation command.Operation) string {
		switch deliveryCount++; deliveryCount {
		case 2, 9:
			return "-OVERLOADED\r\n"
		case 7, 16:
			destination.executeOperation(operation)
			return "-UNKNOWN\r\n"
		}
		destination.executeOperation(destination.steps[1+random.IntN(len(destination.steps)-1)]) // a delayed duplicate
		return destination.executeOperation(operation)
	})
	older := source.Clone()
	testutil.RequireNoError(source.t, writer.WriteDifference(ctx, nil, older))
	testutil.RequireNoError(source.t, writer.Flush(ctx))
	source.runRandomWrites(random, 3000)
	keyCount := source.KeyCount
	if actual := countKeys(source, destination, before); actual != keyCount || command.HasImported(destination, movedSlots[0]) {
		t.Errorf("after the first pass DBSIZE is %d of %d keys, or the slots count as imported", actual, keyCount)
	}
	testutil.RequireNoError(source.t, writer.WriteDifference(ctx, older, source))
	testutil.RequireNoError(source.t, writer.Finish(ctx, command.SlotImported))
	if !maps.Equal(selectRows(destination.State, before), selectRows(source.State, movedSlots)) || deliveryCount < 16 {
		t.Fatalf("after %d deliveries the copy differs from its source", deliveryCount)
	}
	if actual := countKeys(source, destination, before.Merge(movedSlots)); actual != keyCount || !command.HasImported(destination, movedSlots[1]) {
		t.Errorf("after the import DBSIZE is %d of %d keys, or the slots do not count as imported", actual, keyCount)
	}
	purger := source.startAttempt(movedSlots, 2, nil)
	testutil.RequireNoError(source.t, purger.WriteDifference(ctx, source.Clone(), nil))
	testutil.RequireNoError(source.t, purger.Finish(ctx, command.SlotPurged))
	if source.KeyCount+destination.KeyCount != keyCount || len(selectRows(source.State, movedSlots)) > 0 || command.HasImported(source, movedSlots[0]) {
		t.Errorf("after the purge the partitions have %d and %d of %d keys", source.KeyCount, destination.KeyCount, keyCount)
	}
}

func TestRule12StepOfEndedAttemptHasNoEffect(t *testing.T) {
	random, ctx := rand.New(rand.NewPCG(3, 4)), t.Context()
	source, destination := newTestPartition(t), newTestPartition(t)
	source.runRandomWrites(random, 4000)
	// All steps of the first attempt are delayed. The second attempt copies nothing, and clients write afterwards.
	delayed := destination.startAttempt(movedSlots, 1, func(command.Operation) string { return command.ReplyStepApplied })
	testutil.RequireNoError(source.t, delayed.WriteDifference(ctx, nil, source))
	testutil.RequireNoError(source.t, delayed.Finish(ctx, command.SlotImported))
	replaySteps := func(description string, steps []command.Operation) {
		expected := destination.Clone()
		for _, step := range steps {
			destination.executeOperation(step)
		}
		if !maps.EqualFunc(destination.Rows, expected.Rows, slices.Equal) {
			t.Errorf("delayed steps change the rows %s", description)
		}
	}
	replaySteps("although their predecessor is missing", destination.steps[2:])
	second := destination.startAttempt(movedSlots, 2, nil)
	replaySteps("during another attempt", destination.steps[1:len(destination.steps)-1])
	testutil.RequireNoError(source.t, second.Finish(ctx, command.SlotImported))
	destination.runRandomWrites(random, 1000)
	replaySteps("after the import", destination.steps)
	if destination.startAttempt(movedSlots, 3, nil) != nil {
		t.Error("an attempt starts after the import")
	}
	destination.startAttempt(slotmap.Table{{Last: 399, Version: 3}}, 4, nil)
	replaySteps("during a later handover", destination.steps[:len(destination.steps)-1])
}

func TestBatchHasOneDestinationAndIsBounded(t *testing.T) {
	source, limits := newTestPartition(t), GetLimits(formats.MinCluster)
	departing := slotmap.Table{{Last: 399, Owner: 1, Version: 2}, {First: 400, Last: 999, Owner: 2, Version: 2}}
	for slotLimit, expected := range map[int]int{1: 1, 50: 50, 500: 400} {
		if actual := limits.SelectBatch(source, departing, slotLimit).CountSlots(); actual != expected {
			t.Errorf("a batch of at most %d slots has %d; expected %d", slotLimit, actual, expected)
		}
	}
	for index := range limits.byteCount / rowformat.MaxValueBytes {
		source.executeOperation(source.compileLine(fmt.Sprint("SET ", testTags[0], index, " ", strings.Repeat("v", rowformat.MaxValueBytes))))
	}
	if batch := limits.SelectBatch(source, departing, 500); batch[0].Last != slotmap.GetSlot([]byte(testTags[0])) {
		t.Errorf("the batch %v does not end at its large slot", batch)
	}
}

func TestBatchEndsAtTheSlotThatFillsIt(t *testing.T) {
	source, departing := newTestPartition(t), slotmap.Table{{Last: 149, Owner: 1, Version: 2}, {First: 160, Last: 399, Owner: 1, Version: 3}}
	source.runRandomWrites(rand.New(rand.NewPCG(7, 8)), 600)
	for rowLimit := 1; rowLimit < 1000; rowLimit += 2 * rowLimit {
		rowCount := 0
		expected := departing.SelectSlots(func(slot slotmap.Run) bool {
			isSelected := rowCount < rowLimit
			for range iterateRows(source, slot) {
				rowCount++
			}
			return isSelected
		})
		if actual := (Limits{rowCount: rowLimit, byteCount: 1 << 30}).SelectBatch(source, departing, slotmap.SlotCount); !slices.Equal(actual, expected) {
			t.Errorf("the batch of %d rows is %v, expected %v", rowLimit, actual, expected)
		}
	}
}

// The second attempt has other slots than the first, and not its first one.
func TestRule12StepHasNoEffectOnTheSlotsOfAnotherAttempt(t *testing.T) {
	source, destination, ctx := newTestPartition(t), newTestPartition(t), t.Context()
	source.runRandomWrites(rand.New(rand.NewPCG(9, 10)), 4000)
	first := destination.startAttempt(movedSlots, 1, nil)
	testutil.RequireNoError(t, destination.startAttempt(movedSlots[1:], 2, nil).Finish(ctx, command.SlotImported))
	testutil.RequireError(t, errors.Join(first.WriteDifference(ctx, nil, source), first.Flush(ctx)), "another attempt has taken over")
	if rows := selectRows(destination.State, movedSlots[1:]); len(rows) > 0 {
		t.Errorf("the imported slots have %d rows of the earlier attempt", len(rows))
	}
	if unfinished := command.SelectUnfinishedSlots(destination, movedSlots); !slices.Equal(unfinished, movedSlots[:1]) {
		t.Errorf("the unfinished slots are %v, expected %v", unfinished, movedSlots[:1])
	}
}
