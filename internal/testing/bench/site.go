package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// site is the clients of one site and the nodes that they use.
type site struct {
	isUnpipelined bool

	index      knowledge.Site
	name       string
	nodes      []*node
	slotOwners [slotmap.SlotCount]uint16 // indexes in nodes
	statistics *siteStatistics
	batch      []*pool // pools with unsent requests; used by the site's generator only
	// followUpMutex guards the rotation of the pools of classFollowUp.
	followUpMutex sync.Mutex
}

// node is one server, with a pool of connections for each class of operation.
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
	for slot := range s.slotOwners {
		s.slotOwners[slot] = uint16(slot * len(members) / slotmap.SlotCount)
	}
}

// discoverSites finds the reachable nodes and the owner of each slot at the sites that get load.
func (r *run) discoverSites(ctx context.Context) error {
	var group errgroup.Group
	var reachableCount atomic.Int32
	for _, current := range r.loadSites {
		group.Go(func() error {
			needsSlots := len(current.nodes) > 1 && !r.ShouldSpreadRandomly
			for _, member := range current.nodes {
				address := member.address
				if needsSlots { // Only a shard address shows the owners of the slots.
					address = cmp.Or(member.shardAddress, address)
				}
				connection, err := r.dialClient(ctx, address)
				if err != nil {
					member.isDown.Store(true)
					r.printProgress("warning: a node of site %s is unreachable: %v", current.name, err)
					continue
				}
				reachableCount.Add(1)
				if needsSlots {
					needsSlots, err = false, current.loadSlotOwners(connection)
				}
				connection.closeSocket()
				if err != nil {
					return fmt.Errorf("CLUSTER SLOTS at %s: %w; --spread-randomly does not need it", address, err)
				}
			}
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

// resolveAddress makes a host name and its IP address compare equal. It keeps a name that does not resolve.
func resolveAddress(address string) string {
	if resolved, err := net.ResolveTCPAddr("tcp", address); err == nil {
		return resolved.String()
	}
	return address
}

func (s *site) loadSlotOwners(connection *client) error {
	nodeIndexes := map[string]int{}
	for index, member := range s.nodes {
		nodeIndexes[resolveAddress(member.address)], nodeIndexes[resolveAddress(member.shardAddress)] = index, index
	}
	return connection.exchangeCommands(resp.AppendRequest(nil, "CLUSTER", "SLOTS"), 1, func(encoded []byte) error {
		reply, err := resp.ParseReply(encoded)
		if err != nil || len(reply.Elements) == 0 {
			return fmt.Errorf("unexpected reply %.80q", encoded)
		}
		for _, entry := range reply.Elements {
			if len(entry.Elements) < 3 || len(entry.Elements[2].Elements) < 2 {
				return fmt.Errorf("unexpected reply %.80q", encoded)
			}
			owner := entry.Elements[2].Elements
			address := net.JoinHostPort(string(owner[0].Text), strconv.FormatInt(owner[1].Integer, 10))
			nodeIndex, isKnown := nodeIndexes[resolveAddress(address)]
			if !isKnown {
				return fmt.Errorf("%s is not a client_address or shard_address of site %s", address, s.name)
			}
			if len(entry.Elements) > 3 { // A master with replicas is not the owner of its slots.
				continue
			}
			for slot := max(entry.Elements[0].Integer, 0); slot <= min(entry.Elements[1].Integer, slotmap.SlotCount-1); slot++ {
				s.slotOwners[slot] = uint16(nodeIndex)
			}
		}
		return nil
	})
}

// chooseNode returns the index of the node that a command on key goes to if that node is connected.
func (r *run) chooseNode(origin *site, key []byte, random *rand.Rand) int {
	if r.ShouldSpreadRandomly {
		return random.IntN(len(origin.nodes))
	}
	return int(origin.slotOwners[slotmap.GetSlot(key)])
}

// queueRequest queues a request at nodeIndex, or else at the next connected node of the site. The
// requests of one batch, node and class share a connection, and so one system call, unless isUnpipelined.
func (s *site) queueRequest(nodeIndex int, next *request, command []byte) bool {
	if s.isUnpipelined {
		defer s.flushConnections()
	}
	for offset := range s.nodes {
		target := &s.nodes[(nodeIndex+offset)%len(s.nodes)].pools[next.Kind.GetClass()]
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

// sendFollowUp sends a request at once, from any goroutine, to the owner of key or else the next connected node.
func (r *run) sendFollowUp(origin *site, key []byte, next *request, encoded []byte) {
	next.Site = origin.index
	owner := int(origin.slotOwners[slotmap.GetSlot(key)])
	for offset := range origin.nodes {
		origin.followUpMutex.Lock()
		target := origin.nodes[(owner+offset)%len(origin.nodes)].pools[classFollowUp].chooseConnection()
		origin.followUpMutex.Unlock()
		if target != nil && target.queueRequest(next, encoded) {
			target.flushCommands()
			return
		}
	}
	r.failRequest(next, failureNotSent)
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
