package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/accesscontrol"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// resignationDetector is the log of a node. It stores site in resignedSite if the node's watchdog of jobName is the
// first that asks for another coordinator of partition 0.
type resignationDetector struct {
	jobName      string
	site         knowledge.Site
	resignedSite *atomic.Pointer[knowledge.Site]
}

func (d resignationDetector) Write(record []byte) (int, error) {
	if bytes.Contains(record, []byte(`asking for another coordinator" partition=0 job=`+d.jobName)) {
		d.resignedSite.CompareAndSwap(nil, &d.site)
	}
	return len(record), nil
}

// observedNode is a node, and the site that a resignationDetector of its cluster has stored.
type observedNode struct {
	*node
	resignedSite *atomic.Pointer[knowledge.Site]
}

// startNodes runs and bootstraps three sites with two partitions, and returns the second site's node.
// faultyHandler serves faultyMethod at every node until the watchdog of jobName has made a site resign, and another
// coordinates partition 0. So a change of the coordinator after a stall of the test's process does not end the fault.
func startNodes(t *testing.T, jobName string, faultyMethod rpc.Method, faultyHandler rpc.Handler) observedNode {
	network := transporttest.NewNetwork(t, 3, 1, 2*time.Millisecond)
	cluster := network.Cluster
	cluster.Scheme, cluster.PartitionCount, cluster.CacheBytes, cluster.StaleReadLimit = "advance-close", 2, 8<<20, time.Second
	nodes := make([]*node, len(cluster.Nodes))
	listeners := make([][2]net.Listener, len(nodes))
	for index := range nodes {
		own := &cluster.Nodes[index]
		own.Name, own.DataDirectory, cluster.Sites[index].Weight = own.Site, t.TempDir(), 1
		for kind, address := range []*string{&own.ClientAddress, &own.AdminAddress} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			testutil.RequireNoError(t, err)
			listeners[index][kind], *address = listener, listener.Addr().String()
		}
	}
	var resignedSite atomic.Pointer[knowledge.Site]
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for index := range nodes {
		logger := slog.New(slog.NewTextHandler(resignationDetector{jobName, knowledge.Site(index), &resignedSite}, nil))
		n, err := openNode(Host{}, cluster, config.NodeID(index), accesscontrol.Credentials{}, logger)
		testutil.RequireNoError(t, err)
		handler := n.calls.Handlers[faultyMethod]
		n.calls.Handlers[faultyMethod] = func(ctx context.Context, arguments json.RawMessage, stream io.ReadWriter) error {
			if site := resignedSite.Load(); site == nil || n.views.GetPartitions()[0].GetStatus().Configuration.Coordinator == *site {
				return faultyHandler(ctx, arguments, stream)
			}
			return handler(ctx, arguments, stream)
		}
		nodes[index] = n
		running.Go(func() {
			if err := n.serveListeners(t.Context(), network.Listeners[index], listeners[index][0], startAdminServer(listeners[index][1], n.access, n.logger)); err != nil {
				t.Error(err)
			}
		})
	}
	observed := observedNode{nodes[1], &resignedSite}
	observed.waitUntil(t, "the cluster is founded", func() bool {
		err := nodes[0].Initialize(t.Context())
		return err == nil || errors.Is(err, admin.ErrInitialized)
	})
	return observed
}

// waitUntil is testutil.WaitUntil with a timeout of a minute, which is above those of the watchdogs. A change of the
// coordinator restarts the watchdogs, so the timeout is 2 minutes after any change but the one that follows the resignation.
func (n observedNode) waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	startTime, timeout := time.Now(), time.Minute
	var coordinator knowledge.Site
	for changeCount := 0; !isSatisfied(); time.Sleep(100 * time.Millisecond) {
		if local := n.views.GetPartitions()[0]; local != nil {
			if latest := local.GetStatus().Configuration; latest != nil && latest.Coordinator != coordinator {
				coordinator = latest.Coordinator
				if changeCount++; changeCount > 1 || n.resignedSite.Load() == nil {
					timeout = 2 * time.Minute
				}
			}
		}
		if time.Since(startTime) > timeout {
			t.Fatalf("timeout after %v waiting until %s", timeout, description)
		}
	}
}

func TestJobFinishesAtNextCoordinator(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Setenv(diskproof.DirectoryVariable, t.TempDir())
	t.Run("blocked handover", func(t *testing.T) {
		t.Parallel()
		// As in a disk read that never returns, the handler ignores its context. A node's call to itself has no timeout.
		n := startNodes(t, "handover", "clear-slots", func(context.Context, json.RawMessage, io.ReadWriter) error {
			<-t.Context().Done()
			return nil
		})
		var departingCount int
		n.waitUntil(t, "slots are departing", func() bool {
			_, _ = n.rebalancer.AdvanceRebalancing(t.Context(), n.views.GetMembership(), []placement.PartitionID{1}) // It is repeated until it has taken effect.
			owners, _ := n.slotOwners.GetSlotOwners(t.Context())
			departingCount = owners.CountDepartingSlots()
			return departingCount > 0
		})
		n.waitUntil(t, "a batch is handed over", func() bool {
			owners, err := n.slotOwners.GetSlotOwners(t.Context())
			return err == nil && owners.CountDepartingSlots() < departingCount
		})
	})
	t.Run("failing comparison", func(t *testing.T) {
		t.Parallel()
		n := startNodes(t, "comparison", "compute-digest", func(context.Context, json.RawMessage, io.ReadWriter) error { return io.ErrClosedPipe })
		n.waitUntil(t, "partition 0 is compared", func() bool { return !n.comparator.GetComparisonStatus(0).LastComparisonTime.IsZero() })
	})
}
