package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// Routing selects the address of each command of the load. The zero value is RoutingDirect.
type Routing string

const (
	// RoutingTopology follows the topology that a stock cluster client is shown at the shard addresses, and sends carts to client addresses.
	RoutingTopology Routing = "topology"
	// RoutingClient sends each command to the client address of a random node.
	RoutingClient Routing = "client"
	// RoutingDirect sends each command to the client address of the node that owns its first key, which no stock client does.
	RoutingDirect Routing = "direct"
)

const (
	// stockLibraryName makes a node show the topology that go-redis gets.
	stockLibraryName = "go-redis(onetrip-bench)"
	// topologyReloadInterval is the ClusterStateReloadInterval that docs/clients.md recommends.
	topologyReloadInterval = time.Second
)

// masterTable is a reply to CLUSTER SLOTS.
type masterTable struct {
	// masters has indexes in site.nodes.
	masters [slotmap.SlotCount]uint16
	// hasOneMaster is set if the other nodes are shown as replicas.
	hasOneMaster, hasShardAddresses bool
}

// newEvenTopology gives the nodes equal ranges of slots, as in a new cluster.
func newEvenTopology(nodeCount int) *masterTable {
	even := &masterTable{}
	for slot := range even.masters {
		even.masters[slot] = uint16(slot * nodeCount / slotmap.SlotCount)
	}
	return even
}

// loadTopology returns what member shows to a client with libraryName, which may be empty. The slots of a node that the
// cluster file lacks keep their master of previous.
func (r *run) loadTopology(ctx context.Context, origin *site, member *node, libraryName string, previous *masterTable) (*masterTable, error) {
	address := cmp.Or(member.shardAddress, member.address)
	connection, err := r.dialClient(ctx, address)
	if err != nil {
		return nil, err
	}
	defer connection.closeSocket()
	if libraryName != "" {
		err = connection.expectReply(resp.OK, "CLIENT", "SETINFO", "LIB-NAME", libraryName)
	}
	loaded := &masterTable{masters: previous.masters}
	if err == nil {
		err = connection.exchangeCommands(resp.AppendRequest(nil, "CLUSTER", "SLOTS"), 1, func(reply []byte) error { return loaded.parseSlots(origin, reply) })
	}
	if err != nil {
		return nil, fmt.Errorf("CLUSTER SLOTS at %s: %w", address, err)
	}
	return loaded, nil
}

func (t *masterTable) parseSlots(origin *site, encoded []byte) error {
	reply, err := resp.ParseReply(encoded)
	if err != nil || len(reply.Elements) == 0 {
		return fmt.Errorf("unexpected reply %.80q", encoded)
	}
	for _, entry := range reply.Elements {
		if len(entry.Elements) < 3 || len(entry.Elements[2].Elements) < 2 {
			return fmt.Errorf("unexpected reply %.80q", encoded)
		}
		master := entry.Elements[2].Elements
		address := net.JoinHostPort(string(master[0].Text), strconv.FormatInt(master[1].Integer, 10))
		shown, isKnown := origin.listedAddresses[resolveAddress(address)]
		if !isKnown && origin.shown.Load() == nil {
			return fmt.Errorf("%s is not a client_address or shard_address of site %s", address, origin.name)
		} else if !isKnown {
			continue
		}
		t.hasOneMaster, t.hasShardAddresses = len(entry.Elements) > 3, shown.isShard
		for slot := max(entry.Elements[0].Integer, 0); slot <= min(entry.Elements[1].Integer, slotmap.SlotCount-1); slot++ {
			t.masters[slot] = uint16(shown.nodeIndex)
		}
	}
	return nil
}

