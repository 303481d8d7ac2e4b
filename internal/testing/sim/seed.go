package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// firstOutdatedTimeBoundsSeed starts the second half of each range of FirstDiskCopySeed seeds, in which replicas reject time bounds.
const firstOutdatedTimeBoundsSeed = FirstDiskCopySeed / 2

// firstLargePayloadSeed starts the second half of each range of firstOutdatedTimeBoundsSeed seeds, in which some payloads need chunks.
const firstLargePayloadSeed = firstOutdatedTimeBoundsSeed / 2

// Report is the result of one or more seeds.
type Report struct {
	Counts Counts
	// Digest combines Cluster.GetDigest of the seeds. Equal seeds give equal digests.
	Digest uint64
	// Failures is sorted by seed.
	Failures []Failure
}

// Failure is the first violation in the run of a seed.
type Failure struct {
	Seed uint64
	Err  error
}

// scenario is a cluster under a random workload and random faults.
type scenario struct {
	*Cluster
	isBootstrapped bool // init has succeeded
	isHealed       bool
	rebootRate     float64 // the share of crashes that are power-offs
	globalRate     float64 // the share of writes that are global
	scriptRate     float64 // the share of commands with keys that are scripts
	firstKey       int     // of the window that commands draw their keys from
}

// manyKeyCount is the key count of a workload whose small window of keys moves. Conflicts then occur on
// keys that no replica sees as contended yet, which is where early votes decide.
const manyKeyCount = 64

// RunSeed runs the random scenario of seed: a random cluster under load and faults, then the
// convergence check on all sites or on a majority. trace may be nil.
func RunSeed(seed uint64, trace io.Writer) Report {
	if seed >= FirstTransactionSeed {
		return runTransactionSeed(seed, trace)
	}
	random := rand.New(rand.NewPCG(seed, 0))
	minSiteCount := 3
	if hasDoubleRollback(seed) {
		minSiteCount = drawElement(random, 7, 7, 7, 7, 9)
	}
	options := drawOptions(random, minSiteCount)
	options.Seed, options.Trace = seed, trace
	var globalRate float64
	if random.IntN(2) == 0 { // Half of the seeds delay execution, most of them in several ways.
		options.PausesSteps, options.HasLongRows = random.IntN(4) > 0, random.IntN(4) > 0
		globalRate = drawElement(random, 0, 0.02, 0.1, 0.5)
	}
	if hasLocalReads(seed) {
		options.MaxClockError = drawMilliseconds(random, 1, 10, 40)
	}
	s := &scenario{Cluster: NewCluster(options), globalRate: globalRate}
	s.tracef("round trips %v, limits %+v", options.RoundTrips, options.Limits)
	err := cmp.Or(s.runPhases(), s.recheckSnapshots())
	report := Report{Counts: s.GetCounts(), Digest: s.GetDigest()}
	if err != nil {
		report.Failures = []Failure{{seed, err}}
	}
	return report
}

