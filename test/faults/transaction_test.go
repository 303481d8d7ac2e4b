package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const transferScript = "return {redis.call('DECRBY', KEYS[1], ARGV[1]), redis.call('INCRBY', KEYS[2], ARGV[1])}"

// ledger has accounts in many slots, whose balances sum to zero. One connection writes them, so each reply is predictable.
type ledger struct {
	accounts []string
	balances []int
	random   *rand.Rand
}

func newLedger(t testing.TB, client *redis.Client, prefix string, accountCount int) *ledger {
	l := &ledger{accounts: listKeys(prefix, accountCount), balances: make([]int, accountCount), random: rand.New(rand.NewPCG(1, uint64(accountCount)))}
	var pairs []any
	for _, account := range l.accounts {
		pairs = append(pairs, account, 0)
	}
	testutil.RequireNoError(t, client.MSet(t.Context(), pairs...).Err())
	return l
}

// checkTransferPipeline sends transfers, reads and one-slot writes in one pipeline, and checks that each ran in its order.
func (l *ledger) checkTransferPipeline(ctx context.Context, client *redis.Client, commandCount int) error {
	pipeline, expected := client.Pipeline(), make([]any, commandCount)
	for index := range expected {
		order, amount := l.random.Perm(len(l.accounts)), 1+l.random.IntN(9)
		from, to, kind := order[0], order[1], l.random.IntN(6)
		if kind < 3 {
			l.balances[from], l.balances[to] = l.balances[from]-amount, l.balances[to]+amount
		}
		switch expected[index] = []int{l.balances[from], l.balances[to]}; kind {
		case 0, 1:
			pipeline.Do(ctx, "FCALL", "onetrip_exec", 2, l.accounts[from], l.accounts[to], 3, "DECRBY", 1, amount, 3, "INCRBY", 2, amount)
		case 2:
			pipeline.Do(ctx, "EVAL", transferScript, 2, l.accounts[from], l.accounts[to], amount)
		case 3:
			pipeline.Do(ctx, "MGET", l.accounts[from], l.accounts[to])
		case 4:
			pipeline.Do(ctx, "GET", l.accounts[from])
			expected[index] = l.balances[from]
		default:
			pipeline.Do(ctx, "INCRBY", l.accounts[from], 0)
			expected[index] = l.balances[from]
		}
	}
	replies, _ := pipeline.Exec(ctx) // Each reply has its error.
	for index, reply := range replies {
		if fmt.Sprint(reply.(*redis.Cmd).Val()) != fmt.Sprint(expected[index]) {
			return fmt.Errorf("pipelined command %d: %v; expected %v", index, reply, expected[index])
		}
	}
	return nil
}

// checkSum reads all accounts with MGET, with an MGET that a GET follows, and with a transaction.
func (l *ledger) checkSum(ctx context.Context, client *redis.Client, number int) error {
	pipeline := client.Pipeline()
	if number%3 == 0 {
		pipeline = client.TxPipeline()
	}
	balances := pipeline.MGet(ctx, l.accounts...)
	if number%3 == 1 {
		pipeline.Get(ctx, l.accounts[0])
	}
	_, err := pipeline.Exec(ctx)
	sum := 0
	for _, balance := range balances.Val() {
		value, _ := strconv.Atoi(fmt.Sprint(balance))
		sum += value
	}
	if err == nil && sum != 0 {
		return fmt.Errorf("%v shows half of a transfer", balances)
	}
	return err
}

// startTransfers writes and reads a ledger under deep pipelines, and one whose reads often meet no write.
func (c *testCluster) startTransfers(writerNode, readerNode string) (stop func()) {
	ctx, writer, reader := c.t.Context(), c.connectClient(writerNode), c.connectClient(readerNode)
	busy, sparse := newLedger(c.t, writer, "busy:", 60), newLedger(c.t, writer, "sparse:", 12)
	return c.repeatUntilStopped(
		func(int) error { return busy.checkTransferPipeline(ctx, writer, 60) },
		func(number int) error { return busy.checkSum(ctx, reader, number) },
		func(int) error {
			time.Sleep(3 * pollInterval)
			return sparse.checkTransferPipeline(ctx, writer, 1)
		},
		func(number int) error { return sparse.checkSum(ctx, reader, number) })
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
