package clients

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
)

func TestNodeRedisClusterKeepsShardChannelAfterOutage(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodesPerSite: 2})
	nodes := cluster.GetFile().Nodes
	output := runNodeScript(t, "shard_outage.js", "node-redis-cluster", nodes[0].ClientAddress,
		nodes[len(nodes)-1].ClientAddress, clustertest.BuildExecutable(t), cluster.GetDataDirectory())
	requireNoOutput(t, output)
}
