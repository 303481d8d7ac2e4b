package statemachine

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/changehistory"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func setHistoryLease(m *Machine, duration time.Duration, maxBytes int) {
	m.history.SetLease(1, duration, changehistory.Options{MaxBytes: maxBytes, ReadClock: func() changehistory.ClockReading {
		return changehistory.ClockReading{Protocol: 2e18, Unix: 2e18}
	}})
}

// executeWithSuspensions also takes checkpoints above proposals that have not been executed.
func executeWithSuspensions(random *rand.Rand, m *Machine, proposals []generatedProposal) {
	writeCheckpoint := func(complete, position order.Position) {
		if m.SetCompletePosition(complete); m.checkpoint.Position.IsBefore(position) {
			m.Checkpoint(position, nil)
		}
	}
	for pending := reorderProposals(random, proposals); len(pending) > 0; pending = pending[1:] {
		if random.IntN(8) == 0 {
			complete := slices.MinFunc(pending, func(a, b generatedProposal) int { return a.position.Compare(b.position) }).position
			complete.Timestamp--
			writeCheckpoint(complete, order.Position{Epoch: 1, Timestamp: complete.Timestamp.Add(time.Duration(random.IntN(2)*random.IntN(9)) * time.Millisecond)})
		} else if random.IntN(20) == 0 {
			m.waitUntilApplied()
		}
		m.Execute(pending[0].position, pending[0].Keys, pending[0].Payload, false)
	}
	writeCheckpoint(order.Position{Epoch: 2}, order.Position{Epoch: 2})
}

func TestHistoriesOfAlternatingReplicasGiveTheRowsAtEachPosition(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		proposals := generateProposals(t, random, 1000)
		var machines [2]*Machine
		for index := range machines {
			machines[index], _ = openMachine(t, disktest.New(seed), largeLimits)
			setHistoryLease(newDriver(t, machines[index]).Machine, time.Hour, 1<<30)
			executeWithSuspensions(random, machines[index], proposals)
		}
		var changes []changehistory.Change
		for after := (order.Position{}); after.Epoch < 2; {
			read, readChanges, err := machines[random.IntN(2)].history.ReadChanges(after, 1)
			if testutil.RequireNoError(t, err); read.Through == after {
				t.Fatalf("seed %d: the history ends at %v", seed, after)
			}
			changes, after = append(changes, readChanges...), read.Through
		}
		reference, actual := commandtest.NewState(), map[string][]byte{}
		for _, p := range proposals {
			commandtest.ApplyPayload(reference, p.position, p.Keys, p.Payload)
			for ; len(changes) > 0 && changes[0].Position == p.position; changes = changes[1:] {
				applyRowChange(t, actual, changes[0].RowChange)
			}
			expected := maps.Clone(reference.Rows)
			maps.DeleteFunc(expected, func(key string, _ []byte) bool { return key[0] == rowformat.IndexPrefix })
			if !maps.EqualFunc(actual, expected, slices.Equal) {
				t.Fatalf("seed %d: the changes through %v give %d rows that differ from the expected %d", seed, p.position, len(actual), len(expected))
			}
		}
	}
}

func applyRowChange(t *testing.T, rows map[string][]byte, change changehistory.RowChange) {
	key, value := string(change.StorageKey), change.Value
	if change.LargeValue != nil {
		var err error
		value, err = change.JoinRow(rows[key])
		testutil.RequireNoError(t, err)
	}
	if rows[key] = value; len(value) == 0 {
		delete(rows, key)
	}
}

func TestHistoryIsBoundedAndNeedsALease(t *testing.T) {
	t.Parallel()
	d, _ := newHookedDriver(t, largeLimits)
	executeLine := func(line string, count int) (start order.Position) {
		start = d.position
		for range count {
			d.executeOperation(compileLine(t, line))
			d.SetCompletePosition(d.position)
			d.Checkpoint(d.position, nil)
		}
		return start
	}
	expectChanges := func(description string, after order.Position, expectedCount int, expectedErr error) {
		if _, changes, err := d.history.ReadChanges(after, 1<<30); len(changes) != expectedCount || !errors.Is(err, expectedErr) {
			t.Errorf("%s: %d changes and error %v, expected %d and %v", description, len(changes), err, expectedCount, expectedErr)
		}
	}
	largeWrite := "SET large " + strings.Repeat("v", 10<<10)
	beforeLease := executeLine("INCR counter", 1)
	setHistoryLease(d.Machine, time.Hour, 64<<10)
	start := executeLine(largeWrite, 1)
	executeLine("APPEND large v", 100)
	expectChanges("before the lease", beforeLease, 0, changehistory.ErrNotRetained)
	expectChanges("appends", start, 101, nil)
	executeLine("DEL large", 1)
	for range 7 {
		executeLine(largeWrite, 1)
		executeLine("DEL large", 1)
	}
	last := executeLine("INCR counter", 1)
	expectChanges("beyond the limit", start, 0, changehistory.ErrNotRetained)
	expectChanges("within the limit", last, 1, nil)
	setHistoryLease(d.Machine, 0, 0)
	executeLine("INCR counter", 1)
	setHistoryLease(d.Machine, time.Hour, 64<<10)
	executeLine("INCR counter", 1)
	expectChanges("across two leases", last, 0, changehistory.ErrNotRetained)
}

func TestHistoryEndsAtAnInstalledSnapshot(t *testing.T) {
	t.Parallel()
	source, target := newChangingSource(t, largeLimits), newChangingSource(t, largeLimits)
	setHistoryLease(target.Machine, time.Hour, 1<<30)
	target.changeRows(1, 10)
	after := target.checkpoint.Position
	source.changeRows(1, 10)
	source.changeRows(1, 10)
	transferDifference(t, source, target, func(int) {})
	target.SetCompletePosition(order.Position{Epoch: 9})
	target.Checkpoint(order.Position{Epoch: 9}, nil)
	if _, _, err := target.history.ReadChanges(after, 1); !errors.Is(err, changehistory.ErrNotRetained) {
		t.Errorf("a read across the snapshot returned %v, expected ErrNotRetained", err)
	}
}
