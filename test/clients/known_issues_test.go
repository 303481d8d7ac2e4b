package clients

import (
	"context"
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkValue returns an error unless key has the expected value.
func checkValue(t *testing.T, client *redis.Client, key, expected string) error {
	t.Helper()
	var read *redis.StringCmd
	testutil.WaitUntil(t, "GET "+key+" succeeds", func() bool {
		read = client.Get(t.Context(), key)
		return read.Err() == nil
	})
	if read.Val() != expected {
		return fmt.Errorf("%s is %s, expected %s", key, read.Val(), expected)
	}
	return nil
}

func TestWriteWithoutTokenRunsOnceDespiteLostReply(t *testing.T) {
	address := clustertest.Start(t, localcluster.Options{}).GetFile().Nodes[0].ClientAddress
	direct := newPlainClient(t, &redis.Options{Addr: address})
	expectResult(t, direct.Set(t.Context(), "stock", 1000, 0), "OK")
	testutil.RequireNoError(t, newPlainClient(t, &redis.Options{Addr: startDroppingProxy(t, address)}).DecrBy(t.Context(), "stock", 2).Err())
	knownissue.ExpectFailure(t, func() error { return checkValue(t, direct, "stock", "998") })
}

func TestGuardCoversWriteOnAnotherConnection(t *testing.T) {
	nodes := clustertest.Start(t, localcluster.Options{NodesPerSite: 2}).GetFile().Nodes
	direct := newPlainClient(t, &redis.Options{Addr: nodes[0].ClientAddress})
	t.Run("WATCH before a reconnect of ioredis", func(t *testing.T) {
		runNodeScript(t, "watch.js", "ioredis", nodes[0].ClientAddress, "stock")
		knownissue.ExpectFailure(t, func() error { return checkValue(t, direct, "stock", "0") })
	})
	t.Run("CHECK outside MULTI in a cluster pipeline", func(t *testing.T) {
		const checkedKey, writtenKey = "a", "b" // slots 15495 and 3300
		client := redis.NewClusterClient(&redis.ClusterOptions{ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) {
			return []redis.ClusterSlot{
				{Start: 0, End: 8191, Nodes: []redis.ClusterNode{{Addr: nodes[0].ShardAddress}}},
				{Start: 8192, End: 16383, Nodes: []redis.ClusterNode{{Addr: nodes[1].ShardAddress}}},
			}, nil
		}})
		t.Cleanup(func() { _ = client.Close() })
		expectResult(t, direct.Set(t.Context(), writtenKey, "sold", 0), "OK")
		pipeline := client.Pipeline()
		check := pipeline.Do(t.Context(), "CHECK", checkedKey, "ABSENT")
		pipeline.Set(t.Context(), writtenKey, "held", 0)
		if _, err := pipeline.Exec(t.Context()); !redis.HasErrorPrefix(check.Err(), "CHECK without MULTI") {
			t.Fatalf("the pipeline gave error %v, expected the refusal of CHECK", err)
		}
		knownissue.ExpectFailure(t, func() error { return checkValue(t, direct, writtenKey, "sold") })
	})
}

func TestRedisPyTransactionLeavesDeadMasterWithDefaultSettings(t *testing.T) {
	knownissue.ExpectFailure(t, func() error { return checkRedisPyFailover(t, "TOKEN") })
}

func TestRedisPyAsyncioPipelineLeavesDeadMaster(t *testing.T) {
	knownissue.ExpectIntermittentFailure(t, func() error { return checkRedisPyFailover(t, "ASYNCIO") })
}

func TestCheckCoversKeyWithIoredisKeyPrefix(t *testing.T) {
	address := clustertest.Start(t, localcluster.Options{}).GetFile().Nodes[0].ClientAddress
	runNodeScript(t, "prefix.js", "ioredis", address, "app:", "{show}seat")
	direct := newPlainClient(t, &redis.Options{Addr: address})
	knownissue.ExpectFailure(t, func() error { return checkValue(t, direct, "app:{show}seat", "first") })
}
