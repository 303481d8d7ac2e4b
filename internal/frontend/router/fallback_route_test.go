package router

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
)

func TestBusyFallbackRouteUsesOnlyTheNearestSite(t *testing.T) {
	const writeCount, nearestNode = 2000, 5
	s := newSimulation(t)
	s.nodes[1].isServing = false
	s.runFor(300 * time.Millisecond)
	var writes []*call
	for session := range uint64(writeCount) {
		writes = append(writes, s.submitOperation(s.nodes[0], session, command.KindWrite, 1))
	}
	s.runFor(time.Second)
	for index, write := range writes {
		if !write.isSuccessful() {
			t.Fatalf("write %d got %q", index, write.reply)
		}
		if write.replicas[0] != nearestNode {
			t.Fatalf("write %d reached node %d, expected %d", index, write.replicas[0], nearestNode)
		}
	}
}

func TestSessionFollowsItsTransactionOnlyWhileThatNeedsAnotherSite(t *testing.T) {
	for laterLine, expectedSent := range map[string][]string{"SET b 3": {"0:b=3"}, "MSET a 3 b 3": {"[0:b=3]", "[1:a=3]"}} {
		s, local, remote := newSlotScript(t), &switchableLocal{delay: time.Second}, newLink(1) // Its load alone would favor the other site.
		remote.isReachable, remote.served = true, newPartitionSet(2)
		remote.served.addPartition(0)
		remote.served.addPartition(1)
		s.ownSiteRoutes[1].local, s.remoteLinks = local, []*link{remote}
		s.submitLines("MSET a 1 b 1", "SET b 2")
		s.expectSent()
		local.isServing = true
		s.submitLines(laterLine)
		if s.expectSent(); len(remote.outstanding.listRequests()) != 3 {
			t.Fatalf("with %q, the fallback route has %d requests; expected 3, from before this site served", laterLine, len(remote.outstanding.listRequests()))
		}
		for _, outstanding := range remote.outstanding.listRequests() {
			s.receiveReply(outstanding, replyOK)
		}
		s.expectSent(expectedSent...)
	}
}
