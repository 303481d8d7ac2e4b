package clock

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	probeInterval = 250 * time.Millisecond
	// minRequestedProbeInterval spaces the probes of Monitor.RequestSamples.
	minRequestedProbeInterval = probeInterval / 5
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
	interval  intervalClock
	slew      slewLimiter
	stepState
	lowerEndCheck lowerEndCheck
	// isMember is set once the node has an agreed membership. Until then no row is dated by its cluster time.
	isMember bool
	// areSystemClocksAgreed is the last result of updatePendingStep.
	areSystemClocksAgreed bool
	// legacyDelay is the highest order.Interval.LegacyDelay that this node has stored or heard.
	legacyDelay time.Duration
	tickCount   int
	// endedUptimes has the peers' earlier processes, extrapolated to instant 0, the oldest first.
	endedUptimes []knownUptime
}

func newEstimator(cluster *config.Cluster, self config.NodeID, peers []config.NodeID, boot bootID) *estimator {
	ownSite := cluster.GetSite(self)
	e := &estimator{
		boot:     boot,
		ownSite:  ownSite,
		matrix:   delayMatrix{siteCount: len(cluster.Sites), ownSite: ownSite},
		clock:    protocolClock{siteCount: len(cluster.Sites)},
		interval: intervalClock{siteCount: len(cluster.Sites)},
	}
	e.setPeers(cluster, peers)
	return e
}

// setPeers keeps the measurements of the peers that remain, and returns the new ones.
func (e *estimator) setPeers(cluster *config.Cluster, peers []config.NodeID) (addedPeers []config.NodeID) {
	e.clock.maxClockError = cluster.MaxClockError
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
	e.detectSuspend(now, false)
	e.updateInterval(now)
	e.adjustClock(now)
	e.tickCount++
	for _, peer := range e.peers {
		if e.tickCount%ticksPerQuietProbe == 0 || !e.interval.isAgreed || !peer.isSteady() || !isQuiet(peer.id) {
			duePeers = append(duePeers, peer.id)
		}
	}
	return duePeers
}

// buildProbe returns the next probe for a peer.
func (e *estimator) buildProbe(to config.NodeID, now reading, needsReply bool) probe {
	peer := e.peersByID[to]
	return probe{
		boot:            e.boot,
		sendTime:        now,
		protocolTime:    e.clock.readTime(now.monotonic),
		legacyDelay:     e.legacyDelay,
		acceptance:      e.acceptance,
		compensation:    e.compensation,
		boundLead:       e.interval.getBoundLead(now),
		needsReply:      !peer.hasEnoughSamples() || needsReply,
		holdover:        e.interval.readHoldover(now),
		isReceiverWrong: peer.isWrong || e.pendingStep != 0 && !peer.lastProbe.holdover.isKnown,
		echoedBoot:      peer.lastProbe.boot,
		echoedTime:      peer.lastProbe.sendTime.monotonic,
		holdDuration:    now.monotonic - peer.receiveTime,
		delays:          e.matrix.rows[e.ownSite],
		heardSites:      e.getHeardSites(now),
	}
}

func (e *estimator) observeProbe(from config.NodeID, received *probe, now reading) {
	peer := e.peersByID[from]
	e.recordEndedProcess(peer, received.boot)
	peer.observeProbe(received, e.boot, now.monotonic)
	e.matrix.mergeRow(peer.site, &received.delays, now.monotonic)
	if peer.hasEnoughSamples() {
		var ownRow delayRow
		ownRow[peer.site] = peer.delay
		e.matrix.mergeRow(e.ownSite, &ownRow, now.monotonic)
	}
	e.legacyDelay = max(e.legacyDelay, received.legacyDelay)
	isBehindPeer := e.clock.stepToPeer(now.monotonic, peer)
	// After a freeze, the repair of the wall clock must not be compensated. During a pending step, it can be the peer
	// that has missed a continuation from the stored bounds (rule S3).
	if isBehindPeer && received.holdover.isKnown && e.pendingStep == 0 {
		e.interval.holdover.bounds.high = max(e.interval.holdover.bounds.high, time.Duration(received.sendTime.wall)+received.holdover.bounds.high-now.monotonic)
	}
	e.detectSuspend(now, isBehindPeer)
	if received.echoedBoot == e.boot && received.echoedTime >= e.interval.resetTime {
		peer.sampleWallClock()
		// A right clock takes no holdover from a peer, since that peer's freeze would make it a further wrong one.
		if received.isReceiverWrong || e.interval.getBoundLead(now) != 0 {
			e.interval.mergePeerHoldover(received.holdover, peer.wallSamples.getNewest().bounds, now)
		}
	}
	if received.holdover.isKnown {
		e.interval.limitLowerEnd(peer)
	}
	e.updateInterval(now)
	if !e.clock.isSynchronized {
		e.adjustClock(now)
	}
}

