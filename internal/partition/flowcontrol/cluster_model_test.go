package flowcontrol

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/liveness"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The model has seven loops, each of which receives and executes the operations of all.
const (
	modelSiteCount = 7
	modelOneWay    = 60 * time.Millisecond
	modelCost      = 3
)

type modelProposal struct {
	origin     int
	operations []testOperation
	sendTime   time.Duration
	voteTimes  []time.Duration
}

type modelSite struct {
	*driver
	stepEnd, nextStall       time.Duration
	receivedCount, doneCount int
	firstRefusalTime         time.Duration // zero before that refusal
	answeredCount            int
	throttle                 modelThrottle
	offeredCount             int
	// The model records the decision of redirector, and moves no client.
	redirector    liveness.Redirector
	hasRedirected bool
}

// clusterModel has rates in operations a second at each site.
type clusterModel struct {
	offeredRate, capacity int
	// The sites after the one with the index lastSlowSite have (1 + spareCapacity) times the capacity.
	spareCapacity, lastSlowSite int
	// meanStall is the mean length of a preemption, of which each loop has four a second.
	meanStall time.Duration
	// The links are slow during the first slowLinksDuration, as in TCP's slow start.
	slowLinksDuration time.Duration
	// omitsInitialWait excludes admission's wait from the latency of an operation that arrived before its site's first refusal.
	omitsInitialWait bool
	// getSpeed is nil, or returns the factor of a site's capacity. A site whose factor is zero executes nothing, as while it waits for a close.
	getSpeed func(site int, now time.Duration) float64
	// localWork is how many executions an operation costs its own site in addition.
	localWork    int
	hasThrottles bool
	// secondCount is 12 by default.
	secondCount int

	sites     [modelSiteCount]modelSite
	proposals []*modelProposal
	random    *rand.Rand
	// latencies has the answered operations by the second of their arrival.
	latencies [][]time.Duration
	// highestOmittedWait is the longest wait that omitsInitialWait has excluded.
	highestOmittedWait time.Duration
}

func (m *clusterModel) runModel() {
	m.random = rand.New(rand.NewPCG(1, 0))
	m.latencies = make([][]time.Duration, cmp.Or(m.secondCount, 12))
	for index := range m.sites {
		m.sites[index].driver = newDriver()
		m.sites[index].getMajorityDelay = m.getMajorityDelay
	}
	for now := time.Duration(0); int(now/time.Second) < len(m.latencies); now += time.Millisecond / 20 {
		for index := range m.sites {
			if now >= m.sites[index].stepEnd {
				m.runStep(index, now)
			}
		}
	}
}

