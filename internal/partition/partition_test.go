package partition

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/storage/wal"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRule3MessagesWaitForSync(t *testing.T) {
	cluster := transporttest.NewConfig(3, 1)
	cluster.StatusInterval = config.DefaultStatusInterval
	logDisk := disktest.New(1)
	log, err := wal.Open("wal", wal.Options{FileSystem: logDisk}, func(uint16, wal.Offset, []byte) error { return nil })
	testutil.RequireNoError(t, err)
	stateMachine, checkpoint, err := statemachine.Open("store", statemachine.Options{FileSystem: disktest.New(2)})
	testutil.RequireNoError(t, err)
	var sentCount, blockedSyncCount atomic.Int64
	isReleased := make(chan struct{})
	logDisk.SetHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			blockedSyncCount.Add(1)
			<-isReleased
		}
		return nil
	})
	driver, err := New(Options{
		Cluster: cluster, Machine: stateMachine, Log: log, Logger: slog.Default(),
		ProofFile: openProofFile(t),
		Monitor:   clock.NewMonitor(transport.New(transport.Options{Cluster: cluster}), cluster, 0, nil, nil),
		Send:      func(knowledge.Site, []byte) { sentCount.Add(1) },
	}, checkpoint, nil)
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { driver.Run(ctx) })

	testutil.WaitUntil(t, "a sync is blocked", func() bool { return blockedSyncCount.Load() > 0 })
	time.Sleep(3 * maintenanceInterval) // Several flushes would be due in this time.
	if count := sentCount.Load(); count != 0 {
		t.Errorf("%d messages were sent before the first sync; expected 0", count)
	}
	close(isReleased)
	testutil.WaitUntil(t, "a message is sent", func() bool { return sentCount.Load() > 0 })

	cancel()
	running.Wait()
	testutil.RequireNoError(t, log.Close())
	testutil.RequireNoError(t, stateMachine.Close())
}

func openProofFile(t testing.TB) *diskproof.File {
	t.Helper()
	file, err := new(diskproof.Memory).Open("store")
	testutil.RequireNoError(t, err)
	return file
}
