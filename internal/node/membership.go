package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
)

// This file keeps the node's membership current. Only agreed memberships are ever passed between
// nodes, so within one bootstrap the one with the highest version is always right.

const (
	methodExchangeMembership rpc.Method = "exchange-membership"

	// exchangeInterval is the period at which a node compares its membership with a random member's.
	exchangeInterval = 5 * time.Second
	// provisionalExchangeInterval applies until the node has an agreed membership.
	provisionalExchangeInterval = 500 * time.Millisecond
)

var (
	errForked = errors.New(`the nodes have different memberships of one version; follow "A forked membership" in docs/scaling.md`)
)

// membershipState is the part of a node that changes its view.
type membershipState struct {
	// acceptor votes on the successor of the current membership.
	acceptor  paxos.Acceptor
	voteProof *diskproof.VoteFile
	// newerPeers holds one node that has shown a newer membership. Further ones are dropped.
	newerPeers chan config.NodeID
	// lastEntry is this node's in the latest membership of this process that had one, or nil.
	lastEntry atomic.Pointer[membership.Node]
}

// membershipExchange carries the sender's version, and its membership if the receiver's is older.
type membershipExchange struct {
	Version    membership.Version     `json:"version"`
	Membership *membership.Membership `json:"membership,omitempty"`
	// Digest is that of the responder's membership.
	Digest uint64 `json:"digest,omitempty"`
	// Acceptance is the sender's, so that a new node has it before its first replica.
	Acceptance clock.Acceptance `json:"acceptance,omitzero"`
}

// setUpMembership registers the routes, call methods and tasks that change the cluster's nodes.
func (n *node) setUpMembership() {
	rpc.AddMethod(n.calls, methodExchangeMembership, n.serveExchange)
	rpc.AddMethod(n.calls, methodListSilentNodes, n.listSilentNodes)
	n.publishIdentity(n.views.Load())
	n.setUpAgreement()
	n.addRoutes(admin.NewJSONRoute("GET /membership", admin.AccessReadOnly, func(context.Context, struct{}) (*membership.Membership, error) {
		return n.views.GetMembership(), nil
	}))
	n.setUpBootstrap()
	n.setUpReconfiguration()
	n.setUpLogTransfer()
	n.addTask(n.replicas.RetryDeletions)
}

// checkMembership refuses a membership that contradicts what the configuration file says about this node.
func checkMembership(checked *membership.Membership, cluster *config.Cluster, self config.NodeID) error {
	own := checked.FindNode(cluster.Nodes[self].Name)
	switch {
	case checked.Cluster != cluster.Name || len(checked.Sites) != len(cluster.Sites):
		return fmt.Errorf("the configuration describes cluster %q with %d sites, but the nodes form cluster %q with %d",
			cluster.Name, len(cluster.Sites), checked.Cluster, len(checked.Sites))
	case own != nil && own.Site != cluster.GetSite(self):
		return fmt.Errorf("the configuration of node %q gives its site the index %d, but the cluster's sites are %q", own.Name, cluster.GetSite(self), checked.Sites)
	}
	return nil
}

// adoptMembership stores an agreed membership and acts on it, unless the node has it or a newer one.
func (n *node) adoptMembership(next *membership.Membership) error {
	n.replicas.LockView()
	defer n.replicas.UnlockView()
	previous := n.views.Load()
	if n.replicas.HasStopped() {
		return replicaset.ErrStopping
	} else if next.Version <= previous.Membership.Version {
		return nil
	} else if next.Bootstrap.ConflictsWith(previous.Membership.Bootstrap) {
		return rpc.ErrOtherBootstrap
	} else if next.ContradictsDigest(previous.Membership.Version, previous.Membership.ComputeDigest()) {
		return errForked
	} else if err := checkMembership(next, previous.Cluster, n.self); err != nil {
		return err
	} else if err := n.replicas.CheckStoresUnlocked(previous, next); err != nil {
		return err
	}
	if err := n.replaceView(previous, next); err != nil {
		return n.replicas.StopOnError(fmt.Errorf("adopt membership %d: %w", next.Version, err))
	}
	return nil
}

