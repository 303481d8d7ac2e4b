package server

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// A cluster client sends DBSIZE and SCAN to one master or to all, of a topology of any age, and a server cannot tell
// which. So an address that answers them is only shown as the sole master. See journal/design/cluster-key-counts.md.

const probePollInterval = 10 * time.Millisecond

// ioredisTopologyConnectionName starts the name of the connection on which ioredis loads its topology. That one sends no HELLO, even if its others do.
const ioredisTopologyConnectionName = "ioredis-cluster(refresher)"

// isIoredisTopologyConnection also recognizes ioredis with disableClientInfo.
func (c *connection) isIoredisTopologyConnection() bool {
	return strings.HasPrefix(c.identity.name, ioredisTopologyConnectionName)
}

var errKeyspaceReadAtShard = errors.New("ERR DBSIZE, SCAN and KEYS are not available at a shard_address; connect to a client_address")

// computeMasterSeed depends only on the client's host, so each of its connections to any node is shown one master. A
// library that is shown another one sends EXEC to a node without its WATCH.
func computeMasterSeed(client net.Addr) uint64 {
	host, _, _ := net.SplitHostPort(client.String()) // Clients without a host share a seed.
	return xxhash.Sum64String(host)
}

// getMasterSeed gives all clients of ioredis one seed. It does not keep a transaction on the connection of its WATCH, and a
// client's host may vary. This includes the client address, where it reloads a topology that a shard address has shown.
func (c *connection) getMasterSeed() uint64 {
	if c.hasLibraryName("ioredis") || c.isIoredisTopologyConnection() {
		return 0
	}
	return c.masterSeed
}

// misroutingLibraries pipeline their commands. Given several masters, each sends a transaction on several slots, and some also a
// command such as ONCE, to another one than the other commands of its keys. See journal/bugs/cluster-client-reorders-once.md.
var misroutingLibraries = append([]string{"node-redis", "Glide"}, singleMasterLibraries...)

// misroutesCommands reports whether the client's library is one of misroutingLibraries.
func (c *connection) misroutesCommands() bool {
	return slices.ContainsFunc(misroutingLibraries, c.hasLibraryName)
}

// refreshView returns the view once Layout.Unserved is current.
func (c *connection) refreshView() *siteView {
	for probeSite := c.server.options.ProbeSite; probeSite != nil && probeSite(); {
		c.pipeline.reader.SuspendUntil(time.Now().Add(probePollInterval))
	}
	return c.server.view.Load()
}

// isShownSlotOwners reports whether the connection is shown several masters, which checkSlots then makes safe.
func (c *connection) isShownSlotOwners() bool {
	hasHandshake := c.identity.libraryName != "" || c.identity.hasSentHello || c.isIoredisTopologyConnection()
	return c.isShard && !c.misroutesCommands() && !hasHandshake
}

// listMasters returns the topology for this connection. Unless hasOwnersTopology or isShownSlotOwners holds, it has one master, with the other
// serving nodes as its replicas. Those are at their shard addresses if that is the only kind which the client is known to reach.
func (c *connection) listMasters() []shard {
	view := c.refreshView()
	if c.hasOwnersTopology() && len(view.masters) > 0 {
		return view.masters
	}
	nodes := view.servingNodes
	if c.isShard && len(view.masters) > 0 && !c.misroutesCommands() {
		if nodes = view.masters; c.isShownSlotOwners() {
			return nodes
		}
	}
	// With rendezvous hashing, a node that leaves or joins changes the master of its own clients only.
	seed := c.getMasterSeed()
	computeRank := func(s shard) uint64 { return xxhash.Sum64(binary.BigEndian.AppendUint64([]byte(s.id), seed)) }
	master := slices.MaxFunc(nodes, func(a, b shard) int { return cmp.Compare(computeRank(a), computeRank(b)) })
	master.slotRanges = slotmap.Table{{Last: slotmap.SlotCount - 1}}
	for _, node := range nodes {
		if node.slotRanges = nil; node.node != master.node {
			master.replicas = append(master.replicas, node)
		}
	}
	return []shard{master}
}
