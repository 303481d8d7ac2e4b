package server

import (
	"errors"
	"slices"

	"github.com/vurelia/onetrip/internal/slotmap"
)

// A cluster client sends DBSIZE and SCAN to one master or to all, of a topology of any age, and a server cannot tell
// which. So an address that answers them is only shown as the sole master. See journal/cluster-key-counts.md.

var errKeyspaceReadAtShard = errors.New("ERR DBSIZE and SCAN are not available at a shard_address; connect to a client_address")

// listMasters returns the topology for this connection. At the shard address it has the owners of the slots. At the
// client address it has one master, with the other serving nodes as its replicas.
func (c *connection) listMasters() []shard {
	view := c.server.view.Load()
	if c.isShard && len(view.masters) > 0 {
		return view.masters
	}
	index := c.masterSeed % len(view.servingNodes)
	master := view.servingNodes[index]
	master.slotRanges = slotmap.Table{{Last: slotmap.SlotCount - 1}}
	master.replicas = slices.Concat(view.servingNodes[:index], view.servingNodes[index+1:])
	return []shard{master}
}
