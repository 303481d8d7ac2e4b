package dataserver

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/pacing"
	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/partition/replicaset/replicasettest"
	"github.com/vurelia/onetrip/internal/platform/formats"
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
	stateMachine.OpenView(statemachine.ViewOptions{}, func(snapshot *statemachine.Snapshot, _ error) { snapshots <- snapshot })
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

// No sweep runs, so only the stream converts the counter's deadline.
func TestExportOmitsRefundOfCounterThatAnAcceptedStepHasEnded(t *testing.T) {
	const step = 2 * time.Hour
	stateMachine, _, err := statemachine.Open(t.TempDir(), statemachine.Options{})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, stateMachine.Close()) }()
	position := order.Position{Epoch: 1, Timestamp: order.Timestamp(time.Now().UnixNano())}
	beforeStep := order.Interval{Earliest: position.Timestamp, Latest: position.Timestamp, UnixOffset: -step}
	for _, line := range []string{
		fmt.Sprint("SET {s}ended 8 PXAT ", time.Now().Add(-step/2).UnixMilli()), fmt.Sprint("SET {s}live 8 PXAT ", time.Now().Add(step).UnixMilli()),
		"SET {s}hold held EX 1800", "ONEXPIRE {s}hold {s}ended 2", "ONEXPIRE {s}hold {s}live 2",
	} {
		operation, err := commandtest.CompileTransaction(nil, [][][]byte{commandtest.SplitArguments(line)}, command.Options{})
		testutil.RequireNoError(t, err)
		payload, _ := command.AddTimeBounds(formats.MaxCluster, beforeStep, operation.Payload)
		position.Timestamp++
		if reply, _ := stateMachine.Execute(position, operation.Keys, payload, true); string(reply) != "*1\r\n+OK\r\n" {
			t.Fatalf("%s replied %q; expected OK", line, reply)
		}
	}
	stateMachine.Checkpoint(position, nil)
	snapshots := make(chan *statemachine.Snapshot, 1)
	stateMachine.OpenView(statemachine.ViewOptions{}, func(snapshot *statemachine.Snapshot, _ error) { snapshots <- snapshot })
	snapshot := testutil.ReceiveValue(t, snapshots)
	defer snapshot.Close()

	var stream bytes.Buffer
	server := newIdleServer(t)
	server.Monitor = startMonitors(t)
	testutil.RequireNoError(t, server.streamRows(t.Context(), snapshot, admin.RowRead{SlotRange: everySlot, Speed: 1, IsKeysOnly: true}, &stream))
	var counters []string
	_, err = rowstream.Read(&stream, func(row rowformat.Row) error {
		var stored rowformat.Record
		decodeError := stored.DecodeRecord(row.Value)
		for _, refund := range stored.Refunds {
			counters = append(counters, string(refund.Counter))
		}
		return decodeError
	})
	if expected := []string{"{s}live"}; err != nil || !slices.Equal(counters, expected) {
		t.Errorf("the stream has refunds of %q and the error %v; expected those of %q", counters, err, expected)
	}
}

// startMonitors runs the monitors of three sites, and returns the last once its interval has a lower end.
func startMonitors(t *testing.T) (last *clock.Monitor) {
	network := transporttest.NewNetwork(t, 3, 1, 0)
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	for index, injector := range network.Injectors {
		self := config.NodeID(index)
		peers := placement.New(network.Cluster).GetPeers(self)
		links := transport.New(transport.Options{Cluster: network.Cluster, Self: self, Peers: peers, Injector: injector, Logger: slog.New(slog.DiscardHandler)})
		monitor := clock.NewMonitor(links, network.Cluster, self, peers, injector)
		goroutines.Go(func() { _ = links.Serve(network.Listeners[self]) })
		goroutines.Go(func() {
			monitor.Run(t.Context())
			_ = links.Close()
		})
		last = monitor
	}
	testutil.WaitUntil(t, "the interval has a lower end", func() bool { return last.ReadInterval().Earliest != 0 })
	return last
}

// newIdleServer returns the Server of a node that does not run, with a provisional membership.
func newIdleServer(t *testing.T) *Server {
	cluster := configtest.NewCluster(t)
	replicas := replicasettest.NewSet(t, cluster, membership.New(cluster, 0))
	return New(Dependencies{
		Replicas: replicas, Views: replicas.Views, Calls: replicas.Calls, Monitor: replicas.Monitor, Router: replicas.Router, ScanLimiter: pacing.NewScanLimiter(),
	})
}
