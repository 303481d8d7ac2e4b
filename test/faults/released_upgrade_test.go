package faults

import (
	"context"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// recordedCommands give another reply if they run twice.
var recordedCommands = [][]any{
	{"INCR", "{recorded}counter"},
	{"RPUSH", "{recorded}list", "job"},
	{"XADD", "{recorded}stream", "*", "seat", 12},
	{"EVAL", "return {redis.call('INCR', KEYS[1]), redis.call('INCR', KEYS[2]), redis.call('TIME')}", 2, "a", "b"},
}

// runRecordedCommands returns the replies to recordedCommands, each with a token that is the same in every call.
func (c *testCluster) runRecordedCommands(client *redis.Client) (replies []string) {
	for index, arguments := range recordedCommands {
		c.waitUntil(fmt.Sprint("a reply to ", arguments), func(ctx context.Context) error {
			reply, err := executeTransaction(ctx, client, []any{"TOKEN", "{recorded}", index}, arguments)
			if err == nil {
				replies = append(replies, fmt.Sprint(reply))
			}
			return err
		})
	}
	return replies
}

// startTypedHistories writes and reads collections and streams, in one slot and across partitions. waitForTransactions
// returns after further ones, and stop compares all replies with those of Redis.
func (c *testCluster) startTypedHistories(t *testing.T, clients []*redis.Client) (waitForTransactions, stop func()) {
	reference := redis.NewClient(&redis.Options{Network: "unix", Addr: testutil.StartRedis(t).RemoteAddr().String()})
	t.Cleanup(func() { _ = reference.Close() })
	scriptedWrites := append(slices.Clone(collectionWrites), "EVAL return(redis.call('RPUSH',KEYS[1],unpack(ARGV))) 1 @l * member#")
	histories := []*collectionHistory{
		{tag: "{collections}", writeTemplates: scriptedWrites, readTemplates: collectionReads},
		{tag: "{streams}", writeTemplates: streamWrites, readTemplates: streamReads},
		{tag: "spread:", writeTemplates: []string{"INCRBY @a #", "HSET @h * member# #", "SADD @s member#", "LPUSH @l member#", "LTRIM @l 0 99"},
			readTemplates: []string{"GET @a", "HLEN @h", "SCARD @s", "LRANGE @l 0 -1"}},
	}
	var rounds []func(int) error
	counts := make([]atomic.Int64, len(histories))
	for index, history := range histories {
		random := mathrand.New(mathrand.NewPCG(uint64(index), 0))
		rounds = append(rounds, func(number int) error {
			defer counts[index].Add(1)
			return history.recordTransaction(t.Context(), clients, random, number%4 > 0)
		})
	}
	stopRounds := c.repeatUntilStopped(rounds...)
	waitForTransactions = func() {
		for index := range counts {
			expectedCount := counts[index].Load() + 20
			testutil.WaitUntil(t, "further transactions on "+histories[index].tag, func() bool { return counts[index].Load() >= expectedCount })
		}
	}
	return waitForTransactions, func() {
		stopRounds()
		for _, history := range histories {
			testutil.RequireNoError(t, history.recordTransaction(t.Context(), clients, mathrand.New(mathrand.NewPCG(0, 0)), false))
			testutil.RequireNoError(t, history.checkEvents(t.Context(), reference))
		}
	}
}

func TestRollingUpgradeFromReleasedBinary(t *testing.T) {
	releasedBinary, currentBinary, load := clustertest.BuildReleasedExecutable(t), clustertest.BuildExecutable(t), loadShortBookings(t, 0.001)
	acquireClusterSlot(t)
	load.Topology = clustertest.NewTopology(3, 10*time.Millisecond)
	load.Hot.SiteWeights = load.Topology.Weights
	c := startWorkloadCluster(t, load, localcluster.Options{NodesPerSite: 2, Executable: releasedBinary})
	// Each half has a minority of one partition's replicas, and a majority of the other's.
	firstHalf, secondHalf := []string{"site0/0", "site1/1", "site2/0"}, []string{"site0/1", "site1/0", "site2/1"}
	var clients []*redis.Client
	for _, target := range slices.Concat(firstHalf, secondHalf) {
		clients = append(clients, c.connectClient(target))
	}
	firstReplies := c.runRecordedCommands(clients[0])
	waitForTransactions, stop := c.startTypedHistories(t, clients)
	checkReplicas := func() {
		waitForTransactions()
		c.checkDigests(c.sites...)
		if replies := c.runRecordedCommands(clients[0]); !slices.Equal(replies, firstReplies) {
			t.Fatalf("the tokens have the replies %q, expected %q", replies, firstReplies)
		}
	}
	options := bench.Options{ShouldPreload: true, ShouldFollowReadiness: true}
	c.runBenchmark(options, time.Second, 25*time.Second, func() {
		for _, step := range []struct {
			binary  string
			targets []string
		}{{currentBinary, firstHalf}, {currentBinary, secondHalf}, {releasedBinary, firstHalf}, {currentBinary, firstHalf}} {
			c.replaceBinaries(step.binary, step.targets, 0)
			checkReplicas()
		}
	})
	c.runBenchmark(options, time.Second, 3*time.Second, func() {
		result, err := c.getAdmin("site1").FinalizeUpgrade(t.Context())
		if err != nil || result.PreviousVersion != formats.MinCluster || result.ClusterVersion != formats.MaxCluster {
			t.Fatalf("the finalization returned %+v and %v, expected cluster version %d after %d", result, err, formats.MaxCluster, formats.MinCluster)
		}
		checkReplicas()
	})
	// The logs now have proposals of both versions.
	c.ApplyFault("kill", c.sites...)
	c.ApplyFault("start", c.sites...)
	checkReplicas()
	stop()
}
