package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Of seven sites, the majorities firstSide and secondSide share only sharedSite.
const (
	firstSide, secondSide knowledge.SiteSet = 0b0001111, 0b1111000
	sharedSite            knowledge.Site    = 3
)

func (s script) applyToNodes(sites knowledge.SiteSet, apply func(*Node)) {
	for site := range sites.All() {
		apply(s.nodes[site])
	}
}

func crashNode(n *Node) { n.Crash(false) }

// loseWriteAtSharedSite is loseWriteAt for a write that only firstSide has.
func (s script) loseWriteAtSharedSite() {
	s.SetPartition(firstSide, true)
	s.runFor(2 * time.Second)
	s.loseWriteAt(knowledge.NewSiteSet(sharedSite))
}

// loseWriteAt commits a write at site 0, and then reboots rolledBack with disks from before that write.
func (s script) loseWriteAt(rolledBack knowledge.SiteSet) {
	s.applyToNodes(rolledBack, (*Node).SaveDiskImage)
	s.requireExecuted(s.submitWrite(0))
	s.applyToNodes(rolledBack, func(n *Node) { n.DamageDisk(Rollback); n.PowerOff() })
}

func (s script) requireRefusals(sites knowledge.SiteSet) {
	s.t.Helper()
	s.runFor(5 * time.Second)
	if serving := s.GetServingSites() & sites; serving != 0 {
		s.t.Fatalf("sites %07b serve; expected none of %07b", serving, sites)
	}
	var operations []*Operation
	for site := range sites.All() {
		operations = append(operations, s.submitRead(site), s.submitWrite(site))
	}
	for _, operation := range operations {
		s.requireOutcome(operation, replica.OutcomeNoQuorum)
	}
}

func TestFault06RollbackBetweenPartitionsLosesNoWrite(t *testing.T) {
	s := startScript(t, buildMajorityPlan(7), nil)
	s.loseWriteAtSharedSite()
	s.Heal(secondSide)
	s.requireRefusals(secondSide)
	if sites := s.nodes[6].GetStatus().UnverifiedSites; sites != knowledge.NewSiteSet(sharedSite) {
		t.Errorf("the unverified sites are %07b; expected site %d", sites, sharedSite)
	}
	s.Heal(secondSide.With(2))
	testutil.RequireNoError(t, s.CheckConvergence(secondSide.With(2), 0))
	s.requireConvergence()
}

// The write's only alternative includes every rolled-back site, so a missing fact of one would refute it.
func TestFault06RollbackAfterPowerLossLosesNoWrite(t *testing.T) {
	for name, test := range map[string]struct{ rolledBack, started, startedLater, trusted knowledge.SiteSet }{
		"one rolled back and two down":        {rolledBack: 0b0001000, started: 0b1111100, trusted: 0b1110100},
		"one rolled back and one down":        {rolledBack: 0b0001000, started: 0b1111110},
		"two rolled back and one down":        {rolledBack: 0b0001100, started: 0b1111110},
		"two rolled back and two start later": {rolledBack: 0b0001100, started: 0b1111100, startedLater: 0b0000011},
	} {
		t.Run(name, func(t *testing.T) {
			plan := buildMajorityPlan(7)
			plan.Scheme.Roles[0].Requirement = knowledge.Requirement{{Acceptors: firstSide}}
			s := startScript(t, plan, nil)
			s.SetCut(firstSide, s.GetSites()&^firstSide, true)
			s.SetCut(test.rolledBack, s.GetSites().Without(0), true) // Only the origin sees the versions that are lost.
			s.loseWriteAt(test.rolledBack)
			s.applyToNodes(s.GetSites(), (*Node).PowerOff)
			s.Heal(test.started)
			s.runFor(time.Second)
			s.Heal(test.started | test.startedLater)
			s.applyToNodes(test.trusted, (*Node).TrustDisk)
			testutil.RequireNoError(t, s.CheckConvergence(test.started|test.startedLater, 0))
			s.requireConvergence("Censuses")
		})
	}
}

