// Package collections_test runs the documented recipes and the blocking pops on a cluster of real processes.
package collections_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestCollectionsOnACluster(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{BasePort: clustertest.ReservePorts(t, localcluster.GetPortCount(6))})
	var clients []*redis.Client
	for _, node := range cluster.GetFile().Nodes {
		client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1, ReadTimeout: testutil.Timeout, PoolSize: 20})
		t.Cleanup(func() { _ = client.Close() })
		clients = append(clients, client)
	}
	page, err := os.ReadFile("../../docs/collection-recipes.md")
	testutil.RequireNoError(t, err)
	scripts := regexp.MustCompile("(?s)```lua\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	t.Run("best available seats", func(t *testing.T) { checkBestAvailable(t, clients, scripts[0][1]) })
	t.Run("waiting room", func(t *testing.T) { checkWaitingRoom(t, clients, scripts[1][1], scripts[2][1]) })
	t.Run("outbox", func(t *testing.T) { checkOutbox(t, clients) })
	t.Run("blocked pops follow moving slots", func(t *testing.T) { checkBlockedPops(t, clients, cluster) })
}

func isRefusal(err error) bool {
	return redis.HasErrorPrefix(err, "NOQUORUM") || redis.HasErrorPrefix(err, "OVERLOADED")
}

// runIdempotent repeats a command after each availability error, and returns its reply or another error as text.
func runIdempotent(t *testing.T, client *redis.Client, arguments ...any) string {
	for {
		if reply, err := client.Do(t.Context(), arguments...).Result(); err == nil {
			return fmt.Sprint(reply)
		} else if !isRefusal(err) && !redis.HasErrorPrefix(err, "UNKNOWN") {
			return err.Error()
		}
	}
}

func expectReply(t *testing.T, client *redis.Client, expected string, arguments ...any) {
	t.Helper()
	if actual := runIdempotent(t, client, arguments...); actual != expected {
		t.Fatalf("%.30v: reply %q, expected %q", arguments, actual, expected)
	}
}

func checkBestAvailable(t *testing.T, clients []*redis.Client, script string) {
	const buyerCount = 30
	buildHold := func(token string, count, seconds int) []any {
		return []any{"EVAL", script, 3, "{s7}:free", "{s7}:deadlines", "{s7}:holds", token, count, seconds}
	}
	addition := []any{"ONCE", "seats", "ZADD", "{s7}:free"}
	for seat := range 2*buyerCount + 1 {
		addition = append(addition, seat, seat)
	}
	expectReply(t, clients[0], "61", addition...)
	expectReply(t, clients[0], "[0 1 2]", buildHold("expired", 3, -600)...)
	expectReply(t, clients[1], "[0 1 2]", buildHold("expired", 3, -600)...)

	var buyers sync.WaitGroup
	actual, expected := make([]string, buyerCount), make([]string, buyerCount)
	for index := range buyerCount {
		expected[index] = fmt.Sprint([]int{2 * index, 2*index + 1})
		buyers.Go(func() {
			actual[index] = runIdempotent(t, clients[index%len(clients)], buildHold(fmt.Sprint("hold", index), 2, 3600)...)
		})
	}
	buyers.Wait()
	slices.Sort(actual)
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		t.Fatalf("the holds are %v, expected %v", actual, expected)
	}
	expectReply(t, clients[2], "[]", buildHold("late", 2, 3600)...)
	expectReply(t, clients[2], "1", "ONCE", rand.Text(), "ZREM", "{s7}:deadlines", "hold0")
	expectReply(t, clients[2], "0", "ONCE", rand.Text(), "ZREM", "{s7}:deadlines", "expired")
}

func checkWaitingRoom(t *testing.T, clients []*redis.Client, joinScript, admitScript string) {
	for index, rank := range []int{0, 1, 2, 3, 1} {
		expectReply(t, clients[index%len(clients)], fmt.Sprint(rank),
			"EVAL", joinScript, 4, "{s7}:queue", "{s7}:last_seen", "{s7}:sequence", "{s7}:admitted", fmt.Sprint("visitor", rank))
	}
	expectReply(t, clients[0], "0", "ZADD", "{s7}:last_seen", 1, "visitor1")
	for _, client := range clients {
		expectReply(t, client, "[visitor0 visitor2]", "EVAL", admitScript, 3, "{s7}:queue", "{s7}:last_seen", "{s7}:admitted", "admission", 3, 3600)
		expectReply(t, client, "0", "ZRANK", "{s7}:queue", "visitor3")
	}
	for visitor, expected := range map[string]string{"visitor0": "-1", "visitor1": "1"} {
		expectReply(t, clients[0], expected, "EVAL", joinScript, 4, "{s7}:queue", "{s7}:last_seen", "{s7}:sequence", "{s7}:admitted", visitor)
	}
	expectReply(t, clients[0], "[visitor3 visitor1]", "EVAL", admitScript, 3, "{s7}:queue", "{s7}:last_seen", "{s7}:admitted", "second", 10, 3600)
}

// checkBlockedPops doubles the nodes and partitions while clients are blocked, so that many keys leave their clients' nodes.
func checkBlockedPops(t *testing.T, clients []*redis.Client, cluster *clustertest.Cluster) {
	const keyCount = 12
	results := make(chan error, keyCount)
	for index := range keyCount {
		go func() { results <- moveJob(t, clients[0], index) }()
	}
	waitForBlockedClients(t, clients[0], keyCount)
	cluster.ApplyFault("resize", "2")
	for index := range keyCount {
		expectReply(t, clients[1], "1", "ONCE", rand.Text(), "RPUSH", fmt.Sprintf("{%d}:ready", index), "job")
		testutil.RequireNoError(t, testutil.ReceiveValue(t, results))
		expectReply(t, clients[2], "[job]", "LRANGE", fmt.Sprintf("{%d}:active", index), 0, -1)
	}
}

// moveJob blocks until it has moved the job of the queue with this index.
func moveJob(t *testing.T, client *redis.Client, index int) error {
	for {
		activeKey := fmt.Sprintf("{%d}:active", index)
		err := client.BLMove(t.Context(), fmt.Sprintf("{%d}:ready", index), activeKey, "LEFT", "RIGHT", 0).Err()
		if isUnknown := redis.HasErrorPrefix(err, "UNKNOWN"); isUnknown && runIdempotent(t, client, "LLEN", activeKey) == "1" {
			return nil
		} else if !isUnknown && !isRefusal(err) {
			return err
		}
	}
}