func (n *node) replaceView(previous *view.View, next *membership.Membership) error {
	n.acceptor = paxos.Acceptor{}
	if err := n.saveVote(next); err != nil {
		return err
	}
	if previous.MemberList != nil {
		previous = previous.UpdateStaleAddresses(next)
	}
	if n.replicas.IsOpeningReplicas() {
		cluster, layout := next.Resolve(previous.Cluster, previous.Membership)
		n.publishView(&view.View{Membership: next, Cluster: cluster, Placement: layout})
		return nil
	}
	v, err := n.replicas.BuildView(previous, next)
	if err != nil {
		return err
	}
	n.publishView(v)
	return n.replicas.RemoveReplicas(previous, v)
}

func (n *node) publishView(v *view.View) {
	next := v.Membership
	n.views.Store(v)
	n.transport.SetBootstrap(transport.BootstrapID(next.Bootstrap))
	n.publishIdentity(v)
	view.StartReplicas(v)
	peers := v.Placement.GetPeers(n.self)
	n.injector.Reconfigure(v.Cluster)
	n.monitor.Reconfigure(v.Cluster, peers)
	n.router.Reconfigure(v.Cluster, v.Placement, v.GetLocals())
	n.transport.Reconfigure(v.Cluster, peers)
	n.logger.Info("new membership", "version", next.Version, "node_count", len(next.Nodes), "partitions", v.Placement.GetPartitions(n.self))
}

// publishIdentity records what the membership of v says about this node, and which peers it admits.
func (n *node) publishIdentity(v *view.View) {
	versions := transport.Versions{Own: uint64(v.Membership.Version), Joined: map[string]uint64{}}
	for _, member := range v.Membership.Nodes {
		versions.Joined[member.Name] = uint64(member.JoinVersion)
	}
	n.transport.SetVersions(versions)
	if entry := v.Membership.FindNode(v.Cluster.Nodes[n.self].Name); entry != nil {
		n.lastEntry.Store(entry)
	}
}

func (n *node) serveExchange(ctx context.Context, request membershipExchange) (membershipExchange, error) {
	n.monitor.AdoptAcceptance(request.Acceptance)
	if request.Membership != nil {
		if err := n.receiveMembership(ctx, request.Membership); err != nil {
			return membershipExchange{}, err
		}
	}
	current := n.views.GetMembership()
	response := membershipExchange{Version: current.Version, Digest: current.ComputeDigest(), Acceptance: n.monitor.GetAcceptance()}
	if current.Version > request.Version {
		response.Membership = current
	}
	return response, nil
}

// exchangeMembership gives this node and peer the newer of their memberships.
func (n *node) exchangeMembership(ctx context.Context, peer config.NodeID) error {
	current := n.views.GetMembership()
	response, err := rpc.CallNode[membershipExchange](ctx, n.calls, peer, methodExchangeMembership, membershipExchange{Version: current.Version})
	if err == nil && current.ContradictsDigest(response.Version, response.Digest) {
		return errForked
	} else if err == nil && response.Version < current.Version {
		response, err = rpc.CallNode[membershipExchange](ctx, n.calls, peer, methodExchangeMembership, membershipExchange{Version: current.Version, Membership: current, Acceptance: n.monitor.GetAcceptance()})
	}
	if n.monitor.AdoptAcceptance(response.Acceptance); err != nil || response.Membership == nil {
		return err
	}
	if current.Version == 0 {
		if err := n.checkOwnAddress(response.Membership); err != nil {
			return err
		}
	}
	return n.receiveMembership(ctx, response.Membership)
}

// checkOwnAddress returns an error if fetched has given this node's name to a node at another peer address. A node
// without a membership then takes one only from a peer that dials it.
func (n *node) checkOwnAddress(fetched *membership.Membership) error {
	own := n.views.GetCluster().Nodes[n.self]
	if entry := fetched.FindNode(own.Name); entry != nil && entry.JoinVersion > 0 && entry.Addresses.Peer != own.PeerAddress {
		return fmt.Errorf("node %q has the peer address %s in the cluster, and %s in this file; stop this node if it was replaced, or else run 'onetrip reconfigure'",
			own.Name, entry.Addresses.Peer, own.PeerAddress)
	}
	return nil
}

