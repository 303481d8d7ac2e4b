package clients

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// redis-cli --stat takes a missing field for an empty database.
func TestInfoCountsKeys(t *testing.T) {
	nodes := clustertest.Start(t, localcluster.Options{NodesPerSite: 2}).GetFile().Nodes
	writer := newPlainClient(t, &redis.Options{Addr: nodes[0].ClientAddress})
	keys := []string{"a", "b", "c"} // Their slots, 15495, 3300 and 7365, are in both partitions.
	for _, key := range keys {
		testutil.WaitUntil(t, "SET succeeds", func() bool { return writer.Set(t.Context(), key, 1, time.Hour).Err() == nil })
	}
	expected := fmt.Sprintf("db0:keys=%d\r\n", len(keys))
	for _, node := range nodes {
		client := newPlainClient(t, &redis.Options{Addr: node.ClientAddress})
		testutil.WaitUntil(t, fmt.Sprintf("INFO at %s has %q", node.ClientAddress, expected), func() bool {
			return strings.Contains(client.Info(t.Context()).Val(), expected)
		})
	}
}

// A node counts the commands of its own clients, wherever they execute.
func TestInfoCountsCommands(t *testing.T) {
	nodes := clustertest.Start(t, localcluster.Options{NodesPerSite: 2}).GetFile().Nodes
	client := newPlainClient(t, &redis.Options{Addr: nodes[0].ClientAddress, PoolSize: 1, MaxRetries: -1})
	readCommandCount := func() int {
		count, err := strconv.Atoi(client.InfoMap(t.Context()).Item("Stats", "total_commands_processed"))
		testutil.RequireNoError(t, err)
		return count
	}
	initialCount := readCommandCount()
	client.Ping(t.Context())
	client.Get(t.Context(), "a") // The second node has this slot.
	if count := readCommandCount() - initialCount; count != 3 {
		t.Errorf("total_commands_processed rose by %d for INFO, PING and GET; expected 3", count)
	}
}
