package agreement

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/network/transport"
)

// This file selects the bootstrap that a node without one joins. A node of a lost
// cluster may offer its own first.

const (
	methodGetBootstrap rpc.Method = "get-founding"
	// maxPolledNodesPerSite keeps the calls of a bootstrap linear in the cluster's size.
	maxPolledNodesPerSite = 3
)

func (s *Service) registerBootstrapHandlers() {
	rpc.AddMethod(s.Calls, methodGetBootstrap, func(context.Context, struct{}) (membership.BootstrapID, error) {
		return s.Views.GetMembership().Bootstrap, nil
	})
	conflictLogLimit := rate.Sometimes{Interval: exchangeInterval}
	s.Transport.HandleOtherBootstrap(func(from config.NodeID, bootstrap transport.BootstrapID) {
		if current := s.Views.GetMembership(); current.Version == 0 {
			s.RequestMembership(from)
		} else if current.Bootstrap.ConflictsWith(membership.BootstrapID(bootstrap)) {
			conflictLogLimit.Do(func() {
				s.Logger.Error("dropping a peer's messages", "peer", s.Views.GetCluster().Nodes[from].Name, "error", rpc.ErrOtherBootstrap)
			})
		}
	})
}

// receiveMembership is AdoptMembership for a membership from a peer.
func (s *Service) receiveMembership(ctx context.Context, received *membership.Membership) error {
	if v := s.Views.Load(); v.Membership.Version == 0 {
		err := s.pollBootstrap(ctx, v.Cluster, v.Placement.GetNodes(), received.Bootstrap)
		if err != nil && v.MemberList != nil {
			err = s.pollMemberList(ctx, v, received.Bootstrap)
		}
		if err != nil {
			return err
		}
	}
	return s.AdoptMembership(received)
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
func (s *Service) pollBootstrap(ctx context.Context, cluster *config.Cluster, candidates []config.NodeID, offered membership.BootstrapID) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	siteCount := len(cluster.Sites)
	var targets []config.NodeID
	for site := range knowledge.Site(siteCount) {
		others := slices.DeleteFunc(slices.Clone(candidates), func(id config.NodeID) bool { return id == s.Self || cluster.GetSite(id) != site })
		targets = append(targets, others[:min(len(others), maxPolledNodesPerSite)]...)
	}
	tally := bootstrapTally{answered: knowledge.SiteSet(0).With(cluster.GetSite(s.Self))}
	var mutex sync.Mutex
	rpc.MapConcurrently(targets, rpc.MaxConcurrentNodes, func(target config.NodeID) error {
		bootstrap, err := rpc.CallNode[membership.BootstrapID](ctx, s.Calls, target, methodGetBootstrap, struct{}{})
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