func TestFault03SitesResumeAfterEveryNodeStops(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, preset := range synthesis.Names {
		for name, test := range map[string]struct {
			stop    func(*Node)
			started knowledge.SiteSet
			// started must refuse if missingCount is not zero. added then start, or else the disks are trusted.
			missingCount int
			added        knowledge.SiteSet
		}{
			"crash":                              {crashNode, secondSide, 0, 0},
			"power loss, six sites":              {(*Node).PowerOff, secondSide | 0b11, 0, 0},
			"power loss, five sites and a sixth": {(*Node).PowerOff, secondSide | 0b01, 1, 0b10},
			"power loss, five trusted sites":     {(*Node).PowerOff, secondSide | 0b01, 1, 0},
			"power loss, four trusted sites":     {(*Node).PowerOff, secondSide, 2, 0},
		} {
			t.Run(preset+"/"+name, func(t *testing.T) {
				s := startScript(t, buildFullPreset(preset, 7), nil)
				s.runLoad(s.GetSites(), 300*time.Millisecond)
				s.applyToNodes(s.GetSites(), test.stop)
				s.Heal(test.started)
				if test.missingCount > 0 {
					s.requireRefusals(test.started)
					s.requireUnverifiedSites(test.started, test.started, test.missingCount)
					if s.Heal(test.started | test.added); test.added == 0 {
						s.applyToNodes(test.started, (*Node).TrustDisk)
					}
				}
				testutil.RequireNoError(t, s.CheckConvergence(test.started|test.added, 0))
			})
		}
	}
}

func (s script) requireUnverifiedSites(reporters, expected knowledge.SiteSet, expectedMissingCount int) {
	s.t.Helper()
	for site := range reporters.All() {
		if status := s.nodes[site].GetStatus(); status.UnverifiedSites != expected || status.MissingSiteCount != expectedMissingCount {
			s.t.Errorf("site %d reports the unverified sites %07b and %d missing ones; expected %07b and %d",
				site, status.UnverifiedSites, status.MissingSiteCount, expected, expectedMissingCount)
		}
	}
}

// Sites 0 and 1 have the only copies of a write, and stay away for longer than any timeout.
func TestFault06TwoRollbacksAndTwoLateSitesLoseNoWrite(t *testing.T) {
	const rolledBack, started knowledge.SiteSet = 0b0001100, 0b1111100
	for _, rebooted := range []knowledge.SiteSet{rolledBack, started} {
		s := startScript(t, buildMajorityPlan(7), nil)
		s.SetPartition(firstSide, true)
		s.runFor(2 * time.Second)
		s.loseWriteAt(rolledBack)
		s.applyToNodes(rebooted|0b11, (*Node).PowerOff)
		s.runFor(2 * linkDelay) // A message in flight would reveal the rollbacks.
		s.Heal(started)
		s.runFor(10 * time.Second)
		s.requireRefusals(started)
		s.requireUnverifiedSites(started, rebooted, 1)
		s.requireConvergence()
	}
}

// A site that is known to have lost its disk is one of the two disk faults, so only one other can be hidden.
func TestFault06SixSitesResumeWithOneEmptyAndOneOldDisk(t *testing.T) {
	s := startScript(t, buildMajorityPlan(7), nil)
	s.SetCut(firstSide, s.GetSites()&^firstSide, true)
	s.SetCut(knowledge.NewSiteSet(sharedSite), s.GetSites().Without(0), true)
	s.loseWriteAt(knowledge.NewSiteSet(sharedSite))
	s.nodes[2].DamageDisk(Wipe)
	s.applyToNodes(s.GetSites(), (*Node).PowerOff)
	s.Heal(s.GetSites().Without(0))
	testutil.RequireNoError(t, s.CheckConvergence(s.GetSites().Without(0), 0))
	s.requireConvergence()
}

