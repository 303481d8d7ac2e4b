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
)

// A replica that this node cannot reach may still serve clients, so it must withhold its replies too (rule X24).
// Once there is one, this file sends each replica the requests of a cut through all its peers, since further links may fail meanwhile.

const (
	methodListConnectedReplicas rpc.Method = "list-connected-replicas"
	methodRelayPin              rpc.Method = "relay-pin-snapshot"
	methodRelayCutLease         rpc.Method = "relay-cut-lease"
)

// errRelayNeeded rejects a cut whose request may have missed a replica that has a connected peer.
var errRelayNeeded = errors.New("a replica is reachable only through another node")

// relayTable maps the node of each replica to the nodes that are connected to it, and have answered this one.
type relayTable map[config.NodeID][]config.NodeID

type relayedRequest[Arguments any] struct {
	Node      string    `json:"node"`
	Arguments Arguments `json:"arguments"`
}

// findRelays returns nil unless a replica is reachable only through a relay. It takes at most the dial timeout.
func (s *Server) findRelays(ctx context.Context, ids []placement.PartitionID) relayTable {
	var nodes []config.NodeID
	for _, id := range ids {
		nodes = append(nodes, s.Views.ListReplicaNodes(id)...)
	}
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)
	ctx, cancel := context.WithTimeout(ctx, s.Calls.GetDialTimeout())
	defer cancel()
	relays, outcomes := relayTable{}, rpc.CallNodes[[]string](ctx, s.Calls, nodes, methodListConnectedReplicas, struct{}{})
	isRelayNeeded := false
	for targetIndex, target := range nodes {
		name := s.Views.GetCluster().Nodes[target].Name
		for relayIndex, outcome := range outcomes {
			if slices.Contains(outcome.Result, name) {
				relays[target], isRelayNeeded = append(relays[target], nodes[relayIndex]), isRelayNeeded || outcomes[targetIndex].Err != nil
			}
		}
	}
	if !isRelayNeeded {
		return nil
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

// route leads to target through relay, or directly if both are equal.
type route struct{ target, relay config.NodeID }

// listRoutes returns the routes to targets through their relays.
func (t relayTable) listRoutes(targets []config.NodeID) (routes []route) {
	for _, target := range targets {
		for _, relay := range t[target] {
			routes = append(routes, route{target, relay})
		}
	}
	return routes
}

// callOverRoute calls method at the target of selected.
func callOverRoute[Result, Arguments any](ctx context.Context, s *Server, selected route, relayMethod, method rpc.Method, arguments Arguments) (Result, error) {
	if selected.relay != selected.target {
		return rpc.CallNode[Result](ctx, s.Calls, selected.relay, relayMethod, relayedRequest[Arguments]{s.Views.GetCluster().Nodes[selected.target].Name, arguments})
	}
	return rpc.CallNode[Result](ctx, s.Calls, selected.target, method, arguments)
}

// releaseReplies sends lease to every node, in the background. A replica that misses it releases its replies after a timeout.
// hasHoldTimedOut waits up to the dial timeout for the answers, and reports whether a replica had already done so.
func (s *Server) releaseReplies(ctx context.Context, relays relayTable, lease admin.CutLease) (hasHoldTimedOut func() bool) {
	routes := relays.listRoutes(slices.Sorted(maps.Keys(relays)))
	for _, target := range s.Views.GetPlacement().GetNodes() {
		routes = append(routes, route{target, target})
	}
	results := make(chan leaseResult, len(routes))
	for _, selected := range routes {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rpc.CallTimeout)
			defer cancel()
			result, _ := callOverRoute[leaseResult](ctx, s, selected, methodRelayCutLease, methodUpdateCutLease, lease)
			results <- result
		}()
	}
	return func() bool {
		ctx, cancel := context.WithTimeout(ctx, s.Calls.GetDialTimeout())
		defer cancel()
		for range routes {
			select {
			case result := <-results:
				if result.HasHoldTimedOut {
					return true
				}
			case <-ctx.Done():
				return false
			}
		}
		return false
	}
}
