package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// These tests measure simulated time, so their results do not depend on the machine.

const (
	ringSiteCount = 7
	ringKeyCount  = 256
)

// startRing returns a serving ring7 cluster with the product's limits and a log sync of 0.2 ms.
func startRing(t testing.TB, preset string) *Cluster {
	t.Helper()
	return startRingWithKeys(t, preset, ringKeyCount)
}

func startRingWithKeys(t testing.TB, preset string, keyCount int) *Cluster {
	t.Helper()
	c := NewCluster(Options{RoundTrips: GetRing7().RoundTrips, Limits: replica.NewLimits(2 * time.Millisecond), KeyCount: keyCount})
	for _, n := range c.nodes {
		n.SyncLatency = 200 * time.Microsecond
	}
	testutil.RequireNoError(t, c.Bootstrap(BuildPreset(preset, ringSiteCount, c.GetSites())))
	submitWrites(t, c, c.GetSites(), 500*time.Millisecond)
	return c
}

// submitWrites submits writes without conflicts at sites for duration, and returns them by site.
func submitWrites(t testing.TB, c *Cluster, sites knowledge.SiteSet, duration time.Duration) [][]*Operation {
	t.Helper()
	writes := make([][]*Operation, ringSiteCount)
	for end := c.GetTime() + duration; c.GetTime() < end; {
		for site := range sites.All() {
			key := Key(len(c.history.operations) % ringKeyCount)
			writes[site] = append(writes[site], c.GetNode(site).Submit(Command{Keys: []Key{key}}))
			testutil.RequireNoError(t, c.RunFor(c.drawDuration(8*time.Millisecond)))
		}
	}
	return writes
}

// getLatencies waits until all writes are acknowledged, and returns their mean and highest latency.
func getLatencies(t testing.TB, c *Cluster, writes []*Operation) (mean, highest time.Duration) {
	t.Helper()
	for _, write := range writes {
		testutil.RequireNoError(t, c.RunUntil(write.String()+" is acknowledged", 3*time.Second, write.IsAcknowledged))
		mean, highest = mean+write.Latency/time.Duration(len(writes)), max(highest, write.Latency)
	}
	return mean, highest
}

func TestPresetsMatchPredictions(t *testing.T) {
	testutil.SkipIfShort(t)
	// Each hop waits for a flush and its sync: a tolerance of about 2 ms for each of up to four hops.
	const tolerance = 8 * time.Millisecond
	for _, preset := range synthesis.Names {
		t.Run(preset, func(t *testing.T) {
			t.Parallel()
			c := startRing(t, preset)
			plan := BuildPreset(preset, ringSiteCount, c.GetSites())
			prediction := synthesis.Predict(&plan.Scheme, synthesis.Input{RoundTrips: GetRing7().RoundTrips})
			writes := submitWrites(t, c, c.GetSites(), time.Second)
			for site := range c.GetSites().All() {
				mean, _ := getLatencies(t, c, writes[site])
				expected, floor := prediction.SiteLatencies[site], GetRing7().GetFloor(site)
				if mean < floor || mean > expected+tolerance {
					t.Errorf("site %d has the mean latency %v; expected from the floor %v to %v + %v", site, mean, floor, expected, tolerance)
				}
			}
			mean, highest := getLatencies(t, c, slices.Concat(writes...))
			t.Logf("mean %v, highest %v, predicted mean %v", mean, highest, prediction.Mean)
			if counts := c.GetCounts(); counts["Exclusions"] != 0 || counts["Ballots"] != 0 {
				t.Errorf("%d exclusions and %d ballots; expected none", counts["Exclusions"], counts["Ballots"])
			}
		})
	}
}

func TestPlannedSwitchAddsLittleLatency(t *testing.T) {
	const tolerance = 40 * time.Millisecond
	for _, preset := range []string{synthesis.Leader, synthesis.Witness, synthesis.AdvanceClose} {
		t.Run(preset, func(t *testing.T) {
			t.Parallel()
			c := startRing(t, preset)
			before := submitWrites(t, c, c.GetSites(), 500*time.Millisecond)
			c.GetNode(0).RequestSwitch(BuildPreset(synthesis.AdvanceClose, ringSiteCount, c.GetSites()))
			during := submitWrites(t, c, c.GetSites(), 1500*time.Millisecond)
			for site := range c.GetSites().All() {
				_, highestBefore := getLatencies(t, c, before[site])
				if _, highest := getLatencies(t, c, during[site]); highest > highestBefore+tolerance {
					t.Errorf("site %d has the highest latency %v; expected at most %v + %v", site, highest, highestBefore, tolerance)
				}
			}
			if epoch, censusCount := c.GetNode(0).GetStatus().Stable.Epoch, c.GetCounts()["Censuses"]; epoch != 2 || censusCount != 0 {
				t.Errorf("the stable epoch is %d after %d censuses; expected 2 after none", epoch, censusCount)
			}
		})
	}
}