func (m *clusterModel) runStep(index int, now time.Duration) {
	site, issued, end := &m.sites[index], &modelProposal{origin: index}, now
	if now >= site.nextStall {
		end += time.Duration(m.random.ExpFloat64() * float64(m.meanStall))
		site.nextStall = end + time.Duration(m.random.ExpFloat64()*float64(time.Second/4))
	}
	offeredCount := int(now.Seconds() * float64(m.offeredRate))
	site.time = now
	site.ServeQueue(now, false)
	arrivedCount, passedCount := offeredCount-site.offeredCount, offeredCount-site.offeredCount
	if site.offeredCount = offeredCount; m.hasThrottles {
		passedCount = site.throttle.takeCredits(now, arrivedCount)
	}
	site.admitOperations(passedCount, 32, modelCost)
	site.throttle.recordRefusals(now, len(site.refused))
	if len(site.refused) > 0 {
		site.firstRefusalTime = cmp.Or(site.firstRefusalTime, now)
	}
	issued.operations, site.started, site.refused, site.causes = site.started, nil, site.refused[:0], site.causes[:0]
	for index := range issued.operations {
		if started := &issued.operations[index]; m.omitsInitialWait && started.ArrivalTime < cmp.Or(site.firstRefusalTime, now) {
			m.highestOmittedWait, started.ArrivalTime = max(m.highestOmittedWait, now-started.ArrivalTime), now
		}
	}
	// Receiving and executing take equally long, and only the latter has a time slice.
	capacity := m.capacity
	if index > m.lastSlowSite {
		capacity *= 1 + m.spareCapacity
	}
	speed := 1.0
	if m.getSpeed != nil {
		speed = m.getSpeed(index, now)
	}
	capacity = int(float64(capacity) * cmp.Or(speed, 1))
	getWork := func(p *modelProposal) time.Duration {
		return time.Duration(len(p.operations)) * time.Second / time.Duration(2*modelSiteCount*capacity)
	}
	received := m.proposals[site.receivedCount:site.receivedCount]
	for ; site.receivedCount < len(m.proposals) && m.proposals[site.receivedCount].sendTime+modelOneWay <= now; site.receivedCount++ {
		end, received = end+getWork(m.proposals[site.receivedCount]), received[:len(received)+1]
	}
	isExecutable := func() bool {
		if site.doneCount == site.receivedCount || speed == 0 {
			return false
		}
		votes := m.proposals[site.doneCount].voteTimes
		return len(votes) > modelSiteCount/2 && votes[modelSiteCount/2]+modelOneWay <= now
	}
	for sliceEnd := end + 5*time.Millisecond; end < sliceEnd && isExecutable(); site.doneCount++ {
		executed := m.proposals[site.doneCount]
		if end += getWork(executed); executed.origin == index {
			end += time.Duration(2*m.localWork) * getWork(executed)
			for _, answered := range executed.operations {
				site.releaseOperation(answered, true)
				site.answeredCount++
				site.throttle.recordExecution(now)
				second := answered.ArrivalTime / time.Second
				m.latencies[second] = append(m.latencies[second], end-answered.ArrivalTime)
			}
		}
	}
	for _, p := range received {
		p.voteTimes = append(p.voteTimes, end)
		slices.Sort(p.voteTimes)
	}
	if issued.sendTime = end; len(issued.operations) > 0 {
		m.proposals = append(m.proposals, issued)
	}
	step := Step{End: end, HasFinishedCycle: !isExecutable(), IsIdle: !isExecutable(), HasLag: site.doneCount < len(m.proposals)}
	if step.HasLag {
		step.Lag = now - m.proposals[site.doneCount].sendTime
	}
	if site.peerFeedback.Link = 0; now < m.slowLinksDuration {
		site.peerFeedback.Link = 200 * time.Millisecond
	}
	saturatedCount := 0
	for other := range m.sites {
		if m.sites[other].IsSaturated() {
			saturatedCount++
		}
	}
	site.peerFeedback.IsMajoritySaturated = saturatedCount > modelSiteCount/2
	site.finishStep(step)
	m.updateRedirector(index, end)
	site.stepEnd = max(end, now+time.Millisecond)
}

func (m *clusterModel) updateRedirector(index int, now time.Duration) {
	var voters [modelSiteCount]liveness.Voter
	for other := range m.sites {
		site := &m.sites[other]
		voters[other] = liveness.Voter{Site: knowledge.Site(other), BacklogDelay: site.meter.GetDelay(), RoundTrip: 2 * modelOneWay, IsCongested: site.IsSaturated()}
	}
	voters[0], voters[index] = voters[index], voters[0]
	site := &m.sites[index]
	site.redirector.Update(now, &liveness.View{Self: voters[0], Peers: voters[1:], SiteCount: modelSiteCount, IsAwaited: true, IsVoter: true})
	site.hasRedirected = site.hasRedirected || site.redirector.IsRedirecting()
}

func (m *clusterModel) getMajorityDelay() time.Duration {
	var delays [modelSiteCount]time.Duration
	for index := range m.sites {
		delays[index] = m.sites[index].meter.GetDelay()
	}
	slices.Sort(delays[:])
	return delays[modelSiteCount/2]
}

// summarizeSeconds returns the share of the capacity that was answered from firstSecond on, and the 99th percentile of its latency.
func (m *clusterModel) summarizeSeconds(firstSecond int) (usedShare float64, latency time.Duration) {
	seconds := m.latencies[firstSecond : len(m.latencies)-1]
	latencies := slices.Concat(seconds...)
	slices.Sort(latencies)
	return float64(len(latencies)) / float64(len(seconds)*modelSiteCount*m.capacity), latencies[len(latencies)*99/100]
}

func TestOverloadedClusterUsesItsCapacityAtALowLatency(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, m := range map[string]*clusterModel{
		"small excess":        {offeredRate: 16_000, capacity: 13_000, omitsInitialWait: true},
		"twice the capacity":  {offeredRate: 16_000, capacity: 8000, meanStall: 12 * time.Millisecond, omitsInitialWait: true},
		"slow links at first": {offeredRate: 31_000, capacity: 25_000, slowLinksDuration: 700 * time.Millisecond},
	} {
		m.runModel()
		if expected := time.Second + expiryInterval; m.highestOmittedWait > expected {
			t.Errorf("%s: an operation of the onset waits %v for admission; expected at most %v", name, m.highestOmittedWait, expected)
		}
		_, overallLatency := m.summarizeSeconds(0)
		if usedShare, latency := m.summarizeSeconds(3); usedShare < 0.85 || latency > 350*time.Millisecond || overallLatency > 700*time.Millisecond {
			t.Errorf("%s: %.2f of the capacity is used at a p99 of %v, or %v with the onset; expected 0.85, 350 ms and 700 ms", name, usedShare, latency, overallLatency)
		}
	}
}

