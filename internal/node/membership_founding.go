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
	"github.com/vurelia/onetrip/internal/network/transport"
)

// This file founds a cluster, and selects the founding that a node without one joins. A node of a lost
// cluster may offer its own first.

const (
	methodFoundMembership method = "found-membership"
	methodGetFounding     method = "get-founding"
	// maxPolledNodesPerSite keeps the calls of a founding linear in the cluster's size.
	maxPolledNodesPerSite = 3
)

func (n *node) setUpFounding() {
	n.setUpInitialization()
	addMethod(n, methodFoundMembership, n.serveFounding)
	addMethod(n, methodGetFounding, func(context.Context, struct{}) (membership.FoundingID, error) {
		return n.getMembership().Founding, nil
	})
	conflictLogLimit := rate.Sometimes{Interval: exchangeInterval}
	n.transport.HandleOtherFounding(func(from config.NodeID, founding transport.FoundingID) {
		if current := n.getMembership(); current.Version == 0 {
			n.requestMembership(from)
		} else if current.Founding.ConflictsWith(membership.FoundingID(founding)) {
			conflictLogLimit.Do(func() {
				n.logger.Error("dropping a peer's messages", "peer", n.getCluster().Nodes[from].Name, "error", errOtherFounding)
			})
		}
	})
}

// receiveMembership is adoptMembership for a membership from a peer.
func (n *node) receiveMembership(ctx context.Context, received *membership.Membership) error {
	if v := n.view.Load(); v.membership.Version == 0 {
		err := n.pollFounding(ctx, v.cluster, v.placement.GetNodes(), received.Founding)
		if err != nil && v.roster != nil {
			err = n.pollRoster(ctx, v, received.Founding)
		}
		if err != nil {
			return err
		}
	}
	return n.adoptMembership(received)
}

// foundingTally classifies the sites by their nodes' answers about an offered founding.
type foundingTally struct {
	answered, supporting, conflicting knowledge.SiteSet
}

func (t *foundingTally) addAnswer(site knowledge.Site, founding, offered membership.FoundingID) {
	t.answered = t.answered.With(site)
	if founding == offered {
		t.supporting = t.supporting.With(site)
	} else if founding.ConflictsWith(offered) {
		t.conflicting = t.conflicting.With(site)
	}
}

func (t *foundingTally) hasMajority(siteCount int) bool {
	return t.supporting.Count() >= knowledge.GetMajority(siteCount)
}

// checkSupport returns nil if a majority of the sites have the offered founding, or more than have another or
// have not answered. The latter holds for a new founding while all other nodes are empty.
func (t *foundingTally) checkSupport(siteCount int) error {
	// The node that made the offer may not be among those polled.
	supportCount, unansweredCount := max(t.supporting.Count(), 1), siteCount-t.answered.Count()
	if t.hasMajority(siteCount) || supportCount > t.conflicting.Count()+unansweredCount {
		return nil
	}
	return fmt.Errorf("the offered founding is not adopted yet: %d sites have it, %d have another founding, and %d did not answer",
		supportCount, t.conflicting.Count(), unansweredCount)
}

// pollFounding asks some of candidates at every site for their founding, and returns nil if this node may join offered.
func (n *node) pollFounding(ctx context.Context, cluster *config.Cluster, candidates []config.NodeID, offered membership.FoundingID) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	siteCount := len(cluster.Sites)
	var targets []config.NodeID
	for site := range knowledge.Site(siteCount) {
		others := slices.DeleteFunc(slices.Clone(candidates), func(id config.NodeID) bool { return id == n.self || cluster.GetSite(id) != site })
		targets = append(targets, others[:min(len(others), maxPolledNodesPerSite)]...)
	}
	tally := foundingTally{answered: knowledge.SiteSet(0).With(cluster.GetSite(n.self))}
	var mutex sync.Mutex
	mapConcurrently(targets, maxConcurrentNodes, func(target config.NodeID) error {
		founding, err := callNode[membership.FoundingID](ctx, n, target, methodGetFounding, struct{}{})
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if tally.addAnswer(cluster.GetSite(target), founding, offered); tally.hasMajority(siteCount) {
			cancel() // The other answers cannot change the result.
		}
		return nil
	})
	return tally.checkSupport(siteCount)
}

// foundMembership gives all nodes the first membership, unless they have one. One fixed node does that, so
// that concurrent requests draw one FoundingID.
func (n *node) foundMembership(ctx context.Context) error {
	if v := n.view.Load(); v.membership.Version == 0 {
		founder := v.placement.GetNode(v.membership.Partitions[0].ID, 0)
		_, err := callNode[struct{}](ctx, n, founder, methodFoundMembership, struct{}{})
		if err == nil {
			err = n.exchangeMembership(ctx, founder)
		}
		if err != nil {
			return fmt.Errorf("node %s: %w", v.cluster.Nodes[founder].Name, err)
		}
	}
	if n.getMembership().Version > 1 {
		return admin.ErrInitialized
	}
	return nil
}

// serveFounding requires all nodes to answer, since one that does not may belong to an existing cluster.
func (n *node) serveFounding(ctx context.Context, _ struct{}) (none struct{}, _ error) {
	if v := n.view.Load(); v.membership.Version == 0 {
		for _, err := range n.exchangeWithMembers(ctx, v) {
			if n.getMembership().Version == 0 {
				return none, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
			}
		}
		file := *v.cluster
		file.Nodes = file.Nodes[:len(v.membership.Nodes)] // receiveRoster appends the others.
		first := membership.New(&file, 1)
		first.Founding = membership.FoundingID(rand.Uint64() | 1)
		if err := n.recordFounders(ctx, v, first); err != nil {
			return none, err
		}
		if err := n.adoptMembership(n.addLineages(ctx, first, nil)); err != nil {
			return none, err
		}
	}
	n.exchangeWithMembers(ctx, n.view.Load())
	return none, nil
}
