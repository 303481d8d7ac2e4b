//go:build linux

package nodesim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/platform/fiber"
	"github.com/vurelia/onetrip/internal/testing/mixedload"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	mixedPipelineInterval = 25 * time.Millisecond
	// mixedHealthyDuration is the time of load before the faults, and again once service must have resumed.
	mixedHealthyDuration  = 2 * time.Second
	mixedFaultDuration    = 15 * time.Second
	maxMixedRoundDuration = 4 * time.Second
)

// The kinds of fault that injectFault lacks.
const (
	faultStutter = faultKindCount + iota
	faultSlowReplica
	// faultPartitionPause pauses one node at every site, which usually stops one partition.
	faultPartitionPause
	mixedFaultKindCount
	// Only drawTimeoutPlan draws the following kinds.
	// faultMajorityPause is faultPartitionPause, except at the plan's DistantSite.
	faultMajorityPause
	// faultOutboundDelay delays what one node sends to other sites.
	faultOutboundDelay
)

// mixedPlan is what a seed draws before its run.
type mixedPlan struct {
	SiteCount, NodesPerSite int
	Scheme                  string
	CacheBytes              int64
	MaxClockError           time.Duration
	// DelayDivisor shortens the round trips of ring7, so that more slots move in a run.
	DelayDivisor int
	// PartitionCounts are the targets of consecutive resizes. With AddsNodes, the first also adds a node to each site.
	PartitionCounts []int
	AddsNodes       bool
	// FaultKinds is a subset, so that each kind is frequent in some runs and absent from others.
	FaultKinds []faultKind
	// ExtraRoundTrip is added to the round trips between DistantSite and the others.
	DistantSite    int
	ExtraRoundTrip time.Duration
	// HasTimeoutRounds makes each round of faults last 1.2 to 2 s. The recovery then ends near the deadlines of the commands that it delays.
	HasTimeoutRounds     bool
	ColdPipelineInterval time.Duration
	ChangeRetention      time.Duration
}

func drawMixedPlan(random *rand.Rand) mixedPlan {
	schemes := []string{"auto", "auto", "leader", "fast-quorum", "fixed-quorum", "leaderless", "witness", "advance-close"}
	plan := mixedPlan{
		SiteCount: []int{3, 3, 3, 5}[random.IntN(4)], NodesPerSite: 2, Scheme: schemes[random.IntN(len(schemes))],
		CacheBytes: []int64{1 << 20, cacheBytes}[random.IntN(2)], MaxClockError: []time.Duration{0, 0, time.Millisecond}[random.IntN(3)],
		DelayDivisor: []int{1, 4}[random.IntN(2)],
	}
	if random.IntN(2) == 0 {
		plan.SiteCount, plan.DelayDivisor, plan.AddsNodes = 3, 8, random.IntN(3) == 0 // A resize of five sites takes minutes of real time.
		plan.PartitionCounts = [][]int{{3, 2}, {1, 2}, {4, 3}}[random.IntN(3)]
	}
	for _, kind := range random.Perm(int(mixedFaultKindCount))[:1+random.IntN(5)] {
		if kind != int(faultWipe) { // Beside another fault or a resize, a wipe can need an operator.
			plan.FaultKinds = append(plan.FaultKinds, faultKind(kind))
		}
	}
	if random.IntN(3) == 0 { // Only this fault makes transactions wait at healthy replicas until their deadlines.
		plan.FaultKinds = append(plan.FaultKinds, faultPartitionPause)
	}
	return plan
}

// drawTimeoutPlan has a distant site, cold keys, and outages after which many attempts start just before their deadlines.
func drawTimeoutPlan(random *rand.Rand) mixedPlan {
	plan := drawMixedPlan(random)
	plan.SiteCount, plan.DelayDivisor, plan.PartitionCounts, plan.AddsNodes = 3, 8, nil, false
	plan.DistantSite, plan.ExtraRoundTrip = random.IntN(plan.SiteCount), time.Duration(2+random.IntN(2))*100*time.Millisecond
	plan.Scheme = []string{plan.Scheme, "leaderless", "fixed-quorum"}[random.IntN(3)] // Under early votes, no offset precedes the deadline.
	plan.HasTimeoutRounds, plan.ColdPipelineInterval = true, 5*time.Millisecond
	plan.FaultKinds = []faultKind{faultPartitionPause}
	if random.IntN(3) == 0 {
		plan.FaultKinds = append(plan.FaultKinds, faultMajorityPause, faultOutboundDelay)
	}
	return plan
}

func (p mixedPlan) hasRightClocks() bool { return !slices.Contains(p.FaultKinds, faultClockSkew) }

