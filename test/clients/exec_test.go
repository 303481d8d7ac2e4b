package clients

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/examples/onetripexec"
	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startShardedCluster returns a node whose shard address shows two masters.
func startShardedCluster(t *testing.T) clusterfile.Node {
	return waitForShards(t, clustertest.Start(t, localcluster.Options{NodesPerSite: 2}))
}

// waitForShards returns the first node of cluster once its shard address shows two masters.
func waitForShards(t *testing.T, cluster *clustertest.Cluster) clusterfile.Node {
	seed := cluster.GetFile().Nodes[0]
	waitForTopology(t, newPlainClient(t, &redis.Options{Addr: seed.ShardAddress, DisableIdentity: true}), 2)
	return seed
}

func TestExecHelpers(t *testing.T) {
	address := startShardedCluster(t).ShardAddress
	runNodeClients(t, "exec.js", address)
	for _, library := range []string{"glide", "glide-cluster"} {
		t.Run(library, func(t *testing.T) { runNodeScript(t, "exec.js", library, address) })
	}
	runPythonClients(t, "exec", address)
	for name, client := range map[string]redis.Cmdable{
		"go-redis": newPlainClient(t, &redis.Options{Addr: address}), "go-redis-resp2": newPlainClient(t, &redis.Options{Addr: address, Protocol: 2}),
		"go-redis-cluster": newUnnamedClusterClient(t, address),
	} {
		t.Run(name, func(t *testing.T) { testGoExecHelper(t, client) })
	}
}

func testGoExecHelper(t *testing.T, client redis.Cmdable) {
	seat, stock := onetripexec.Key("{"+t.Name()+"}seat"), onetripexec.Key("{"+t.Name()+"}stock")
	buildHold := func(token string) []onetripexec.Command {
		return []onetripexec.Command{{"TOKEN", stock, token}, {"CHECK", seat, "ABSENT"}, {"DECRBY", stock, 1}, {"SET", seat, string(seat)}}
	}
	for _, step := range []struct {
		commands []onetripexec.Command
		expected string
	}{
		{buildHold("first"), "[OK OK -1 OK] <nil>"},
		{buildHold("first"), "[OK OK -1 OK] <nil>"},
		{buildHold("second"), "[] CHECKFAILED 1 " + string(seat)},
		{[]onetripexec.Command{{"RESOLVE", stock, "first", 5}}, "[[committed [OK OK -1 OK]]] <nil>"},
		{[]onetripexec.Command{{"MGET", stock, seat}}, "[[-1 " + string(seat) + "]] <nil>"},
		{[]onetripexec.Command{{"INCR", onetripexec.Key("{a}" + t.Name())}, {"DECR", onetripexec.Key("{b}" + t.Name())}}, "[1 -1] <nil>"},
	} {
		if actual := fmt.Sprintln(onetripexec.RunCommands(t.Context(), client, step.commands...)); actual != step.expected+"\n" {
			t.Fatalf("%v returned %s, expected %s", step.commands, actual, step.expected)
		}
	}
}

func TestIoredisRunsNoTransactionWithoutItsWatch(t *testing.T) {
	address := clustertest.Start(t, localcluster.Options{}).GetFile().Nodes[0].ClientAddress
	runNodeScript(t, "watch.js", "ioredis", address, "stock")
	testutil.RequireNoError(t, checkValue(t, newPlainClient(t, &redis.Options{Addr: address}), "stock", "0"))
}

func TestIoredisWritesNoKeyWithoutItsPrefix(t *testing.T) {
	address := clustertest.Start(t, localcluster.Options{}).GetFile().Nodes[0].ClientAddress
	runNodeScript(t, "prefix.js", "ioredis", address, "app:", "{show}seat")
	direct := newPlainClient(t, &redis.Options{Addr: address})
	testutil.RequireNoError(t, checkValue(t, direct, "app:{show}seat", "first"))
	expectResult(t, direct.Exists(t.Context(), "{show}seat"), "0")
}