// RunSeeds runs the seeds from first up to but excluding end, on workerCount goroutines.
func RunSeeds(first, end uint64, workerCount int) Report {
	total := Report{Counts: Counts{}}
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for seed := first + startedCount.Add(1) - 1; seed < end; seed = first + startedCount.Add(1) - 1 {
				report := RunSeed(seed, nil)
				mutex.Lock()
				total.Counts.Add(report.Counts)
				total.Digest += report.Digest
				total.Failures = append(total.Failures, report.Failures...)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(total.Failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return total
}

func (c *Cluster) injectsOutdatedTimeBounds() bool {
	return c.options.Seed%FirstDiskCopySeed >= firstOutdatedTimeBoundsSeed
}

func (s *scenario) runPhases() error {
	s.counts[fmt.Sprintf("ClustersOf%d", len(s.nodes))]++
	plan := s.drawLeases(drawPlan(s.random, len(s.nodes), s.GetSites()))
	s.tracef("scheme %+v", plan.Scheme)
	if s.hasSlotMigrations() {
		plan.Ownership = buildOwnership(s.options.KeyCount)
	}
	if s.isBootstrapped = !s.hasFaultyBootstrap(); !s.isBootstrapped {
		s.startBootstraps(plan)
		s.repeatAction(drawMilliseconds(s.random, 50, 500), func() { s.drawNode().RewriteLog() })
	} else if err := s.Bootstrap(plan); err != nil {
		return err
	}
	s.degradeEnvironment()
	s.repeatAction(drawMilliseconds(s.random, 15, 40, 100, 200), s.submitCommands)
	s.startFaults()
	if hasLocalReads(s.options.Seed) {
		s.startLocalReads()
	}
	if s.hasSlotMigrations() {
		s.startSlotMigrations()
	}
	if s.injectsOutdatedTimeBounds() {
		s.outdatedTimeBoundsRate = drawElement(s.random, 0.02, 0.1, 0.4)
	}
	if s.hasDiskCopies() {
		s.repeatAction(200*time.Millisecond, s.copyDisk)
	}
	if interval := drawMilliseconds(s.random, 0, 0, 0, 1500, 500, 50); interval > 0 {
		s.repeatAction(interval, s.requestRandomSwitch)
	}
	if hasDoubleRollback(s.options.Seed) {
		if err := s.rollBackTwoDisks(); err != nil {
			return err
		}
	}
	if err := s.RunFor(drawMilliseconds(s.random, 1000, 2000, 2000, 3000, 3000, 4000, 8000)); err != nil {
		return err
	}
	s.isHealed, s.outdatedTimeBoundsRate = true, 0
	s.stopSupersededNode()
	if !s.isBootstrapped {
		if err := s.finishBootstrap(plan); err != nil {
			return err
		}
	}
	healed := s.drawHealedSites()
	s.Heal(healed)
	s.trustDisksIfNeeded(healed)
	quietDuration := 700 * time.Millisecond
	if s.drawBool(0.03) {
		quietDuration = 10 * time.Second // Longer than every timeout of the core.
	}
	return s.CheckConvergence(healed, quietDuration)
}

// drawHealedSites returns all sites, or a majority of sites whose disks are intact or recovered.
func (s *scenario) drawHealedSites() knowledge.SiteSet {
	if s.drawBool(0.7) {
		return s.GetSites()
	}
	s.counts["MajorityHeals"]++
	healedCount := knowledge.GetMajority(len(s.nodes)) + drawElement(s.random, 0, 0, 1)
	if hasDoubleRollback(s.options.Seed) {
		healedCount++
	}
	healed := drawSuperset(s.random, 0, s.GetSites()&^s.GetDamagedSites(), healedCount)
	for site := range (s.GetSites() &^ healed).All() {
		if s.drawBool(0.8) {
			s.nodes[site].Crash(false)
		}
	}
	return healed
}

// trustDisksIfNeeded acts as the operator where docs/safety.md does not promise that healed resumes by itself.
func (s *scenario) trustDisksIfNeeded(healed knowledge.SiteSet) {
	intact := healed &^ s.GetDamagedSites()
	verified := intact & s.selectSites(func(n *Node) bool { return n.rejoinEpoch <= n.disk.truncationPosition.Epoch })
	// The counts restate the promise without knowledge.Quorum, which is under test.
	majority, rollbackCount := len(s.nodes)/2+1, 1
	if len(s.nodes) >= 7 {
		rollbackCount = 2
	}
	requiredCount := majority + rollbackCount
	if s.hasAllowedNonRobustExclusion() {
		requiredCount = min(majority+2*rollbackCount, len(s.nodes))
	}
	if healed != intact { // From seven sites on, one of those may have a damaged disk.
		requiredCount -= rollbackCount - 1
	}
	if verified.Count() >= majority || intact.Count() >= requiredCount {
		return
	}
	for site := range (intact &^ verified).All() {
		s.nodes[site].TrustDisk()
	}
}

func (s *scenario) hasAllowedNonRobustExclusion() bool {
	for _, configuration := range s.configurations {
		if configuration.Scheme.AllowsNonRobustExclusion() {
			return true
		}
	}
	return false
}

// scheduleUnlessHealed calls action after delay, unless the scenario has been healed by then.
func (s *scenario) scheduleUnlessHealed(delay time.Duration, action func()) {
	s.Schedule(delay, func() {
		if !s.isHealed {
			action()
		}
	})
}

// repeatAction calls action at random times, meanInterval apart on average, until the scenario is healed.
func (s *scenario) repeatAction(meanInterval time.Duration, action func()) {
	s.scheduleUnlessHealed(s.drawDuration(2*meanInterval), func() {
		action()
		s.repeatAction(meanInterval, action)
	})
}

func (s *scenario) hasSlotMigrations() bool {
	return s.options.Seed >= FirstSlotMigrationSeed && s.partitions == nil
}

func (s *scenario) drawNode() *Node { return drawElement(s.random, s.nodes...) }

// submitCommands submits a pipeline of random commands on one session.
func (s *scenario) submitCommands() {
	n, session := s.drawNode(), s.random.Uint64N(3)
	windowSize, commandCount := s.options.KeyCount, drawElement(s.random, 1, 1, 1, 2, 5)
	if s.options.KeyCount == manyKeyCount {
		windowSize, commandCount = 2, drawElement(s.random, 1, 1, commandCount)
		s.firstKey += s.random.IntN(3)
	}
	for range commandCount {
		var keys []Key
		for range drawElement(s.random, 1, 1, 1, 2, 3) {
			if key := Key((s.firstKey + s.random.IntN(windowSize)) % s.options.KeyCount); !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
		command := Command{Session: session, Keys: keys, IsRead: s.drawBool(0.4), PaddingBytes: drawElement(s.random, 0, 0, 0, 200)}
		switch {
		case command.IsRead && s.drawBool(0.1):
			command.Keys = nil
		case command.IsRead:
			command.NeedsProposal = s.drawBool(0.1)
		case len(keys) > 1 && s.drawBool(0.3):
			command.Keys, command.UndeclaredKeys = keys[:1], keys[1:]
		}
		if s.scriptRate > 0 && len(command.Keys) > 0 && s.drawBool(s.scriptRate) {
			s.convertToScript(&command)
		}
		command.IsGlobal = !command.IsRead && s.drawBool(s.globalRate)
		if s.options.HasLongRows && len(command.Keys) > 0 && s.drawBool(0.2) {
			command.PaddingKeyCount = paddingKeyCount
		}
		if s.options.Seed%firstOutdatedTimeBoundsSeed >= firstLargePayloadSeed && s.drawBool(0.02) {
			command.PaddingBytes = 17_000 + s.random.IntN(10_000)
			s.recordEvent("LargePayloads", n.site)
		}
		if s.hasSlotMigrations() {
			s.claimKeys(&command)
		}
		command.Timeout = s.drawTimeout()
		n.Submit(command)
	}
}

func (s *scenario) requestRandomSwitch() {
	n := s.drawNode()
	if current := n.GetStatus().Configuration; current != nil {
		plan := s.drawLeases(drawPlan(s.random, len(s.nodes), current.Scheme.Live))
		s.tracef("site %d requests scheme %+v", n.site, plan.Scheme)
		n.RequestSwitch(plan)
	}
}
