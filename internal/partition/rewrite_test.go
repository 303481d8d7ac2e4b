package partition

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/storage/wal"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestUnfoundedPartitionDoesNotRetainTheLog(t *testing.T) {
	const busyPartition, recordBytes, recordCount = 1, 1 << 20, 70
	cluster := transporttest.NewConfig(3, 1)
	cluster.StatusInterval = config.DefaultStatusInterval
	log, err := wal.Open("wal", wal.Options{FileSystem: vfs.NewMem()}, func(uint16, wal.Offset, []byte) error { return nil })
	testutil.RequireNoError(t, err)
	stateMachine, checkpoint, err := statemachine.Open("store", statemachine.Options{FileSystem: vfs.NewMem()})
	testutil.RequireNoError(t, err)
	var hasSent atomic.Bool
	driver, err := New(Options{
		Cluster: cluster, Machine: stateMachine, Log: log, Logger: slog.Default(), ProofFile: openProofFile(t),
		Monitor: clock.NewMonitor(transport.New(transport.Options{Cluster: cluster}), cluster, 0, nil, nil),
		Send:    func(knowledge.Site, []byte) { hasSent.Store(true) },
	}, checkpoint, nil)
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { driver.Run(ctx) })

	testutil.WaitUntil(t, "the first record is synced", hasSent.Load)
	record, isSynced := make([]byte, recordBytes), make(chan struct{}, 1)
	for range recordCount {
		offset := log.Append(busyPartition, record, func() { isSynced <- struct{}{} })
		<-isSynced
		log.Release(busyPartition, offset)
	}
	testutil.WaitUntil(t, "half of the log is reclaimed", func() bool { return log.GetSize() < recordCount*recordBytes/2 })

	cancel()
	running.Wait()
	testutil.RequireNoError(t, log.Close())
	testutil.RequireNoError(t, stateMachine.Close())
}