// detectSuspend discards every sample of a wall clock if the monotonic clock may have stood still (rule T3).
func (e *estimator) detectSuspend(now reading, isBehindPeer bool) {
	e.interval.discardPeerHoldovers(now, e.compensation)
	if isBehindPeer || e.interval.hasStepped(now) {
		e.discardSamples(now)
	}
}

func (e *estimator) discardSamples(now reading) {
	e.interval.ownSamples, e.interval.resetTime = nil, now.monotonic
	for _, peer := range e.peers {
		peer.wallSamples = nil
	}
}

func (e *estimator) updateInterval(now reading) {
	otherSites := e.collectSamples(now)
	e.interval.updateInterval(now, e.compensation, otherSites)
	e.lowerEndCheck.updateLimit(&e.interval, otherSites)
	e.areSystemClocksAgreed = e.updatePendingStep(now, otherSites)
	e.lowerContinuedClock(otherSites)
}

func (e *estimator) collectSamples(now reading) []wallHistory {
	otherSites := make([]wallHistory, 0, knowledge.MaxSites)
	for _, peer := range e.selectPeers(now) {
		if peer != nil && len(peer.wallSamples) > 0 {
			otherSites = append(otherSites, peer.wallSamples)
		}
	}
	return otherSites
}

func (e *estimator) readInterval(now reading) order.Interval {
	interval := e.interval.readInterval(now)
	e.lowerEndCheck.applyLimit(&interval, now.monotonic)
	interval.LegacyDelay, interval.UnixOffset, interval.HasPendingStep = e.legacyDelay, e.acceptance.UnixOffset, e.pendingStep != 0
	if interval.Latest.Sub(interval.Earliest) > e.interval.getClosedWidth() {
		interval.Uptime = order.Uptime{Process: uint64(e.boot), Elapsed: now.monotonic}
		interval.HasAgreedPeer = !e.interval.holdover.isKnown && e.hasPeerWithHoldover(now)
	}
	return interval
}

func (e *estimator) hasPeerWithHoldover(now reading) bool {
	peers := e.selectPeers(now)
	return slices.ContainsFunc(peers[:], func(peer *peerState) bool { return peer != nil && peer.lastProbe.holdover.isKnown })
}

func (e *estimator) adjustClock(now reading) {
	var otherSites []siteClocks
	for _, peer := range e.selectPeers(now) {
		if peer != nil {
			otherSites = append(otherSites, peer.getSiteClocks())
		}
	}
	if interval := e.readInterval(now); interval.IsClosed() && !interval.IsEarliestUnconfirmed {
		e.clock.stepToLowerEnd(now.monotonic, interval.Earliest)
	}
	e.clock.adjustOffset(now, otherSites)
}

// selectPeers gives each site one vote, that of its first peer with a current measurement.
func (e *estimator) selectPeers(now reading) (bySite [knowledge.MaxSites]*peerState) {
	for _, peer := range e.peers {
		if bySite[peer.site] == nil && len(peer.offsets) > 0 && now.monotonic-peer.receiveTime < observationLifetime {
			bySite[peer.site] = peer
		}
	}
	return bySite
}