// mixedRun is one seed of TestMixedLoadUnderRandomFaults.
type mixedRun struct {
	procedure
	plan   mixedPlan
	random *rand.Rand
	load   *mixedload.Load
	// stalledAddresses are those of the nodes at which a reply may be late.
	stalledAddresses []string
	// These are the starts of the phases, in the time of the history.
	healthyStart, faultStart, serviceStart time.Duration
}

func TestMixedLoadUnderRandomFaults(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		drawPlan := drawMixedPlan
		if seed%4 == 0 {
			drawPlan = drawTimeoutPlan
		}
		r := startMixedRun(t, seed, drawPlan)
		history, err := r.recordHistory()
		for _, check := range []struct {
			name string
			err  error
		}{
			{"resizes and final state", err},
			{"replies", history.CheckReplies()},
			{"strict serializability", history.CheckOrder(mixedload.OrderRules{})},
			{"order on a connection", history.CheckOrder(mixedload.OrderRules{HasConnectionOrder: true})},
			{"order after -UNKNOWN", history.CheckOrder(mixedload.OrderRules{HasUnknownOrder: r.plan.hasRightClocks()})},
			{"jobs", history.CheckJobs()},
			{"messages", history.CheckMessages()},
			{"reply times", history.CheckReplyTimes(ReplyLimit, r.stalledAddresses)},
			{"service before the faults", history.CheckService(r.healthyStart, r.faultStart)},
			{"service after the faults", history.CheckService(r.serviceStart, r.load.GetTime())},
			{"digests", r.verifyReplicas(t.Context())},
		} {
			if check.err != nil {
				t.Errorf("check of %s: %v", check.name, check.err)
			}
		}
	})
}

func startMixedRun(t *testing.T, seed uint64, drawPlan func(*rand.Rand) mixedPlan) *mixedRun {
	fiber.SetSimulator(getCurrentThread)
	t.Cleanup(func() { time.Sleep(time.Hour) }) // A bubble must not end before its last timeouts.
	r := &mixedRun{random: rand.New(rand.NewPCG(seed, 1))}
	r.plan = drawPlan(r.random)
	t.Logf("plan: %+v", r.plan)
	sites := keepFirstSites(newBookingLoad(t, time.Minute), r.plan.SiteCount)
	for site, roundTrips := range sites.Topology.RoundTrips {
		for index := range roundTrips {
			roundTrips[index] /= time.Duration(r.plan.DelayDivisor)
			if (site == r.plan.DistantSite) != (index == r.plan.DistantSite) {
				roundTrips[index] += r.plan.ExtraRoundTrip
			}
		}
	}
	r.procedure = procedure{newCluster(Scenario{
		Seed: seed, Workload: sites, NodesPerSite: r.plan.NodesPerSite, Scheme: r.plan.Scheme, CacheBytes: r.plan.CacheBytes,
		MaxClockError: r.plan.MaxClockError, ChangeRetention: r.plan.ChangeRetention, Log: t.Output(),
	}, func(err error) { t.Error(err) }), t}
	t.Cleanup(r.killAll)
	testutil.RequireNoError(t, r.bootstrapCluster(t.Context()))
	time.Sleep(settlingDuration)
	options := mixedload.Options{Seed: seed, Dial: r.clients.DialContext, PipelineInterval: mixedPipelineInterval, ColdPipelineInterval: r.plan.ColdPipelineInterval}
	for _, m := range r.ListMachines() {
		options.Addresses = append(options.Addresses, m.ClientAddress)
	}
	r.logger.Warn("simulator: the times of the history start")
	var err error
	r.load, err = mixedload.Start(options)
	testutil.RequireNoError(t, err)
	t.Logf("mix: %+v, read runs: %+v", r.load.Mix, r.load.ReadRuns)
	return r
}

func (r *mixedRun) recordHistory() (*mixedload.History, error) {
	r.healthyStart = r.load.GetTime()
	time.Sleep(mixedHealthyDuration)
	r.faultStart = r.load.GetTime()
	resizeError := r.runFaultsAndResizes()
	time.Sleep(resumptionLimit)
	r.serviceStart = r.load.GetTime()
	time.Sleep(mixedHealthyDuration)
	history, err := r.load.Stop(r.plan.hasRightClocks())
	r.t.Logf("%s; trace digest %x", history.FormatSummary(), r.network.GetTraceDigest())
	return history, errors.Join(resizeError, err)
}

