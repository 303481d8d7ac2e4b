package router

import (
	"maps"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/operation"
)

// newLocal returns a replica that serves (s), serves under load (l), redirects (r), redirects and is seconds behind (b), or is down.
func newLocal(state rune) *switchableLocal {
	return &switchableLocal{
		isServing: state == 's' || state == 'l', isRedirecting: state == 'r' || state == 'b',
		delay: map[rune]time.Duration{'l': 200 * time.Millisecond, 'b': 3 * time.Second}[state],
	}
}

// newSitesScript takes the states of the own site, and of two others at 60 and 200 ms.
func newSitesScript(t *testing.T, states [3]string) *slotScript {
	s := newPartitionedSlotScript(t, 3)
	for partition, state := range states[0] {
		s.ownSiteRoutes[partition].local = newLocal(state)
	}
	s.remoteLinks = []*link{newRemoteLink(1, 60*time.Millisecond, states[1]), newRemoteLink(2, 200*time.Millisecond, states[2])}
	s.updateAdvertisements()
	return s
}

func (s *slotScript) countRequestsBySite() [3]int {
	s.runDeferredSteps()
	return [3]int{len(s.submissions), len(s.remoteLinks[0].outstanding.listRequests()), len(s.remoteLinks[1].outstanding.listRequests())}
}

// newRemoteLink takes a letter for each partition: see newLocal.
func newRemoteLink(site knowledge.Site, roundTrip time.Duration, states string) *link {
	l := newLink(config.NodeID(site))
	l.site, l.roundTrip, l.isReachable = site, roundTrip, true
	for partition, state := range states {
		l.addRoute(placement.PartitionID(partition), route{local: newLocal(state)})
	}
	return l
}

func TestSessionsSpreadOverTheTwoNearestSites(t *testing.T) {
	const near = 60 * time.Millisecond
	for name, test := range map[string]struct {
		links          []*link
		expectedCounts map[knowledge.Site]int
	}{
		"three near sites":    {[]*link{newRemoteLink(1, near, "s"), newRemoteLink(2, near, "s"), newRemoteLink(3, near, "s")}, map[knowledge.Site]int{1: 50, 2: 50}},
		"a far second site":   {[]*link{newRemoteLink(1, near, "s"), newRemoteLink(2, 2*near, "s")}, map[knowledge.Site]int{1: 100}},
		"two nodes of a site": {[]*link{newRemoteLink(1, near, "s"), newRemoteLink(1, near, "s"), newRemoteLink(2, near, "s")}, map[knowledge.Site]int{1: 50, 2: 50}},
		"a loaded near site":  {[]*link{newRemoteLink(1, near, "l"), newRemoteLink(2, 2*near, "s"), newRemoteLink(3, 2*near, "s")}, map[knowledge.Site]int{2: 50, 3: 50}},
		"a slow nearest site": {[]*link{newRemoteLink(1, near, "r"), newRemoteLink(2, 2*near, "s")}, map[knowledge.Site]int{2: 100}},
	} {
		c, counts := core{routing: routing{remoteLinks: test.links}}, map[knowledge.Site]int{}
		for number := range uint64(100) {
			selected, _ := c.selectFallbackLink(operation.Session{Number: number}, func(l *link) (time.Duration, bool) { return l.findDelay(0), route{link: l}.isServing(0) })
			counts[selected.site]++
		}
		if !maps.Equal(counts, test.expectedCounts) {
			t.Errorf("%s: the sessions by site are %v; expected %v", name, counts, test.expectedCounts)
		}
	}
}

// The participants are partitions 0 and 2. The first states are those of the own site, and the others ascend by distance.
func TestTransactionFindsASiteWhileEachHasASlowReplica(t *testing.T) {
	for name, test := range map[string]struct {
		states       [3]string
		expectedSite int
	}{
		"no slow replica is best":          {[3]string{"ssr", "srs", "sss"}, 2},
		"no slow participant is next":      {[3]string{"ssr", "rss", "srs"}, 2},
		"a missing replica counts as slow": {[3]string{"ssr", "s-s", "sss"}, 2},
		"the least slow participant":       {[3]string{"ssb", "ssb", "ssr"}, 2},
		"else the own site":                {[3]string{"ssr", "rss", "ssr"}, 0},
		"else a site at which all can run": {[3]string{"ss-", "-ss", "rss"}, 2},
	} {
		s := newSitesScript(t, test.states)
		s.submitLines("MSET a 1 b 1")
		if counts := s.countRequestsBySite(); counts[test.expectedSite] != 2 {
			t.Errorf("%s: the pieces by site are %v; expected both at site %d", name, counts, test.expectedSite)
		}
	}
}

