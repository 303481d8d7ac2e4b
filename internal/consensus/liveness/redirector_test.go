package liveness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

const millisecond, flushInterval, roundTrip = time.Millisecond, 5 * time.Millisecond, 70 * time.Millisecond

// partition has a Redirector for each site. Each sees the others' decisions of the previous flush.
type partition struct {
	now              time.Duration
	voters           []Voter
	redirectors      []Redirector
	failed, refusing knowledge.SiteSet
}

func newPartition(siteCount int) *partition {
	p := &partition{now: time.Hour, redirectors: make([]Redirector, siteCount)}
	for site := range knowledge.Site(siteCount) {
		p.voters = append(p.voters, Voter{Site: site, RoundTrip: roundTrip})
	}
	return p
}

// runFor returns the sites that redirect at the end.
func (p *partition) runFor(duration time.Duration) (redirecting knowledge.SiteSet) {
	for end := p.now + duration; p.now < end; p.now += flushInterval {
		for index, self := range p.voters {
			view := View{Self: self, SiteCount: len(p.voters), IsAwaited: true, IsVoter: true, IsRefusing: p.refusing.Has(self.Site)}
			for _, peer := range p.voters {
				if peer.Site != self.Site && !p.failed.Has(peer.Site) {
					view.Peers = append(view.Peers, peer)
				}
			}
			p.redirectors[index].Update(p.now, &view)
		}
		redirecting = 0
		for index := range p.voters {
			if p.voters[index].IsRedirecting = p.redirectors[index].IsRedirecting(); p.voters[index].IsRedirecting {
				redirecting = redirecting.With(knowledge.Site(index))
			}
		}
	}
	return redirecting &^ p.failed
}

func TestClientsMoveOnlyIfThatIsFaster(t *testing.T) {
	for name, test := range map[string]struct {
		own, peer          Voter
		expectsRedirection bool
	}{
		"backlog below the hop":      {own: Voter{BacklogDelay: roundTrip - millisecond}},
		"backlog above the hop":      {own: Voter{BacklogDelay: 2 * roundTrip}, expectsRedirection: true},
		"distant peers":              {own: Voter{BacklogDelay: 2 * roundTrip}, peer: Voter{RoundTrip: 2 * roundTrip}},
		"peers have backlogs too":    {own: Voter{BacklogDelay: 300 * millisecond}, peer: Voter{BacklogDelay: 150 * millisecond}},
		"congested peers":            {own: Voter{BacklogDelay: 350 * millisecond}, peer: Voter{IsCongested: true}},
		"no share beside congestion": {own: Voter{BacklogDelay: 600 * millisecond}, peer: Voter{IsCongested: true}, expectsRedirection: true},
		"short stalls":               {own: Voter{MeanStall: 5 * millisecond}},
		"long stalls":                {own: Voter{MeanStall: 20 * millisecond}, expectsRedirection: true},
		"all stall":                  {own: Voter{MeanStall: 40 * millisecond}, peer: Voter{MeanStall: 20 * millisecond}},
		"stalls beside congestion":   {own: Voter{MeanStall: 100 * millisecond}, peer: Voter{IsCongested: true}},
	} {
		p := newPartition(7)
		for site := range knowledge.Site(7) {
			p.voters[site] = test.peer
			p.voters[site].Site, p.voters[site].RoundTrip = site, max(test.peer.RoundTrip, roundTrip)
		}
		p.voters[0] = test.own
		if redirecting := p.runFor(10 * time.Second); redirecting.Has(0) != test.expectsRedirection || redirecting.Without(0) != 0 {
			t.Errorf("%s: sites %b redirect; expected %t for site 0, and no other", name, redirecting, test.expectsRedirection)
		}
	}
}

func TestOnlyALastingOrLongBacklogMovesClients(t *testing.T) {
	for _, test := range []struct {
		delay, duration    time.Duration
		expectsRedirection bool
	}{
		{300 * millisecond, maxBurstDuration + 500*millisecond, false},
		{300 * millisecond, maxBurstDuration + 700*millisecond, true},
		{2 * maxBacklogDelay, flushInterval, true},
	} {
		p := newPartition(3)
		p.runFor(time.Second)
		p.now, p.voters[0].BacklogDelay = p.now+time.Minute, test.delay // The pause counts for little.
		if isRedirecting := p.runFor(test.duration).Has(0); isRedirecting != test.expectsRedirection {
			t.Errorf("%+v: isRedirecting is %t", test, isRedirecting)
		}
	}
}

// The bursts are those of healthy nodes on shared machines: 700 ms for a second, every few seconds.
func TestBurstsNeitherStartNorProlongARedirection(t *testing.T) {
	p := newPartition(7)
	runBursts := func(count int) (redirecting knowledge.SiteSet) {
		for range count {
			p.voters[0].BacklogDelay = 700 * millisecond
			redirecting |= p.runFor(time.Second)
			p.voters[0].BacklogDelay = 0
			redirecting |= p.runFor(1900 * millisecond)
		}
		return redirecting
	}
	if runBursts(10) != 0 {
		t.Fatal("bursts have started a redirection")
	}
	if p.voters[0].BacklogDelay = 700 * millisecond; p.runFor(2*time.Second) == 0 {
		t.Fatal("a backlog of 2s has started no redirection")
	}
	if runBursts(1); runBursts(1) == 0 || runBursts(10) != 0 {
		t.Error("the redirection has not ended after its hold; expected that bursts do not restart it")
	}
}

