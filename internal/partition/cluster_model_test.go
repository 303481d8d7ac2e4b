package partition

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The model has seven loops, each of which receives and executes the operations of all.
const (
	modelSiteCount = 7
	modelOneWay    = 60 * time.Millisecond
	modelCost      = 3
)

type modelProposal struct {
	origin       int
	arrivalTimes []time.Duration
	sendTime     time.Duration
	voteTimes    []time.Duration
}

type modelSite struct {
	admission
	stepEnd, nextStall                     time.Duration
	offeredCount, receivedCount, doneCount int
	firstRefusalTime                       time.Duration // zero before that refusal
	// longestStartGap is the longest time in which no operation of the site's clients started, at any site.
	lastStartTime, longestStartGap time.Duration
	// forwarded has the operations that other sites have sent here since the last step. forwardedCount counts the site's own.
	forwarded      []submission
	forwardedCount int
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

	sites     [modelSiteCount]modelSite
	proposals []*modelProposal
	random    *rand.Rand
	// latencies has the answered operations by the second of their arrival.
	latencies [12][]time.Duration
	// highestOmittedWait is the longest wait that omitsInitialWait has excluded.
	highestOmittedWait time.Duration
}

func (m *clusterModel) runModel() {
	m.random = rand.New(rand.NewPCG(1, 0))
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
	var arrived []submission
	for compiled := (command.Operation{Keys: make([]order.KeyHash, modelCost)}); site.offeredCount < int(now.Seconds()*float64(m.offeredRate)); site.offeredCount++ {
		arrived = append(arrived, submission{session: operation.Session{Origin: uint64(index), Number: uint64(site.offeredCount % 32)}, operation: compiled})
	}
	if next := &m.sites[(index+1)%modelSiteCount]; site.needsFallbackRoute {
		site.forwardedCount += len(arrived)
		next.forwarded, arrived = append(next.forwarded, arrived...), nil
	}
	arrived, site.forwarded = append(arrived, site.forwarded...), nil
	site.admitOperations(now, arrived, func(s *submission) {
		m.sites[s.session.Origin].lastStartTime = now
		if m.omitsInitialWait && s.arrivalTime < cmp.Or(site.firstRefusalTime, now) {
			m.highestOmittedWait = max(m.highestOmittedWait, now-s.arrivalTime)
			s.arrivalTime = now
		}
		issued.arrivalTimes = append(issued.arrivalTimes, s.arrivalTime)
	}, func(*submission) { site.firstRefusalTime = cmp.Or(site.firstRefusalTime, now) })
	// Receiving and executing take equally long, and only the latter has a time slice.
	capacity := m.capacity
	if index > m.lastSlowSite {
		capacity *= 1 + m.spareCapacity
	}
	getWork := func(p *modelProposal) time.Duration {
		return time.Duration(len(p.arrivalTimes)) * time.Second / time.Duration(2*modelSiteCount*capacity)
	}
	received := m.proposals[site.receivedCount:site.receivedCount]
	for ; site.receivedCount < len(m.proposals) && m.proposals[site.receivedCount].sendTime+modelOneWay <= now; site.receivedCount++ {
		end, received = end+getWork(m.proposals[site.receivedCount]), received[:len(received)+1]
	}
	isExecutable := func() bool {
		if site.doneCount == site.receivedCount {
			return false
		}
		votes := m.proposals[site.doneCount].voteTimes
		return len(votes) > modelSiteCount/2 && votes[modelSiteCount/2]+modelOneWay <= now
	}
	for sliceEnd := end + 5*time.Millisecond; end < sliceEnd && isExecutable(); site.doneCount++ {
		executed := m.proposals[site.doneCount]
		if end += getWork(executed); executed.origin == index {
			for _, arrivalTime := range executed.arrivalTimes {
				site.finishRequest(modelCost)
				m.latencies[arrivalTime/time.Second] = append(m.latencies[arrivalTime/time.Second], end-arrivalTime)
			}
		}
	}
	for _, p := range received {
		p.voteTimes = append(p.voteTimes, end)
		slices.Sort(p.voteTimes)
	}
	if issued.sendTime = end; len(issued.arrivalTimes) > 0 {
		m.proposals = append(m.proposals, issued)
	}
	site.longestStartGap = max(site.longestStartGap, now-site.lastStartTime)
	site.recordStep(now, end, isExecutable(), 0)
	if site.doneCount < len(m.proposals) {
		site.recordLag(end - m.proposals[site.doneCount].sendTime)
	}
	site.adjustLimit(site.isShedding(now), m.getHighestStepDelays, func() time.Duration { return min(max(m.slowLinksDuration-now, 0)*1000, 2*maxLinkDelay) })
	site.stepEnd = max(end, now+time.Millisecond)
}

func (m *clusterModel) getHighestStepDelays(time.Duration) (highest, secondHighest time.Duration) {
	for index := range m.sites {
		delay := m.sites[index].getStepDelay()
		highest, secondHighest = max(highest, delay), max(secondHighest, min(highest, delay))
	}
	return highest, secondHighest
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

func TestRecoveryOfTheLimitDoesNotOvershootOneSlowSite(t *testing.T) {
	m := clusterModel{offeredRate: 47_000, capacity: 8000, spareCapacity: 3, slowLinksDuration: 700 * time.Millisecond}
	m.runModel()
	if usedShare, latency := m.summarizeSeconds(5); usedShare < 0.9 || latency > 350*time.Millisecond {
		t.Errorf("%.2f of the capacity is used at a p99 of %v; expected 0.9 and 350 ms", usedShare, latency)
	}
}

func TestGoodputUnderOverloadStaysAtTheCapacity(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, m := range map[string]*clusterModel{
		"preemptions near the capacity": {offeredRate: 24_000, capacity: 25_000, meanStall: 12 * time.Millisecond},
		"one slow site":                 {offeredRate: 47_000, capacity: 8000, spareCapacity: 3, slowLinksDuration: 700 * time.Millisecond},
	} {
		m.runModel()
		lowestCount := len(slices.MinFunc(m.latencies[4:11], func(a, b []time.Duration) int { return len(a) - len(b) }))
		lowestShare := float64(lowestCount) / float64(modelSiteCount*m.capacity)
		if usedShare, _ := m.summarizeSeconds(3); usedShare < 0.92 || lowestShare < 0.85 {
			t.Errorf("%s: %.2f of the capacity is used, and %.2f in the worst second; expected 0.92 and 0.85", name, usedShare, lowestShare)
		}
	}
}