// No disk is rolled back, but the sites cannot distinguish this run from one in which they lack a write.
func TestRebootedMajorityRefusesUntilItsDisksAreTrusted(t *testing.T) {
	s := startScript(t, buildMajorityPlan(7), nil)
	s.requireExecuted(s.submitWrite(0))
	s.applyToNodes(s.GetSites(), (*Node).PowerOff)
	s.Heal(secondSide)
	s.runFor(10 * time.Second)
	s.requireRefusals(secondSide)
	s.requireUnverifiedSites(secondSide, secondSide, 2)
	s.applyToNodes(secondSide, (*Node).TrustDisk)
	s.runUntil("the second side serves", func() bool { return s.GetServingSites() == secondSide })
	s.requireExecuted(s.submitWrite(sharedSite))
	s.requireWriteCount(sharedSite, 2)
}

// A rollback of the whole volume looks like a reboot, so the replica cannot refuse the false statement.
func TestOnlyAFalseStatementLosesTheWriteOfARolledBackVolume(t *testing.T) {
	s := startScript(t, buildMajorityPlan(7), nil)
	s.loseWriteAtSharedSite()
	s.Heal(secondSide)
	s.requireRefusals(secondSide)
	s.serveWithoutWrite(secondSide, knowledge.NewSiteSet(sharedSite))
	s.requireStaleRead(sharedSite)
}

// requireStaleRead ends a script with a read at site that lacks an acknowledged write.
func (s script) requireStaleRead(site knowledge.Site) {
	s.t.Helper()
	read := s.submitRead(site)
	if err := s.RunFor(time.Second); !read.IsAcknowledged() || read.Lengths[0] != 0 || err == nil {
		s.t.Errorf("site %d reads %v writes, and the check returns %v; expected 0 and a violation", site, read.Lengths, err)
	}
}

// An operator trusts a disk that was rolled back, so secondSide seals the epoch without an acknowledged write.
func TestRule16ContradictingHistoriesHaltUntilOneIsRemoved(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, isDiscarded := range []bool{false, true} {
		t.Run(fmt.Sprintf("epoch discarded=%t", isDiscarded), func(t *testing.T) {
			s := startScript(t, buildMajorityPlan(7), func(limits *replica.Limits) {
				if isDiscarded {
					limitRetention(limits)
				}
			})
			s.loseWriteAtSharedSite()
			holders := firstSide.Without(sharedSite)
			s.runFor(time.Second)
			s.applyToNodes(holders, crashNode)
			s.options.AllowsDivergence = true
			s.Heal(secondSide)
			s.nodes[sharedSite].TrustDisk()
			s.runFor(5 * time.Second)
			crashNode(s.nodes[sharedSite]) // Its version has passed the lost one, so no peer retires its incarnation.
			snapshotCount := s.GetCounts()["Snapshots"]
			for range 2 {
				s.Heal(s.GetSites())
				s.requireRefusals(s.GetSites())
				s.applyToNodes(s.GetSites(), crashNode)
				s.runFor(2 * linkDelay)
			}
			s.Heal(secondSide)
			s.requireRefusals(secondSide)
			if count := s.GetCounts()["Snapshots"]; count != snapshotCount {
				t.Fatalf("%d snapshots have replaced a history; expected none", count-snapshotCount)
			}
			s.applyToNodes(holders, func(n *Node) { n.DamageDisk(Wipe) })
			s.Heal(s.GetSites())
			s.runUntil("all sites serve", func() bool { return s.GetServingSites() == s.GetSites() })
		})
	}
}

// The rolled-back site has forgotten a whole epoch, so the two sides choose different ones under one number.
func TestRule16DifferentEpochsHalt(t *testing.T) {
	s := startScript(t, buildMajorityPlan(7), nil)
	s.options.AllowsDivergence = true
	s.SetPartition(firstSide, true)
	s.nodes[sharedSite].SaveDiskImage()
	s.runFor(2 * time.Second)
	s.nodes[sharedSite].DamageDisk(Rollback)
	s.nodes[sharedSite].PowerOff()
	s.Heal(secondSide)
	s.nodes[sharedSite].TrustDisk()
	s.runUntil("the second side serves", func() bool { return s.GetServingSites() == secondSide })
	s.Heal(s.GetSites())
	s.requireRefusals(s.GetSites())
}

