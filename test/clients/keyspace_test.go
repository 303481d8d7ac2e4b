package clients

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/localcluster"
	"github.com/vurelia/onetrip/internal/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testutil"
)

// The first taggedKeyCount of storedKeyCount keys have the hash tag "tag".
const storedKeyCount, taggedKeyCount = 100, 25

func checkKeyspace(ctx context.Context, client redis.UniversalClient) error {
	if size := client.DBSize(ctx); size.Val() != storedKeyCount {
		return fmt.Errorf("%v, expected %d", size, storedKeyCount)
	}
	for pattern, expectedCount := range map[string]int{"*": storedKeyCount, "{tag}*": taggedKeyCount} {
		var keys []string
		iterator := client.Scan(ctx, 0, pattern, 0).Iterator()
		for key := range iterator.Vals(ctx) {
			keys = append(keys, key)
		}
		if err := iterator.Err(); err != nil {
			return err
		}
		if slices.Sort(keys); len(keys) != expectedCount || len(slices.Compact(keys)) != expectedCount {
			return fmt.Errorf("SCAN MATCH %s returned %d keys, expected %d distinct ones", pattern, len(keys), expectedCount)
		}
	}
	return nil
}

// waitForSlotRanges returns the reply to CLUSTER SLOTS once it has rangeCount ranges.
func waitForSlotRanges(t *testing.T, client *redis.Client, rangeCount int) (ranges []redis.ClusterSlot) {
	t.Helper()
	testutil.WaitUntil(t, fmt.Sprintf("CLUSTER SLOTS has %d ranges", rangeCount), func() bool {
		ranges = client.ClusterSlots(t.Context()).Val() //nolint:staticcheck // cluster clients still send it
		return len(ranges) == rangeCount
	})
	return ranges
}

func testKeyspace(t *testing.T, address string) {
	testutil.RequireNoError(t, checkKeyspace(t.Context(), newPlainClient(t, &redis.Options{Addr: address})))
	testutil.RequireNoError(t, checkKeyspace(t.Context(), newClusterClient(t, address)))
	counts := []string{strconv.Itoa(storedKeyCount), strconv.Itoa(taggedKeyCount)}
	runNodeClients(t, "keyspace.js", address, counts...)
	runPythonClients(t, "keyspace", address, counts...)
}

func TestEachKeyIsCountedOnce(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerSite: 3, BasePort: clustertest.ReservePorts(t, localcluster.GetPortCount(10))})
	address := cluster.GetFile().Nodes[0].ClientAddress
	plain := newPlainClient(t, &redis.Options{Addr: address})
	for index := range storedKeyCount {
		key := strconv.Itoa(index)
		if index < taggedKeyCount {
			key = "{tag}" + key
		}
		expectResult(t, plain.Set(t.Context(), key, 1, 0), "OK")
	}
	initialRanges := waitForSlotRanges(t, plain, 3)
	stale := redis.NewClusterClient(&redis.ClusterOptions{ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) { return initialRanges, nil }})
	t.Cleanup(func() { _ = stale.Close() })
	t.Run("healthy", func(t *testing.T) { testKeyspace(t, address) })

	cluster.ApplyFault("kill", "site0/1")
	waitForSlotRanges(t, plain, 1)
	t.Run("node down", func(t *testing.T) { testKeyspace(t, address) })
	degraded := newClusterClient(t, address)
	testutil.RequireNoError(t, checkKeyspace(t.Context(), degraded))
	cluster.ApplyFault("start", "site0/1")
	waitForSlotRanges(t, plain, 3)

	changeContext, finishChange := context.WithCancel(t.Context())
	defer finishChange()
	var readers errgroup.Group
	for _, client := range []redis.UniversalClient{stale, degraded} {
		readers.Go(func() (err error) {
			for isLast := false; !isLast && err == nil; err = checkKeyspace(t.Context(), client) {
				isLast = changeContext.Err() != nil
			}
			return err
		})
	}
	cluster.ApplyFault("add-node", "site0")
	finishChange()
	testutil.RequireNoError(t, readers.Wait())
	t.Run("node added", func(t *testing.T) { testKeyspace(t, address) })
}
