package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestAddedPeerConnectsAndRemovedOneStaysForRepliesOnly(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	network := transporttest.NewNetwork(t, 2, 1, 0)
	first, second := newTestNode(network, 0), newTestNode(network, 1)
	second.Reconfigure(network.Cluster, nil)
	first.startServing(t, network.Listeners[0])
	second.startServing(t, network.Listeners[1])
	if _, err := first.dialNode(t.Context(), 1, false); err == nil {
		t.Fatal("a node that is not a peer was accepted")
	}
	second.Reconfigure(network.Cluster, []config.NodeID{0})
	first.expectChanges(t, true)
	second.expectChanges(t, true)

	removalTime := time.Now()
	second.Reconfigure(network.Cluster, nil)
	second.expectChanges(t, false)
	first.expectChanges(t, false)
	if elapsed := time.Since(removalTime); elapsed < removalDelay || second.IsConnected(0) {
		t.Errorf("disconnected after %v, and connected is %v; expected %v and false", elapsed, second.IsConnected(0), removalDelay)
	}
}

func TestPeerIsFollowedToNewAddress(t *testing.T) {
	network, dialer, _ := startPair(t, 0)
	moved := transporttest.NewNetwork(t, 2, 1, 0)
	replacement := newTestNode(moved, 1)
	replacement.startServing(t, moved.Listeners[1])
	cluster := *network.Cluster
	cluster.Nodes = slices.Clone(cluster.Nodes)
	cluster.Nodes[1].PeerAddress = moved.Cluster.Nodes[1].PeerAddress
	dialer.Reconfigure(&cluster, []config.NodeID{1})
	dialer.expectChanges(t, false, true)
	dialer.sendText(t, "moved")
	replacement.expectText(t, "moved")
}

func TestEitherEndOpensOnDemandConnectionWhichEndsWhenUnused(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	network := transporttest.NewNetwork(t, 1, maxPermanentSitePeers+2, 0)
	var nodes [2]*testNode
	for id := range config.NodeID(2) {
		nodes[id] = newTestNode(network, id)
		nodes[id].Reconfigure(network.Cluster, slices.Delete(network.Cluster.GetSiteNodes(0), int(id), int(id)+1))
		nodes[id].startServing(t, network.Listeners[id])
	}
	for _, opener := range nodes {
		opener.Connect(opener.peer)
		opener.expectChanges(t, true)
		opener.sendText(t, "on demand")
		nodes[opener.peer].expectText(t, "on demand")
		opener.expectChanges(t, false)
		nodes[opener.peer].expectChanges(t, true, false)
	}
}
