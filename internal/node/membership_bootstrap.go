package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/network/transport"
)

// This file bootstraps a cluster, and selects the bootstrap that a node without one joins. A node of a lost
// cluster may offer its own first.

const (
	methodBootstrapMembership rpc.Method = "found-membership"
	methodGetBootstrap        rpc.Method = "get-founding"
	// maxPolledNodesPerSite keeps the calls of a bootstrap linear in the cluster's size.
	maxPolledNodesPerSite = 3
)

func (n *node) setUpBootstrap() {
	n.setUpInitialization()
	rpc.AddMethod(n.calls, methodBootstrapMembership, n.serveBootstrapID)
	rpc.AddMethod(n.calls, methodGetBootstrap, func(context.Context, struct{}) (membership.BootstrapID, error) {
		return n.views.GetMembership().Bootstrap, nil
	})
	conflictLogLimit := rate.Sometimes{Interval: exchangeInterval}
	n.transport.HandleOtherBootstrap(func(from config.NodeID, bootstrap transport.BootstrapID) {
		if current := n.views.GetMembership(); current.Version == 0 {
			n.requestMembership(from)
		} else if current.Bootstrap.ConflictsWith(membership.BootstrapID(bootstrap)) {
			conflictLogLimit.Do(func() {
				n.logger.Error("dropping a peer's messages", "peer", n.views.GetCluster().Nodes[from].Name, "error", rpc.ErrOtherBootstrap)
			})
		}
	})
}

// receiveMembership is adoptMembership for a membership from a peer.
func (n *node) receiveMembership(ctx context.Context, received *membership.Membership) error {
	if v := n.views.Load(); v.Membership.Version == 0 {
		err := n.pollBootstrap(ctx, v.Cluster, v.Placement.GetNodes(), received.Bootstrap)
		if err != nil && v.MemberList != nil {
			err = n.pollMemberList(ctx, v, received.Bootstrap)
		}
		if err != nil {
			return err
		}
	}
	return n.adoptMembership(received)
}

// bootstrapTally classifies the sites by their nodes' answers about an offered bootstrap.
type bootstrapTally struct {
	answered, supporting, conflicting knowledge.SiteSet
}

func (t *bootstrapTally) addAnswer(site knowledge.Site, bootstrap, offered membership.BootstrapID) {
	t.answered = t.answered.With(site)
	if bootstrap == offered {
		t.supporting = t.supporting.With(site)
	} else if bootstrap.ConflictsWith(offered) {
		t.conflicting = t.conflicting.With(site)
	}
}

func (t *bootstrapTally) hasMajority(siteCount int) bool {
	return t.supporting.Count() >= knowledge.GetMajority(siteCount)
}

// checkSupport returns nil if a majority of the sites have the offered bootstrap, or more than have another or
// have not answered. The latter holds for a new bootstrap while all other nodes are empty.
func (t *bootstrapTally) checkSupport(siteCount int) error {
	// The node that made the offer may not be among those polled.
	supportCount, unansweredCount := max(t.supporting.Count(), 1), siteCount-t.answered.Count()
	if t.hasMajority(siteCount) || supportCount > t.conflicting.Count()+unansweredCount {
		return nil
	}
	return fmt.Errorf("the offered founding is not adopted yet: %d sites have it, %d have another founding, and %d did not answer",
		supportCount, t.conflicting.Count(), unansweredCount)
}

// pollBootstrap asks some of candidates at every site for their bootstrap, and returns nil if this node may join offered.
func (n *node) pollBootstrap(ctx context.Context, cluster *config.Cluster, candidates []config.NodeID, offered membership.BootstrapID) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	siteCount := len(cluster.Sites)
	var targets []config.NodeID
	for site := range knowledge.Site(siteCount) {
		others := slices.DeleteFunc(slices.Clone(candidates), func(id config.NodeID) bool { return id == n.self || cluster.GetSite(id) != site })
		targets = append(targets, others[:min(len(others), maxPolledNodesPerSite)]...)
	}
	tally := bootstrapTally{answered: knowledge.SiteSet(0).With(cluster.GetSite(n.self))}
	var mutex sync.Mutex
	rpc.MapConcurrently(targets, rpc.MaxConcurrentNodes, func(target config.NodeID) error {
		bootstrap, err := rpc.CallNode[membership.BootstrapID](ctx, n.calls, target, methodGetBootstrap, struct{}{})
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if tally.addAnswer(cluster.GetSite(target), bootstrap, offered); tally.hasMajority(siteCount) {
			cancel() // The other answers cannot change the result.
		}
		return nil
	})
	return tally.checkSupport(siteCount)
}

// bootstrapMembership gives all nodes the first membership, unless they have one. One fixed node does that, so
// that concurrent requests draw one BootstrapID.
func (n *node) bootstrapMembership(ctx context.Context) error {
	if v := n.views.Load(); v.Membership.Version == 0 {
		bootstrapMember := v.Placement.GetNode(v.Membership.Partitions[0].ID, 0)
		_, err := rpc.CallNode[struct{}](ctx, n.calls, bootstrapMember, methodBootstrapMembership, struct{}{})
		if err == nil {
			err = n.exchangeMembership(ctx, bootstrapMember)
		}
		if err != nil {
			return fmt.Errorf("node %s: %w", v.Cluster.Nodes[bootstrapMember].Name, err)
		}
	}
	if n.views.GetMembership().Version > 1 {
		return admin.ErrInitialized
	}
	return nil
}

// serveBootstrapID requires all nodes to answer, since one that does not may belong to an existing cluster.
func (n *node) serveBootstrapID(ctx context.Context, _ struct{}) (none struct{}, _ error) {
	if v := n.views.Load(); v.Membership.Version == 0 {
		for _, err := range n.exchangeWithMembers(ctx, v) {
			if n.views.GetMembership().Version == 0 {
				return none, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
			}
		}
		file := *v.Cluster
		file.Nodes = file.Nodes[:len(v.Membership.Nodes)] // receiveMemberList appends the others.
		first := membership.New(&file, 1)
		first.Bootstrap = membership.BootstrapID(rand.Uint64() | 1)
		if err := n.recordBootstrapMembers(ctx, v, first); err != nil {
			return none, err
		}
		if err := n.adoptMembership(n.addLineages(ctx, first, nil)); err != nil {
			return none, err
		}
	}
	n.exchangeWithMembers(ctx, n.views.Load())
	return none, nil
}
