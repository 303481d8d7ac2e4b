package clients

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The first taggedKeyCount of storedKeyCount keys have the hash tag "tag".
const storedKeyCount, taggedKeyCount = 100, 25

var errWrongAnswer = errors.New("wrong answer")

type scanFunction func(ctx context.Context, client redis.UniversalClient, pattern string) ([]string, error)

func scanWithIterator(ctx context.Context, client redis.UniversalClient, pattern string) ([]string, error) {
	iterator := client.Scan(ctx, 0, pattern, 0).Iterator()
	keys := slices.Collect(iterator.Vals(ctx))
	return keys, iterator.Err()
}

// scanWithCursorLoop passes each cursor to a new command, which a cluster client may send to any master.
func scanWithCursorLoop(ctx context.Context, client redis.UniversalClient, pattern string) (keys []string, err error) {
	for cursor := uint64(0); ; {
		var page []string
		page, cursor, err = client.Scan(ctx, cursor, pattern, 0).Result()
		if keys = append(keys, page...); err != nil || cursor == 0 {
			return keys, err
		}
	}
}

func scanEachMaster(ctx context.Context, client redis.UniversalClient, pattern string) (keys []string, err error) {
	var mutex sync.Mutex
	err = client.(*redis.ClusterClient).ForEachMaster(ctx, func(ctx context.Context, master *redis.Client) error {
		masterKeys, err := scanWithIterator(ctx, master, pattern)
		mutex.Lock()
		defer mutex.Unlock()
		keys = append(keys, masterKeys...)
		return err
	})
	return keys, err
}

// checkKeyspace returns the errors of all its commands, and an errWrongAnswer for each wrong result.
func checkKeyspace(ctx context.Context, client redis.UniversalClient) error {
	size, failure := client.DBSize(ctx).Result()
	if failure == nil && size != storedKeyCount {
		failure = fmt.Errorf("%w: DBSIZE is %d, expected %d", errWrongAnswer, size, storedKeyCount)
	}
	methods := map[string]scanFunction{"Iterator": scanWithIterator, "a cursor loop": scanWithCursorLoop}
	if _, isCluster := client.(*redis.ClusterClient); isCluster {
		methods["ForEachMaster"] = scanEachMaster
	}
	for name, scanKeys := range methods {
		for pattern, expectedCount := range map[string]int{"*": storedKeyCount, "{tag}*": taggedKeyCount} {
			keys, err := scanKeys(ctx, client, pattern)
			slices.Sort(keys)
			if distinctCount := len(slices.Compact(keys)); err == nil && (len(keys) != expectedCount || distinctCount != expectedCount) {
				err = fmt.Errorf("%w: SCAN MATCH %s with %s returned %d keys, %d distinct; expected %d", errWrongAnswer, pattern, name, len(keys), distinctCount, expectedCount)
			}
			failure = errors.Join(failure, err)
		}
	}
	return failure
}

// waitForTopology returns the reply to CLUSTER SLOTS once it names nodeCount nodes.
func waitForTopology(t *testing.T, client *redis.Client, nodeCount int) (ranges []redis.ClusterSlot) {
	t.Helper()
	testutil.WaitUntil(t, fmt.Sprintf("CLUSTER SLOTS names %d nodes", nodeCount), func() bool {
		ranges = client.ClusterSlots(t.Context()).Val() //nolint:staticcheck // cluster clients still send it
		addresses := map[string]bool{}
		for _, slots := range ranges {
			for _, node := range slots.Nodes {
				addresses[node.Addr] = true
			}
		}
		return len(addresses) == nodeCount
	})
	return ranges
}

// newStaleClient returns a cluster client whose topology is always ranges.
func newStaleClient(t *testing.T, ranges []redis.ClusterSlot) *redis.ClusterClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) { return ranges, nil }})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// checkDuringChange repeats check with each client while applyChange runs, and once afterwards.
func checkDuringChange(t *testing.T, applyChange func(), check func(context.Context, redis.UniversalClient) error, clients ...redis.UniversalClient) {
	t.Helper()
	changeContext, finishChange := context.WithCancel(t.Context())
	defer finishChange()
	var readers errgroup.Group
	for _, client := range clients {
		readers.Go(func() (err error) {
			for isLast := false; !isLast && err == nil; err = check(t.Context(), client) {
				isLast = changeContext.Err() != nil
			}
			return err
		})
	}
	applyChange()
	finishChange()
	if err := readers.Wait(); err != nil {
		t.Error(err)
	}
}

