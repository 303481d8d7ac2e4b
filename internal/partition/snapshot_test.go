package partition

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var fetchedPosition = order.Position{Epoch: 1, Timestamp: 100}

// newSnapshotReceiver returns a partition whose loop does not run, with a staged snapshot at fetchedPosition.
func newSnapshotReceiver(t *testing.T, fileSystem vfs.FS) (*Partition, *statemachine.Staged) {
	cluster := transporttest.NewConfig(3, 1)
	cluster.StatusInterval = config.DefaultStatusInterval
	stateMachine, checkpoint, err := statemachine.Open("store", statemachine.Options{FileSystem: fileSystem})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, stateMachine.Close()) })
	p, err := New(Options{
		Cluster: cluster, Machine: stateMachine, Logger: slog.Default(), ProofFile: openProofFile(t),
		Monitor: clock.NewMonitor(transport.New(transport.Options{Cluster: cluster}), cluster, 0, nil, nil),
	}, checkpoint, nil)
	testutil.RequireNoError(t, err)

	snapshots := make(chan *statemachine.Snapshot)
	stateMachine.Checkpoint(fetchedPosition, nil)
	stateMachine.OpenView(statemachine.ViewOptions{}, func(snapshot *statemachine.Snapshot, _ error) { snapshots <- snapshot })
	snapshot := <-snapshots
	defer snapshot.Close()
	var stream bytes.Buffer
	testutil.RequireNoError(t, snapshot.WriteThrottled(&stream, nil, func(int) {}))
	staged, err := stateMachine.ReceiveSnapshot(&stream, nil)
	testutil.RequireNoError(t, err)
	return p, staged
}

func TestSnapshotStagedAfterTheLoopEndedUnlocksTheStore(t *testing.T) {
	fileSystem := vfs.NewMem()
	p, staged := newSnapshotReceiver(t, fileSystem)
	p.options.FetchSnapshot = func(context.Context, knowledge.Site) (*statemachine.Staged, error) { return staged, nil }
	loopContext, endLoop := context.WithCancel(t.Context())
	p.startFetch(loopContext, 1)
	endLoop()
	testutil.RequireNoError(t, p.options.Machine.Close())
	testutil.WaitUntil(t, "the store is unlocked", func() bool {
		lock, err := diskfile.LockDirectory(fileSystem, "store")
		return err == nil && lock.Close() == nil
	})
}

func TestStagingErrorStopsTheNode(t *testing.T) {
	p, staged := newSnapshotReceiver(t, vfs.NewMem())
	staged.Discard()
	failures := make(chan error, 1)
	p.options.OnFailure = func(err error) { failures <- err }
	p.options.FetchSnapshot = func(context.Context, knowledge.Site) (*statemachine.Staged, error) {
		return nil, statemachine.ErrStaging
	}
	p.startFetch(t.Context(), 1)
	testutil.WaitUntil(t, "OnFailure is called", func() bool { return len(failures) > 0 })
	if err := <-failures; !errors.Is(err, statemachine.ErrStaging) {
		t.Errorf("the failure is %v, expected ErrStaging", err)
	}
}

func TestTransferIsCancelledOnceTheLogHasReachedItsStart(t *testing.T) {
	p, staged := newSnapshotReceiver(t, vfs.NewMem())
	defer staged.Discard()
	var fetchContext context.Context
	fetchContext, p.cancelFetch = context.WithCancel(t.Context())
	for _, stable := range []order.Position{{Epoch: 1, Timestamp: fetchedPosition.Timestamp - 1}, fetchedPosition} {
		p.status.Store(&replica.Status{Stable: stable})
		if p.fetchSnapshotIfNeeded(t.Context()); (fetchContext.Err() != nil) != (stable == fetchedPosition) {
			t.Errorf("at the stable position %v, the transfer from %v has the error %v", stable, fetchedPosition, fetchContext.Err())
		}
	}
}
