package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestLogDoesNotGrowWithoutService(t *testing.T) {
	const others = 0b1111000
	for name, stopService := range map[string]func(script){
		"no majority":       func(s script) { s.applyToNodes(others, crashNode) },
		"rebooted majority": func(s script) { s.applyToNodes(others, func(n *Node) { n.PowerOff(); n.Start() }); s.Heal(0b0011111) },
		"lost majority":     func(s script) { s.applyToNodes(others, func(n *Node) { n.DamageDisk(Wipe); n.Start() }) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, buildMajorityPlan(7), nil)
			stopService(s)
			s.requireOutcome(s.submitWrite(0), replica.OutcomeUnknown)
			s.runFor(5 * time.Second)
			before := s.nodes[0].GetStatus().RetainedBytes
			s.runFor(20 * time.Second)
			if after := s.nodes[0].GetStatus().RetainedBytes; after != before {
				t.Errorf("RetainedBytes changes from %d to %d without a request", before, after)
			}
		})
	}
}

// In each state the truncation position of site 0 stands still.
func TestRewriteReleasesEveryEarlierRecord(t *testing.T) {
	for name, stopTruncationPosition := range map[string]func(script){
		"absent site": func(script) {},
		"no majority": func(s script) { crashNode(s.nodes[1]) },
		"halted": func(s script) {
			s.options.AllowsDivergence = true
			s.nodes[0].deliverInput(s.nodes[0].replica.HaltForWrongRows)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, buildMajorityPlan(3), func(limits *replica.Limits) { limits.WindowBytes = 32 << 10 })
			n := s.nodes[0]
			crashNode(s.nodes[2])
			s.runLoad(0b011, 3*time.Second)
			stopTruncationPosition(s)
			s.runFor(5 * time.Second)
			n.RewriteLog()
			s.runFor(50 * time.Millisecond)
			crashNode(n) // This interrupts the rewrite.
			n.Start()
			s.runFor(2 * time.Second)
			s.requireRewrite(n)
			if name != "halted" {
				s.requireConvergence()
			}
			if count := s.GetCounts()["Snapshots"]; count != 0 {
				t.Errorf("%d snapshots were installed; expected that the absent site catches up from the log", count)
			}
		})
	}
}

func TestRewriteReleasesRecordsOfUnfoundedReplica(t *testing.T) {
	s := script{NewCluster(Options{RoundTrips: GetRingRoundTrips(3), Limits: replica.NewLimits(10 * time.Millisecond), KeyCount: 1}), t}
	s.runFor(2 * time.Second)
	s.requireRewrite(s.nodes[0])
}

// requireRewrite checks that each of two rewrites releases the present records of n, and that n then restarts with its state.
func (s script) requireRewrite(n *Node) {
	s.t.Helper()
	for range 2 {
		s.runFor(time.Second)
		expectedOffset := n.disk.lastOffset - segmentRecordCount
		if n.disk.records[0].Offset >= expectedOffset {
			s.t.Fatal("the replica retains no old record")
		}
		n.RewriteLog()
		s.runUntil("the old records are released", func() bool { return n.disk.records[0].Offset >= expectedOffset })
	}
	before := n.GetStatus()
	crashNode(n)
	n.Start()
	s.runFor(0)
	if after := n.GetStatus(); after.Member.Incarnation != before.Member.Incarnation || after.TruncationPosition != before.TruncationPosition || after.IsHalted != before.IsHalted ||
		after.RetainedBytes < before.RetainedBytes/2 {
		s.t.Errorf("the status after the restart is %+v; it was %+v", after, before)
	}
}

// Site 0 relays every proposal to site 1, which has no header of the other three.
func TestPartlyConnectedSiteDiscardsItsLog(t *testing.T) {
	const leaf, unreachable = 0b00010, 0b11100
	s := startScript(t, buildMajorityPlan(5), limitRetention)
	s.SetCut(leaf, unreachable, true)
	s.SetCut(unreachable, leaf, true)
	s.runLoad(s.GetSites()&^leaf, 10*time.Second)
	if actual, limit := s.nodes[1].GetStatus().RetainedBytes, s.options.Limits.GetConnectedRetentionBytes(); actual > limit {
		t.Errorf("RetainedBytes is %d; expected at most %d", actual, limit)
	}
	s.requireConvergence()
}

// The links form the chain 1-0-2-3, and site 2 has rebooted. Site 0 reaches three voters, but its quorum
// includes a site that does not vote, and its three connected acceptors cannot change the epoch.
func TestSiteThatCanNeitherCommitNorRecoverRefuses(t *testing.T) {
	s := startScript(t, buildFullPreset(synthesis.FixedQuorum, 5), nil)
	s.SetCut(s.GetSites(), s.GetSites(), true)
	s.runFor(time.Second)
	s.nodes[2].PowerOff()
	s.nodes[2].Start()
	for _, link := range []knowledge.SiteSet{0b0011, 0b0101, 0b1100} {
		s.SetCut(link, link, false)
	}
	s.runLoad(0b1, 10*time.Second)
	before := s.nodes[0].GetStatus().RetainedBytes
	s.runLoad(0b1, 10*time.Second)
	if after := s.nodes[0].GetStatus(); after.RetainedBytes != before || after.IsServing {
		t.Errorf("RetainedBytes changes from %d to %d, and IsServing is %t", before, after.RetainedBytes, after.IsServing)
	}
	s.requireRefusals(0b1)
	s.requireConvergence()
}

func (s script) advanceEpoch(n *Node) {
	current := n.GetStatus().Configuration
	n.RequestSwitch(current.Plan)
	s.runUntil("the next epoch is stable", func() bool { return n.GetStatus().Stable.Epoch > current.Epoch })
}

// Each header lists every retained epoch that has no seal.
func TestAbsentSiteRetainsBoundedEpochs(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const switchCount, maxEpochCount = 150, 135
	plan := buildMajorityPlan(3)
	s := startScript(t, plan, nil)
	crashNode(s.nodes[2])
	s.runLoad(0b011, 2*time.Second)
	n := s.nodes[0]
	for range switchCount {
		s.advanceEpoch(n)
		s.requireExecuted(s.submitWrite(0))
		if count := n.GetStatus().RetainedEpochCount; count > maxEpochCount {
			t.Fatalf("RetainedEpochCount is %d; expected at most %d", count, maxEpochCount)
		}
	}
	s.requireConvergence("Snapshots")
}
