package sim

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// degradeEnvironment draws the conditions that last for the whole fault phase.
func (s *scenario) degradeEnvironment() {
	drawRate := func() float64 { return drawElement(s.random, 0, 0, 0, 0.01, 0.1) }
	degraded := Link{Jitter: drawMilliseconds(s.random, 0, 2, 20, 80), LossRate: drawRate(), DuplicationRate: drawRate(), ReorderRate: drawRate()}
	maxSkew, syncJitter := drawMilliseconds(s.random, 0, 5, 100), drawMilliseconds(s.random, 0, 2, 30)
	s.tracef("links %+v, skew %v, sync jitter %v", degraded, maxSkew, syncJitter)
	for _, n := range s.nodes {
		n.SyncLatency, n.SyncJitter = drawMilliseconds(s.random, 0, 1, 10), syncJitter
		n.TransferLatency = drawMilliseconds(s.random, 1, 30, 300)
		n.ClockSkew = s.drawDuration(maxSkew)
		for to := range s.GetSites().All() {
			link := s.GetLink(n.site, to)
			degraded.Delay, degraded.lastArrival = link.Delay, link.lastArrival
			*link = degraded
		}
	}
}

// startFaults enables a random subset of the fault kinds, so that some seeds have many faults of few kinds.
func (s *scenario) startFaults() {
	kinds := []func(){
		s.crashNode, s.crashNode, s.cutPower, s.damageDisk, s.rollBackDisk, s.rollBackBetweenPartitions, s.pauseNode, s.delayDiskSyncs, s.cutLink,
		s.partitionSites, s.flapSite, s.stallLinks, s.limitBandwidth, s.jumpClock, s.interruptRecovery,
	}
	s.rebootRate = drawElement(s.random, 0, 0.3, 1)
	var enabled []func()
	for range drawElement(s.random, 1, 2, 3, 5, 12) {
		enabled = append(enabled, drawElement(s.random, kinds...))
	}
	s.repeatAction(drawMilliseconds(s.random, 150, 400, 800, 1500), func() { drawElement(s.random, enabled...)() })
}

func (s *scenario) drawFaultDuration() time.Duration {
	return s.drawDuration(drawMilliseconds(s.random, 50, 400, 1000, 3000))
}

func (s *scenario) scheduleRepair(repair func()) {
	s.scheduleUnlessHealed(s.drawFaultDuration(), repair)
}

func (s *scenario) scheduleStart(n *Node) {
	s.scheduleRepair(func() {
		if !n.IsRunning() {
			n.ClockDelay = drawMilliseconds(s.random, 0, 0, 300)
			n.Start()
		}
	})
}

func (s *scenario) restartNode(n *Node) {
	n.crashPartially(s.drawBool(0.5), s.drawBool(0.3))
	if s.drawBool(s.rebootRate) {
		s.rebootNode(n)
	}
	s.scheduleStart(n)
}

func (s *scenario) rebootNode(n *Node) {
	if n.diskLoss == nil || !n.diskLoss.isRollback || n.mayHideRollback() {
		n.PowerOff()
	}
}

func (s *scenario) crashNode() { s.restartNode(s.drawNode()) }

func (s *scenario) cutPower() {
	s.recordEvent("PowerLosses")
	for _, n := range s.nodes {
		s.restartNode(n)
	}
}

func (s *scenario) applyDiskFault(n *Node, fault DiskFault) {
	if original := s.superseded.node; original != nil && original.site == n.site {
		return
	}
	if n.IsDiskFaultTolerated() && (fault != Rollback || n.image != nil && (n.provesRollback() || n.mayHideRollback())) {
		n.DamageDisk(fault)
		if s.drawBool(0.7) {
			s.rebootNode(n)
		}
		s.scheduleStart(n)
		if s.drawBool(0.3) { // Leave the others a majority only together with the damaged replica.
			s.isolateSites(drawSuperset(s.random, 0, s.GetSites().Without(n.site), len(s.nodes)/2))
		}
	}
}

func (s *scenario) damageDisk() {
	s.applyDiskFault(s.drawNode(), drawElement(s.random, Wipe, Wipe, LostLog, LostStore))
}

func (s *scenario) rollBackDisk() {
	n := s.drawNode()
	n.SaveDiskImage()
	s.scheduleRepair(func() { s.applyDiskFault(n, Rollback) })
}

// rollBackBetweenPartitions rolls back the only site that two successive majorities share.
func (s *scenario) rollBackBetweenPartitions() {
	n := s.drawNode()
	first := drawSuperset(s.random, 0, s.GetSites().Without(n.site), len(s.nodes)/2)
	second := s.GetSites().Without(n.site) &^ first
	s.recordEvent("SharedRollbacks", n.site)
	s.SetPartition(second, true)
	s.scheduleUnlessHealed(s.drawDuration(drawMilliseconds(s.random, 0, 300, 1500)), func() {
		n.SaveDiskImage()
		s.scheduleRepair(func() {
			s.SetPartition(second, false)
			s.applyDiskFault(n, Rollback)
			if s.drawBool(0.5) {
				s.cutPower()
			}
			s.isolateSites(drawSuperset(s.random, 0, first, first.Count()-s.random.IntN(2)))
		})
	})
}

