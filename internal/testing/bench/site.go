package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// site is the clients of one site and the nodes that they use.
type site struct {
	isUnpipelined bool

	index knowledge.Site
	name  string
	nodes []*node
	// shardEndpoints has the shard address of each of nodes, or is nil if the load uses none.
	shardEndpoints []*node
	// listedAddresses has the resolved addresses of nodes.
	listedAddresses map[string]listedAddress
	// owners shows the owners of the slots, and shown is what a stock client gets. shown is nil unless the load follows it.
	owners *masterTable
	shown  atomic.Pointer[masterTable]
	// routing is the result of describeRouting.
	routing    string
	statistics *siteStatistics
	batch      []*pool // pools with unsent requests; used by the site's generator only
	// followUpMutex guards the rotation of the pools of classFollowUp.
	followUpMutex sync.Mutex
}

type listedAddress struct {
	nodeIndex int
	isShard   bool
}

// node is one address of a server, with a pool of connections for each class of operation.
type node struct {
	address, shardAddress, adminAddress string
	pools                               [classFollowUp + 1]pool
	// dialSemaphore makes the connections of a node that is down wait behind one that retries.
	dialSemaphore chan struct{}
	isDown        atomic.Bool
}

// addNodes assumes that the nodes own equal ranges of slots. Any node serves any slot, and
// discoverSites corrects the owners for the sites that get load.
func (s *site) addNodes(members []clusterfile.Node) {
	for _, member := range members {
		s.nodes = append(s.nodes, &node{address: member.ClientAddress, shardAddress: member.ShardAddress, adminAddress: member.AdminAddress, dialSemaphore: make(chan struct{}, 1)})
	}
	s.owners = newEvenTopology(len(members))
}

// addShardEndpoints gives a node without a shard address an endpoint at its client address.
func (s *site) addShardEndpoints() {
	for _, member := range s.nodes {
		s.shardEndpoints = append(s.shardEndpoints, &node{
			address: cmp.Or(member.shardAddress, member.address), shardAddress: member.shardAddress, adminAddress: member.adminAddress, dialSemaphore: make(chan struct{}, 1),
		})
	}
}

func (s *site) listEndpoints() []*node { return slices.Concat(s.nodes, s.shardEndpoints) }

// discoverSites finds the reachable nodes and the topologies of the sites that get load.
func (r *run) discoverSites(ctx context.Context) error {
	var group errgroup.Group
	var reachableCount atomic.Int32
	for _, current := range r.loadSites {
		group.Go(func() error {
			needsSlots := len(current.nodes) > 1 && r.Routing != RoutingClient
			current.resolveAddresses()
			for _, member := range current.nodes {
				connection, err := r.dialClient(ctx, member.address)
				if err != nil {
					member.isDown.Store(true)
					r.printProgress("warning: a node of site %s is unreachable: %v", current.name, err)
					continue
				}
				connection.closeSocket()
				reachableCount.Add(1)
				if needsSlots {
					needsSlots, err = false, r.discoverRouting(ctx, current, member)
				}
				if err != nil {
					return fmt.Errorf("%w; --routing client needs no topology", err)
				}
			}
			current.routing = r.describeRouting(current)
			return nil
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	if reachableCount.Load() == 0 {
		return errors.New("no node of the cluster is reachable")
	}
	return nil
}

func (s *site) resolveAddresses() {
	s.listedAddresses = map[string]listedAddress{}
	for index, member := range s.nodes {
		s.listedAddresses[resolveAddress(member.address)] = listedAddress{index, false}
		s.listedAddresses[resolveAddress(member.shardAddress)] = listedAddress{index, true}
	}
}

// resolveAddress makes a host name and its IP address compare equal. It keeps a name that does not resolve.
func resolveAddress(address string) string {
	if resolved, err := net.ResolveTCPAddr("tcp", address); err == nil {
		return resolved.String()
	}
	return address
}

// queueRequest queues a request at the first connected endpoint of chosen. The
// requests of one batch, node and class share a connection, and so one system call, unless isUnpipelined.
func (s *site) queueRequest(chosen route, next *request, command []byte) bool {
	if s.isUnpipelined {
		defer s.flushConnections()
	}
	for offset := range chosen.endpoints {
		target := &chosen.getEndpoint(offset).pools[next.Kind.GetClass()]
		if target.current == nil {
			if target.current = target.chooseConnection(); target.current == nil {
				continue
			}
			s.batch = append(s.batch, target)
		}
		if target.current.queueRequest(next, command) {
			return true
		}
	}
	return false
}

// getLoadSite takes any index that is not negative, so that callers can rotate over the sites.
func (r *run) getLoadSite(index int) *site { return r.loadSites[index%len(r.loadSites)] }

func (s *site) flushConnections() {
	for _, target := range s.batch {
		target.current.flushCommands()
		target.current = nil
	}
	s.batch = s.batch[:0]
}
