package clients

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// pauseSecondNode returns once the first node is shown as the substitute for the second, which owns the key a.
func pauseSecondNode(t *testing.T, cluster *clustertest.Cluster) {
	cluster.ApplyFault("pause", "site0/1")
	waitForTopology(t, newPlainClient(t, &redis.Options{Addr: cluster.GetFile().Nodes[0].ShardAddress, DisableIdentity: true}), 1)
}

func TestMisroutedOnceIsRefusedWhileItsOwnerStalls(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerSite: 2})
	seed := waitForShards(t, cluster)
	client, plain := newMisroutingClient(t, seed.ShardAddress), newPlainClient(t, &redis.Options{Addr: seed.ClientAddress})
	requireMisroutedWriteIsRefused(t, client, plain, 0)
	pauseSecondNode(t, cluster)
	pipeline := client.Pipeline() // A single command would use another pool of connections.
	pipeline.Do(t.Context(), "ONCE", "{b}token", "SET", "a", "sold")
	if _, err := pipeline.Exec(t.Context()); !redis.HasErrorPrefix(err, "ONCE was not run") {
		t.Errorf("the substitute replied with error %v, expected a refusal", err)
	}
}

func TestClientThatRoutesByKeyKeepsItsSubstituteAfterAnOutage(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerSite: 2})
	client := newUnnamedClusterClient(t, waitForShards(t, cluster).ShardAddress)
	writeCount := 0
	sendWrite := func() {
		writeCount++
		write := redis.NewCmd(t.Context(), "ONCE", writeCount, "INCR", "a")
		write.SetFirstKeyPos(3)
		testutil.WaitUntil(t, "ONCE succeeds or gets ERR", func() bool {
			err := client.Process(t.Context(), write)
			return err == nil || redis.HasErrorPrefix(err, "ONCE was not run")
		})
		expectResult(t, write, fmt.Sprint(writeCount))
	}
	pauseTime := time.Now()
	pauseSecondNode(t, cluster)
	sendWrite() // loads the topology
	cluster.ApplyFault("resume", "site0/1")
	waitForShards(t, cluster)
	for endTime := time.Now().Add(2 * time.Since(pauseTime)); time.Now().Before(endTime); {
		sendWrite()
	}
}
