package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
)

// offerWrites offers countPerStep writes at node 0 in each step, and returns those that its throttle passed.
func (s *simulation) offerWrites(countPerStep int, duration time.Duration) (passed []*call) {
	for range duration / simulatedStep {
		for range countPerStep {
			if !s.nodes[0].core.shouldRefuse(1, testSlot) {
				passed = append(passed, s.submitOperation(s.nodes[0], 1, command.KindWrite, 1))
			}
		}
		s.runFor(simulatedStep)
	}
	return passed
}

// limitRate limits the replica's operations in flight, as admission does, to a rate of countPerStep.
func (n *simulatedNode) limitRate(countPerStep int) {
	n.shouldRefuse = func() bool { return len(n.pendingReplies) >= countPerStep*int(replicaLatency/simulatedStep) }
}

func TestThrottlePassesLittleMoreThanTheReplicaAccepts(t *testing.T) {
	const offeredPerStep, acceptedPerStep, stepsPerSecond = 200, 40, int(time.Second / simulatedStep)
	for name, replica := range map[string]int{"own site": 1, "another site": 5} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t)
			s.nodes[1].isServing = replica == 1
			s.runFor(300 * time.Millisecond)
			s.nodes[replica].limitRate(acceptedPerStep)
			s.offerWrites(offeredPerStep, 2*time.Second)
			passed := s.offerWrites(offeredPerStep, time.Second)
			if s.nodes[0].core.shouldRefuse(1, 0) || len(s.nodes[0].core.throttles) != 1 {
				t.Error("a partition that refused nothing is throttled")
			}
			s.nodes[replica].shouldRefuse = nil
			s.offerWrites(offeredPerStep, 600*time.Millisecond)
			if count := len(s.nodes[0].core.throttles); count != 0 {
				t.Errorf("%d throttles remain 600 ms after the overload; expected 0", count)
			}
			const removalDelay = flowcontrol.SheddingDuration + tickInterval
			if count := len(s.offerWrites(offeredPerStep, removalDelay)); count != offeredPerStep*int(removalDelay/simulatedStep) {
				t.Errorf("only %d writes passed from 600 ms after the overload; expected all", count)
			}

			successCount, capacity := 0, acceptedPerStep*stepsPerSecond
			for _, write := range passed {
				if write.isSuccessful() {
					successCount++
				}
			}
			if len(passed) > capacity*3/2 || successCount < capacity*9/10 {
				t.Errorf("%d writes passed and %d succeeded, at a capacity of %d", len(passed), successCount, capacity)
			}
		})
	}
}

func TestFewCommandsAreNeverThrottled(t *testing.T) {
	const countPerStep = minCreditCount / int(tickInterval/simulatedStep)
	s := newSimulation(t)
	s.nodes[1].limitRate(0)
	if passed := s.offerWrites(countPerStep, time.Second); len(passed) != countPerStep*int(time.Second/simulatedStep) {
		t.Errorf("only %d writes passed in a second, of %d in each step", len(passed), countPerStep)
	}
}

func TestThrottleRefusesOnlyTheHeavySession(t *testing.T) {
	const lightSessionCount = 30
	s := newSimulation(t)
	s.nodes[1].limitRate(100)
	s.offerWrites(1000, time.Second)
	heavyCount, stepCount := 0, int(time.Second/simulatedStep)
	for range stepCount {
		heavyCount += len(s.offerWrites(1000, simulatedStep))
		for session := range uint64(lightSessionCount) {
			if s.nodes[0].core.shouldRefuse(2+session, testSlot) {
				t.Fatalf("a command of the light session %d was refused", 2+session)
			}
		}
	}
	if heavyCount > 200*stepCount {
		t.Errorf("%d commands of the heavy session passed in %d steps; expected at most 200 in each", heavyCount, stepCount)
	}
}

func TestThrottlePassesNothingMoreToAReplicaThatStopsAnswering(t *testing.T) {
	const acceptedPerStep = 40
	s := newSimulation(t)
	s.nodes[1].limitRate(acceptedPerStep)
	s.offerWrites(5*acceptedPerStep, time.Second)
	s.nodes[1].shouldRefuse, s.nodes[1].isSilent = nil, true
	read := s.submitRead(2)
	s.offerWrites(5*acceptedPerStep, replicaLatency) // This uses the credits that the last replies returned.
	if count := len(s.offerWrites(5*acceptedPerStep, 2*time.Second)); count != 0 {
		t.Errorf("%d writes passed in 2 s without a reply; expected 0", count)
	}
	s.nodes[0].inbound[1].isStalled = true
	s.offerWrites(1, operation.RequestTimeout-2*time.Second)
	s.expectOutcome(read, operation.ReplyOverloaded.Data, replyLimit, 1)
}

