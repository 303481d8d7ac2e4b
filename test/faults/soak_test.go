package faults

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

var (
	seed         = flag.Uint64("seed", 1, "seed of the load and of the random faults")
	soakDuration = flag.Duration("soak", 0, "duration of TestSoak, which is skipped without this flag")
)

const (
	sampleInterval = time.Second
	// growthWindowCount is the number of equal periods whose resource use TestSoak reports.
	growthWindowCount = 6
	// maxGrowth bounds the peak of the last third of a soak, relative to that of the first two thirds.
	maxGrowth = 1.5
)

// randomFault applies a fault to one to three sites and returns the function that ends it.
type randomFault func(c *testCluster, random *rand.Rand, targets []string) (undo func())

// applyLogged applies a fault and logs it, so that a failure shows what preceded it.
func (c *testCluster) applyLogged(action string, arguments ...string) {
	c.t.Helper()
	c.t.Log(time.Now().Format("15:04:05.000"), action, arguments)
	c.ApplyFault(action, arguments...)
}

func newSiteFault(action, undoAction string, maxTargetCount int) randomFault {
	return func(c *testCluster, _ *rand.Rand, targets []string) func() {
		targets = targets[:min(len(targets), maxTargetCount)]
		c.applyLogged(action, targets...)
		return func() { c.applyLogged(undoAction, targets...) }
	}
}

func newLevelFault(action string, neutral, minimum, maximum int) randomFault {
	return func(c *testCluster, random *rand.Rand, targets []string) func() {
		setLevel := func(level int) { c.applyLogged(action, append([]string{strconv.Itoa(level)}, targets...)...) }
		setLevel(minimum + random.IntN(maximum-minimum+1))
		return func() { setLevel(neutral) }
	}
}

func partitionTargets(c *testCluster, _ *rand.Rand, targets []string) func() {
	c.applyLogged("partition", targets...)
	return func() { c.applyLogged("heal") }
}

func cutRandomLinks(c *testCluster, random *rand.Rand, targets []string) func() {
	for _, target := range targets {
		others := c.getOtherSites(target)
		link := []string{target, others[random.IntN(len(others))]}
		random.Shuffle(2, func(i, j int) { link[i], link[j] = link[j], link[i] })
		c.applyLogged("cut", link...)
	}
	return func() { c.applyLogged("heal") }
}

func requestRandomScheme(c *testCluster, random *rand.Rand, targets []string) func() {
	name := synthesis.Names[random.IntN(len(synthesis.Names))]
	c.t.Log(time.Now().Format("15:04:05.000"), "scheme set", name, "at", targets[0])
	go func() { _ = c.getAdmin(targets[0]).SetScheme(c.t.Context(), name) }() // Another fault may interrupt it.
	return func() {}
}

// randomFaults starts with the only fault that loses data, which a round applies at most once.
var randomFaults = []randomFault{
	newSiteFault("wipe", "start", 2),
	newSiteFault("kill", "start", 3),
	newSiteFault("pause", "resume", 3),
	partitionTargets,
	cutRandomLinks,
	requestRandomScheme,
	newLevelFault("scale-rtt", 1, 2, 3),
	newLevelFault("jitter", 0, 1, 30),
	newLevelFault("loss", 0, 1, 2),
	newLevelFault("skew-clock", 0, -3_600_000, 3_600_000),
}

// runRandomFaults applies rounds of two overlapping faults on distinct sites, which together may take
// the majority down. Every site serves again between rounds, so at most two wipes are unrecovered.
// The first site is never a target: its process lives throughout, so that a leak shows.
func (c *testCluster) runRandomFaults(duration time.Duration) {
	c.t.Helper()
	random := rand.New(rand.NewPCG(*seed, 0))
	sleepRandomly := func() { time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second)))) }
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		candidates := slices.Clone(c.sites[1:])
		random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
		var undos []func()
		for index, kind := range random.Perm(len(randomFaults))[:2] {
			undos = append(undos, randomFaults[kind](c, random, candidates[3*index:][:1+random.IntN(3)]))
			sleepRandomly()
		}
		random.Shuffle(len(undos), func(i, j int) { undos[i], undos[j] = undos[j], undos[i] })
		for _, undo := range undos {
			undo()
			sleepRandomly()
		}
		c.waitUntilReady(c.sites...)
		c.waitForCommits(c.sites...)
	}
}

func TestRandomFaults(t *testing.T) {
	const duration = 12 * time.Second
	c := startCluster(t, 7, localcluster.Options{})
	c.runUnderLoad(duration+2*time.Second, func() { c.runRandomFaults(duration) })
}

// resourceNames describes the columns of resourceUse.
var resourceNames = [...]string{"resident memory of the first node", "resident memory of any node", "log of any node"}

// resourceUse holds peaks, in bytes.
type resourceUse [len(resourceNames)]float64

// sampleResources returns the peaks of each of growthWindowCount periods of duration.
func (c *testCluster) sampleResources(duration time.Duration) (windows [growthWindowCount]resourceUse) {
	for start := time.Now(); time.Since(start) < duration && c.t.Context().Err() == nil; time.Sleep(sampleInterval) {
		peaks := &windows[min(time.Since(start)*growthWindowCount/duration, growthWindowCount-1)]
		for index, site := range c.sites {
			ctx, cancel := context.WithTimeout(c.t.Context(), sampleInterval/4)
			metrics, _ := c.getAdmin(site).GetMetrics(ctx) // A node that is down has no sample.
			cancel()
			resident := metrics["process_resident_memory_bytes"]
			if index == 0 {
				peaks[0] = max(peaks[0], resident)
			}
			peaks[1], peaks[2] = max(peaks[1], resident), max(peaks[2], metrics["onetrip_wal_bytes"])
		}
	}
	return windows
}

// TestSoak runs random faults on the on-sale's delays and mix. scripts/soak.sh runs it.
func TestSoak(t *testing.T) {
	if *soakDuration == 0 {
		t.Skip("pass -soak DURATION, or run scripts/soak.sh")
	}
	load := loadWorkload(t, "onsale")
	if err := load.Scale(0.01); err != nil {
		t.Fatal(err)
	}
	// The data and the block cache reach their final size early, and stock remains until the end.
	load.KeyCount, load.ZipfTheta, load.Hot.InitialStock = 50_000, 0.3, int64(10*soakDuration.Seconds())
	c := startWorkloadCluster(t, load, localcluster.Options{CacheBytes: 32 << 20})
	sampled := make(chan [growthWindowCount]resourceUse, 1)
	c.runUnderLoad(*soakDuration, func() {
		go func() { sampled <- c.sampleResources(*soakDuration) }()
		c.runRandomFaults(*soakDuration)
	})
	windows := <-sampled
	for column, name := range resourceNames {
		var mebibytes []float64
		for _, peaks := range windows {
			mebibytes = append(mebibytes, peaks[column]/(1<<20))
		}
		description := fmt.Sprintf("peak %s in each %v: %.0f MiB", name, *soakDuration/growthWindowCount, mebibytes)
		const lastThird = growthWindowCount * 2 / 3
		if slices.Max(mebibytes[lastThird:]) > maxGrowth*slices.Max(mebibytes[:lastThird]) {
			t.Errorf("%s; expected growth by a factor of at most %v", description, maxGrowth)
		} else {
			t.Log(description)
		}
	}
}
