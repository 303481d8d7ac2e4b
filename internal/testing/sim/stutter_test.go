package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// stutter pauses site for the first pause of each period of simulated time.
type stutter struct {
	site          knowledge.Site
	pause, period time.Duration
}

func (s stutter) String() string {
	return fmt.Sprintf("%s pauses %v each %v", GetRing7().Sites[s.site], s.pause, s.period)
}

func (s stutter) schedulePauses(c *Cluster) {
	c.Schedule(s.period-c.GetTime()%s.period, func() {
		c.GetNode(s.site).Pause()
		c.Schedule(s.pause, c.GetNode(s.site).Resume)
		s.schedulePauses(c)
	})
}

// computeMajorityLatency returns how long operation would take if it waited only for the replies of any majority.
func (s stutter) computeMajorityLatency(operation *Operation) time.Duration {
	roundTrips := slices.Clone(GetRing7().RoundTrips[operation.node.site])
	roundTrips[s.site] += max(s.pause-(operation.submittedAt+roundTrips[s.site]/2)%s.period, 0)
	slices.Sort(roundTrips)
	return roundTrips[ringSiteCount/2]
}

// schedulePlanner has the coordinator reconsider its scheme as often as the planner of package partition can switch.
func schedulePlanner(c *Cluster, conflictRate float64) {
	c.Schedule(2*time.Second, func() {
		for site := range getCoordinators(c).All() {
			status := c.GetNode(site).GetStatus()
			current := status.Configuration
			input := synthesis.Input{RoundTrips: c.options.RoundTrips, Stalls: status.Stalls, Live: current.Scheme.Live, ConflictRate: conflictRate}
			if next, _, shouldSwitch := synthesis.Reconsider(current.Policy, &current.Scheme, input); shouldSwitch {
				c.GetNode(site).RequestSwitch(replica.Plan{Policy: current.Policy, Scheme: next})
			}
		}
		schedulePlanner(c, conflictRate)
	})
}

// submitReadsAndWrites submits a write and a read at a random site, and on random keys below keyCount, every meanGap.
func submitReadsAndWrites(t testing.TB, c *Cluster, keyCount int, meanGap, duration time.Duration) (writes, reads []*Operation) {
	t.Helper()
	for end := c.GetTime() + duration; c.GetTime() < end; {
		if n := drawElement(c.random, c.nodes...); !n.canServe() || !n.replica.IsRedirecting() { // A router would avoid it.
			writes = append(writes, n.Submit(Command{Keys: []Key{Key(c.random.IntN(keyCount))}}))
			reads = append(reads, n.Submit(Command{Keys: []Key{Key(c.random.IntN(keyCount))}, IsRead: true}))
		}
		testutil.RequireNoError(t, c.RunFor(c.drawDuration(2*meanGap)))
	}
	return writes, reads
}

func excludeSite(operations []*Operation, site knowledge.Site) []*Operation {
	return slices.DeleteFunc(operations, func(operation *Operation) bool { return operation.node.site == site })
}

// computeFloors returns the mean and the 99th percentile of getLatency, in floors of ring7.
func computeFloors(operations []*Operation, getLatency func(*Operation) time.Duration) (mean, p99 float64) {
	ratios := make([]float64, len(operations))
	for index, operation := range operations {
		ratios[index] = float64(getLatency(operation)) / float64(GetRing7().GetFloor(operation.node.site))
		mean += ratios[index] / float64(len(ratios))
	}
	slices.Sort(ratios)
	return mean, ratios[len(ratios)*99/100]
}

// checkLatencies compares the latencies of answered operations with those of any majority, and returns them in floors.
func (s stutter) checkLatencies(t testing.TB, kind string, operations []*Operation) (mean, p99 float64) {
	t.Helper()
	mean, p99 = computeFloors(operations, func(operation *Operation) time.Duration { return operation.Latency })
	majorityMean, majorityP99 := computeFloors(operations, s.computeMajorityLatency)
	t.Logf("%v: %s take %.3f / %.2f floors, and any majority %.3f / %.2f", s, kind, mean, p99, majorityMean, majorityP99)
	if mean > majorityMean+0.03 || p99 > majorityP99+0.15 {
		t.Errorf("%v: expected %s within 0.03 / 0.15 floors of any majority", s, kind)
	}
	return mean, p99
}