// The node runs from a copy of its directory on a second machine, which only firstSide hears. It then returns to the
// first machine, whose log still matches its proof.
func TestRule14ReturnToEarlierMachineLosesNoWrite(t *testing.T) {
	s := startScript(t, buildMajorityPlan(7), nil)
	moved := s.nodes[sharedSite]
	crashNode(moved)
	moved.SaveDiskImage()
	firstProof := moved.proof
	moved.PowerOff()
	s.SetCut(knowledge.NewSiteSet(sharedSite), secondSide.Without(sharedSite), true)
	moved.Start()
	s.runFor(5 * time.Second)
	s.SetPartition(firstSide, true)
	s.runFor(5 * time.Second)
	s.requireExecuted(s.submitWrite(0))
	moved.DamageDisk(Rollback)
	moved.proof = firstProof
	s.Heal(secondSide)
	s.requireRefusals(secondSide)
	s.requireConvergence()
}

// The rebooted site rejoins by a planned switch, and another is cut off at each moment of it in turn.
func TestFault03ReadyRebootedSiteCountsTowardMajority(t *testing.T) {
	testutil.SkipIfShort(t)
	for delay := time.Duration(0); delay < 900*time.Millisecond; delay += linkDelay {
		s := startScript(t, buildMajorityPlan(3), nil)
		rebooted := s.nodes[1]
		rebooted.PowerOff()
		s.runFor(3 * time.Second)
		rebooted.Start()
		s.runLoad(0b101, 100*time.Millisecond)
		s.runFor(delay)
		wasReady := rebooted.GetStatus().IsServing
		s.isolateSite(2)
		s.runFor(5 * time.Second)
		if wasReady || s.GetServingSites() != 0 {
			testutil.RequireNoError(t, s.CheckConvergence(0b011, 0))
		} else if s.nodes[0].GetStatus().UnverifiedSites != 0b010 {
			t.Errorf("delay %v: site 0 refuses service and does not name the rebooted site", delay)
		}
	}
}

// Site 4 alone has seen the version that site 0 loses. Its rejection arrives, or is first sent, after site 0 has caught up.
func TestRule6LateRejectionRetiresNoRecoveredIncarnation(t *testing.T) {
	const others knowledge.SiteSet = 0b01110
	for _, isRejectionDelayed := range []bool{false, true} {
		s := startScript(t, buildMajorityPlan(5), limitRetention)
		n := s.nodes[0]
		s.SetCut(0b00001, others, true)
		n.SaveDiskImage()
		s.runFor(100 * time.Millisecond)
		n.DamageDisk(Rollback)
		n.PowerOff()
		if s.Heal(others.With(0)); isRejectionDelayed {
			s.SetCut(0b10001, 0b10001, false)
			s.StallLink(4, 0, 8*time.Second)
		}
		if s.runFor(7 * time.Second); s.GetDamagedSites() != 0 {
			t.Fatal("site 0 has not recovered")
		}
		s.runFor(2 * time.Second)
		if s.requireConvergence(); s.GetCounts()["Rollbacks"] != 0 || n.GetStatus().Connected != s.GetSites() {
			t.Errorf("isRejectionDelayed=%t: the recovered incarnation was retired, or is still rejected", isRejectionDelayed)
		}
	}
}

// startForkedScript returns three sites, of which 1 and 2 serve without a write of site 0. stopWriter stops that site after its reply.
func startForkedScript(t *testing.T, stopWriter func(script)) script {
	s := startScript(t, buildMajorityPlan(3), nil)
	crashNode(s.nodes[2])
	s.runFor(2 * time.Second)
	s.loseWriteAt(0b010)
	stopWriter(s)
	s.serveWithoutWrite(0b110, 0b010)
	return s
}

// stopAndDrainLinks stops a site, and waits for its messages in flight, which would reveal a rollback.
func (s script) stopAndDrainLinks(site knowledge.Site, stop func(*Node)) {
	stop(s.nodes[site])
	s.runFor(2 * linkDelay)
}

