package server

import (
	"fmt"
	"net"
	"reflect"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// newShardedLayout gives the node with index i the shard port 8000 + i.
func newShardedLayout(cluster *config.Cluster) Layout {
	for index := range cluster.Nodes {
		cluster.Nodes[index].ShardAddress = fmt.Sprint("127.0.0.1:", 8000+index)
	}
	return Layout{Cluster: cluster, Placement: placement.New(cluster)}
}

func TestEverySlotIsShownOnOneServingNode(t *testing.T) {
	for name, test := range map[string]struct {
		slots    slotmap.Table
		unserved []placement.PartitionID
		// expectedSlotCounts has an element for each of expectedServingNodes.
		expectedSlotCounts   []int
		expectedServingNodes []config.NodeID
	}{
		"no hints":              {nil, nil, []int{4096, 4096, 4096, 4096}, []config.NodeID{0, 1, 2, 3}},
		"moved":                 {slotmap.Table{{Last: 95, Owner: 3, Version: 2}}, nil, []int{4000, 4096, 4096, 4192}, []config.NodeID{0, 1, 2, 3}},
		"unknown partition":     {slotmap.Table{{First: 4096, Last: 4191, Owner: 9, Version: 2}}, nil, []int{4192, 4000, 4096, 4096}, []config.NodeID{0, 1, 2, 3}},
		"node without slots":    {slotmap.Table{{Last: 4095, Owner: 3, Version: 2}}, nil, []int{4096, 4096, 8192}, []config.NodeID{1, 2, 3}},
		"stopped adjacent node": {nil, []placement.PartitionID{0}, []int{8192, 4096, 4096}, []config.NodeID{1, 2, 3}},
		"stopping itself":       {nil, []placement.PartitionID{0, 2}, []int{12288, 4096}, []config.NodeID{1, 3}},
		"no node serving":       {nil, []placement.PartitionID{0, 1, 2, 3}, []int{16384}, []config.NodeID{2}},
	} {
		layout := newShardedLayout(transporttest.NewConfig(1, 4))
		layout.Slots, layout.Unserved, layout.Unreachable = test.slots, test.unserved, test.unserved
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
		for client.masterSeed = range uint64(5) {
			client.isShard = client.masterSeed == 4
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
	}
}

// startShardServer returns both addresses of the second of two nodes.
func startShardServer(t *testing.T) (plain, sharded *testServer) {
	return startShardServerWithOptions(t, newTestOptions())
}

func startShardServerWithOptions(t *testing.T, options Options) (plain, sharded *testServer) {
	newShardedLayout(options.Cluster)
	plain = startServer(t, options)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	go func() { _ = plain.ServeShard(listener) }()
	return plain, &testServer{plain.Server, t, listener.Addr().String()}
}

func TestClientAddressShowsOneMaster(t *testing.T) {
	plain, _ := startShardServer(t)
	plain.connectClient().runScript("CLUSTER SLOTS => [[0 16383 [127.0.0.1 700... []] [127.0.0.1 700... []]]]",
		"CLUSTER SHARDS => [[slots [0 16383] nodes [[... role master ...] [... role replica ...]]]]",
		"CLUSTER NODES => ...master - 0 0 1 connected 0-16383\n...slave ... 0 0 1 connected\n",
		"CLUSTER INFO => ...cluster_known_nodes:2\r\ncluster_size:1\r\n...")
}

func TestOnlyClientAddressAnswersKeyspaceReads(t *testing.T) {
	const refusal = " => ERR DBSIZE, SCAN and KEYS are not available at a shard_address..."
	plain, sharded := startShardServer(t)
	sharded.connectClient().runScript("SET a 1 => OK", "SET {b}1 1 => OK", "DBSIZE"+refusal, "KEYS *"+refusal, "SCAN 0"+refusal, "SCAN 0 MATCH {b}*"+refusal)
	plain.connectClient().runScript("DBSIZE => 2", "SCAN 0 MATCH {b}* => [0 [{b}1]]")
}

// A client would add the DBSIZE of each client address in a topology.
func TestShardAddressShowsNoClientAddress(t *testing.T) {
	_, sharded := startShardServer(t)
	layout := newShardedLayout(newTestOptions().Cluster)
	layout.Cluster.Nodes[2].ShardAddress = ""
	sharded.Reconfigure(layout)
	sharded.connectClient().runScript("CLUSTER SLOTS => [[0 16383 [127.0.0.1 8003 ... []]]]", "CLUSTER INFO => ...cluster_known_nodes:1\r\n...")
}

func TestEachConnectionOfAClientIsShownOneTopology(t *testing.T) {
	plain, _ := startShardServer(t)
	first := plain.connectClient()
	first.sendCommands("CLUSTER SLOTS")
	expected := first.readReply()
	for range 32 {
		plain.connectClient().runScript("CLUSTER SLOTS => " + expected)
	}
}

func TestEveryNodeShowsOneTopologyAndAFailureMovesOnlyItsClients(t *testing.T) {
	const nodeCount, stoppedNode = 4, 1
	layout := newShardedLayout(transporttest.NewConfig(1, nodeCount))
	listMasters := func(seed uint64, isShard bool, unserved ...placement.PartitionID) (masters []shard) {
		layout.Unserved = unserved
		for self := range config.NodeID(nodeCount) {
			client := &connection{server: &Server{}, masterSeed: seed, isShard: isShard}
			client.server.view.Store(layout.buildView(self))
			shown := client.listMasters()
			if masters != nil && !reflect.DeepEqual(shown, masters) {
				t.Fatalf("node %d shows %v, and node %d shows %v", self, shown, self-1, masters)
			}
			masters = shown
		}
		return masters
	}
	listMasters(0, true, stoppedNode)
	clientCounts := map[config.NodeID]int{}
	for index := range byte(64) {
		seed := computeMasterSeed(&net.TCPAddr{IP: net.IPv4(10, 0, 0, index)})
		before, after := listMasters(seed, false)[0].node, listMasters(seed, false, stoppedNode)[0].node
		if clientCounts[before]++; (before != after) != (before == stoppedNode) {
			t.Errorf("the master of client %d is node %d, and node %d once node %d has stopped", index, before, after, stoppedNode)
		}
	}
	if len(clientCounts) != nodeCount {
		t.Errorf("the nodes are the masters of %v clients; expected some at each of %d", clientCounts, nodeCount)
	}
}

func TestMisroutingLibraryIsShownOneMasterAtShardAddress(t *testing.T) {
	_, sharded := startShardServer(t)
	for _, name := range []string{"ioredis", "go-redis(,go1.25)", "redis-py", "node-redis", "GlideJS"} {
		sharded.connectClient().runScript("CLIENT SETINFO LIB-NAME "+name+" => OK", "CLUSTER SLOTS => [[0 16383 [127.0.0.1 700... []] [127.0.0.1 700... []]]]")
	}
}

func TestOnlyClientWithoutHandshakeIsShownSeveralMasters(t *testing.T) {
	_, sharded := startShardServer(t)
	sharded.connectClient().runScript("CLUSTER INFO => ...cluster_size:2\r\n...")
	sharded.connectClient().runScript("CLIENT SETNAME other => OK", "CLUSTER INFO => ...cluster_size:2\r\n...")
	for _, handshake := range []string{"CLIENT SETINFO LIB-NAME other => OK", "HELLO 2 => ...", "CLIENT SETNAME ioredis-cluster(refresher) => OK"} {
		client := sharded.connectClient()
		client.runScript(handshake)
		client.runScript("CLUSTER SLOTS => [[0 16383 [127.0.0.1 800... []] [127.0.0.1 800... []]]]",
			"CLUSTER NODES => ...master - 0 0 1 connected 0-16383\n...slave ... 0 0 1 connected\n")
	}
}

func TestMasterOfUnnamedIoredisIsIndependentOfSourceAddress(t *testing.T) {
	server := &Server{}
	server.view.Store(newShardedLayout(transporttest.NewConfig(1, 4)).buildView(0))
	countMasters := func(isShard bool) int {
		masterIDs := map[string]bool{}
		for hostIndex := range byte(64) {
			client := &connection{server: server, masterSeed: computeMasterSeed(&net.TCPAddr{IP: net.IPv4(10, 0, 0, hostIndex)}), isShard: isShard}
			client.identity.name = "ioredis-cluster(refresher):shop"
			masterIDs[client.listMasters()[0].id] = true
		}
		return len(masterIDs)
	}
	for _, isShard := range []bool{true, false} {
		if masterCount := countMasters(isShard); masterCount != 1 {
			t.Errorf("with isShard %v, 64 hosts are shown %d masters, expected 1", isShard, masterCount)
		}
	}
}

func TestShardTopologyOfIoredisIsIndependentOfSourceAddress(t *testing.T) {
	server := &Server{}
	server.view.Store(newShardedLayout(transporttest.NewConfig(1, 4)).buildView(0))
	listMasters := func(hostIndex byte, isShard bool) []shard {
		client := &connection{server: server, masterSeed: computeMasterSeed(&net.TCPAddr{IP: net.IPv4(10, 0, 0, hostIndex)}), isShard: isShard}
		client.identity.libraryName = "ioredis"
		return client.listMasters()
	}
	for _, isShard := range []bool{true, false} { // A reload goes to a client address of the first topology.
		for hostIndex := range byte(64) {
			if shown, expected := listMasters(hostIndex, isShard), listMasters(0, true); !reflect.DeepEqual(shown, expected) {
				t.Fatalf("with isShard %v, host %d is shown node %d as the master, and host 0 node %d", isShard, hostIndex, shown[0].node, expected[0].node)
			}
		}
	}
}
