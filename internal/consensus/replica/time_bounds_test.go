package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/peerdelay"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// timeBoundsMachine appends time bounds to each proposed payload, and defers it while time bounds is empty.
type timeBoundsMachine struct {
	StateMachine
	timeBounds string
	// outdatedTimeBounds, unless empty, is rejected.
	outdatedTimeBounds string
}

func (m *timeBoundsMachine) AddTimeBounds(payload []byte, _ time.Duration, _ bool) ([]byte, bool) {
	return slices.Concat(payload, []byte(m.timeBounds)), m.timeBounds != ""
}

func (m *timeBoundsMachine) AreTimeBoundsOutdated(timeBounded []byte) bool {
	return m.outdatedTimeBounds != "" && strings.HasSuffix(string(timeBounded), m.outdatedTimeBounds)
}

func (m *timeBoundsMachine) NeedsTimeBoundsWitnesses([]byte) bool { return true }

// Site 0 commits with site 1, whose clock is the only right one of the two.
func TestOutdatedTimeBoundsIsReplaced(t *testing.T) {
	for origin := range knowledge.Site(2) {
		plan := buildTestPlan(false, knowledge.NewSiteSet(0, 1))
		plan.Scheme.Roles[0].Origin = origin
		a, b, c := startNodes(t, plan)
		machine := &timeBoundsMachine{StateMachine: a.executor.machine, timeBounds: "1"}
		a.executor.machine, b.executor.machine = machine, &timeBoundsMachine{StateMachine: b.executor.machine, outdatedTimeBounds: "1"}
		result := a.submitRequest("x")
		a.sendTo()
		machine.timeBounds = "2"
		exchangeMessages(a, b, c)
		passCloseDeadline(a, b, c)
		b.requireValue("x2")
		requireCondition(t, result.AttemptCount == 2, "the second attempt executed")
	}
}

func TestEachAttemptWaitsForItsOwnTimeBounds(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	machine := &timeBoundsMachine{StateMachine: a.executor.machine}
	a.executor.machine = machine
	a.submitRequest("x")
	exchangeMessages(a, b, c)
	b.requireValue("")

	machine.timeBounds = "1"
	a.sendTo()
	passCloseDeadline(b, c)
	machine.timeBounds = "2"
	exchangeMessages(a, b, c)
	passCloseDeadline(a, b, c)
	b.requireValue("x2")
}

// Site 2 is silent, so the census cannot rule out that it has accepted the time bounds that site 1 rejects.
func TestSealCommitsNoOutdatedTimeBounds(t *testing.T) {
	a, b, _ := startNodes(t, buildTestPlan(false))
	machine := &timeBoundsMachine{StateMachine: a.executor.machine, timeBounds: "1"}
	a.executor.machine, b.executor.machine = machine, &timeBoundsMachine{StateMachine: b.executor.machine, outdatedTimeBounds: "1"}
	a.submitRequest("x")
	a.sendTo()
	machine.timeBounds = "2"
	exchangeMessages(a, b)
	sealed := a.epochs.getEpoch(1)
	a.startBallot(sealed, topicSeal)
	exchangeMessages(a, b)
	requireCondition(t, sealed.seal != nil && b.counters.Rejections == 1, "the epoch is sealed after one rejection")
	requireCondition(t, b.state.value != "x1", "the proposal did not execute with its outdated stamp")
}

// Site 1 accepts time bounds and fails. A census of the other sites sees no check of it, and aborts it.
func TestAcceptorWaitsForTimeBoundsWitnesses(t *testing.T) {
	for _, isWitnessed := range []bool{false, true} {
		a, b, c := startNodes(t, buildTestPlan(false))
		for _, n := range []*testNode{a, b, c} {
			n.executor.machine = &timeBoundsMachine{StateMachine: n.executor.machine, timeBounds: "1"}
		}
		c.executor.machine.(*timeBoundsMachine).outdatedTimeBounds = "1"
		a.submitRequest("x")
		a.sendTo(b)
		if b.sendTo(); isWitnessed {
			b.sendTo(a)
			a.sendTo(b)
		}
		sealed := c.epochs.getEpoch(1)
		c.startBallot(sealed, topicSeal)
		exchangeMessages(a, c)
		requireCondition(t, sealed.seal != nil, "the epoch is sealed")
		p := b.epochs.getEpoch(1).getStream(a.site, mainLane).getProposal(1)
		isSealed, _ := sealed.seal.getDecision(p.stream.id, p.sequence, p.timestamp)
		if isCommitted := p.state != stateUndecided; isCommitted != isWitnessed || isSealed != isWitnessed {
			t.Errorf("site 1 commits: %t, and the seal: %t; expected %t for both", isCommitted, isSealed, isWitnessed)
		}
	}
}

