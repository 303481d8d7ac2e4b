// Package agreement chooses each membership by Paxos, passes it between nodes and applies it to this one.
package agreement

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/linkfault"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/storage/datadir"
)

var (
	errForked = errors.New(`the nodes have different memberships of one version; follow "A forked membership" in docs/scaling.md`)
)

// Dependencies are the parts of a node that the Service uses.
type Dependencies struct {
	Vote       *StoredVote
	Self       config.NodeID
	Logger     *slog.Logger
	Injector   *linkfault.Injector
	Transport  *transport.Transport
	Monitor    *clock.Monitor
	Router     *router.Router
	Storage    *datadir.Directory
	Views      *view.Holder
	Calls      *rpc.Endpoint
	Replicas   *replicaset.Set
	IsDraining func() bool
	// RepeatDrain returns nil if ballot may complete next, which an earlier ballot proposed.
	RepeatDrain func(ctx context.Context, ballot *BallotRun, next *membership.Membership) error
}

// Service keeps the membership of one node current, and votes on its successor.
type Service struct {
	Dependencies
	// newerPeers holds one node that has shown a newer membership. Further ones are dropped.
	newerPeers chan config.NodeID
	// lastEntry is this node's in the latest membership of this process that had one, or nil.
	lastEntry atomic.Pointer[membership.Node]
}

// New returns the Service of a node, and registers its call methods.
func New(dependencies Dependencies) *Service {
	s := &Service{Dependencies: dependencies}
	s.newerPeers = make(chan config.NodeID, 1)
	s.publishIdentity(s.Views.Load())
	s.registerMethods()
	return s
}

func (s *Service) registerMethods() {
	rpc.AddMethod(s.Calls, methodExchangeMembership, s.serveExchange)
	rpc.AddMethod(s.Calls, methodListSilentNodes, s.listSilentNodes)
	s.registerBallotMethods()
	s.registerBootstrapHandlers()
}

// ListRoutes returns the admin routes of this package.
func (s *Service) ListRoutes() []admin.Route {
	return []admin.Route{
		admin.NewJSONRoute("GET /membership", admin.AccessReadOnly, func(context.Context, struct{}) (*membership.Membership, error) {
			return s.Views.GetMembership(), nil
		}),
	}
}

// CheckMembership refuses a membership that contradicts what the configuration file says about this node.
func CheckMembership(checked *membership.Membership, cluster *config.Cluster, self config.NodeID) error {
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

// AdoptMembership stores an agreed membership and acts on it, unless the node has it or a newer one.
func (s *Service) AdoptMembership(next *membership.Membership) error {
	s.Replicas.LockView()
	defer s.Replicas.UnlockView()
	previous := s.Views.Load()
	if s.Replicas.HasStopped() {
		return replicaset.ErrStopping
	} else if next.Version <= previous.Membership.Version {
		return nil
	} else if next.Bootstrap.ConflictsWith(previous.Membership.Bootstrap) {
		return rpc.ErrOtherBootstrap
	} else if next.ContradictsDigest(previous.Membership.Version, previous.Membership.ComputeDigest()) {
		return errForked
	} else if err := CheckMembership(next, previous.Cluster, s.Self); err != nil {
		return err
	} else if err := s.Views.GetBuild().CheckSupport(s.Views.GetClusterVersion(next)); err != nil {
		return s.Replicas.StopOnError(err)
	} else if err := s.Replicas.CheckStoresUnlocked(previous, next); err != nil {
		return err
	}
	if err := s.replaceView(previous, next); err != nil {
		return s.Replicas.StopOnError(fmt.Errorf("adopt membership %d: %w", next.Version, err))
	}
	return nil
}

func (s *Service) replaceView(previous *view.View, next *membership.Membership) error {
	// An empty node that joins a converted cluster never waits for a conversion, and must refuse the earlier releases too (rule U4).
	if previous.Membership.Version == 0 && s.Storage.GetLayoutVersion() != 0 && next.GetClusterVersion() < s.Views.GetClusterVersion(next) {
		if err := s.Storage.FenceEarlierReleases(); err != nil {
			return err
		}
	}
	s.Vote.acceptor = paxos.Acceptor{}
	if err := s.saveVote(next); err != nil {
		return err
	}
	if previous.MemberList != nil {
		previous = previous.UpdateStaleAddresses(next)
	} else if previous.Membership.Version == 0 {
		previous = new(*previous)
		previous.Cluster = next.UpdateAddressesOfEmptyNode(previous.Cluster, s.Self)
	}
	if s.Replicas.IsOpeningReplicas() {
		cluster, layout := next.Resolve(previous.Cluster, previous.Membership)
		s.publishView(&view.View{Membership: next, Cluster: cluster, Placement: layout})
		return nil
	}
	v, err := s.Replicas.BuildView(previous, next)
	if err != nil {
		return err
	}
	s.publishView(v)
	return s.Replicas.RemoveReplicas(previous, v)
}

func (s *Service) publishView(v *view.View) {
	next := v.Membership
	s.Views.Store(v)
	s.Transport.SetBootstrap(transport.BootstrapID(next.Bootstrap))
	s.publishIdentity(v)
	view.StartReplicas(v)
	peers := v.Placement.GetPeers(s.Self)
	s.Injector.Reconfigure(v.Cluster)
	s.Monitor.Reconfigure(v.Cluster, peers)
	s.Router.Reconfigure(v.Cluster, v.Placement, v.GetLocals())
	s.Transport.Reconfigure(v.Cluster, peers)
	s.Logger.Info("new membership", "version", next.Version, "cluster_version", s.Views.GetClusterVersion(next), "node_count", len(next.Nodes), "partitions", v.Placement.GetPartitions(s.Self))
}

// publishIdentity records what the membership of v says about this node, which formats it writes, and which peers it admits.
func (s *Service) publishIdentity(v *view.View) {
	if v.Membership.Version != 0 {
		s.Monitor.MarkMember()
	}
	versions := transport.Versions{Own: uint64(v.Membership.Version), Joined: map[string]uint64{}}
	versions.Cluster = transport.ClusterVersions{Supported: s.Views.GetBuild().Range, Active: s.Views.GetClusterVersion(v.Membership)}
	s.Views.ClusterVersion.Raise(versions.Cluster.Active)
	for _, member := range v.Membership.Nodes {
		versions.Joined[member.Name] = uint64(member.JoinVersion)
	}
	s.Transport.SetVersions(versions)
	if entry := v.Membership.FindNode(v.Cluster.Nodes[s.Self].Name); entry != nil {
		s.lastEntry.Store(entry)
	}
}
