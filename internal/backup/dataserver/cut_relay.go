package dataserver

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/platform/version"
)

// A replica that this node cannot reach may still serve clients, so it must withhold its replies too (rule X24).
// This file sends it the requests of a cut through one of its peers.

const (
	methodListConnectedReplicas rpc.Method = "list-connected-replicas"
	methodRelayPin              rpc.Method = "relay-pin-snapshot"
	methodRelayCutLease         rpc.Method = "relay-cut-lease"
)

// errRelayNeeded rejects a cut whose request may have missed a replica that has a connected peer.
var errRelayNeeded = errors.New("a replica is reachable only through another node")

// relayTable maps the node of a replica that this node cannot reach to a node that can.
type relayTable map[config.NodeID]config.NodeID

type relayedRequest[Arguments any] struct {
	Node      string    `json:"node"`
	Arguments Arguments `json:"arguments"`
}

// findRelays takes at most the dial timeout. It finds none under cluster version 1, in which no replica withholds replies.
func (s *Server) findRelays(ctx context.Context, ids []placement.PartitionID) relayTable {
	if version.GetActive() < 2 {
		return nil
	}
	var nodes []config.NodeID
	for _, id := range ids {
		nodes = append(nodes, s.Views.ListReplicaNodes(id)...)
	}
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)
	ctx, cancel := context.WithTimeout(ctx, s.Calls.GetDialTimeout())
	defer cancel()
	relays, outcomes := relayTable{}, rpc.CallNodes[[]string](ctx, s.Calls, nodes, methodListConnectedReplicas, struct{}{})
	for index, target := range nodes {
		if outcomes[index].Err == nil {
			continue
		}
		name := s.Views.GetCluster().Nodes[target].Name
		if relay := slices.IndexFunc(outcomes, func(outcome rpc.Outcome[[]string]) bool { return slices.Contains(outcome.Result, name) }); relay >= 0 {
			relays[target] = nodes[relay]
		}
	}
	return relays
}

// listConnectedReplicas returns the names of the nodes with which this one shares a partition and exchanges messages.
func (s *Server) listConnectedReplicas(context.Context, struct{}) (names []string, _ error) {
	for id := range s.Views.GetPartitions() {
		for _, peer := range s.Views.ListReplicaNodes(id) {
			if s.Calls.Transport.IsConnected(peer) {
				names = append(names, s.Views.GetCluster().Nodes[peer].Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// addRelayMethod registers relayMethod, which calls method at the node that a relayedRequest names.
func addRelayMethod[Arguments, Result any](calls *rpc.Endpoint, relayMethod, method rpc.Method) {
	rpc.AddMethod(calls, relayMethod, func(ctx context.Context, request relayedRequest[Arguments]) (Result, error) {
		return rpc.CallNamedNode[Result](ctx, calls, request.Node, method, request.Arguments)
	})
}

// callWithRelay calls method at target, through its element of relays if it has one.
func callWithRelay[Result, Arguments any](ctx context.Context, s *Server, relays relayTable, target config.NodeID, relayMethod, method rpc.Method, arguments Arguments) (Result, error) {
	if relay, isFound := relays[target]; isFound {
		return rpc.CallNode[Result](ctx, s.Calls, relay, relayMethod, relayedRequest[Arguments]{s.Views.GetCluster().Nodes[target].Name, arguments})
	}
	return rpc.CallNode[Result](ctx, s.Calls, target, method, arguments)
}

// releaseReplies sends lease to every node, in the background. A relayed replica that misses it releases its replies after a timeout.
func (s *Server) releaseReplies(ctx context.Context, relays relayTable, lease admin.CutLease) {
	go s.broadcastLease(ctx, lease)
	for _, target := range slices.Sorted(maps.Keys(relays)) {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rpc.CallTimeout)
			defer cancel()
			_, _ = callWithRelay[struct{}](ctx, s, relays, target, methodRelayCutLease, methodUpdateCutLease, lease)
		}()
	}
}