// exchangeWithMembers returns, by name, the errors of the members that may lack the node's membership.
func (n *node) exchangeWithMembers(ctx context.Context, v *view.View) map[string]error {
	return n.exchangeWithNodes(ctx, v, v.Placement.GetNodes())
}

func (n *node) exchangeWithNodes(ctx context.Context, v *view.View, ids []config.NodeID) map[string]error {
	failures := map[string]error{}
	for index, err := range rpc.MapConcurrently(ids, rpc.MaxConcurrentNodes, func(id config.NodeID) error { return n.exchangeMembership(ctx, id) }) {
		if name := v.Cluster.Nodes[ids[index]].Name; err != nil {
			failures[name] = fmt.Errorf("node %s: %w", name, err)
		}
	}
	return failures
}

// synchronizeView exchanges memberships with the nodes of selectNodes until none is newer. It returns the view and the
// result of exchangeWithNodes for it.
func (n *node) synchronizeView(ctx context.Context, selectNodes func(*view.View) []config.NodeID) (v *view.View, failures map[string]error) {
	for v != n.views.Load() {
		v = n.views.Load()
		failures = n.exchangeWithNodes(ctx, v, selectNodes(v))
	}
	return v, failures
}

// hasConfirmedMajority reports whether most of names have no entry in failures.
func hasConfirmedMajority(names []string, failures map[string]error) bool {
	confirmed := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return failures[name] != nil })
	return len(confirmed) >= knowledge.GetMajority(len(names))
}

// checkViewIsCurrent takes the results of synchronizeView, for nodes that include the acceptors. A node that is cut off
// may have an old membership, on which no answer must be based.
func (n *node) checkViewIsCurrent(v *view.View, failures map[string]error) error {
	for _, err := range failures {
		if errors.Is(err, errForked) {
			return err
		}
	}
	if acceptors := v.Membership.Partitions[0].Nodes; !hasConfirmedMajority(acceptors, failures) {
		return fmt.Errorf("%w: node %q reaches no majority of the nodes %q", admin.ErrUnavailable, v.Cluster.Nodes[n.self].Name, acceptors)
	}
	return nil
}

// requestMembership has the node fetch the newer membership of peer. It never blocks.
func (n *node) requestMembership(peer config.NodeID) {
	select {
	case n.newerPeers <- peer:
	default:
	}
}

// followMembership catches up on the changes that the node has missed.
func (n *node) followMembership(ctx context.Context) {
	for delay := time.Duration(0); ; {
		known := n.views.GetCluster().Nodes
		peer := config.NodeID(rand.IntN(len(known)))
		select {
		case <-ctx.Done():
			return
		case peer = <-n.newerPeers:
		case <-time.After(delay):
			if delay == exchangeInterval {
				n.removeStoppedNodes(ctx)
				n.restoreLeavingEntry(ctx)
			}
		}
		if err := n.exchangeMembership(ctx, peer); err != nil && !errors.Is(err, admin.ErrUnavailable) {
			n.logger.Error("the exchange of memberships failed", "peer", n.views.GetCluster().Nodes[peer].Name, "error", err)
			time.Sleep(provisionalExchangeInterval)
		}
		if delay = exchangeInterval; n.views.GetMembership().Version == 0 {
			delay = provisionalExchangeInterval
		}
	}
}

// isPartitionDeleted reports whether a reconfiguration has deleted the partition id. Its replicas may know that before this node.
func (n *node) isPartitionDeleted(ctx context.Context, id placement.PartitionID) bool {
	if v := n.views.Load(); slices.Contains(v.Membership.GetPartitionIDs(membership.StateRetiring), id) {
		n.exchangeWithNodes(ctx, v, v.Placement.GetReplicaNodes(id))
	}
	return n.views.GetMembership().FindPartition(id) == nil
}