// Its window empties the backlog every second, so each backlog is a burst.
func TestSlowReplicaRedirectsInsteadOfRefusingUnlessItsPeersAreCongested(t *testing.T) {
	for _, test := range []struct {
		peakDelay                                         time.Duration
		isRefusing, arePeersCongested, expectsRedirection bool
	}{
		{300 * millisecond, true, false, true},
		{300 * millisecond, false, false, false},
		{300 * millisecond, true, true, false},
		{50 * millisecond, true, false, false},
	} {
		p, hasRedirected := newPartition(7), false
		for index := range p.voters[1:] {
			p.voters[1+index].IsCongested = test.arePeersCongested
		}
		if test.isRefusing {
			p.refusing = knowledge.NewSiteSet(0)
		}
		for index := range 8 {
			p.voters[0].BacklogDelay = test.peakDelay * time.Duration(1-index%2)
			hasRedirected = p.runFor(500*millisecond) != 0 || hasRedirected
		}
		if hasRedirected != test.expectsRedirection {
			t.Errorf("%+v: hasRedirected is %t", test, hasRedirected)
		}
	}
}

func TestFastReplicaReturnsSoonToCongestedPeers(t *testing.T) {
	p := newPartition(7)
	for range 3 { // The hold reaches its maximum.
		for p.voters[0].BacklogDelay = 0; p.voters[0].IsRedirecting; {
			p.runFor(flushInterval)
		}
		p.voters[0].BacklogDelay = 500 * millisecond
		p.runFor(3 * time.Second)
	}
	if p.voters[0].BacklogDelay = 0; p.runFor(maxHoldDuration/2) == 0 {
		t.Fatal("the replica serves; expected the longest hold")
	}
	for index := range p.voters[1:] {
		p.voters[1+index].IsCongested = true
	}
	if p.runFor(MaxCloseLead+2*flushInterval) != 0 {
		t.Errorf("the replica still redirects; expected a return within %v", MaxCloseLead)
	}
}

func TestLastReplicaToDrainACommonBacklogMovesNoClient(t *testing.T) {
	p := newPartition(7)
	for delay := 800 * millisecond; delay > 0; delay -= 25 * millisecond {
		for index := range p.voters {
			p.voters[index].BacklogDelay, p.voters[index].IsCongested = max(2*delay-time.Second, 0), true
		}
		if p.voters[0].BacklogDelay = delay; p.runFor(25*millisecond) != 0 {
			t.Fatalf("a replica redirects at a falling backlog delay of %v", delay)
		}
	}
}

func TestMajorityServesAfterAnyChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, siteCount := range []int{3, 5, 7} {
		p, majority, redirectionCount := newPartition(siteCount), knowledge.GetMajority(siteCount), 0
		for range 200 {
			p.failed = 0
			for range random.IntN(siteCount - majority + 1) {
				p.failed = p.failed.With(knowledge.Site(random.IntN(siteCount)))
			}
			for index := range p.voters {
				p.voters[index].BacklogDelay = time.Duration(random.IntN(3)) * time.Second
			}
			redirecting := p.runFor(2 * MaxCloseLead)
			if redirectionCount += redirecting.Count(); siteCount-(redirecting|p.failed).Count() < majority {
				t.Fatalf("of %d sites, %b redirect and %b have failed; expected a serving majority", siteCount, redirecting, p.failed)
			}
		}
		if redirectionCount == 0 {
			t.Errorf("none of %d sites has redirected", siteCount)
		}
	}
}

// The replica is slow exactly while it has clients.
func TestReplicaThatLooksFastWithoutClientsRarelyReturns(t *testing.T) {
	p, changeCount, servingDuration := newPartition(7), 0, time.Duration(0)
	for wasRedirecting, end := false, p.now+5*time.Minute; p.now < end; {
		if p.voters[0].BacklogDelay = 0; !wasRedirecting {
			p.voters[0].BacklogDelay, servingDuration = 300*millisecond, servingDuration+flushInterval
		}
		if p.runFor(flushInterval).Has(0) != wasRedirecting {
			wasRedirecting, changeCount = !wasRedirecting, changeCount+1
		}
	}
	if changeCount < 3 || changeCount > 24 || servingDuration > 10*time.Second {
		t.Errorf("in 5 minutes the route changes %d times, and the replica serves for %v; expected 3 to 24 times, and at most 10s", changeCount, servingDuration)
	}
}

func TestClosesEndWithTheRedirection(t *testing.T) {
	for name, endRedirection := range map[string]func(*partition){
		"recovery":      func(p *partition) { p.voters[0].BacklogDelay = 0 },
		"a peer failed": func(p *partition) { p.failed = knowledge.NewSiteSet(1) },
	} {
		p := newPartition(3)
		p.voters[0].BacklogDelay = time.Second
		if p.runFor(time.Second); p.redirectors[0].GetCloseLead() != MaxCloseLead {
			t.Fatalf("%s: the lead is %v; expected %v", name, p.redirectors[0].GetCloseLead(), MaxCloseLead)
		}
		closed, deadline := p.now+MaxCloseLead-flushInterval, p.now+minHoldDuration+flushInterval
		for endRedirection(p); p.now <= deadline && p.runFor(flushInterval) != 0; {
			closed = max(closed, p.now-flushInterval+p.redirectors[0].GetCloseLead())
		}
		if p.now > deadline || closed > p.now {
			t.Errorf("%s: the replica serves at %v with a close at %v; expected both by %v, the close first", name, p.now, closed, deadline)
		}
	}
}
