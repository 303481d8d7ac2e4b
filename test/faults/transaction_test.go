package faults

import (
	"context"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/accounts"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func newLedger(t testing.TB, client *redis.Client, prefix string, accountCount int) *accounts.Ledger {
	l, err := accounts.CreateLedger(t.Context(), client, prefix, accountCount)
	testutil.RequireNoError(t, err)
	return l
}

// startTransfers writes and reads a ledger under deep pipelines, and one whose reads often meet no write.
func (c *testCluster) startTransfers(writerNode, readerNode string) (stop func()) {
	ctx, writer, reader := c.t.Context(), c.connectClient(writerNode), c.connectClient(readerNode)
	busy, sparse := newLedger(c.t, writer, "busy:", 60), newLedger(c.t, writer, "sparse:", 12)
	return c.repeatUntilStopped(
		func(int) error { return busy.CheckTransferPipeline(ctx, writer, 60) },
		func(number int) error { return busy.CheckSum(ctx, reader, number) },
		func(int) error {
			time.Sleep(3 * pollInterval)
			return sparse.CheckTransferPipeline(ctx, writer, 1)
		},
		func(number int) error { return sparse.CheckSum(ctx, reader, number) })
}

func TestTransactionsKeepTheirOrderAndFailNoCommandWhileSlotsMove(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 3})
	stop := c.startTransfers("singapore/0", "tokyo/2")
	c.waitForSlotMigrations("mumbai/2", c.requestRebalancing("mumbai/2", 0, 1)/2)
	stop()
	c.checkDigests(c.sites...)
}

func TestTransactionsUseAnotherSiteWhileANodeIsDown(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 3})
	client := c.connectClient("singapore/0")
	c.ApplyFault("kill", "singapore/1")
	c.waitUntil("a write on all partitions", func(ctx context.Context) error { return client.MSet(ctx, "a", 1, "b", 1, "c", 1).Err() })
	stop := c.startTransfers("singapore/0", "singapore/2")
	time.Sleep(2 * time.Second)
	c.ApplyFault("start", "singapore/1")
	c.waitUntilReady("singapore/1")
	time.Sleep(time.Second)
	stop()
	c.checkDigests(c.sites...)
}
