package partition

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// counterSession is the only writer of its counter.
type counterSession struct {
	partition *Partition
	number    uint64
	// The counter is between minValue and maxValue. They differ after an unknown outcome.
	minValue, maxValue int
}

// buildLines mixes the commands on the counter with each other kind of operation that uses the machine.
func (s *counterSession) buildLines(round int) (lines []string) {
	counter := fmt.Sprint("counter", s.number)
	for index := range 20 {
		lines = append(lines, "INCR "+counter, "GET "+counter, fmt.Sprintf("SET expiring%d:%d v PX 1", s.number, index), "APPEND shared "+strings.Repeat("a", 20))
	}
	otherLines := []string{
		"STALEGET shared",
		"STALEGET shared " + strings.Repeat("k", minBackgroundReadBytes) + "{shared}",
		"SET large" + counter + " " + strings.Repeat("v", 20<<10),
		fmt.Sprintf("ONCE token%d:%d SET shared v", s.number, round),
		"STRLEN largecounter1",
	}
	return append(lines, otherLines[(round+int(s.number))%len(otherLines)], "INCR "+counter)
}

// runPipeline submits lines at once, and checks the replies on the counter in the order of submission.
func (s *counterSession) runPipeline(t *testing.T, lines []string) {
	var unanswered sync.WaitGroup
	replies := make([]operation.Reply, len(lines))
	unanswered.Add(len(lines))
	for index, line := range lines {
		compiled := compileOperation(t, strings.Fields(line)...)
		compiled.Claims = slotmap.DivideEvenly([]slotmap.PartitionID{0})
		s.partition.Submit(operation.Session{Number: s.number}, compiled, func(reply operation.Reply) { replies[index] = reply; unanswered.Done() })
	}
	unanswered.Wait()
	for index, reply := range replies {
		isIncrement, isExecuted := strings.HasPrefix(lines[index], "INCR"), reply.Outcome == replica.OutcomeExecuted
		if isIncrement && (isExecuted || reply.Outcome == replica.OutcomeUnknown) {
			s.maxValue++
		}
		if !isExecuted || !isIncrement && !strings.HasPrefix(lines[index], "GET") {
			continue
		}
		if isIncrement {
			s.minValue++
		}
		fields := strings.Fields(strings.TrimPrefix(string(reply.Data), ":"))
		value, _ := strconv.Atoi(fields[len(fields)-1]) // A null reply is 0.
		if value < s.minValue || value > s.maxValue {
			t.Errorf("%s at index %d replied %q; expected %d to %d", lines[index], index, reply.Data, s.minValue, s.maxValue)
		}
		s.minValue = value
	}
}

// With the race detector, this covers the state that the loop and the executor share.
func TestPipelinesStayOrderedWhileBatchesRunBesideTheLoop(t *testing.T) {
	replicas := startReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))
	sessions := make([]counterSession, 12)
	for index := range sessions {
		sessions[index] = counterSession{partition: replicas[index%len(replicas)], number: uint64(index + 2)}
		waitForReply(t, sessions[index].partition, ":0", "EXISTS", "shared")
	}
	round, offloadedRoundCount := 0, 0
	testutil.WaitUntil(t, "the executor has run a batch in 10 rounds", func() bool {
		var running sync.WaitGroup
		roundStart := time.Since(replicas[0].start)
		for index := range sessions {
			s := &sessions[index]
			running.Go(func() {
				s.runPipeline(t, s.buildLines(round))
				s.runPipeline(t, []string{fmt.Sprint("GET counter", s.number)}) // a barrier read
			})
		}
		testutil.RequireNoError(t, replicas[0].UseSnapshot(t.Context(), order.Position{}, func(*statemachine.Snapshot) error { return nil }))
		running.Wait()
		testutil.RequireNoError(t, replicas[0].callOnLoop(t.Context(), func() error {
			if replicas[0].executor.startTime.Sub(replicas[0].start) > roundStart {
				offloadedRoundCount++
			}
			return nil
		}))
		round++
		return offloadedRoundCount == 10
	})
}
