package statemachine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/store"
)

func TestStoreDryRunnerFindsRefundsAndLongValuesDuringExecution(t *testing.T) {
	d, _ := newHookedDriver(t, largeLimits)
	for name, length := range map[string]int{"short": 1, "medium": 1000} {
		d.executeOperation(compileLines(t, "SET {e}"+name+" "+strings.Repeat("v", length)+" EX 60", "ONEXPIRE {e}"+name+" {e}stock 1"))
	}
	d.requireReply("SET long "+strings.Repeat("v", 2*rowformat.LongValueBytes), "OK")
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	dryRunner, now, increment := d.GetStoreDryRunner(), d.position.Timestamp.Add(time.Hour), compileLine(t, "INCR other")
	var executor sync.WaitGroup
	defer executor.Wait()
	executor.Go(func() {
		d.PrefetchMemory([][]byte{increment.Payload})
		d.executeOperation(increment)
	})
	for _, key := range []string{"{e}short", "{e}medium"} {
		payload := compileLine(t, "DEL "+key).Payload
		dryRunner.PrefetchMemory([][]byte{payload})
		if actual := dryRunner.DryRunWrite(now, payload).UndeclaredKeys; !slices.Equal(actual, []order.KeyHash{order.HashKey([]byte("{e}stock"))}) {
			t.Errorf("the hidden keys of %s are %v, expected its counter", key, actual)
		}
	}
	if dryRun := dryRunner.DryRunWrite(now, compileLine(t, "APPEND long x").Payload); len(dryRun.RewrittenBytes) != 1 {
		t.Errorf("the rewritten values are %v, expected one", dryRun.RewrittenBytes)
	}
}

// copyCountingStore counts the bytes that GetResident copies.
type copyCountingStore struct {
	store.Store
	copiedBytes int
}

func (s *copyCountingStore) GetResident(buffer, key []byte) (extended []byte, exists, isKnown bool) {
	extended, exists, isKnown = s.Store.GetResident(buffer, key)
	s.copiedBytes += len(extended) - len(buffer)
	return extended, exists, isKnown
}

func TestDryRunCopiesFewLongValues(t *testing.T) {
	const keyCount, valueBytes = 64, rowformat.MaxValueBytes / 8
	d, _ := newHookedDriver(t, largeLimits)
	line := "DEL"
	for index := range keyCount {
		d.requireReply(fmt.Sprintf("SET {e}%d %s", index, strings.Repeat("v", valueBytes)), "OK")
		line += fmt.Sprintf(" {e}%d", index)
	}
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	d.overlay.dropRows()
	counting := &copyCountingStore{Store: d.overlay.store}
	d.overlay.store = counting
	if d.DryRunWrite(d.position.Timestamp, compileLine(t, line).Payload); counting.copiedBytes == 0 || counting.copiedBytes > 2*rowformat.MaxValueBytes {
		t.Errorf("the preview copied %d of %d bytes; expected 1 to %d", counting.copiedBytes, keyCount*valueBytes, 2*rowformat.MaxValueBytes)
	}
}

func TestKeyProbeSkipsOnlyEmptyDryRuns(t *testing.T) {
	d, _ := newHookedDriver(t, largeLimits)
	single, skippedCount, refundCount := d.NewSingleDryRunner(), 0, 0
	for _, p := range generateProposals(t, rand.New(rand.NewPCG(1, 0)), 1500) {
		now := p.position.Timestamp
		expected := d.GetStoreDryRunner().DryRunWrite(now, p.Payload)
		isSkipped := single.probe.HasEmptyDryRun(&single.runner, now, &p.Operation)
		if isSkipped && (len(expected.UndeclaredKeys) > 0 || expected.ReplyBytes > 0) {
			t.Fatalf("the probe skips the dry run %+v of %q", expected, p.Payload)
		}
		if isSkipped {
			skippedCount++
		} else if p.CostClass == 0 && len(expected.UndeclaredKeys) > 0 {
			refundCount++
		}
		d.Execute(p.position, p.Keys, p.Payload, false)
		d.Checkpoint(p.position, nil)
		d.waitUntilApplied()
	}
	if skippedCount < 100 || refundCount == 0 {
		t.Errorf("%d dry runs were skipped and %d found refunds, expected at least 100 and 1", skippedCount, refundCount)
	}
}

func TestSingleDryRunnerFindsTheGuardsOfACrowd(t *testing.T) {
	d, _ := newHookedDriver(t, largeLimits)
	d.requireReply("SET {e}unsold 0", "OK")
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	single, other, hold := d.NewSingleDryRunner(), compileLine(t, "INCR {e}other"), compileLines(t, "CHECK {e}unsold GE 1", "DECR {e}unsold")
	countGuards := func(write command.Operation) (guardCount int) {
		for range 3 * guardSampleInterval {
			if single.DryRunWrite(d.position.Timestamp, &write).Guard != nil {
				guardCount++
			}
		}
		return guardCount
	}
	if otherCount, holdCount := countGuards(other), countGuards(hold); otherCount != 0 || holdCount != 2*guardSampleInterval+1 {
		t.Errorf("the other writes have %d guards and the holds %d, expected none, and all from the first sample on", otherCount, holdCount)
	}
}
