package partition

import (
	"math"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// newPartChecker returns a function that submits "EXISTS a" to p as a watch or a part, and checks its reply.
func newPartChecker(t *testing.T, p *Partition) func(kind command.Kind, watch command.WatchID, expected string) {
	return func(kind command.Kind, watch command.WatchID, expected string) {
		t.Helper()
		part := compileOperation(t, "EXISTS", "a")
		part.Kind, part.Watch, part.Claims = kind, watch, slotmap.Table{{First: part.Slot, Last: part.Slot, Version: 1}}
		var reply operation.Reply
		testutil.WaitUntil(t, "the replica serves", func() bool {
			replies := make(chan operation.Reply, 1)
			p.Submit(operation.Session{Number: 1}, part, func(reply operation.Reply) { replies <- reply })
			reply = testutil.ReceiveValue(t, replies)
			return reply.Outcome == replica.OutcomeExecuted
		})
		if string(reply.Data) != expected {
			t.Errorf("watch %d: reply %q, expected %q", watch, reply.Data, expected)
		}
	}
}

// startWithRecord returns a replica in which stored is the record of the key "a".
func startWithRecord(t *testing.T, stored *rowformat.Record) *Partition {
	p := startReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))[0]
	// The sweep keeps the tombstone for command.TombstoneRetention, and here for good, since it omits a paused slot.
	pause := rowformat.NewSweepPauseRow(slotmap.GetSlot([]byte("a")), math.MaxInt64/2)
	record := rowformat.Row{
		StorageKey: rowformat.AppendRecordKey(nil, []byte("a"), order.HashKey([]byte("a"))),
		Value:      stored.AppendTo(nil),
	}
	write, err := command.CompileRows([]rowformat.Row{pause, record}, command.RowOptions{})
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, "the rows are stored", func() bool {
		replies := make(chan operation.Reply, 1)
		p.Submit(operation.Session{Number: 1}, write, func(reply operation.Reply) { replies <- reply })
		return testutil.ReceiveValue(t, replies).Outcome == replica.OutcomeExecuted
	})
	return p
}

func TestPartOfReadIsRefusedIfAKeyHasExpiredRecently(t *testing.T) {
	expectReply := newPartChecker(t, startWithRecord(t, &rowformat.Record{Tombstone: order.Milliseconds(time.Now().UnixMilli() - 1000)}))
	expectReply(command.KindStaleRead, 2, "+OK\r\n")
	expectReply(command.KindRead, 2, string(operation.ReplyChanged.Data))
}

func TestPartOfReadReportsItsExpiryBounds(t *testing.T) {
	now := order.Milliseconds(time.Now().UnixMilli())
	bounds := command.ExpiryBounds{LatestTombstone: now - 1000, EarliestDeadline: now + 3_600_000}
	stored := rowformat.Record{HasValue: true, Value: []byte("1"), Tombstone: bounds.LatestTombstone, Deadline: bounds.EarliestDeadline}
	expectReply, watch := newPartChecker(t, startWithRecord(t, &stored)), command.WatchWithExpiryBounds|2
	expectReply(command.KindStaleRead, watch, "+OK\r\n")
	expectReply(command.KindRead, watch, string(command.AddExpiryBounds([]byte(":1\r\n"), bounds)))
}

func TestPartOfReadIsRefusedUnlessItsKeysAreKnownToBeUnchanged(t *testing.T) {
	p := startReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))[0]
	waitForReply(t, p, "+OK", "SET", "a", "1")
	expectReply, changed := newPartChecker(t, p), string(operation.ReplyChanged.Data)
	expectReply(command.KindStaleRead, 2, "+OK\r\n")
	expectReply(command.KindStaleRead, 3, "+OK\r\n")
	waitForReply(t, p, "+OK", "SET", "b", "1")
	expectReply(command.KindRead, 2, ":1\r\n")
	waitForReply(t, p, "+OK", "SET", "a", "2")
	expectReply(command.KindRead, 3, changed)
	expectReply(command.KindRead, 4, changed)
	expectReply(command.KindRead, command.MinWatchID-1, changed)
}

func TestSuccessorsOfARefusedPieceAreReturnedUntilTheirFlowHasDrained(t *testing.T) {
	p := newUnstartedPartition(t)
	newSubmission := func(isPipelined bool, arguments ...string) *submission {
		operation := compileOperation(t, arguments...)
		operation.IsPipelined = isPipelined
		return &submission{operation: operation}
	}
	returnOperation := func(returned *submission) {
		p.interceptResult(returned, func(replica.Result) {})(replica.Result{Outcome: replica.OutcomeReturned})
	}
	expectReturned := func(expected bool, next *submission) {
		t.Helper()
		if p.clearKnownRefusals(next); p.followsRefusal(next) != expected {
			t.Errorf("followsRefusal returned %t, expected %t", !expected, expected)
		}
	}
	piece, ofOtherSession := newSubmission(false, "DEL", "a"), newSubmission(true, "DEL", "a")
	piece.operation.Participation, ofOtherSession.session.Number = &command.Participation{}, 1
	returnOperation(piece)
	expectReturned(false, newSubmission(true, "DEL", "b"))
	expectReturned(false, ofOtherSession)
	expectReturned(true, newSubmission(true, "DEL", "a", "b"))
	expectReturned(true, newSubmission(true, "GET", "b"))
	expectReturned(false, newSubmission(false, "DEL", "c"))
	expectReturned(false, newSubmission(true, "DEL", "a"))

	returnOperation(newSubmission(true, "DEL", "a"))
	expectReturned(true, newSubmission(true, "GET", "a"))
	expectReturned(false, piece)
}
