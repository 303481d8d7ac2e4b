package partition

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestPartOfReadIsRefusedUnlessItsKeysAreKnownToBeUnchanged(t *testing.T) {
	p := startReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))[0]
	waitForReply(t, p, "+OK", "SET", "a", "1")
	expectReply := func(kind command.Kind, watch command.WatchID, expected string) {
		t.Helper()
		part := compileOperation(t, "EXISTS", "a")
		part.Kind, part.Watch, part.Claims = kind, watch, slotmap.Table{{First: part.Slot, Last: part.Slot, Version: 1}}
		var reply router.Reply
		testutil.WaitUntil(t, "the replica serves", func() bool {
			replies := make(chan router.Reply, 1)
			p.Submit(router.Session{Number: 1}, part, func(reply router.Reply) { replies <- reply })
			reply = testutil.ReceiveValue(t, replies)
			return reply.Outcome == replica.OutcomeExecuted
		})
		if string(reply.Data) != expected {
			t.Errorf("watch %d: reply %q, expected %q", watch, reply.Data, expected)
		}
	}
	changed := string(router.ReplyChanged.Data)
	expectReply(command.KindStaleRead, 2, "+OK\r\n")
	expectReply(command.KindStaleRead, 3, "+OK\r\n")
	waitForReply(t, p, "+OK", "SET", "b", "1")
	expectReply(command.KindRead, 2, ":1\r\n")
	waitForReply(t, p, "+OK", "SET", "a", "2")
	expectReply(command.KindRead, 3, changed)
	expectReply(command.KindRead, 4, changed)

	expectReply(command.KindRead, command.UnwatchedPart, ":1\r\n")
	write := compileOperation(t, "SET", "c", "1")
	pieces := make([]command.Operation, 2)
	command.ConvertToPieces(pieces, &write, 1)
	payload, _ := command.AddTimeBounds(order.NewInstant(1), pieces[0].Payload)
	testutil.RequireNoError(t, p.callOnLoop(t.Context(), func() error {
		p.options.Machine.ExecutePiece(order.Position{Epoch: 1 << 30}, nil, payload, make([][]byte, 2), false)
		return nil
	}))
	expectReply(command.KindRead, command.UnwatchedPart, changed)
}

func TestSuccessorsOfARefusedPieceAreReturnedUntilItIsResent(t *testing.T) {
	p := newUnstartedPartition(t)
	piece := submission{operation: compileOperation(t, "DEL", "a")}
	piece.operation.Participation = &command.Participation{}
	p.interceptResult(&piece, func(replica.Result) {})(replica.Result{Outcome: replica.OutcomeReturned})
	piece.operation.ResendCount++
	var areReturned []bool
	for _, next := range []submission{
		{operation: compileOperation(t, "DEL", "b")}, {operation: compileOperation(t, "DEL", "a"), session: router.Session{Number: 1}},
		{operation: compileOperation(t, "DEL", "a", "b")}, {operation: compileOperation(t, "GET", "b")},
		piece, {operation: compileOperation(t, "DEL", "a")},
	} {
		areReturned = append(areReturned, p.followsRefusal(&next))
	}
	if expected := []bool{false, false, true, true, false, false}; !slices.Equal(areReturned, expected) {
		t.Errorf("followsRefusal returned %v, expected %v", areReturned, expected)
	}
}