// measureCrash returns the highest latency of the survivors' writes around a crash of the given sites.
func measureCrash(t testing.TB, preset string, crashed knowledge.SiteSet) time.Duration {
	t.Helper()
	c := startRing(t, preset)
	survivors := c.GetSites() &^ crashed
	writes := slices.Concat(submitWrites(t, c, survivors, 250*time.Millisecond)...)
	for site := range crashed.All() {
		c.GetNode(site).Crash(false)
	}
	writes = append(writes, slices.Concat(submitWrites(t, c, survivors, time.Second)...)...)
	_, highest := getLatencies(t, c, writes)
	return highest
}

// measureWorstCrash returns the highest result of measureCrash for any crashCount sites, and those sites.
func measureWorstCrash(t testing.TB, preset string, crashCount int) (highest time.Duration, worst knowledge.SiteSet) {
	t.Helper()
	for crashed := range knowledge.NewFullSiteSet(ringSiteCount) {
		if crashed.Count() != crashCount {
			continue
		}
		if latency := measureCrash(t, preset, crashed); latency > highest {
			highest, worst = latency, crashed
		}
	}
	return highest, worst
}

func TestSurvivorsCommitSoonAfterCrashes(t *testing.T) {
	testutil.SkipIfShort(t)
	for crashCount, limit := range map[int]time.Duration{1: 600 * time.Millisecond, 2: 900 * time.Millisecond} {
		t.Run(strconv.Itoa(crashCount), func(t *testing.T) {
			t.Parallel()
			highest, worst := measureWorstCrash(t, synthesis.Auto, crashCount)
			t.Logf("with sites %07b crashed, the highest latency is %v", worst, highest)
			if highest > limit {
				t.Errorf("expected at most %v", limit)
			}
		})
	}
}

// A retransmission on the longest links exceeds the silence timeout, so voters often appear to have failed.
func TestBareMajorityCommitsOnLossyLinks(t *testing.T) {
	testutil.SkipIfShort(t)
	const tokyo, mumbai, singapore, canada, milan, ireland = 0, 1, 2, 3, 4, 5
	newSet := knowledge.NewSiteSet
	for name, test := range map[string]struct {
		survivors, lossySites, slowSites, jitterSites knowledge.SiteSet
		// Writes may fail for recoveryDuration after the links degrade.
		recoveryDuration time.Duration
	}{
		"loss": {newSet(tokyo, singapore, canada, milan), newSet(tokyo, singapore), newSet(singapore), 0, 0},
		// The onset stalls the stable position for the stall timeout. That seal must cause no further one.
		"loss and jitter": {newSet(tokyo, mumbai, canada, ireland), newSet(mumbai, ireland), newSet(tokyo, canada), newSet(tokyo), 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startRing(t, synthesis.FastQuorum)
			for site := range (c.GetSites() &^ test.survivors).All() {
				c.GetNode(site).Crash(false)
			}
			testutil.RequireNoError(t, c.RunFor(2*time.Second))
			for from := range test.survivors.All() {
				for to := range test.survivors.All() {
					link, ends := c.GetLink(from, to), newSet(from, to)
					if ends&test.lossySites != 0 {
						link.RetransmissionRate = 0.02
					}
					if ends&test.slowSites != 0 {
						link.Delay = link.Delay * 3 / 2
					}
					if ends&test.jitterSites != 0 {
						link.Jitter = 68 * time.Millisecond
					}
				}
			}
			submitWrites(t, c, test.survivors, test.recoveryDuration)
			censusCount := c.GetCounts()["Censuses"]
			mean, highest := getLatencies(t, c, slices.Concat(submitWrites(t, c, test.survivors, 30*time.Second)...))
			t.Logf("mean %v, highest %v", mean, highest)
			if added := c.GetCounts()["Censuses"] - censusCount; added != 0 {
				t.Errorf("%d censuses on the lossy links; expected none", added)
			}
		})
	}
}

// BenchmarkCrashLatency reports the simulated latency of the slowest write around crashes, by preset.
func BenchmarkCrashLatency(b *testing.B) {
	for _, preset := range synthesis.Names {
		b.Run(preset, func(b *testing.B) {
			for b.Loop() {
				for crashCount := 1; crashCount <= 2; crashCount++ {
					highest, _ := measureWorstCrash(b, preset, crashCount)
					b.ReportMetric(float64(highest.Milliseconds()), strconv.Itoa(crashCount)+"-crash-ms")
				}
			}
		})
	}
}