func (s *scenario) pauseNode() {
	n := s.drawNode()
	n.Pause()
	s.scheduleRepair(n.Resume)
}

func (s *scenario) delayDiskSyncs() {
	n := s.drawNode()
	s.recordEvent("SlowDisks", n.site)
	n.SyncLatency = drawMilliseconds(s.random, 50, 150, 600)
	s.scheduleRepair(func() { n.SyncLatency = time.Millisecond })
}

func (s *scenario) cutLink() {
	senders := drawSuperset(s.random, 0, s.GetSites(), drawElement(s.random, 1, 1, len(s.nodes)-1))
	receivers := drawSuperset(s.random, 0, s.GetSites()&^senders, drawElement(s.random, 1, 1, len(s.nodes)-1))
	isTwoWay := s.drawBool(0.5)
	setCut := func(isCut bool) {
		s.SetCut(senders, receivers, isCut)
		if isTwoWay {
			s.SetCut(receivers, senders, isCut)
		}
	}
	s.recordEvent("Cuts")
	setCut(true)
	s.scheduleRepair(func() { setCut(false) })
}

func (s *scenario) isolateSites(side knowledge.SiteSet) {
	s.SetPartition(side, true)
	s.scheduleRepair(func() { s.SetPartition(side, false) })
}

func (s *scenario) partitionSites() {
	s.recordEvent("Partitions")
	s.isolateSites(drawSuperset(s.random, 0, s.GetSites(), 1+s.random.IntN(len(s.nodes)/2)))
}

func (s *scenario) flapSite() {
	site, period := s.drawNode().site, drawMilliseconds(s.random, 80, 250, 500)
	s.recordEvent("Flaps", site)
	for step := range 6 {
		s.scheduleUnlessHealed(time.Duration(step)*period, func() { s.SetPartition(knowledge.NewSiteSet(site), step%2 == 0) })
	}
}

func (s *scenario) stallLinks() {
	from := s.drawNode().site
	for to := range drawSuperset(s.random, 0, s.GetSites().Without(from), 1+s.random.IntN(len(s.nodes))).All() {
		s.StallLink(from, to, s.drawFaultDuration())
	}
}

func (s *scenario) limitBandwidth() {
	drawSites := func() knowledge.SiteSet {
		return drawSuperset(s.random, 0, s.GetSites(), drawElement(s.random, 1, len(s.nodes)))
	}
	senders, receivers := drawSites(), drawSites()
	s.recordEvent("LimitedLinks")
	s.SetBandwidth(senders, receivers, drawElement(s.random, 2<<10, 8<<10, 32<<10))
	s.scheduleRepair(func() { s.SetBandwidth(senders, receivers, 0) })
}

func (s *scenario) jumpClock() {
	n, limit := s.drawNode(), drawMilliseconds(s.random, 100, 1000, 60_000)
	skew := s.drawDuration(2*limit) - limit
	if s.options.HasDeadlines {
		n, skew = s.nodes[int(n.site)%(len(s.nodes)/2)], skew.Abs()
	}
	n.ClockSkew = skew
	s.recordEvent("ClockJumps", n.site)
	s.tracef("site %d has the clock skew %v", n.site, n.ClockSkew)
	s.scheduleRepair(func() { n.ClockSkew = 0 })
}

// interruptRecovery provokes a recovery, and then disturbs the first coordinator during its ballot, so
// that other coordinators compete with it or finish its work.
func (s *scenario) interruptRecovery() {
	target := s.drawNode()
	s.restartNode(target)
	var ballotCounts [knowledge.MaxSites]uint64
	for _, n := range s.nodes {
		ballotCounts[n.site] = n.GetStatus().Counters.Ballots
	}
	s.waitForBallot(&ballotCounts, 20)
}

func (s *scenario) waitForBallot(ballotCounts *[knowledge.MaxSites]uint64, remainingPolls int) {
	for _, n := range s.nodes {
		if n.GetStatus().Counters.Ballots > ballotCounts[n.site] {
			s.scheduleUnlessHealed(s.drawDuration(drawMilliseconds(s.random, 50, 400)), func() { s.injectCoordinatorFault(n) })
			return
		}
	}
	if remainingPolls > 0 {
		s.scheduleUnlessHealed(pollInterval/2, func() { s.waitForBallot(ballotCounts, remainingPolls-1) })
	}
}

func (s *scenario) injectCoordinatorFault(n *Node) {
	s.recordEvent("InterruptedRecoveries", n.site)
	switch s.random.IntN(4) {
	case 0:
		s.restartNode(n)
	case 1:
		s.isolateSites(knowledge.NewSiteSet(n.site))
	case 2: // Only the coordinator and a few others learn what its ballot chose.
		side := drawSuperset(s.random, knowledge.NewSiteSet(n.site), s.GetSites(), len(s.nodes)/2)
		s.scheduleUnlessHealed(s.drawDuration(200*time.Millisecond), func() { s.isolateSites(side) })
		s.SetCut(s.GetSites()&^side, s.GetSites()&^side, true)
		s.scheduleRepair(func() { s.SetCut(s.GetSites()&^side, s.GetSites()&^side, false) })
	default:
		for to := range s.GetSites().Without(n.site).All() {
			s.StallLink(n.site, to, s.drawFaultDuration())
		}
	}
}