// runFaultsAndResizes returns once the faults and the last resize have ended.
func (r *mixedRun) runFaultsAndResizes() error {
	if r.plan.AddsNodes {
		for site := range r.Sites {
			r.AddMachine(site)
		}
		for _, machines := range r.Sites {
			machines[len(machines)-1].Start()
		}
	}
	var changes []*admin.Reconfiguration
	for index, partitionCount := range r.plan.PartitionCounts {
		changes = append(changes, r.buildChange())
		changes[index].Target.PartitionCount = partitionCount
	}
	faultEnd := time.Now().Add(mixedFaultDuration)
	var resizing errgroup.Group
	resizing.Go(func() (err error) {
		for index := 0; index < len(changes) && err == nil && time.Now().Before(faultEnd); index++ {
			_, err = changes[index].Run(r.t.Context())
		}
		return err
	})
	for len(r.plan.FaultKinds) > 0 && time.Now().Before(faultEnd) {
		duration := time.Duration(r.random.Int64N(int64(maxMixedRoundDuration)))
		if r.plan.HasTimeoutRounds {
			duration = 1200*time.Millisecond + duration/5
		}
		r.runFaultRound(min(duration, time.Until(faultEnd)))
	}
	time.Sleep(time.Until(faultEnd))
	r.logger.Warn("simulator: the faults have ended")
	return resizing.Wait()
}

// runFaultRound injects faults at a minority of the sites, or pauses one node of each site.
func (r *mixedRun) runFaultRound(duration time.Duration) {
	processes := map[*Machine]*process{}
	for _, m := range r.ListMachines() {
		processes[m] = m.process
	}
	var faultEnders []func()
	for _, site := range r.random.Perm(r.plan.SiteCount)[:1+r.random.IntN(r.plan.SiteCount/2)] {
		kind := r.plan.FaultKinds[r.random.IntN(len(r.plan.FaultKinds))]
		affectsMajority := kind == faultPartitionPause || kind == faultMajorityPause
		if affectsMajority && len(faultEnders) > 0 {
			continue
		}
		if faultEnders = append(faultEnders, r.injectMixedFault(kind, site)); affectsMajority {
			break
		}
	}
	time.Sleep(duration)
	for _, endFault := range faultEnders {
		endFault()
	}
	for _, m := range r.ListMachines() {
		if processes[m] != m.process {
			r.load.CloseIdleConnections(m.ClientAddress)
		}
	}
	time.Sleep(time.Duration(r.random.Int64N(int64(time.Second))))
}

func (r *mixedRun) injectMixedFault(kind faultKind, site int) (endFault func()) {
	nodeIndex := r.random.IntN(len(r.Sites[site]))
	m := r.Sites[site][nodeIndex]
	switch kind {
	case faultStutter:
		r.markStalled(m)
		return startStutter(m, time.Duration(1+r.random.IntN(200))*time.Millisecond)
	case faultSlowReplica:
		r.markStalled(m)
		m.SetExecutionCost(time.Duration(1+r.random.IntN(10)) * time.Millisecond)
		return func() { m.SetExecutionCost(executionCost) }
	case faultOutboundDelay:
		delay := time.Duration(r.random.Float64() * r.random.Float64() * float64(maxMixedRoundDuration))
		r.addOutboundDelay(m, site, delay)
		return func() {
			r.addOutboundDelay(m, site, -delay)
			time.Sleep(delay) // Later segments wait for those in flight.
		}
	case faultPartitionPause, faultMajorityPause:
		setPaused := func(isPaused bool) {
			for index, machines := range r.Sites {
				if kind == faultPartitionPause || index != r.plan.DistantSite {
					r.markStalled(machines[nodeIndex])
					machines[nodeIndex].SetPaused(isPaused)
				}
			}
		}
		setPaused(true)
		return func() { setPaused(false) }
	default:
		if kind <= faultPowerOff {
			r.markStalled(r.Sites[site]...)
		}
		return injectFault(r.Cluster, r.random, kind, site)
	}
}

func (r *mixedRun) addOutboundDelay(sender *Machine, senderSite int, delay time.Duration) {
	sender.logAction("add to the delay of the outbound links", "delay", delay)
	for _, receiver := range r.ListMachines() {
		if !slices.Contains(r.Sites[senderSite], receiver) {
			r.network.ChangeCondition(sender.address, receiver.address, func(link *simnet.Condition) { link.Delay += delay })
		}
	}
}

func (r *mixedRun) markStalled(machines ...*Machine) {
	for _, m := range machines {
		r.stalledAddresses = append(r.stalledAddresses, m.ClientAddress)
	}
}

// startStutter alternately pauses m for pauseDuration, and runs it for half as long.
func startStutter(m *Machine, pauseDuration time.Duration) (endFault func()) {
	m.logAction("stutter", "pause", pauseDuration)
	var isEnded atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for ; !isEnded.Load(); time.Sleep(pauseDuration / 2) {
			m.process.processor.setPaused(true)
			time.Sleep(pauseDuration)
			m.process.processor.setPaused(false)
		}
	})
	return func() {
		isEnded.Store(true)
		running.Wait()
	}
}
