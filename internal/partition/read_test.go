package partition

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The DBSIZE names the slot of {b}, but not the higher one of {a}.
func TestLongKeyCountRunsOffTheLoop(t *testing.T) {
	const keysPerWrite, writeCount = 1000, 2
	p := startReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))[0]
	for number, tag := range strings.Split(strings.Repeat("ab", writeCount)+"a", "") {
		words := []string{"MSET"}
		for index := range keysPerWrite {
			words = append(words, fmt.Sprintf("{%s}%d:%d", tag, number, index), "v")
		}
		waitForReply(t, p, "+OK", words...)
	}
	table := slotmap.DivideEvenly([]slotmap.PartitionID{0, 1})
	parts, _, err := command.SplitRead(compileOperation(t, "DBSIZE"), table)
	testutil.RequireNoError(t, err)
	count := parts[0]
	count.Claims = table[:1]
	var reply operation.Reply
	testutil.WaitUntil(t, "DBSIZE is executed", func() bool {
		replies := make(chan operation.Reply, 1)
		p.Submit(operation.Session{Number: 1}, count, func(reply operation.Reply) { replies <- reply })
		reply = testutil.ReceiveValue(t, replies)
		return reply.Outcome == replica.OutcomeExecuted
	})
	if expected := fmt.Sprintf(":%d\r\n", keysPerWrite*writeCount); string(reply.Data) != expected {
		t.Errorf("the reply is %q; expected %q", reply.Data, expected)
	}
	testutil.RequireNoError(t, p.callOnLoop(t.Context(), func() error {
		if reply, _ := p.options.Machine.Read(p.interval, count.Payload); string(reply) != command.ReplyLongScan {
			return fmt.Errorf("the loop counted %q", reply)
		}
		return nil
	}))
}

// The machine gets a result far above the stable position, as it does from a proposal that overtakes one on another key.
func TestStaleReadOfSeveralKeysSeesTheStablePosition(t *testing.T) {
	p := startReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))[0]
	waitForReply(t, p, "+OK", "SET", "{s}a", "stable")
	write := compileOperation(t, "SET", "{s}b", "unstable")
	testutil.RequireNoError(t, p.callOnLoop(t.Context(), func() error {
		p.options.Machine.Execute(order.Position{Epoch: 1 << 30}, write.Keys, write.Payload, false)
		return nil
	}))
	waitForReply(t, p, "*1\r\n$8\r\nunstable", "STALEGET", "{s}b")
	for _, padding := range []string{"", strings.Repeat("k", minBackgroundReadBytes)} {
		waitForReply(t, p, "*3\r\n$6\r\nstable\r\n$-1\r\n$-1", "STALEGET", "{s}a", "{s}b", "{s}"+padding)
	}
}