// Key a is in partition 2, b in partition 0, and c in partition 1.
func TestPipelineStaysAtOneSiteBetweenItsTransactions(t *testing.T) {
	for name, test := range map[string]struct {
		states       [3]string
		expectedSite int
	}{
		"a site without a slow replica": {[3]string{"ssr", "sss", "sss"}, 1},
		"a slow replica at each site":   {[3]string{"ssr", "rss", "srs"}, 2},
	} {
		s := newSitesScript(t, test.states)
		s.submitLines("MSET a 1 b 1", "SET b 2")
		s.runDeferredSteps()
		remote := s.remoteLinks[test.expectedSite-1]
		for _, piece := range remote.outstanding.listRequests()[:2] {
			s.receiveReply(piece, replyOK)
		}
		s.submitLines("SET b 3", "SET c 3", "MSET b 4 c 4", "MSET a 5 c 5")
		if counts := s.countRequestsBySite(); counts[test.expectedSite] != 7 {
			t.Errorf("%s: the requests by site are %v; expected 7 at site %d, without a drain", name, counts, test.expectedSite)
		}
		for _, outstanding := range remote.outstanding.listRequests() {
			s.receiveReply(outstanding, replyOK)
		}
		if s.submitLines("SET b 6"); s.countRequestsBySite() != [3]int{1, 0, 0} || len(s.affinities) != 0 {
			t.Errorf("%s: after all replies the requests by site are %v; expected the own site", name, s.countRequestsBySite())
		}
	}
}

func TestPipelineReturnsToItsSiteAfterItsLastTransaction(t *testing.T) {
	s := newSitesScript(t, [3]string{"ssr", "sss", "sss"})
	s.submitLines("MSET a 1 b 1")
	s.runDeferredSteps()
	s.now += affinityDuration
	if s.submitLines("SET c 2"); s.countRequestsBySite() != [3]int{1, 2, 0} {
		t.Errorf("the requests by site are %v; expected the write at the own site", s.countRequestsBySite())
	}
}

func TestDelayIsAdvertisedToAllSitesOverBusyLinks(t *testing.T) {
	s := newSimulation(t)
	for _, delay := range []time.Duration{200 * time.Millisecond, 0} {
		s.nodes[1].delay = delay
		for range time.Second / simulatedStep {
			s.submitWrite(1)
			s.runFor(simulatedStep)
		}
		for from, to := range map[int]config.NodeID{0: 1, 2: 0, 3: 1} {
			if seen := s.nodes[from].core.getLink(to).findDelay(1); seen != delay {
				t.Errorf("node %d has the delay %v of node %d; expected %v", from, seen, to, delay)
			}
		}
	}
}

func TestRedirectionIsAdvertisedToAllSites(t *testing.T) {
	s := newSimulation(t)
	for _, isRedirecting := range []bool{true, false} {
		s.nodes[1].isServing, s.nodes[1].isRedirecting = false, isRedirecting
		s.runFor(time.Second)
		for from, to := range map[int]config.NodeID{0: 1, 2: 0, 3: 1} {
			if seen := (route{link: s.nodes[from].core.getLink(to)}); seen.isServing(1) || seen.isRedirecting(1) != isRedirecting {
				t.Errorf("node %d has %+v of node %d; expected isRedirecting=%t for partition 1", from, seen.link.advertisement, to, isRedirecting)
			}
		}
	}
}

// Partition 0 of this site is down. Its write waits at the nearest site, whose replica then falls behind.
func TestWriteBehindASlowRouteGetsNoQuorumOnlyWithoutAMajority(t *testing.T) {
	for states, expected := range map[[2]string]operation.Reply{{"bss", "sss"}: operation.ReplyOverloaded, {"-ss", "-ss"}: operation.ReplyNoQuorum} {
		s := newSitesScript(t, [3]string{"-ss", "sss", "sss"})
		s.now = startupGrace
		s.submitLines("SET b 1")
		for index, l := range s.remoteLinks {
			l.advertisement = newRemoteLink(l.site, l.roundTrip, states[index]).advertisement
		}
		for s.submitLines("SET b 2"); s.now < startupGrace+operation.RequestTimeout-tickInterval; s.now += tickInterval {
			s.expireRequests(s.flows[flowKey{operation.Session{Number: 1}, 0}])
		}
		s.expectReply("SET b 2", string(expected.Data))
	}
}
