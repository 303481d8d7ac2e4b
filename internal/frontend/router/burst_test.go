package router

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func (s *simulation) submitPipeline(session uint64, key order.KeyHash, count int) (writes []*call) {
	for range count {
		writes = append(writes, s.submitOperation(s.nodes[0], session, command.KindWrite, key))
	}
	return writes
}

func checkOrderedSuccesses(writes []*call) error {
	for index, write := range writes {
		if !write.isSuccessful() || index > 0 && write.arrivalIndex < writes[index-1].arrivalIndex {
			return fmt.Errorf("write %d got %.60q, or overtook the previous one; expected successes in order", index, write.reply)
		}
	}
	return nil
}

func runBriefSaturation(t *testing.T, end config.NodeID) []*call {
	s := startFallbackRoute(t)
	s.setCapacity(end, saturatedCapacity)
	writes := s.submitPipeline(1, 1, 1000)
	s.runFor(300 * time.Millisecond)
	s.setCapacity(end, transport.Capacity{})
	s.runFor(time.Second)
	return writes
}

func TestPipelineWaitsForBrieflySaturatedFallbackRoute(t *testing.T) {
	testutil.RequireNoError(t, checkOrderedSuccesses(runBriefSaturation(t, 0)))
}

func TestPipelineWaitsForBrieflySaturatedReplyLink(t *testing.T) {
	writes := runBriefSaturation(t, 4)
	knownissue.ExpectFailure(t, func() error { return checkOrderedSuccesses(writes) })
}

// startPacedFallbackRoute returns a simulation whose fallback route has a budget for one write of 10 kB in each step.
func startPacedFallbackRoute(t *testing.T) *simulation {
	s := startFallbackRoute(t)
	s.payloadDigitCount = 10_000
	s.nodes[0].measureCapacity = func() transport.Capacity { return transport.Capacity{Budget: 1} }
	s.setCapacity(0, s.nodes[0].measureCapacity())
	return s
}

func TestPipelinesTakeTurnsAtTheBudgetOfAFallbackRoute(t *testing.T) {
	const count = 100
	s := startPacedFallbackRoute(t)
	first, second, light := s.submitPipeline(1, 1, count), s.submitPipeline(2, 2, count), s.submitPipeline(3, 3, 1)
	s.runFor(2 * time.Second)
	for _, writes := range [][]*call{first, second, light} {
		testutil.RequireNoError(t, checkOrderedSuccesses(writes))
	}
	testutil.RequireNoError(t, checkOrderedSuccesses([]*call{light[0], first[count/5], second[count/2], first[count-1]}))
	if l := s.nodes[0].core.getLink(4); len(l.waitingFlows) > 0 {
		t.Errorf("%d flows still wait for the idle link", len(l.waitingFlows))
	}
}

func TestRestOfAPacedPipelineIsRefusedBeforeItIsSent(t *testing.T) {
	s := startPacedFallbackRoute(t)
	writes := s.submitPipeline(1, 1, 1000)
	s.runFor(operation.RequestTimeout - operation.MinExecutionTime)
	successCount := 0
	for index, write := range writes {
		if write.isSuccessful() {
			successCount++
		} else if !bytes.Equal(write.reply, operation.ReplyOverloaded.Data) || len(write.replicas) > 0 {
			t.Fatalf("write %d got %.60q and reached the replicas %v; expected %q and none", index, write.reply, write.replicas, operation.ReplyOverloaded.Data)
		}
	}
	if successCount < 250 || successCount > 500 {
		t.Errorf("%d writes succeeded; expected the 250 to 500 that fit the budget", successCount)
	}
}

func TestPacedWritesTakeAnotherFallbackRouteUnlessTheyFollowAnUnknownWrite(t *testing.T) {
	s := startPacedFallbackRoute(t)
	sent, unsent := s.submitPipeline(1, 1, 50), s.submitPipeline(1, 2, 50)
	s.runFor(4 * simulatedStep)
	s.killNode(s.nodes[4])
	s.runFor(2 * time.Second)
	testutil.RequireNoError(t, checkOrderedSuccesses(unsent))
	s.runFor(replyLimit - 2*time.Second) // Node 4 has passed the writes on, so their replies wait for the deadline.
	if first, last := sent[0], sent[len(sent)-1]; !bytes.Equal(first.reply, operation.ReplyUnknown.Data) || !bytes.Equal(last.reply, operation.ReplyBehindUnknown.Data) || len(last.replicas) > 0 {
		t.Errorf("the first write of a key got %.60q, and the last %.60q at the replicas %v", first.reply, last.reply, last.replicas)
	}
}

func TestLastingSaturationRefusesWithoutAWait(t *testing.T) {
	s := startFallbackRoute(t)
	s.setCapacity(0, saturatedCapacity)
	s.submitPipeline(1, 1, 1000)
	s.runFor(time.Second)
	last := s.submitPipeline(2, 2, 1000)[999]
	if s.runFor(simulatedStep); !bytes.Equal(last.reply, operation.ReplyOverloaded.Data) {
		t.Errorf("the last write got %q in the first step; expected %q", last.reply, operation.ReplyOverloaded.Data)
	}
}
