package server

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

var clusterSubcommands = map[string]subcommand{
	"info":    {2, (*connection).handleClusterInfo},
	"keyslot": {3, (*connection).handleClusterKeySlot},
	"myid":    {2, (*connection).handleClusterMyID},
	"nodes":   {2, (*connection).handleClusterNodes},
	"shards":  {2, (*connection).handleClusterShards},
	"slots":   {2, (*connection).handleClusterSlots},
}

// shard is a node of this site as cluster clients see it.
type shard struct {
	id, host string
	port     int64
	node     config.NodeID
	// Only a master has slotRanges and replicas.
	slotRanges slotmap.Table
	replicas   []shard
}

// listNodes returns a master and then its replicas.
func (s shard) listNodes() []shard { return append([]shard{s}, s.replicas...) }

// computeShardID returns a stable identifier in the format of Redis: 40 hexadecimal digits.
func computeShardID(cluster *config.Cluster, node config.NodeID) string {
	digest := sha256.Sum256([]byte(cluster.Name + "\n" + cluster.Nodes[node].Name))
	return hex.EncodeToString(digest[:20])
}

func (c *connection) handleClusterKeySlot(arguments [][]byte) ([]byte, error) {
	return resp.AppendInteger(nil, int64(slotmap.GetSlot(arguments[2]))), nil
}

func (c *connection) handleClusterMyID([][]byte) ([]byte, error) {
	return resp.AppendBulk(nil, computeShardID(c.server.options.Cluster, c.server.options.Self)), nil
}

// handleClusterInfo reports an outage as "degraded". On Redis's "fail", ioredis disconnects and queues every
// command without a time limit, those for the available slots too.
func (c *connection) handleClusterInfo([][]byte) ([]byte, error) {
	masters := c.listMasters()
	state, failedCount := "ok", 0
	if countSlots := c.server.options.CountUnavailableSlots; countSlots != nil {
		failedCount = countSlots()
	}
	if failedCount > 0 {
		state = "degraded"
	}
	text := fmt.Sprintf("cluster_state:%s\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%d\r\n"+
		"cluster_slots_pfail:0\r\ncluster_slots_fail:%d\r\ncluster_known_nodes:%d\r\ncluster_size:%d\r\n"+
		"cluster_current_epoch:1\r\ncluster_my_epoch:1\r\n",
		state, slotmap.SlotCount, slotmap.SlotCount-failedCount, failedCount, len(masters)+len(masters[0].replicas), len(masters))
	return c.identity.protocol.AppendVerbatim(nil, text), nil
}

func (c *connection) handleClusterNodes([][]byte) ([]byte, error) {
	var text strings.Builder
	for _, master := range c.listMasters() {
		for _, node := range master.listNodes() {
			flagsAndMaster := "master -"
			if node.id != master.id {
				flagsAndMaster = "slave " + master.id
			}
			if node.node == c.server.options.Self {
				flagsAndMaster = "myself," + flagsAndMaster
			}
			fmt.Fprintf(&text, "%s %s:%d@0 %s 0 0 1 connected", node.id, node.host, node.port, flagsAndMaster)
			for _, slots := range node.slotRanges {
				fmt.Fprintf(&text, " %d-%d", slots.First, slots.Last)
			}
			text.WriteByte('\n')
		}
	}
	return c.identity.protocol.AppendVerbatim(nil, text.String()), nil
}

func (c *connection) handleClusterSlots([][]byte) ([]byte, error) {
	masters, rangeCount := c.listMasters(), 0
	for _, master := range masters {
		rangeCount += len(master.slotRanges)
	}
	reply := resp.AppendArrayHeader(nil, rangeCount)
	for _, master := range masters {
		nodes := master.listNodes()
		for _, slots := range master.slotRanges {
			reply = appendSlotRange(resp.AppendArrayHeader(reply, 2+len(nodes)), slots)
			for _, node := range nodes {
				reply = resp.AppendBulk(resp.AppendArrayHeader(reply, 4), node.host)
				reply = resp.AppendBulk(resp.AppendInteger(reply, node.port), node.id)
				reply = c.identity.protocol.AppendMapHeader(reply, 0)
			}
		}
	}
	return reply, nil
}

func (c *connection) handleClusterShards([][]byte) ([]byte, error) {
	protocol, masters := c.identity.protocol, c.listMasters()
	reply := resp.AppendArrayHeader(nil, len(masters))
	for _, master := range masters {
		reply = resp.AppendBulk(protocol.AppendMapHeader(reply, 2), "slots")
		reply = resp.AppendArrayHeader(reply, 2*len(master.slotRanges))
		for _, slots := range master.slotRanges {
			reply = appendSlotRange(reply, slots)
		}
		reply = resp.AppendArrayHeader(resp.AppendBulk(reply, "nodes"), 1+len(master.replicas))
		role := "master"
		for _, node := range master.listNodes() {
			reply = appendField(protocol.AppendMapHeader(reply, 7), "id", node.id)
			reply = resp.AppendInteger(resp.AppendBulk(reply, "port"), node.port)
			reply = appendField(reply, "ip", node.host)
			reply = appendField(reply, "endpoint", node.host)
			reply = appendField(reply, "role", role)
			reply = resp.AppendInteger(resp.AppendBulk(reply, "replication-offset"), 0)
			reply = appendField(reply, "health", "online")
			role = "replica"
		}
	}
	return reply, nil
}

func appendSlotRange(reply []byte, slots slotmap.Run) []byte {
	return resp.AppendInteger(resp.AppendInteger(reply, int64(slots.First)), int64(slots.Last))
}
