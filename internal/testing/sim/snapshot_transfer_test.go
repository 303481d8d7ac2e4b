package sim

import (
	"testing"
	"time"
)

func TestSlowInstallationNeedsNoSecondSnapshot(t *testing.T) {
	const transferDuration = 20 * time.Second
	s := startScript(t, buildMajorityPlan(3), limitRetention)
	receiver := s.nodes[2]
	crashNode(receiver)
	s.runLoad(0b011, 20*time.Second)
	flushDuration := receiver.TransferLatency
	receiver.Start()
	receiver.TransferLatency = transferDuration
	s.runUntil("the transfer starts", func() bool { return receiver.isFetchingSnapshot })
	receiver.TransferLatency = flushDuration
	startPosition := s.nodes[0].GetStatus().Durable
	s.runLoad(0b011, transferDuration/2)
	if truncationPosition := s.nodes[0].GetStatus().TruncationPosition; !startPosition.IsBefore(truncationPosition) {
		t.Errorf("the floor is %v during the transfer; expected the snapshot's position, which is after %v", truncationPosition, startPosition)
	}
	s.runLoad(0b011, transferDuration)
	s.requireConvergence()
	if count := s.GetCounts()["Snapshots"]; count != 1 {
		t.Errorf("%d snapshots were installed, expected 1", count)
	}
}
