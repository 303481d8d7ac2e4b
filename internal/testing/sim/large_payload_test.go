package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The largest value takes 720 ms of a link of 10 Mbit/s.
const largestValueBytes, tenMegabitBandwidth = 900_000, 1_250_000

func startLimitedRing(t *testing.T, preset string, bandwidth int) *Cluster {
	c := startRing(t, preset)
	c.SetBandwidth(c.GetSites(), c.GetSites(), bandwidth)
	submitWrites(t, c, c.GetSites(), 100*time.Millisecond)
	return c
}

func TestLargeValuesOnSlowLinksDoNotDelayOtherOperations(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const maxMeanFloors = 1.10
	for _, sender := range []knowledge.Site{0, 1, 4} {
		c := startLimitedRing(t, synthesis.AdvanceClose, tenMegabitBandwidth)
		var largeWrites, writes, reads []*Operation
		for range 2 {
			largeWrites = append(largeWrites, c.GetNode(sender).Submit(Command{Keys: []Key{ringKeyCount - 1}, PaddingBytes: largestValueBytes}))
			addedWrites, addedReads := submitReadsAndWrites(t, c, ringKeyCount-1, 10*time.Millisecond, 3*time.Second)
			writes, reads = append(writes, addedWrites...), append(reads, addedReads...)
		}
		if _, highest := getLatencies(t, c, largeWrites); highest > 1200*time.Millisecond {
			t.Errorf("sender %d: a large write took %v; expected at most 1.2s", sender, highest)
		}
		for kind, operations := range map[string][]*Operation{"writes": writes, "reads": reads} {
			getLatencies(t, c, operations)
			mean, p99 := computeFloors(excludeSite(operations, sender), func(operation *Operation) time.Duration { return operation.Latency })
			t.Logf("sender %d: large write %v; %s elsewhere %.3f / %.2f floors", sender, largeWrites[1].Latency, kind, mean, p99)
			if mean > maxMeanFloors {
				t.Errorf("sender %d: %s elsewhere average %.3f floors; expected at most %.2f", sender, kind, mean, maxMeanFloors)
			}
		}
	}
}

func TestOnlyWritesOnOtherKeysOvertakeALargeValue(t *testing.T) {
	c := startLimitedRing(t, synthesis.AdvanceClose, tenMegabitBandwidth)
	large := c.GetNode(0).Submit(Command{Session: 1, Keys: []Key{0}, PaddingBytes: largestValueBytes})
	sameKey, otherKey := c.GetNode(0).Submit(Command{Session: 1, Keys: []Key{0}}), c.GetNode(0).Submit(Command{Session: 1, Keys: []Key{1}})
	getLatencies(t, c, []*Operation{large, sameKey, otherKey})
	if !large.position.IsBefore(sameKey.position) || otherKey.Latency > 200*time.Millisecond {
		t.Errorf("the writes of one key are at %v and %v, and that of another took %v; expected their order of submission, and at most 200ms",
			large.position, sameKey.position, otherKey.Latency)
	}
}

func TestValueThatOutlastsItsTimeoutIsRefusedWithoutAnAttempt(t *testing.T) {
	c := startLimitedRing(t, synthesis.AdvanceClose, tenMegabitBandwidth/5)
	large := c.GetNode(0).Submit(Command{Keys: []Key{0}, PaddingBytes: largestValueBytes})
	submitWrites(t, c, c.GetSites(), 3*time.Second)
	if ballotCount := c.GetCounts()["Ballots"]; large.Result.Outcome != replica.OutcomeOverloaded || large.Result.AttemptCount != 0 || ballotCount != 0 {
		t.Errorf("the result is %+v after %d ballots; expected a refusal without an attempt or a ballot", large.Result, ballotCount)
	}
}

func TestDelegateSpreadsAForwardedValue(t *testing.T) {
	c := startLimitedRing(t, synthesis.Leader, tenMegabitBandwidth)
	sender := (BuildPreset(synthesis.Leader, ringSiteCount, c.GetSites()).Scheme.Roles[0].Origin + 1) % ringSiteCount
	large := c.GetNode(sender).Submit(Command{Keys: []Key{ringKeyCount - 1}, PaddingBytes: largestValueBytes})
	writes, _ := submitReadsAndWrites(t, c, ringKeyCount-1, 10*time.Millisecond, 3*time.Second)
	if _, highest := getLatencies(t, c, excludeSite(writes, sender)); highest > 450*time.Millisecond || !large.IsAcknowledged() {
		t.Errorf("the slowest write elsewhere took %v, and the large one has the result %+v; expected at most 450ms and a success", highest, large.Result)
	}
}

// The history verifies the checksum of each executed payload.
func TestLargePayloadsSurviveLossReorderingAndRestarts(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, preset := range []string{synthesis.AdvanceClose, synthesis.Leader} {
		c := startLimitedRing(t, preset, tenMegabitBandwidth)
		setFaultRate := func(rate float64) {
			for from := range c.GetSites().All() {
				for to := range c.GetSites().All() {
					link := c.GetLink(from, to)
					link.LossRate, link.DuplicationRate, link.ReorderRate = rate, rate, rate
				}
			}
		}
		setFaultRate(0.01)
		for index := range 60 {
			n := c.nodes[index%3]
			n.Submit(Command{Keys: []Key{Key(index % 5)}, PaddingBytes: 20_000 + c.random.IntN(100_000)})
			testutil.RequireNoError(t, c.RunFor(c.drawDuration(200*time.Millisecond)))
			if index%20 == 10 {
				n.Crash(false)
				n.Start()
			}
		}
		setFaultRate(0)
		testutil.RequireNoError(t, c.CheckConvergence(c.GetSites(), time.Second))
	}
}
