package partition

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/storage/wal"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startReplicas runs and bootstraps a partition that owns every slot, with one replica for each of storeDisks.
func startReplicas(t *testing.T, storeDisks ...*disktest.Disk) []*Partition {
	return runReplicas(t, newReplicas(t, storeDisks...))
}

func newReplicas(t *testing.T, storeDisks ...*disktest.Disk) []*Partition {
	network, logger := transporttest.NewNetwork(t, len(storeDisks), 1, 2*time.Millisecond), slog.New(slog.DiscardHandler)
	network.Cluster.Scheme, network.Cluster.StaleReadLimit = "advance-close", time.Second
	replicas := make([]*Partition, len(storeDisks))
	for index, disk := range storeDisks {
		self, site := config.NodeID(index), knowledge.Site(index)
		network.Cluster.Sites[index].Weight = 1
		peers := placement.New(network.Cluster).GetPeers(self)
		probes := transport.New(transport.Options{Cluster: network.Cluster, Self: self, Peers: peers, Injector: network.Injectors[index], Logger: logger})
		log, err := wal.Open("wal", wal.Options{FileSystem: disktest.New(1)}, func(uint16, wal.Offset, []byte) error { return nil })
		testutil.RequireNoError(t, err)
		stateMachine, checkpoint, err := statemachine.Open("store", statemachine.Options{FileSystem: disk})
		testutil.RequireNoError(t, err)
		replicas[index], err = New(Options{
			Site: site, Cluster: network.Cluster, Machine: stateMachine, Log: log, ProofFile: openProofFile(t), Logger: logger,
			Monitor: &freezableMonitor{Monitor: clock.NewMonitor(probes, network.Cluster, self, peers, nil)}, Metrics: NewMetrics(prometheus.NewRegistry()),
			Send: func(to knowledge.Site, message []byte) {
				replicas[to].Receive(site, bytes.Clone(message))
			},
		}, checkpoint, nil)
		testutil.RequireNoError(t, err)
		go func() { _ = probes.Serve(network.Listeners[index]) }()
		t.Cleanup(func() { testutil.RequireNoError(t, errors.Join(probes.Close(), log.Close(), stateMachine.Close())) })
	}
	return replicas
}

func runReplicas(t *testing.T, replicas []*Partition) []*Partition {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, p := range replicas {
		for _, run := range []func(context.Context){p.Run, p.options.Monitor.(interface{ Run(ctx context.Context) }).Run} {
			running.Go(func() { run(t.Context()) })
		}
	}
	bootstrap := Bootstrap{Table: slotmap.DivideEvenly([]slotmap.PartitionID{0})}
	for _, p := range replicas {
		bootstrap.BootstrapMembers = append(bootstrap.BootstrapMembers, p.GetStatus().Member.Incarnation)
	}
	var err error
	testutil.WaitUntil(t, "the partition is founded", func() bool {
		err = replicas[0].Bootstrap(t.Context(), bootstrap)
		return !errors.Is(err, replica.ErrNotReady)
	})
	testutil.RequireNoError(t, err)
	return replicas
}

// waitForReply repeats an idempotent command until it has the expected reply.
func waitForReply(t *testing.T, p *Partition, expected string, words ...string) {
	t.Helper()
	testutil.WaitUntil(t, strings.Join(words, " ")+" replies "+expected, func() bool {
		compiled, replies := compileOperation(t, words...), make(chan string, 1)
		compiled.Claims = slotmap.DivideEvenly([]slotmap.PartitionID{0})
		p.Submit(operation.Session{Number: 1}, compiled, func(reply operation.Reply) { replies <- string(reply.Data) })
		return testutil.ReceiveValue(t, replies) == expected+"\r\n"
	})
}

func TestCoordinatorWithBlockedSweepIsReplaced(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := disktest.New(1)
	replicas := startReplicas(t, disk, disktest.New(2), disktest.New(3))
	// Once the expiry index is flushed, the sweep reads it from a table. That read never returns.
	var isBlocked atomic.Bool
	disk.FailReads(func(operation errorfs.Op) bool {
		if strings.Contains(operation.Path, sortedrun.FilePrefix) && bytes.Contains(debug.Stack(), []byte("runSweeper")) {
			isBlocked.Store(true)
			<-t.Context().Done()
		}
		return false
	})
	waitForReply(t, replicas[1], "+OK", "SET", "{s}hold", "1", "EX", "3600")
	waitForReply(t, replicas[1], "+OK", "ONEXPIRE", "{s}hold", "{s}stock", "1")
	testutil.WaitUntil(t, "the first coordinator's sweep is blocked", isBlocked.Load)
	waitForReply(t, replicas[1], ":1", "PEXPIRE", "{s}hold", "100")
	waitForReply(t, replicas[1], "$1\r\n1", "GET", "{s}stock")
	if latest := replicas[1].GetStatus().Configuration; !latest.Scheme.Live.Has(0) {
		t.Errorf("site 0 is not live in epoch %d; expected only its role to move", latest.Epoch)
	}
}
