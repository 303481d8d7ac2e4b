package clients

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The bug shows only if the library refreshes its topology before the outage ends.
func TestNodeRedisClusterKeepsShardChannelIfMasterStopsDuringOutage(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodesPerSite: 2})
	nodes := cluster.GetFile().Nodes
	output := runNodeScript(t, "shard_master_stop.js", "node-redis-cluster", nodes[0].ClientAddress, nodes[1].ClientAddress,
		nodes[len(nodes)-1].ClientAddress, clustertest.BuildExecutable(t), cluster.GetDataDirectory())
	requireNoOutput(t, output)
}