// Of seven sites, 0 and 1 have frozen, 2 and 3 reject the time bounds of site 0, and the rest are silent.
// The census cannot rule out that those have accepted them, so it commits a hold that ends early.
func TestSealCommitsNoOutdatedTimeBoundsWithASecondWrongClock(t *testing.T) {
	const siteCount = 7
	template := scheme.Scheme{Roles: make([]scheme.Role, siteCount)}
	s := newEpoch(&Configuration{Epoch: 1, Plan: Plan{Scheme: template.DeriveFallback(knowledge.NewFullSiteSet(siteCount))}}).getStream(0, mainLane)
	members := knowledge.NewFullSiteSet(4)
	for site := range members.All() {
		s.voted[site] = 1
	}
	p := proposal{timestamp: 1, stream: s, sequence: 1, needsTimeBoundsWitnesses: true, voteExceptions: voteExceptions{rejected: knowledge.NewSiteSet(2, 3)}}
	census := knowledge.Quorum{Sites: members, Verified: members}
	verdict := p.decideByCensus(census, nil)
	p.rejected = knowledge.NewSiteSet(1, 2, 3)
	requireCondition(t, p.decideByCensus(census, nil) == knowledge.VerdictAbort, "the census aborts the time bounds of one frozen site")
	knownissue.ExpectFailure(t, func() error {
		if verdict != knowledge.VerdictAbort {
			return errors.New("the census does not abort time bounds that only a second frozen site has checked")
		}
		return nil
	})
}

// getTimeBoundsMargin returns that of site 0, whose round trips to the other sites are 200 and 400 ms.
func getTimeBoundsMargin(t *testing.T) time.Duration {
	a, _, _ := startNodes(t, buildTestPlan(false))
	a.roundTimeout = time.Second
	for site := 1; site < testSiteCount; site++ {
		a.peers[site].delay = peerdelay.Estimator{}
		a.peers[site].delay.AddTransit(0, time.Duration(site)*200*time.Millisecond)
	}
	return a.GetTimeBoundsMargin(100 * time.Millisecond)
}

func TestTimeBoundsCoversAQuorumBeyondTheMedianPeer(t *testing.T) {
	for acceptorCount, expected := range map[int]time.Duration{4: 30, 5: 30, 6: 240} {
		requirement := knowledge.Requirement{{Acceptors: knowledge.NewFullSiteSet(acceptorCount)}}
		if actual := selectRoundTrip([]time.Duration{240, 30, 30, 240, 30, 30}, requirement, 4); actual != expected {
			t.Errorf("the round trip for %d acceptors is %d; expected %d", acceptorCount, actual, expected)
		}
	}
}

// The two ends of the interval already make a deadline a round trip late.
func TestMarginWithoutJitterDelaysARelativeDeadlineByAtMost15Milliseconds(t *testing.T) {
	margin := getTimeBoundsMargin(t)
	if excess := margin - 100*time.Millisecond; excess <= 0 || excess > 15*time.Millisecond {
		t.Errorf("the margin exceeds the further delay to the farthest site by %v; expected up to 15ms", excess)
	}
}

func TestTimeBoundsMarginCountsTheTransitOnce(t *testing.T) {
	if margin, expected := getTimeBoundsMargin(t), 100*time.Millisecond+timeBoundsJitterAllowance; margin < expected || margin > expected+5*flushInterval {
		t.Errorf("the margin is %v for a transit of 200ms and a lead of 100ms; expected about %v", margin, expected)
	}
}

// singaporeLead and singaporeLongestRoundTrip are those of that site in ring7.
const singaporeLead, singaporeLongestRoundTrip = 76 * time.Millisecond, 224 * time.Millisecond

