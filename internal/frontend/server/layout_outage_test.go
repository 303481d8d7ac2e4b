package server

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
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
	knownissue.ExpectFailure(t, func() error {
		for self := range config.NodeID(nodeCount) {
			if master := getMaster(self); master != expected {
				return fmt.Errorf("node %d shows node %d as the master; expected node %d, as before the outage", self, master, expected)
			}
		}
		return nil
	})
}
