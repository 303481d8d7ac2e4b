package clock

import (
	"time"

	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/knowledge"
)

const (
	// probeInterval applies to peers at other sites.
	probeInterval = 250 * time.Millisecond
	// ticksPerOwnSiteProbe spaces the probes inside a site, which only serve GetPeerRoundTrip.
	ticksPerOwnSiteProbe = 40
	// observationLifetime is how long after its last probe a peer's clocks are still counted.
	observationLifetime = 3 * time.Second
)

// estimator is the state of a Monitor. It has no I/O and no clock of its own.
type estimator struct {
	boot      bootID
	ownSite   knowledge.Site
	peers     []*peerState
	peersByID []*peerState // nil for a node that is not a peer
	matrix    delayMatrix
	clock     protocolClock
	tickCount int
}

func newEstimator(cluster *config.Cluster, self config.NodeID, peers []config.NodeID, boot bootID) *estimator {
	ownSite := cluster.GetSite(self)
	e := &estimator{
		boot:      boot,
		ownSite:   ownSite,
		peersByID: make([]*peerState, len(cluster.Nodes)),
		matrix:    delayMatrix{siteCount: len(cluster.Sites), ownSite: ownSite},
		clock:     protocolClock{siteCount: len(cluster.Sites)},
	}
	for _, id := range peers {
		e.peersByID[id] = &peerState{id: id, site: cluster.GetSite(id)}
		e.peers = append(e.peers, e.peersByID[id])
	}
	return e
}

// runTick is called every probeInterval. It returns the peers to probe.
func (e *estimator) runTick(now reading) (duePeers []config.NodeID) {
	e.adjustClock(now)
	e.tickCount++
	for _, peer := range e.peers {
		if peer.site != e.ownSite || e.tickCount%ticksPerOwnSiteProbe == 0 {
			duePeers = append(duePeers, peer.id)
		}
	}
	return duePeers
}

func (e *estimator) buildProbe(to config.NodeID, now reading) probe {
	peer := e.peersByID[to]
	outgoing := probe{
		boot:           e.boot,
		sendTime:       now,
		protocolTime:   now.wall,
		isSynchronized: e.clock.isSynchronized,
		needsReply:     !peer.hasEnoughSamples(),
		echoedBoot:     peer.lastProbe.boot,
		echoedTime:     peer.lastProbe.sendTime.monotonic,
		holdDuration:   now.monotonic - peer.receiveTime,
		delays:         e.matrix.rows[e.ownSite],
	}
	if e.clock.isSynchronized {
		outgoing.protocolTime = e.clock.readTime(now.monotonic)
	}
	return outgoing
}

func (e *estimator) observeProbe(from config.NodeID, received *probe, now reading) {
	peer := e.peersByID[from]
	peer.observeProbe(received, e.boot, now.monotonic)
	if peer.site == e.ownSite {
		return
	}
	e.matrix.mergeRow(peer.site, &received.delays, now.monotonic)
	if peer.hasEnoughSamples() {
		var ownRow delayRow
		ownRow[peer.site] = peer.delay
		e.matrix.mergeRow(e.ownSite, &ownRow, now.monotonic)
	}
	if !e.clock.isSynchronized {
		e.adjustClock(now)
	}
}

// adjustClock gives each site one vote, that of its first peer with a current measurement.
func (e *estimator) adjustClock(now reading) {
	var otherSites []siteClocks
	countedSites := knowledge.NewSiteSet(e.ownSite)
	for _, peer := range e.peers {
		if !countedSites.Has(peer.site) && len(peer.offsets) > 0 && now.monotonic-peer.receiveTime < observationLifetime {
			countedSites = countedSites.With(peer.site)
			otherSites = append(otherSites, peer.getSiteClocks())
		}
	}
	e.clock.adjustOffset(now, otherSites)
}
