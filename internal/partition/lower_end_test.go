package partition

import (
	"sync/atomic"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// isolatedMonitor has missed a step back by freezeDuration, and receives no probe until isInformed.
type isolatedMonitor struct {
	*freezableMonitor
	isRechecking, isInformed atomic.Bool
}

func (m *isolatedMonitor) RecheckLowerEnd() { m.isRechecking.Store(true) }

func (m *isolatedMonitor) ReadInterval() order.Interval {
	now := m.Monitor.ReadInterval()
	if !m.isInformed.Load() && now.Latest != 0 {
		now.Earliest, now.Latest, now.IsEarliestUnconfirmed = now.Earliest.Add(freezeDuration), now.Latest.Add(freezeDuration), m.isRechecking.Load()
	}
	return now
}

func TestUnconfirmedLowerEndNeitherHidesNorDeletesAHold(t *testing.T) {
	replicas := newReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))
	isolated, monitor := replicas[2], &isolatedMonitor{freezableMonitor: replicas[2].options.Monitor.(*freezableMonitor)}
	isolated.options.Monitor = monitor
	runReplicas(t, replicas)
	waitForReply(t, replicas[0], "+OK", "SET", "hold", "1", "EX", "3600")
	waitForReply(t, replicas[0], "+OK", "SET", "marker", "1")
	waitForReply(t, isolated, "*2\r\n$1\r\n1\r\n$-1", "STALEGET", "marker", "{marker}absent")
	tests := []struct {
		words    []string
		expected string
	}{
		{[]string{"STALEGET", "hold"}, "*1\r\n$1\r\n1"},
		{[]string{"SCAN", "0", "MATCH", "hold", "COUNT", "1000"}, "*2\r\n$1\r\n0\r\n*1\r\n$4\r\nhold"},
		{[]string{"KEYS", "hold"}, "*1\r\n$4\r\nhold"},
		{[]string{"SET", "hold", "2", "NX"}, "$-1"},
	}
	replies := make([]chan operation.Reply, len(tests))
	for index, test := range tests {
		compiled := compileOperation(t, test.words...)
		compiled.Claims, replies[index] = slotmap.DivideEvenly([]slotmap.PartitionID{0}), make(chan operation.Reply, 1)
		isolated.Submit(operation.Session{Number: uint64(index) + 2}, compiled, func(reply operation.Reply) { replies[index] <- reply })
	}
	waitForReply(t, isolated, ":1", "EXISTS", "marker") // Its barrier follows those of the reads above.
	monitor.isInformed.Store(true)
	for index, test := range tests {
		if reply := testutil.ReceiveValue(t, replies[index]); reply.Outcome == replica.OutcomeExecuted && string(reply.Data) != test.expected+"\r\n" {
			t.Fatalf("%v replies %q; expected %q", test.words, reply.Data, test.expected)
		}
	}
	for _, test := range tests {
		waitForReply(t, isolated, test.expected, test.words...)
	}
}