func TestTwiceTheCapacityHasALowLatencyAfterItsOnset(t *testing.T) {
	m := clusterModel{offeredRate: 16_000, capacity: 8000, meanStall: 12 * time.Millisecond}
	m.runModel()
	if usedShare, latency := m.summarizeSeconds(3); usedShare < 0.85 || latency > 350*time.Millisecond {
		t.Errorf("%.2f of the capacity is used at a p99 of %v; expected 0.85 and 350 ms", usedShare, latency)
	}
}

// The slow sites have a quarter of the capacity of the others, whose load is 80% of theirs.
func TestSlowMinorityDoesNotLimitTheOtherSites(t *testing.T) {
	m := clusterModel{offeredRate: 12_800, capacity: 4000, spareCapacity: 3, lastSlowSite: 2}
	m.runModel()
	for index := m.lastSlowSite + 1; index < modelSiteCount; index++ {
		if site := &m.sites[index]; site.firstRefusalTime != 0 || site.answeredCount < m.offeredRate*(len(m.latencies)-1) {
			t.Errorf("site %d answers %d operations, and refuses its first at %v; expected all and none", index, site.answeredCount, site.firstRefusalTime)
		}
	}
}

func TestGoodputUnderOverloadStaysAtTheCapacity(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, m := range map[string]*clusterModel{
		"preemptions near the capacity": {offeredRate: 24_000, capacity: 25_000, meanStall: 12 * time.Millisecond},
		"six times the capacity":        {offeredRate: 47_000, capacity: 8000, lastSlowSite: modelSiteCount, slowLinksDuration: 700 * time.Millisecond},
	} {
		m.runModel()
		lowestCount := len(slices.MinFunc(m.latencies[4:11], func(a, b []time.Duration) int { return len(a) - len(b) }))
		lowestShare := float64(lowestCount) / float64(modelSiteCount*m.capacity)
		if usedShare, _ := m.summarizeSeconds(3); usedShare < 0.92 || lowestShare < 0.85 {
			t.Errorf("%s: %.2f of the capacity is used, and %.2f in the worst second; expected 0.92 and 0.85", name, usedShare, lowestShare)
		}
	}
}

func TestOverloadOfAllSitesCausesNoRedirection(t *testing.T) {
	for _, capacity := range []int{200, 500, 1200} {
		m := clusterModel{offeredRate: 2400, capacity: capacity, meanStall: 12 * time.Millisecond}
		m.runModel()
		for index := range m.sites {
			if m.sites[index].hasRedirected {
				t.Errorf("with capacity %d, site %d has redirected its clients; expected no redirection", capacity, index)
			}
		}
	}
}

func TestRecoveryAfterSlowLinksDoesNotOvershoot(t *testing.T) {
	m := clusterModel{offeredRate: 47_000, capacity: 8000, lastSlowSite: modelSiteCount, slowLinksDuration: 700 * time.Millisecond}
	m.runModel()
	if usedShare, latency := m.summarizeSeconds(5); usedShare < 0.9 || latency > 350*time.Millisecond {
		t.Errorf("%.2f of the capacity is used at a p99 of %v; expected 0.9 and 350 ms", usedShare, latency)
	}
}

func checkSuddenOverload(capacity int) error {
	const requestTimeout = 3100 * time.Millisecond // that of package operation, which imports this one
	m := clusterModel{offeredRate: 32_000, capacity: capacity}
	m.runModel()
	if highest := slices.Max(m.latencies[0]); highest > requestTimeout {
		return fmt.Errorf("an admitted write takes %v, and so gets -UNKNOWN; expected at most %v", highest, requestTimeout)
	}
	return nil
}

func TestSuddenOverloadAdmitsNoWriteThatTimesOut(t *testing.T) {
	testutil.RequireNoError(t, checkSuddenOverload(500))
}

// The replicas need longer than the timeout for the InitialSize of every site.
func TestSuddenOverloadOfSlowProcessorsAdmitsNoWriteThatTimesOut(t *testing.T) {
	knownissue.ExpectFailure(t, func() error { return checkSuddenOverload(200) })
}
