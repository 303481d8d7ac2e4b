package server

import (
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/slotmap"
	"github.com/vurelia/onetrip/internal/testutil"
	"github.com/vurelia/onetrip/internal/transport/transporttest"
)

// newShardedLayout gives the node with index i the shard port 8000 + i.
func newShardedLayout(cluster *config.Cluster, countingNodes ...config.NodeID) Layout {
	for index := range cluster.Nodes {
		cluster.Nodes[index].ShardAddress = fmt.Sprint("127.0.0.1:", 8000+index)
	}
	return Layout{Cluster: cluster, Placement: placement.New(cluster), CountingNodes: countingNodes}
}

func TestEverySlotIsShownOnOneServingNode(t *testing.T) {
	for name, test := range map[string]struct {
		slots    slotmap.Table
		unserved []placement.PartitionID
		// expectedSlotCounts is nil if one of expectedServingNodes is shown with all slots.
		expectedSlotCounts   []int
		expectedServingNodes []config.NodeID
	}{
		"no hints":              {nil, nil, []int{4096, 4096, 4096, 4096}, []config.NodeID{0, 1, 2, 3}},
		"moved":                 {slotmap.Table{{Last: 95, Owner: 3, Version: 2}}, nil, []int{4000, 4096, 4096, 4192}, []config.NodeID{0, 1, 2, 3}},
		"unknown partition":     {slotmap.Table{{First: 4096, Last: 4191, Owner: 9, Version: 2}}, nil, []int{4192, 4000, 4096, 4096}, []config.NodeID{0, 1, 2, 3}},
		"node without slots":    {slotmap.Table{{Last: 4095, Owner: 3, Version: 2}}, nil, nil, []config.NodeID{1, 2, 3}},
		"stopped adjacent node": {nil, []placement.PartitionID{0}, nil, []config.NodeID{1, 2, 3}},
		"stopping itself":       {nil, []placement.PartitionID{0, 2}, nil, []config.NodeID{1, 3}},
	} {
		layout := newShardedLayout(transporttest.NewConfig(1, 4), 0, 1, 2, 3)
		layout.Slots, layout.Unserved = test.slots, test.unserved
		view := layout.buildView(2)
		var slotCounts []int
		for _, master := range view.masters {
			slotCounts = append(slotCounts, master.slotRanges.CountSlots())
		}
		if !slices.Equal(slotCounts, test.expectedSlotCounts) {
			t.Errorf("%s: the masters have %v slots; expected %v", name, slotCounts, test.expectedSlotCounts)
		}
		if !slices.EqualFunc(view.servingNodes, test.expectedServingNodes, func(s shard, id config.NodeID) bool { return s.node == id }) {
			t.Errorf("%s: servingNodes is %v; expected %v", name, view.servingNodes, test.expectedServingNodes)
		}
		if expected := (command.SlotRange{First: 8192, End: 12288}); *view.countedSlots != expected {
			t.Errorf("%s: countedSlots is %v; expected %v", name, *view.countedSlots, expected)
		}
	}
}

func TestTopologyHasOneMasterUnlessTheClientSumsShards(t *testing.T) {
	const singleMaster = "CLUSTER SLOTS => [[0 16383 [127.0.0.1 700... []] [127.0.0.1 700... []]]]"
	server := startServer(t, newTestOptions())
	layout := newShardedLayout(newTestOptions().Cluster, 2, 3)
	server.Reconfigure(layout)
	for _, library := range []string{"redis-py", "ioredis"} {
		server.connectClient().runScript("CLIENT SETINFO lib-name "+library+" => OK", singleMaster)
	}
	layout.Cluster.Nodes[2].ShardAddress = ""
	server.Reconfigure(layout)
	server.connectClient().runScript(singleMaster,
		"CLUSTER SHARDS => [[slots [0 16383] nodes [[... role master ...] [... role replica ...]]]]",
		"CLUSTER NODES => ...master - 0 0 1 connected 0-16383\n...slave ... 0 0 1 connected\n",
		"CLUSTER INFO => ...cluster_known_nodes:2\r\ncluster_size:1\r\n...")
}

// The server is the second of two nodes. It counts the slots from 8192, and owns 4096 to 8191 and those from 12288.
// The slots of the keys a, b, c and d are 15495, 3300, 7365 and 11298.
func TestShardAddressCountsFixedSlots(t *testing.T) {
	server := startServer(t, newTestOptions())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	go func() { _ = server.ServeShard(listener) }()
	plain, client := server.connectClient(), (&testServer{server.Server, t, listener.Addr().String()}).connectClient()
	for _, key := range []string{"a", "b", "{c}1", "{c}2", "{d}1"} {
		client.runScript("SET " + key + " 1 => OK")
	}
	client.runScript("DBSIZE => ERR this node is not a member...")
	layout := newShardedLayout(newTestOptions().Cluster, 2, 3)
	server.Reconfigure(layout)
	plain.runScript("DBSIZE => 5")
	client.runScript("DBSIZE => 2", "SCAN 0 => [0 [{d}1 a]]", "SCAN 0 MATCH *{c}* => [0 []]", "SCAN x => ERR invalid cursor",
		"SCAN 0 MATCH {c}* => [0 [{c}... {c}...]]", "SCAN 0 MATCH {d}* => [0 []]")

	layout.Slots = slotmap.Table{{First: 7000, Last: 15999, Owner: 0, Version: 2}}
	server.Reconfigure(layout)
	client.runScript("DBSIZE => 2", "SCAN 0 => [0 [{d}1 a]]", "SCAN 0 MATCH {c}1 => [0 []]", fmt.Sprintf("SCAN %d MATCH {c}1 => [0 [{c}1]]", 7365<<32),
		"CLIENT SETINFO lib-name go-redis(,go1) => OK", "SCAN 0 MATCH {c}1 => [0 [{c}1]]")

	layout.CountingNodes = []config.NodeID{2}
	server.Reconfigure(layout)
	client.runScript("DBSIZE => 0", "SCAN 0 => [0 []]")
}