func TestThrottleRefusesPartOfABurstAfterAPause(t *testing.T) {
	s := newSimulation(t)
	s.nodes[1].limitRate(0)
	s.offerWrites(1, simulatedStep)
	s.runFor(2 * tickInterval)
	if count := len(s.offerWrites(2000, simulatedStep)); count != minCreditCount || s.nodes[0].core.shouldRefuse(2, testSlot) {
		t.Errorf("%d commands of the burst passed; expected %d, and the next one of another session", count, minCreditCount)
	}
	const lightCount = 10
	for index := range lightCount {
		if s.nodes[0].core.shouldRefuse(2, testSlot) {
			t.Fatalf("%d commands of the light session passed; expected %d", index, lightCount)
		}
		s.submitOperation(s.nodes[0], 2, command.KindWrite, 2)
	}
}

func TestThrottlePassesLightSessionBehindEarlierPipeline(t *testing.T) {
	const pipelineLength = 10 * minCreditCount
	c := newSimulation(t).nodes[0].core
	full := &throttle{creditCount: minCreditCount}
	full.addUsage(1, testSlot, pipelineLength)
	c.throttles[c.findClaim(testSlot).Owner] = full
	if isHeavyRefused, isLightRefused := c.shouldRefuse(1, testSlot), c.shouldRefuse(2, testSlot); !isHeavyRefused || isLightRefused {
		t.Errorf("isHeavyRefused is %t and isLightRefused is %t; expected true and false", isHeavyRefused, isLightRefused)
	}
}

func TestRefusalOfLateCommandStartsNoThrottle(t *testing.T) {
	for timeout, expectedCount := range map[time.Duration]int{operation.MinExecutionTime + tickInterval/2: 0, operation.RequestTimeout: 1} {
		s := newSimulation(t)
		s.timeout, s.nodes[1].shouldRefuse = timeout, func() bool { return true }
		s.expectOutcome(s.submitWrite(1), operation.ReplyOverloaded.Data, tickInterval)
		if count := len(s.nodes[0].core.throttles); count != expectedCount {
			t.Errorf("the refusal of a command with a timeout of %v started %d throttles; expected %d", timeout, count, expectedCount)
		}
	}
}

func TestRefusalForTheDiskStartsNoThrottle(t *testing.T) {
	for reason, expectedCount := range map[operation.RefusalReason]int{operation.ReasonDiskBacklog: 0, operation.ReasonOverloaded: 1} {
		s := newSlotScript(t)
		s.submitLines("GET a")
		s.expectSent("1:a")
		if s.sent[0].done(reason.GetReply()); len(s.throttles) != expectedCount {
			t.Errorf("the refusal %q started %d throttles; expected %d", reason.GetReply().Data, len(s.throttles), expectedCount)
		}
	}
}

func TestThrottlePassesQuietSlotsBesideAHotOne(t *testing.T) {
	const hotCount, quietCount, sharedSession = 500, 500, 1000
	c, full := newSimulation(t).nodes[0].core, &throttle{creditCount: hotCount}
	for session := range uint64(hotCount) {
		full.addUsage(session, 0, 1)
	}
	for slot := range uint16(1 + quietCount) {
		c.throttles[c.findClaim(slot).Owner] = full
		if isRefused := c.shouldRefuse(sharedSession, slot); isRefused != (slot == 0) {
			t.Fatalf("isRefused is %t for slot %d; expected only slot 0 to be refused", isRefused, slot)
		} else if !isRefused {
			full.addUsage(sharedSession, slot, 1)
		}
	}
}

func TestRefusalAfterAStallThrottlesNoLaterBurst(t *testing.T) {
	s := newSimulation(t)
	s.nodes[1].limitRate(0)
	s.nodes[0].inbound[1].isStalled = true
	write := s.submitWrite(1)
	s.runFor(flowcontrol.SheddingDuration)
	s.nodes[1].shouldRefuse, s.nodes[0].inbound[1].isStalled = nil, false
	s.runFor(tickInterval)
	if count := len(s.offerWrites(2000, simulatedStep)); count != 2000 {
		t.Errorf("%d commands of the burst passed; expected all 2000", count)
	}
	s.expectOutcome(write, operation.ReplyOverloaded.Data, time.Second)
}

// No tick follows the refusal, so the throttle that it starts still exists.
func TestTimeoutOfAnOldCommandThrottlesNoBurst(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("SET a 1")
	s.expectSent("1:a=1")
	s.now += operation.RequestTimeout - tickInterval
	s.sent[0].done(operation.ReplyOverloaded)
	for index := range 2 * minCreditCount {
		if s.shouldRefuse(1, slotmap.GetSlot([]byte("d"))) {
			t.Fatalf("command %d of the burst is refused; expected no refusal", index)
		}
		s.submitLines(fmt.Sprint("SET d ", index))
	}
}

func TestRouterCountsItsOwnRefusalsByCause(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("GET a")
	s.expectSent("1:a")
	s.sent[0].done(operation.ReplyOverloaded)
	s.maxHeldBytes = 0
	s.submitLines("GET a")
	if expected := (RefusalCounts{flowcontrol.CauseMemory: 1}); s.refusalCounts != expected {
		t.Errorf("the counts are %v; expected %v, without the replica's refusal", s.refusalCounts, expected)
	}
}
