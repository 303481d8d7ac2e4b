package dataserver

import (
	"maps"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/view"
)

// passBarrier requires a confirmation from each node that has a relay (rule X26).
func TestUnreachableNodeWithAConnectedPeerHasBarrierRelays(t *testing.T) {
	server := &Server{Dependencies: Dependencies{Views: &view.Holder{}}}
	server.Views.Store(&view.View{Cluster: &config.Cluster{Nodes: []config.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}}})
	for _, testCase := range []struct {
		name           string
		connectedNodes map[config.NodeID][]string
		expected       relayTable
	}{
		{"every node answers", map[config.NodeID][]string{0: {"b", "c"}, 1: {"a", "c"}, 2: {"a", "b"}}, relayTable{}},
		{"no connected peer", map[config.NodeID][]string{0: {"b"}, 1: {"a"}}, relayTable{}},
		{"one connected peer", map[config.NodeID][]string{0: {"b"}, 1: {"a", "c"}}, relayTable{2: {1}}},
		{"two connected peers", map[config.NodeID][]string{0: {"b", "c"}, 1: {"a", "c"}}, relayTable{2: {0, 1}}},
	} {
		relays := server.listBarrierRelays([]config.NodeID{0, 1, 2}, testCase.connectedNodes)
		if !maps.EqualFunc(relays, testCase.expected, slices.Equal) {
			t.Errorf("%s: listBarrierRelays with connectedNodes %v returned %v, expected %v", testCase.name, testCase.connectedNodes, relays, testCase.expected)
		}
	}
}