// checkStutter compares the other sites' latencies with those of any majority, from 10 s after the first pause.
// It returns the higher figures of the writes and the reads.
func checkStutter(t testing.TB, s stutter) (highestMean, highestP99 float64) {
	t.Helper()
	c := startRing(t, synthesis.Auto)
	schedulePlanner(c, 0.05)
	s.schedulePauses(c)
	testutil.RequireNoError(t, c.RunFor(s.period-c.GetTime()%s.period))
	submitReadsAndWrites(t, c, ringKeyCount, 500*time.Millisecond, 10*time.Second)
	epoch := c.GetNode(s.site).GetStatus().Configuration.Epoch
	writes, reads := submitReadsAndWrites(t, c, ringKeyCount, 5*time.Millisecond, max(s.period, 3*time.Second))
	for kind, operations := range map[string][]*Operation{"writes": writes, "reads": reads} {
		getLatencies(t, c, operations)
		mean, p99 := s.checkLatencies(t, kind, excludeSite(operations, s.site))
		highestMean, highestP99 = max(highestMean, mean), max(highestP99, p99)
	}
	if latest := c.GetNode(s.site).GetStatus().Configuration; latest.Epoch != epoch {
		t.Errorf("%v: epoch %d follows %d (%s); expected no further change", s, latest.Epoch, epoch, latest.Reason)
	}
	return highestMean, highestP99
}

func TestStutterAtSingaporeKeepsOtherSitesNearFloor(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	if mean, p99 := checkStutter(t, stutter{2, 200 * time.Millisecond, time.Second}); mean > 1.08 || p99 > 1.40 {
		t.Errorf("the other sites take %.3f / %.2f floors; expected at most 1.08 / 1.40", mean, p99)
	}
}

// stutterPatterns are pauses and periods in milliseconds with which a site keeps voting.
var stutterPatterns = [ringSiteCount][2]time.Duration{{160, 2000}, {20, 100}, {70, 300}, {50, 1000}, {200, 5000}, {160, 1000}, {160, 4000}}

func TestStutterCostsNoMoreThanAnyMajority(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for site, pattern := range stutterPatterns {
		s := stutter{knowledge.Site(site), pattern[0] * time.Millisecond, pattern[1] * time.Millisecond}
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			checkStutter(t, s)
		})
	}
}

func TestStutterAtTheSilenceTimeoutCostsNoMoreThanAnyMajority(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	checkStutter(t, stutter{5, 200 * time.Millisecond, time.Second})
}

func TestWitnessesIsolateStutterOfBusiestSite(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c, s := startRing(t, synthesis.Auto), stutter{1, 200 * time.Millisecond, time.Second}
	input := synthesis.Input{RoundTrips: c.options.RoundTrips, Weights: []float64{1, 6, 1, 1, 1, 1, 1}, Live: c.GetSites()}
	s.schedulePauses(c)
	testutil.RequireNoError(t, c.RunFor(5*time.Second))
	input.Stalls = c.GetNode(0).GetStatus().Stalls
	built, err := synthesis.Build(synthesis.Auto, input)
	testutil.RequireNoError(t, err)
	c.GetNode(0).RequestSwitch(replica.Plan{Policy: synthesis.Auto, Scheme: built})
	testutil.RequireNoError(t, c.RunFor(time.Second))
	writes := excludeSite(slices.Concat(submitWrites(t, c, c.GetSites(), 3*time.Second)...), s.site)
	getLatencies(t, c, writes)
	if !built.EarlyVotes || built.Roles[s.site].Origin != s.site {
		t.Errorf("the scheme is %+v; expected early votes and no delegate", built)
	}
	s.checkLatencies(t, "writes", writes)
}

func TestDelegateEndsAfterStutter(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const site = 2
	c := startRing(t, synthesis.Auto)
	schedulePlanner(c, 0)
	for _, start := range []time.Duration{time.Second, 2 * time.Second} {
		c.Schedule(start, c.GetNode(site).Pause)
		c.Schedule(start+150*time.Millisecond, c.GetNode(site).Resume)
	}
	hasDelegate := func() bool { return c.GetNode(0).checkedConfiguration.Scheme.Roles[site].Origin != site }
	testutil.RequireNoError(t, c.RunUntil("the site has a delegate", 5*time.Second, hasDelegate))
	testutil.RequireNoError(t, c.RunUntil("the site has no delegate", 35*time.Second, func() bool { return !hasDelegate() }))
}

// BenchmarkStutter checks every pattern at every site, and logs the simulated latencies.
func BenchmarkStutter(b *testing.B) {
	for site := range knowledge.Site(ringSiteCount) {
		for _, pattern := range stutterPatterns {
			s := stutter{site, pattern[0] * time.Millisecond, pattern[1] * time.Millisecond}
			b.Run(s.String(), func(b *testing.B) {
				for b.Loop() {
					checkStutter(b, s)
				}
			})
		}
	}
}

func TestMostlyStalledReplicaRedirectsUnderAuto(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c, s := startRing(t, synthesis.Auto), stutter{4, 80 * time.Millisecond, 100 * time.Millisecond}
	s.schedulePauses(c)
	submitWrites(t, c, knowledge.NewSiteSet(0), 4*time.Second)
	if serving := c.GetServingSites(); serving != c.GetSites().Without(s.site) {
		t.Errorf("sites %b serve while %v; expected all others", serving, s)
	}
}
