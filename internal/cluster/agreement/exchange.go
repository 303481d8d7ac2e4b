package agreement

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/rpc"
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

// membershipExchange carries the sender's version, and its membership if the receiver's is older.
type membershipExchange struct {
	Version    membership.Version     `json:"version"`
	Membership *membership.Membership `json:"membership,omitempty"`
	// Digest is that of the responder's membership.
	Digest uint64 `json:"digest,omitempty"`
	// Acceptance is the sender's, so that a new node has it before its first replica.
	Acceptance clock.Acceptance `json:"acceptance,omitzero"`
}

func (s *Service) serveExchange(ctx context.Context, request membershipExchange) (membershipExchange, error) {
	s.Monitor.AdoptAcceptance(request.Acceptance)
	if request.Membership != nil {
		if err := s.receiveMembership(ctx, request.Membership); err != nil {
			return membershipExchange{}, err
		}
	}
	current := s.Views.GetMembership()
	response := membershipExchange{Version: current.Version, Digest: current.ComputeDigest(), Acceptance: s.Monitor.GetAcceptance()}
	if current.Version > request.Version {
		response.Membership = current
	}
	return response, nil
}

// ExchangeMembership gives this node and peer the newer of their memberships.
func (s *Service) ExchangeMembership(ctx context.Context, peer config.NodeID) error {
	current := s.Views.GetMembership()
	response, err := rpc.CallNode[membershipExchange](ctx, s.Calls, peer, methodExchangeMembership, membershipExchange{Version: current.Version})
	if err == nil && current.ContradictsDigest(response.Version, response.Digest) {
		return errForked
	} else if err == nil && response.Version < current.Version {
		response, err = rpc.CallNode[membershipExchange](ctx, s.Calls, peer, methodExchangeMembership, membershipExchange{Version: current.Version, Membership: current, Acceptance: s.Monitor.GetAcceptance()})
	}
	if s.Monitor.AdoptAcceptance(response.Acceptance); err != nil || response.Membership == nil {
		return err
	}
	if current.Version == 0 {
		if err := s.checkOwnAddress(response.Membership); err != nil {
			return err
		}
	}
	return s.receiveMembership(ctx, response.Membership)
}

// checkOwnAddress returns an error if fetched has given this node's name to a node at another peer address. A node
// without a membership then takes one only from a peer that dials it.
func (s *Service) checkOwnAddress(fetched *membership.Membership) error {
	own := s.Views.GetCluster().Nodes[s.Self]
	if entry := fetched.FindNode(own.Name); entry != nil && entry.JoinVersion > 0 && entry.Addresses.Peer != own.PeerAddress {
		return fmt.Errorf("node %q has the peer address %s in the cluster, and %s in this file; stop this node if it was replaced, or else run 'onetrip reconfigure'",
			own.Name, entry.Addresses.Peer, own.PeerAddress)
	}
	return nil
}

// ExchangeWithMembers returns, by name, the errors of the members that may lack the node's membership.
func (s *Service) ExchangeWithMembers(ctx context.Context, v *view.View) map[string]error {
	return s.exchangeWithNodes(ctx, v, v.Placement.GetNodes())
}

func (s *Service) exchangeWithNodes(ctx context.Context, v *view.View, ids []config.NodeID) map[string]error {
	failures := map[string]error{}
	for index, err := range rpc.MapConcurrently(ids, rpc.MaxConcurrentNodes, func(id config.NodeID) error { return s.ExchangeMembership(ctx, id) }) {
		if name := v.Cluster.Nodes[ids[index]].Name; err != nil {
			failures[name] = fmt.Errorf("node %s: %w", name, err)
		}
	}
	return failures
}

// SynchronizeView exchanges memberships with the nodes of selectNodes until none is newer. It returns the view and the
// result of exchangeWithNodes for it.
func (s *Service) SynchronizeView(ctx context.Context, selectNodes func(*view.View) []config.NodeID) (v *view.View, failures map[string]error) {
	for v != s.Views.Load() {
		v = s.Views.Load()
		failures = s.exchangeWithNodes(ctx, v, selectNodes(v))
	}
	return v, failures
}

// HasConfirmedMajority reports whether most of names have no entry in failures.
func HasConfirmedMajority(names []string, failures map[string]error) bool {
	confirmed := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return failures[name] != nil })
	return len(confirmed) >= knowledge.GetMajority(len(names))
}

// CheckViewIsCurrent takes the results of SynchronizeView, for nodes that include the acceptors. A node that is cut off
// may have an old membership, on which no answer must be based.
func (s *Service) CheckViewIsCurrent(v *view.View, failures map[string]error) error {
	for _, err := range failures {
		if errors.Is(err, errForked) {
			return err
		}
	}
	if acceptors := v.Membership.Partitions[0].Nodes; !HasConfirmedMajority(acceptors, failures) {
		return fmt.Errorf("%w: node %q reaches no majority of the nodes %q", admin.ErrUnavailable, v.Cluster.Nodes[s.Self].Name, acceptors)
	}
	return nil
}

// RequestMembership has the node fetch the newer membership of peer. It never blocks.
func (s *Service) RequestMembership(peer config.NodeID) {
	select {
	case s.newerPeers <- peer:
	default:
	}
}

// FollowMembership catches up on the changes that the node has missed.
func (s *Service) FollowMembership(ctx context.Context) {
	for delay := time.Duration(0); ; {
		known := s.Views.GetCluster().Nodes
		peer := config.NodeID(rand.IntN(len(known)))
		select {
		case <-ctx.Done():
			return
		case peer = <-s.newerPeers:
		case <-time.After(delay):
			if delay == exchangeInterval {
				s.removeStoppedNodes(ctx)
				s.restoreLeavingEntry(ctx)
			}
		}
		if err := s.ExchangeMembership(ctx, peer); err != nil && !errors.Is(err, admin.ErrUnavailable) {
			s.Logger.Error("the exchange of memberships failed", "peer", s.Views.GetCluster().Nodes[peer].Name, "error", err)
			time.Sleep(provisionalExchangeInterval)
		}
		if delay = exchangeInterval; s.Views.GetMembership().Version == 0 {
			delay = provisionalExchangeInterval
		}
	}
}

// IsPartitionDeleted reports whether a reconfiguration has deleted the partition id. Its replicas may know that before this node.
func (s *Service) IsPartitionDeleted(ctx context.Context, id placement.PartitionID) bool {
	if v := s.Views.Load(); slices.Contains(v.Membership.GetPartitionIDs(membership.StateRetiring), id) {
		s.exchangeWithNodes(ctx, v, v.Placement.GetReplicaNodes(id))
	}
	return s.Views.GetMembership().FindPartition(id) == nil
}

// FetchLatestMembership returns the newest among latest and the memberships of peers, without adopting it.
func FetchLatestMembership(ctx context.Context, calls *rpc.Endpoint, peers []config.NodeID, latest *membership.Membership) *membership.Membership {
	for _, outcome := range rpc.CallNodes[membershipExchange](ctx, calls, peers, methodExchangeMembership, membershipExchange{Version: latest.Version}) {
		if newer := outcome.Result.Membership; newer != nil && newer.Version > latest.Version {
			latest = newer
		}
	}
	return latest
}