func testKeyspace(t *testing.T, address string) {
	counts := []string{strconv.Itoa(storedKeyCount), strconv.Itoa(taggedKeyCount)}
	runNodeClients(t, "keyspace.js", address, counts...)
	runPythonClients(t, "keyspace", address, counts...)
	testutil.RequireNoError(t, checkKeyspace(t.Context(), newPlainClient(t, &redis.Options{Addr: address})))
	testutil.RequireNoError(t, checkKeyspace(t.Context(), newClusterClient(t, address)))
}

// newUnnamedClusterClient returns a client that sends no library name, and so keeps a shard address's topology.
func newUnnamedClusterClient(t *testing.T, address string) *redis.ClusterClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{address}, DisableIdentity: true})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func testShardAddress(t *testing.T, address string) {
	testutil.RequireNoError(t, checkKeyspace(t.Context(), newClusterClient(t, address)))
	client := newUnnamedClusterClient(t, address)
	expectResult(t, client.Get(t.Context(), "{tag}0"), "1")
	if err := checkKeyspace(t.Context(), client); err == nil || errors.Is(err, errWrongAnswer) || !strings.Contains(err.Error(), "client_address") {
		t.Errorf("DBSIZE and SCAN gave %v, expected only errors that name client_address", err)
	}
}

func TestEachKeyIsCountedOnce(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerSite: 3, BasePort: clustertest.ReservePorts(t, localcluster.GetPortCount(10))})
	seed := cluster.GetFile().Nodes[0]
	plain := newPlainClient(t, &redis.Options{Addr: seed.ClientAddress})
	for index := range storedKeyCount {
		key := strconv.Itoa(index)
		if index < taggedKeyCount {
			key = "{tag}" + key
		}
		expectResult(t, plain.Set(t.Context(), key, 1, 0), "OK")
	}
	testAddresses := func(t *testing.T) {
		testKeyspace(t, seed.ClientAddress)
		testShardAddress(t, seed.ShardAddress)
	}
	stale := newStaleClient(t, waitForTopology(t, plain, 3))
	t.Run("healthy", testAddresses)

	cluster.ApplyFault("kill", "site0/1")
	waitForTopology(t, plain, 2)
	t.Run("node down", testAddresses)
	degraded := newStaleClient(t, waitForTopology(t, plain, 2))
	reloading := newClusterClient(t, seed.ClientAddress)
	testutil.RequireNoError(t, checkKeyspace(t.Context(), reloading))
	cluster.ApplyFault("start", "site0/1")
	waitForTopology(t, plain, 3)

	checkDuringChange(t, func() { cluster.ApplyFault("add-node", "site0") }, checkKeyspace, stale, degraded, reloading)
	t.Run("node added", testAddresses)

	// A command to the removed node may fail. Each new client has new connections and the seed's latest topology.
	checkDuringChange(t, func() { cluster.ApplyFault("remove-node", "site0/1") }, func(ctx context.Context, client redis.UniversalClient) error {
		fresh := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{seed.ClientAddress}})
		if err := errors.Join(checkKeyspace(ctx, fresh), fresh.Close(), checkKeyspace(ctx, client)); errors.Is(err, errWrongAnswer) {
			return err
		}
		return nil
	}, stale, degraded)
	t.Run("node removed", testAddresses)
}

// Release 387382e showed the shard addresses at a client address, so a client that outlives the upgrade has that topology.
// A reload replaces it only for a library that names itself go-redis or ioredis.
func TestClusterClientFromBeforeTheUpgradeGetsErrorsForKeyspaceReads(t *testing.T) {
	seed := clustertest.Start(t, localcluster.Options{NodesPerSite: 2}).GetFile().Nodes[0]
	plain := newPlainClient(t, &redis.Options{Addr: seed.ClientAddress})
	testutil.WaitUntil(t, "SET succeeds", func() bool { return plain.Set(t.Context(), "seat", 1, 0).Err() == nil })
	client := newStaleClient(t, waitForTopology(t, newPlainClient(t, &redis.Options{Addr: seed.ShardAddress, DisableIdentity: true}), 2))
	_, scanErr := scanEachMaster(t.Context(), client, "*")
	for _, err := range []error{client.DBSize(t.Context()).Err(), scanErr} {
		if !strings.Contains(fmt.Sprint(err), "client_address") {
			t.Errorf("DBSIZE or SCAN gave %v, expected an error that names client_address", err)
		}
	}
	expectResult(t, newClusterClient(t, seed.ClientAddress).DBSize(t.Context()), "1")
}
