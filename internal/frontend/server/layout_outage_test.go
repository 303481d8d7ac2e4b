package server

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
)

// When its master changes, node-redis's cluster client sends SSUBSCRIBE only once, which fails without a majority.
func TestMasterIsUnchangedWhileNoNodeOfSiteServes(t *testing.T) {
	const nodeCount = 2
	layout := newShardedLayout(transporttest.NewConfig(1, nodeCount))
	getMaster := func(self config.NodeID) config.NodeID {
		client := &connection{server: &Server{}}
		client.server.view.Store(layout.buildView(self))
		return client.listMasters()[0].node
	}
	expected := getMaster(0)
	layout.Unserved = []placement.PartitionID{0, 1}
	for self := range config.NodeID(nodeCount) {
		if master := getMaster(self); master != expected {
			t.Errorf("node %d shows node %d as the master; expected node %d, as before the outage", self, master, expected)
		}
	}
	layout.Unreachable = layout.Placement.GetPartitions(expected)
	if survivor := 1 - expected; getMaster(survivor) != survivor {
		t.Errorf("node %d shows the unreachable node %d as the master; expected itself", survivor, expected)
	}
}
