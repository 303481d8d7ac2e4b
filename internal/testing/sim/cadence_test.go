package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// cadenceResult has the latencies of writes in floors, and the rates of one replica.
type cadenceResult struct {
	meanFloors, p99Floors               float64
	flushesPerSecond, messagesPerSecond float64
	syncsPerSecond                      float64
}

// measureCadence runs the conflicts of workloads/booking.json, with two reads of other keys for each write.
func measureCadence(t testing.TB, showCount int, writesPerSecond float64, duration time.Duration, busyShare float64) (result cadenceResult) {
	const coldKeyCount = 4096
	c := startRingWithKeys(t, synthesis.Auto, 2*showCount+coldKeyCount)
	for _, n := range c.nodes {
		n.replica.UpdateBatchingInterval(busyShare)
	}
	cumulativeWeights := []float64{1}
	for rank := 2; rank <= showCount; rank++ {
		cumulativeWeights = append(cumulativeWeights, cumulativeWeights[rank-2]+math.Pow(float64(rank), -0.8))
	}
	before := c.GetCounts()
	var writes []*Operation
	for end := c.now + duration; c.now < end; {
		testutil.RequireNoError(t, c.RunFor(time.Duration(c.random.ExpFloat64()/(3*writesPerSecond)*float64(time.Second))))
		n, keys := drawElement(c.random, c.nodes...), []Key{Key(2*showCount + len(c.history.operations)%coldKeyCount)}
		if c.random.IntN(3) > 0 {
			n.Submit(Command{Keys: keys, IsRead: true})
			continue
		}
		show, _ := slices.BinarySearch(cumulativeWeights, c.random.Float64()*cumulativeWeights[showCount-1])
		if percent := c.random.IntN(100); percent < 46 {
			keys = []Key{Key(show), Key(showCount + show)}
		} else if percent < 74 {
			keys = []Key{Key(show)}
		}
		writes = append(writes, n.Submit(Command{Keys: keys}))
	}
	getRate := func(name string) float64 {
		return float64(c.counts[name]-before[name]) / ringSiteCount / duration.Seconds()
	}
	result.flushesPerSecond, result.messagesPerSecond = getRate("Flushes"), getRate("Messages")
	result.syncsPerSecond = result.flushesPerSecond - getRate("UnsyncedFlushes")
	getLatencies(t, c, writes)
	var floors []float64
	for index, write := range writes {
		floors = append(floors, float64(write.Latency)/float64(GetRing7().GetFloor(write.node.site)))
		result.meanFloors += floors[index] / float64(len(writes))
	}
	slices.Sort(floors)
	result.p99Floors = floors[len(floors)*99/100]
	return result
}

func TestLightLoadSendsRarelyAndStaysNearFloor(t *testing.T) {
	if result := measureCadence(t, 600, 30, 5*time.Second, 0); result.meanFloors > 1.02 || result.flushesPerSecond > 180 || result.messagesPerSecond > 600 {
		t.Errorf("the result is %+v; expected at most 1.02 floors, 180 flushes/s and 600 messages/s", result)
	}
}

func TestTrickleOfWritesCostsLittleMoreThanTheIdleInterval(t *testing.T) {
	testutil.SkipIfShort(t)
	if result := measureCadence(t, 600, 1, 40*time.Second, 0); result.meanFloors > 1.06 || result.flushesPerSecond > 75 || result.syncsPerSecond > 45 {
		t.Errorf("the result is %+v; expected at most 1.06 floors, 75 flushes/s and 45 syncs/s", result)
	}
}

// A message that is later than announced makes its receiver ask for a relay, and sync every flush.
func TestLongerIntervalIsAnnouncedBeforeItApplies(t *testing.T) {
	if result := measureCadence(t, 600, 30, 5*time.Second, 0); result.syncsPerSecond > 55 {
		t.Errorf("the result is %+v; expected at most 55 syncs/s", result)
	}
}

func TestHalfOfTheFlushesOfALightLoadNeedNoSync(t *testing.T) {
	if result := measureCadence(t, 600, 210, 3*time.Second, 0); result.meanFloors > 1.02 || result.syncsPerSecond > 160 {
		t.Errorf("the result is %+v; expected at most 1.02 floors and 160 syncs/s", result)
	}
}

func TestBatchingIntervalCutsRatesAndIsBoundedByRoundTrip(t *testing.T) {
	result := measureCadence(t, 600, 300, 3*time.Second, 1)
	if result.meanFloors > 1.11 || result.flushesPerSecond > 110 || result.messagesPerSecond > 500 {
		t.Errorf("the result is %+v; expected at most 1.11 floors, 110 flushes/s and 500 messages/s", result)
	}
}

func TestBatchingIntervalFollowsLoad(t *testing.T) {
	const keyCount, period = 4096, 500 * time.Millisecond
	c := startRingWithKeys(t, synthesis.Auto, keyCount)
	n := c.nodes[0]
	maxInterval := GetRing7().GetFloor(n.site) / 12
	for _, load := range []struct {
		name      string
		busyShare float64
		readCount int
		expected  time.Duration
	}{
		{"moderate load", 0.5, 100, 0},
		{"high load", 0.725, 100, maxInterval / 2},
		{"contention", 1, 100, maxInterval},
		{"large batches", 1, 40000, 5 * time.Millisecond},
	} {
		for index := range load.readCount {
			n.Submit(Command{Keys: []Key{Key(index % keyCount)}, IsRead: true})
		}
		testutil.RequireNoError(t, c.RunFor(period))
		if interval := n.replica.UpdateBatchingInterval(load.busyShare); (interval - load.expected).Abs() > load.expected/10 {
			t.Errorf("%s: the batching interval is %v; expected about %v", load.name, interval, load.expected)
		}
	}
}

// BenchmarkCadence reports figures in simulated time, with no processing delay.
func BenchmarkCadence(b *testing.B) {
	for _, load := range []struct{ showCount, writesPerSecond int }{{600, 30}, {600, 300}, {600, 3000}, {600, 30000}, {1, 20000}} {
		b.Run(fmt.Sprintf("shows=%d/writes=%d", load.showCount, load.writesPerSecond), func(b *testing.B) {
			result := measureCadence(b, load.showCount, float64(load.writesPerSecond), time.Second+time.Hour/time.Duration(4*load.writesPerSecond), 0)
			b.ReportMetric(result.meanFloors, "mean-floors")
			b.ReportMetric(result.p99Floors, "p99-floors")
			b.ReportMetric(result.flushesPerSecond, "flushes/s")
			b.ReportMetric(result.messagesPerSecond, "messages/s")
		})
	}
}