// discoverRouting loads the topologies of origin from member.
func (r *run) discoverRouting(ctx context.Context, origin *site, member *node) error {
	owners, err := r.loadTopology(ctx, origin, member, "", origin.owners)
	if err != nil {
		return err
	}
	if !owners.hasOneMaster {
		origin.owners = owners
	}
	if r.Routing != RoutingTopology {
		return nil
	}
	shown, err := r.loadTopology(ctx, origin, member, stockLibraryName, origin.owners)
	if err != nil {
		return err
	}
	origin.shown.Store(shown)
	if shown.hasShardAddresses {
		origin.addShardEndpoints()
	}
	if shown.hasOneMaster {
		r.printProgress("warning: site %s shows stock clients one master, which gets all of its load; set shard_topology to owners, or pass --routing client", origin.name)
	}
	return nil
}

// followTopology reloads the topology of origin from each node in turn, until ctx ends.
func (r *run) followTopology(ctx context.Context, origin *site) {
	for index := 0; timer.SleepFor(ctx, topologyReloadInterval) == nil; index++ {
		loadContext, cancel := context.WithTimeout(ctx, topologyReloadInterval)
		shown, err := r.loadTopology(loadContext, origin, origin.nodes[index%len(origin.nodes)], stockLibraryName, origin.shown.Load())
		if cancel(); err == nil {
			origin.shown.Store(shown)
		}
	}
}

// startPipelining sends two requests at once, after which a shard address forwards a command instead of replying -MOVED.
func (c *client) startPipelining() error {
	requests := resp.AppendRequest(resp.AppendRequest(nil, "FCALL", command.ExecFunctionName, "1", "onetrip-bench", "2", "STALEGET", "1"), "PING")
	return c.exchangeCommands(requests, 2, func([]byte) error { return nil })
}

// route is an endpoint, and the others that a request may use while that one is not connected.
type route struct {
	endpoints []*node
	index     int
}

func (r route) getEndpoint(offset int) *node { return r.endpoints[(r.index+offset)%len(r.endpoints)] }

// chooseRoute returns the route of next, whose first key is key. drawIndex is like rand.IntN.
func (r *run) chooseRoute(origin *site, key []byte, next *request, drawIndex func(int) int) route {
	shown := origin.shown.Load()
	switch {
	case r.Routing == RoutingClient, shown != nil && next.isCart && !shown.hasOneMaster:
		return route{origin.nodes, drawIndex(len(origin.nodes))}
	case shown == nil:
		return route{origin.nodes, int(origin.owners.masters[slotmap.GetSlot(key)])}
	case origin.shardEndpoints == nil || next.isCart:
		return route{origin.nodes, int(shown.masters[slotmap.GetSlot(key)])}
	}
	return route{origin.shardEndpoints, int(shown.masters[slotmap.GetSlot(key)])}
}

// sendFollowUp sends a request at once, from any goroutine.
func (r *run) sendFollowUp(origin *site, key []byte, next *request, encoded []byte) {
	next.Site = origin.index
	chosen := r.chooseRoute(origin, key, next, rand.IntN)
	for offset := range chosen.endpoints {
		origin.followUpMutex.Lock()
		target := chosen.getEndpoint(offset).pools[classFollowUp].chooseConnection()
		origin.followUpMutex.Unlock()
		if target != nil && target.queueRequest(next, encoded) {
			target.flushCommands()
			return
		}
	}
	r.failRequest(next, failureNotSent)
}

// describeRouting returns the text of Report.Routing for a site that gets load.
func (r *run) describeRouting(origin *site) string {
	switch shown := origin.shown.Load(); {
	case len(origin.nodes) == 1:
		return "one node a site"
	case r.Routing == RoutingClient:
		return "client: random client addresses"
	case shown == nil:
		return "direct: the owners' client addresses"
	case shown.hasOneMaster:
		return "topology: one master"
	}
	return "topology: the owners' shard addresses, carts at random client addresses"
}

// listRoutings returns the distinct routings of the sites.
func (r *run) listRoutings() (routings []string) {
	for _, origin := range r.sites {
		if origin.routing != "" && !slices.Contains(routings, origin.routing) {
			routings = append(routings, origin.routing)
		}
	}
	return routings
}