// serveWithoutWrite starts sites, trusts the disks of rolledBack, and checks that they serve.
func (s script) serveWithoutWrite(sites, rolledBack knowledge.SiteSet) {
	s.t.Helper()
	s.options.AllowsDivergence = true
	s.Heal(sites)
	s.applyToNodes(rolledBack, (*Node).TrustDisk)
	s.runFor(5 * time.Second)
	if serving := s.GetServingSites(); serving != sites {
		s.t.Fatalf("sites %05b serve; expected %05b", serving, sites)
	}
}

// More than 256 epochs are discarded after the contradicted one.
func TestRule16HistoryIsComparedAfterManyEpochs(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const switchCount = 300
	s := startForkedScript(t, func(s script) { s.runFor(time.Second); crashNode(s.nodes[0]) })
	for range switchCount {
		s.advanceEpoch(s.nodes[1])
	}
	s.applyToNodes(0b110, crashNode)
	s.Heal(0b110)
	s.runFor(20 * time.Second)
	s.Heal(s.GetSites())
	s.requireRefusals(s.GetSites())
}

func TestContradictedWriteHaltsAfterCrashAtItsReply(t *testing.T) {
	for restartCount := range 2 {
		s := startForkedScript(t, func(s script) { s.stopAndDrainLinks(0, crashNode) })
		for range restartCount {
			s.Heal(0b001)
			s.runFor(time.Second)
			crashNode(s.nodes[0])
		}
		s.Heal(s.GetSites())
		s.requireRefusals(s.GetSites())
	}
}

// The site of the write answers it before its own sync of the proposal has ended.
func TestContradictedForwardedWriteHaltsAfterCrashAtItsReply(t *testing.T) {
	plan := buildFullPreset("leader", 5)
	others := slices.Collect(plan.Scheme.Live.Without(plan.Scheme.Roles[0].Origin).All())
	writer, absent := others[0], others[1]
	s := startScript(t, plan, nil)
	rolledBack := s.GetSites().Without(writer).Without(absent)
	s.isolateSite(absent)
	s.applyToNodes(rolledBack, (*Node).SaveDiskImage)
	write := s.submitWrite(writer)
	s.runFor(linkDelay)
	s.nodes[writer].SyncLatency = time.Second
	s.requireExecuted(write)
	s.applyToNodes(rolledBack, func(n *Node) { n.DamageDisk(Rollback); n.PowerOff() })
	s.stopAndDrainLinks(writer, crashNode)
	s.serveWithoutWrite(rolledBack.With(absent), rolledBack)
	s.Heal(s.GetSites())
	s.requireRefusals(s.GetSites())
}

// Site 1 has kept its disk, so the write survives.
func TestCrashAtReplyHaltsNothingWithoutRollback(t *testing.T) {
	for _, preset := range synthesis.Names {
		s := startScript(t, buildFullPreset(preset, 3), nil)
		s.requireExecuted(s.submitWrite(0))
		crashNode(s.nodes[0])
		s.nodes[1].PowerOff()
		s.runFor(2 * linkDelay)
		s.Heal(0b110)
		s.nodes[1].TrustDisk()
		s.runFor(5 * time.Second)
		s.Heal(s.GetSites())
		s.runFor(5 * time.Second)
		s.requireWriteCount(0, 1)
		s.requireConvergence()
	}
}

// The disks are those of a run in which site 1 never received the write, and was rightly trusted.
func TestFalseStatementIsUndetectedAfterPowerLossAtTheReply(t *testing.T) {
	s := startForkedScript(t, func(s script) { s.stopAndDrainLinks(0, (*Node).PowerOff) })
	s.Heal(s.GetSites())
	s.runFor(5 * time.Second)
	if serving := s.GetServingSites(); serving != s.GetSites() {
		t.Fatalf("sites %03b serve; expected all", serving)
	}
	s.requireStaleRead(0)
}
