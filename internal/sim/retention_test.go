package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/replica"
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

// In each state the floor of site 0 stands still.
func TestRewriteReleasesEveryEarlierRecord(t *testing.T) {
	for name, stopFloor := range map[string]func(script){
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
			stopFloor(s)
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
	if after := n.GetStatus(); after.Member.Incarnation != before.Member.Incarnation || after.Floor != before.Floor || after.IsHalted != before.IsHalted ||
		after.RetainedBytes < before.RetainedBytes/2 {
		s.t.Errorf("the status after the restart is %+v; it was %+v", after, before)
	}
}
