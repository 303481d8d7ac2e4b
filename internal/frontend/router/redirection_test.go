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

// newRemoteLink takes a letter for each partition: s if it serves, r if it redirects, and any other if it is down.
func newRemoteLink(site knowledge.Site, roundTrip time.Duration, states string) *link {
	l := newLink(config.NodeID(site))
	l.site, l.roundTrip, l.isReachable = site, roundTrip, true
	for partition, state := range states {
		l.addRoute(placement.PartitionID(partition), route{local: &switchableLocal{isServing: state == 's', isRedirecting: state == 'r'}})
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
		"a slow nearest site": {[]*link{newRemoteLink(1, near, "r"), newRemoteLink(2, 2*near, "s")}, map[knowledge.Site]int{2: 100}},
	} {
		c, counts := core{routing: routing{remoteLinks: test.links}}, map[knowledge.Site]int{}
		for number := range uint64(100) {
			counts[c.selectFallbackLink(operation.Session{Number: number}, func(l *link) bool { return route{link: l}.isServing(0) }).site]++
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
		"else the own site":                {[3]string{"ssr", "rss", "ssr"}, 0},
		"else a site at which all can run": {[3]string{"ss-", "-ss", "rss"}, 2},
	} {
		s := newPartitionedSlotScript(t, 3)
		for partition, state := range test.states[0] {
			s.ownSiteRoutes[partition].local = &switchableLocal{isServing: state == 's', isRedirecting: state == 'r'}
		}
		s.remoteLinks = []*link{newRemoteLink(1, time.Millisecond, test.states[1]), newRemoteLink(2, time.Second, test.states[2])}
		s.submitLines("MSET a 1 b 1")
		s.runDeferredSteps()
		if counts := [3]int{len(s.submissions), len(s.remoteLinks[0].outstanding.listRequests()), len(s.remoteLinks[1].outstanding.listRequests())}; counts[test.expectedSite] != 2 {
			t.Errorf("%s: the pieces by site are %v; expected both at site %d", name, counts, test.expectedSite)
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