// newSingaporeReplica returns a replica whose transits from jitterSites vary by jitter. Sites 1 to 6 are in order of distance.
func newSingaporeReplica(t *testing.T, voterCount int, jitter time.Duration, jitterSites ...knowledge.Site) *Replica {
	const siteCount = 7
	options := buildTestOptions(0, &logMachine{}, new(uint64))
	options.SiteCount = siteCount
	r, err := New(options, Clock{}, Checkpoint{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	template := scheme.Scheme{Roles: make([]scheme.Role, siteCount)}
	r.links.connected = knowledge.NewFullSiteSet(siteCount)
	r.epochs.retained = []*epoch{newEpoch(&Configuration{Epoch: 1, Plan: Plan{Scheme: template.DeriveFallback(knowledge.NewFullSiteSet(voterCount))}})}
	for index, milliseconds := range []time.Duration{61, 68, 152, 160, 173, 224} {
		r.peers[index+1].delay.AddTransit(0, milliseconds*time.Millisecond)
		if slices.Contains(jitterSites, knowledge.Site(index+1)) {
			r.peers[index+1].delay.AddTransit(0, milliseconds*time.Millisecond+jitter)
		}
		r.peers[index+1].header.connected = r.links.connected
	}
	return r
}

func TestJitterOfTheFarthestVoterKeepsADeadlineWithinOneRoundTrip(t *testing.T) {
	const jitter, limit = 30 * time.Millisecond, singaporeLongestRoundTrip - 2*singaporeLead
	if margin := newSingaporeReplica(t, 7, jitter, 1, 2, 3, 4, 5, 6).GetTimeBoundsMargin(singaporeLead); margin <= jitter || margin >= limit {
		t.Errorf("the margin is %v; expected between %v and %v", margin, jitter, limit)
	}
}

func TestTailDelayOfTwoVotersKeepsADeadlineWithinOneRoundTrip(t *testing.T) {
	const limit = singaporeLongestRoundTrip - 2*singaporeLead
	for site := knowledge.Site(1); site < 6; site++ {
		if margin := newSingaporeReplica(t, 7, 300*time.Millisecond, site, site+1).GetTimeBoundsMargin(singaporeLead); margin >= limit {
			t.Errorf("the margin is %v with a tail delay at sites %d and %d; expected under %v", margin, site, site+1, limit)
		}
	}
}

func TestTimeBoundsMarginCoversTheTailDelayOfMostVoters(t *testing.T) {
	const jitter = 120 * time.Millisecond
	if margin := newSingaporeReplica(t, 7, jitter, 3, 4, 5, 6).GetTimeBoundsMargin(singaporeLead); margin <= jitter {
		t.Errorf("the margin is %v; expected over %v", margin, jitter)
	}
}

func TestTimeBoundsMarginCoversEachVoterOfABareMajority(t *testing.T) {
	const jitter = 50 * time.Millisecond
	if margin := newSingaporeReplica(t, 4, jitter, 1).GetTimeBoundsMargin(singaporeLead); margin <= jitter {
		t.Errorf("the margin is %v; expected over %v", margin, jitter)
	}
}

func TestReturningSitesDoNotRaiseTheTimeBoundsMargin(t *testing.T) {
	r := newSingaporeReplica(t, 4, 400*time.Millisecond, 3)
	r.roundTimeout = time.Second
	for site := 4; site < 7; site++ {
		r.peers[site].delay = peerdelay.Estimator{}
	}
	if margin := r.GetTimeBoundsMargin(singaporeLead); margin > maxTimeBoundsMargin {
		t.Errorf("the margin is %v; expected at most %v", margin, maxTimeBoundsMargin)
	}
}

func TestTimeBoundsIsJudgedAtItsArrival(t *testing.T) {
	a, b, _ := startNodes(t, buildTestPlan(false))
	machine := &timeBoundsMachine{StateMachine: b.executor.machine}
	a.executor.machine, b.executor.machine = &timeBoundsMachine{StateMachine: a.executor.machine, timeBounds: "1"}, machine
	a.submitRequest("x")
	a.sendTo()
	b.receiveEncoded(b.getClock(), a.site, a.outboxes[b.site][0])
	machine.outdatedTimeBounds = "1"
	b.sendTo()
	requireCondition(t, b.epochs.getLatest().getStream(a.site, mainLane).voted[b.site] == 1 && b.counters.Rejections == 0, "site 1 accepted the proposal")
}
