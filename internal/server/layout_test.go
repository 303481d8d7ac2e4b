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
		client := &connection{server: &Server{}}
		client.server.view.Store(view)
		for client.masterSeed = range 4 {
			var shown slotmap.Table
			slotCount := 0
			for _, master := range client.listMasters() {
				if !slices.Contains(test.expectedServingNodes, master.node) {
					t.Errorf("%s: node %d is a master; expected one of %v", name, master.node, test.expectedServingNodes)
				}
				for _, run := range master.slotRanges {
					shown = shown.Merge(slotmap.Table{{First: run.First, Last: run.Last, Version: 1}})
				}
				slotCount += master.slotRanges.CountSlots()
			}
			if slotCount != slotmap.SlotCount || shown.CountSlots() != slotCount {
				t.Errorf("%s: the masters have %d slots, %d of them distinct; expected every slot once", name, slotCount, shown.CountSlots())
			}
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

// startShardServer returns both addresses of the second of two nodes. It counts the slots from 8192, and owns 4096 to 8191
// and those from 12288. The slots of its keys' tags a, b, c and d are 15495, 3300, 7365 and 11298.
func startShardServer(t *testing.T) (plain, sharded *testServer, layout Layout) {
	plain = startServer(t, newTestOptions())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	go func() { _ = plain.ServeShard(listener) }()
	sharded = &testServer{plain.Server, t, listener.Addr().String()}
	client := sharded.connectClient()
	for _, key := range []string{"a", "b", "{c}1", "{c}2", "{d}1"} {
		client.runScript("SET " + key + " 1 => OK")
	}
	client.runScript("DBSIZE => ERR this node is not a member...")
	layout = newShardedLayout(newTestOptions().Cluster, 2, 3)
	layout.Slots = slotmap.DivideEvenly(layout.Placement.GetPartitionIDs())
	plain.Reconfigure(layout)
	return plain, sharded, layout
}

func TestShardAddressCountsFixedSlots(t *testing.T) {
	plain, sharded, layout := startShardServer(t)
	plain.connectClient().runScript("DBSIZE => 5")
	client := sharded.connectClient()
	client.runScript("DBSIZE => 2", "SCAN 0 => [0 [{d}1 a]]", "SCAN 0 MATCH *{c}* => [0 []]", "SCAN x => ERR invalid cursor",
		"SCAN 0 MATCH {c}* => [0 [{c}... {c}...]]", "SCAN 0 MATCH {d}* => [0 []]", fmt.Sprintf("SCAN %d MATCH {d}* => [0 [{d}1]]", 11298<<32))

	layout.Slots = layout.Slots.Merge(slotmap.Table{{First: 7000, Last: 15999, Owner: 0, Version: 2}})
	sharded.Reconfigure(layout)
	client.runScript("DBSIZE => 2", "SCAN 0 => [0 [{d}1 a]]",
		"CLIENT SETINFO lib-name node-redis => OK", "SCAN 0 MATCH {c}* => [0 []]", "SCAN 0 MATCH {d}* => [0 [{d}1]]")

	layout.CountingNodes = []config.NodeID{2}
	sharded.Reconfigure(layout)
	sharded.connectClient().runScript("DBSIZE => 0", "SCAN 0 => [0 []]")
}

// The server has not owned the slot of d since its start, but a client may have cached an earlier topology.
func TestTaggedScanIsAnsweredByEveryPossibleMaster(t *testing.T) {
	for name, changeLayout := range map[string]func(*Layout){
		"slot moved":    func(l *Layout) { l.Slots = l.Slots.Merge(slotmap.Table{{First: 11298, Last: 11298, Version: 2}}) },
		"replica moved": func(l *Layout) { l.IsReconfigured = true },
		"owner unknown": func(l *Layout) { l.Slots = nil },
	} {
		t.Run(name, func(t *testing.T) {
			_, sharded, layout := startShardServer(t)
			changeLayout(&layout)
			sharded.Reconfigure(layout)
			sharded.connectClient().runScript("SCAN 0 MATCH {d}* => [0 [{d}1]]")
		})
	}
}

func TestShardReadThatSpansNodeRemovalFails(t *testing.T) {
	const refusal = " => ERR the slot range of this shard address has changed..."
	_, sharded, layout := startShardServer(t)
	counter, scanner := sharded.connectClient(), sharded.connectClient()
	counter.runScript("PING => PONG")
	scanner.runScript("PING => PONG")
	layout.CountingNodes = []config.NodeID{3}
	sharded.Reconfigure(layout)
	counter.runScript("DBSIZE"+refusal, "DBSIZE => 5")
	scanner.runScript("SCAN 0"+refusal, "SCAN 0 MATCH b => [0 [b]]")

	for slot, countingNodes := range map[int][]config.NodeID{8191: {2, 3}, 8192: {3, 2}} {
		layout.CountingNodes = countingNodes
		sharded.Reconfigure(layout)
		sharded.connectClient().runScript(fmt.Sprint("SCAN ", slot<<32, refusal))
	}
}
