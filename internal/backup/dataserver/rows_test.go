package dataserver

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/pacing"
	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/partition/replicaset/replicasettest"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var everySlot = rowstream.SlotRange{LastSlot: slotmap.SlotCount - 1}

func TestChunkBehindFailingWritesSendsNoKeepAlive(t *testing.T) {
	server, pacer := newIdleServer(t), newWritePacer()
	server.writePacers.Store(server.findSlotOwner(0), pacer)
	pacer.recordAnswer(time.Time{}, time.Now(), true)
	testutil.RequireNoError(t, pacer.permit.Acquire(t.Context(), 1))

	var chunk, output bytes.Buffer
	writer := rowstream.NewWriter(&chunk, rowstream.Header{SlotRange: everySlot})
	row, err := rowformat.EncodeKey(rowformat.Key{Name: []byte("seat"), Value: []byte("sold")})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, writer.WriteRow(row))
	testutil.RequireNoError(t, writer.Close())
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond) // A keep-alive byte is due after 1 s.
	defer cancel()
	testutil.RequireNoError(t, server.answerChunk(ctx, admin.RowWrite{ID: "chunk", Mode: command.RowModeInsert, Speed: 1}, &chunk, &output))
	if response := output.String(); strings.HasPrefix(response, "\n") || !strings.Contains(response, context.DeadlineExceeded.Error()) {
		t.Errorf("the response is %q; expected a timeout with no keep-alive byte before it", response)
	}
}

func TestRowStreamIncludesOversizedTokenOfEarlierRelease(t *testing.T) {
	stateMachine, _, err := statemachine.Open(t.TempDir(), statemachine.Options{})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, stateMachine.Close()) }()
	var commands [][][]byte
	for _, line := range append([]string{"TOKEN {s} oversized", "SET {s} text"}, slices.Repeat([]string{"INCR {s}"}, 200_000)...) {
		commands = append(commands, bytes.Fields([]byte(line)))
	}
	operation, err := commandtest.CompileTransaction(nil, commands, command.Options{TokenRetention: time.Hour})
	testutil.RequireNoError(t, err)
	// A payload without time bounds executes by the rules of the first release.
	position := order.Position{Epoch: 1, Timestamp: order.Timestamp(time.Hour)}
	if reply, _ := stateMachine.Execute(position, operation.Keys, operation.Payload, true); len(reply) <= rowstream.MaxRowBytes {
		t.Fatalf("the reply is %.80q; expected more than %d bytes", reply, rowstream.MaxRowBytes)
	}
	stateMachine.Checkpoint(position, nil)
	snapshots := make(chan *statemachine.Snapshot, 1)
	stateMachine.TakeSnapshot(func(snapshot *statemachine.Snapshot) { snapshots <- snapshot })
	snapshot := testutil.ReceiveValue(t, snapshots)
	defer snapshot.Close()

	var stream bytes.Buffer
	testutil.RequireNoError(t, newIdleServer(t).streamRows(t.Context(), snapshot, admin.RowRead{SlotRange: everySlot, Speed: 1}, &stream))
	hasToken := false
	_, err = rowstream.Read(&stream, func(row rowformat.Row) error {
		hasToken = hasToken || bytes.HasSuffix(row.StorageKey, []byte("oversized"))
		return nil
	})
	if err != nil || !hasToken {
		t.Errorf("reading the stream returned %v, and hasToken is %t; expected no error and true", err, hasToken)
	}
}

// newIdleServer returns the Server of a node that does not run, with a provisional membership.
func newIdleServer(t *testing.T) *Server {
	cluster := configtest.NewCluster(t)
	replicas := replicasettest.NewSet(t, cluster, membership.New(cluster, 0))
	return New(Dependencies{
		Replicas: replicas, Views: replicas.Views, Calls: replicas.Calls, Monitor: replicas.Monitor, Router: replicas.Router, ScanLimiter: pacing.NewScanLimiter(),
	})
}
