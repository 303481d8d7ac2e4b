package clock

import (
	"time"

	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/knowledge"
)

const (
	probeInterval = 250 * time.Millisecond
	// ticksPerQuietProbe spaces the probes on a link that has little other traffic and a steady delay.
	ticksPerQuietProbe = 4
	// observationLifetime is how long after its last probe a peer's clocks are still counted.
	observationLifetime = 3 * time.Second
)

// estimator is the state of a Monitor. It has no I/O and no clock of its own.
type estimator struct {
	boot      bootID
	ownSite   knowledge.Site
	peers     []*peerState // at other sites
	peersByID map[config.NodeID]*peerState
	matrix    delayMatrix
	clock     protocolClock
	tickCount int
}

func newEstimator(cluster *config.Cluster, self config.NodeID, peers []config.NodeID, boot bootID) *estimator {
	ownSite := cluster.GetSite(self)
	e := &estimator{
		boot:    boot,
		ownSite: ownSite,
		matrix:  delayMatrix{siteCount: len(cluster.Sites), ownSite: ownSite},
		clock:   protocolClock{siteCount: len(cluster.Sites)},
	}
	e.setPeers(cluster, peers)
	return e
}

// setPeers keeps the measurements of the peers that remain, and returns the new ones.
func (e *estimator) setPeers(cluster *config.Cluster, peers []config.NodeID) (addedPeers []config.NodeID) {
	previous := e.peersByID
	e.peers, e.peersByID = nil, map[config.NodeID]*peerState{}
	for _, id := range peers {
		site, peer := cluster.GetSite(id), previous[id]
		if site == e.ownSite {
			continue
		}
		if peer == nil || peer.site != site {
			peer, addedPeers = &peerState{id: id, site: site}, append(addedPeers, id)
		}
		e.peers, e.peersByID[id] = append(e.peers, peer), peer
	}
	return addedPeers
}

func (e *estimator) hasPeer(id config.NodeID) bool { return e.peersByID[id] != nil }

// runTick is called every probeInterval. It returns the peers to probe.
func (e *estimator) runTick(now reading, isQuiet func(config.NodeID) bool) (duePeers []config.NodeID) {
	e.adjustClock(now)
	e.tickCount++
	for _, peer := range e.peers {
		if e.tickCount%ticksPerQuietProbe == 0 || !peer.isSteady() || !isQuiet(peer.id) {
			duePeers = append(duePeers, peer.id)
		}
	}
	return duePeers
}

func (e *estimator) buildProbe(to config.NodeID, now reading) probe {
	peer := e.peersByID[to]
	return probe{
		boot:           e.boot,
		sendTime:       now,
		record:         e.clock.getRecord(now.monotonic),
		isSynchronized: e.clock.isSynchronized,
		needsReply:     !peer.hasEnoughSamples(),
		echoedBoot:     peer.lastProbe.boot,
		echoedTime:     peer.lastProbe.sendTime.monotonic,
		holdDuration:   now.monotonic - peer.receiveTime,
		delays:         e.matrix.rows[e.ownSite],
	}
}

func (e *estimator) observeProbe(from config.NodeID, received *probe, now reading) {
	peer := e.peersByID[from]
	peer.observeProbe(received, e.boot, now.monotonic)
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
