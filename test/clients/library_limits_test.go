package clients

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// These tests show the behavior that docs/clients.md lists under "Limits of the libraries".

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

func TestResentWriteWithoutTokenRunsTwice(t *testing.T) {
	address := clustertest.Start(t, localcluster.Options{}).GetFile().Nodes[0].ClientAddress
	direct := newPlainClient(t, &redis.Options{Addr: address})
	expectResult(t, direct.Set(t.Context(), "stock", 1000, 0), "OK")
	testutil.RequireNoError(t, newPlainClient(t, &redis.Options{Addr: startDroppingProxy(t, address)}).DecrBy(t.Context(), "stock", 2).Err())
	testutil.RequireNoError(t, checkValue(t, direct, "stock", "996"))
}

func TestGuardDoesNotCoverWriteOnAnotherConnection(t *testing.T) {
	nodes := clustertest.Start(t, localcluster.Options{NodesPerSite: 2}).GetFile().Nodes
	direct := newPlainClient(t, &redis.Options{Addr: nodes[0].ClientAddress})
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
		testutil.RequireNoError(t, checkValue(t, direct, writtenKey, "held"))
	})
}

func TestRedisPyTransactionKeepsDeadMasterWithDefaultSettings(t *testing.T) {
	if err := checkRedisPyFailover(t, "TOKEN"); !strings.Contains(fmt.Sprint(err), "Connection refused") {
		t.Errorf("the failover gave %v, expected only connections to the dead node", err)
	}
}

// The error depends on which node the client asks for the topology.
func TestRedisPyAsyncioPipelineCommitsOrRaisesIndexErrorWithDeadMaster(t *testing.T) {
	if err := checkRedisPyFailover(t, "ASYNCIO"); err != nil && !strings.Contains(err.Error(), "IndexError") {
		t.Errorf("the failover gave %v, expected a commit or an IndexError", err)
	}
}
