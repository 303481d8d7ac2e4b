package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The slot of d does not move. Its later commands are held only because the MGET has a moving slot too.
func TestHeldCommandIsRefusedBehindUnknownWrite(t *testing.T) {
	for _, line := range []string{"SET d 2", "GET d", "EXISTS d a"} {
		s := newSlotScript(t)
		s.submitLines("SET d 1", "MGET a d")
		s.mergeTable(moveKey("a", 0))
		s.submitLines(line)
		s.expectSent("1:d=1", "1:ad")
		s.sent[0].done(operation.ReplyUnknown)
		s.runTick()
		s.sent[1].done(operation.ReplyNoQuorum)
		s.expectSent()
		s.expectReply(line, string(operation.ReplyBehindUnknown.Data))
		s.expectIdle()
		s.submitLines("SET d 3")
		s.expectSent("1:d=3")
	}
}

func TestUnknownWriteIsRecordedWhileOnlyHeldTasksRemain(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("SET a 1", "SET a 2")
	s.expectSent("1:a=1", "1:a=2")
	s.sent[0].done(operation.ReplyUnknown)
	s.sent[1].done(operation.NewMovedReply(moveKey("a", 7)))
	s.runTick()
	known := moveKey("a", 0)
	known[0].Version++
	s.mergeTable(known)
	s.runTick()
	s.expectSent()
	s.expectReply("SET a 2", string(operation.ReplyBehindUnknown.Data))
	if len(s.unknownWrites) > 0 {
		t.Errorf("an idle router has %d entries in unknownWrites", len(s.unknownWrites))
	}
}

// Each seed interleaves a pipeline with slot moves, ticks, and replies of every outcome in any order.
func TestNoWriteIsHandedOverBehindUnknownWriteDuringRandomSlotMoves(t *testing.T) {
	keys := []string{"a", "b", "d"}
	for seed := range uint64(100) {
		s, random := newSlotScript(t), rand.New(rand.NewPCG(seed, 0))
		table := s.table
		submitSteps, unknownSteps := map[string]int{}, map[order.KeyHash]int{}
		var outstanding []submission
		for step := 1; step <= 200; step++ {
			key := keys[random.IntN(len(keys))]
			switch action := random.IntN(12); {
			case action < 3:
				line := fmt.Sprint("SET ", key, " ", step)
				compiled, err := command.Compile(commandtest.SplitArguments(line), command.Options{})
				testutil.RequireNoError(t, err)
				submitSteps[string(compiled.Payload)] = step
				s.submitLines(line)
			case action == 3:
				s.submitLines("MGET a b d")
			case action == 4:
				moved := moveKey(key, placement.PartitionID(random.IntN(2)))
				moved[0].Version = table.FindRun(moved[0].First).Version + 1
				if table = table.Merge(moved); random.IntN(2) == 0 {
					s.mergeTable(table)
				}
			case action == 5:
				s.runTick()
			case len(outstanding) > 0:
				index := random.IntN(len(outstanding))
				answered, reply := outstanding[index], operation.ReplyNoQuorum
				outstanding = slices.Delete(outstanding, index, index+1)
				switch isWrite := answered.operation.Kind == command.KindWrite; {
				case isWrite && random.IntN(3) == 0:
					reply, unknownSteps[answered.operation.Keys[0]] = operation.ReplyUnknown, step
				case table.Supersedes(answered.operation.Claims):
					reply = operation.NewMovedReply(table)
				case isWrite:
					reply = operation.NewExecutedReply([]byte("+OK\r\n"))
				}
				answered.done(reply)
			}
			for _, sent := range s.submissions {
				submitStep, isWrite := submitSteps[string(sent.operation.Payload)]
				if unknownStep := unknownSteps[sent.operation.Keys[0]]; isWrite && submitStep < unknownStep {
					t.Fatalf("seed %d: the write of step %d was handed over in step %d, after an unknown outcome on its key in step %d",
						seed, submitStep, step, unknownStep)
				}
			}
			outstanding, s.submissions = append(outstanding, s.submissions...), nil
		}
	}
}
