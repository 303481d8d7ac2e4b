package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/frontend/server"
	"github.com/vurelia/onetrip/internal/network/rpc"
)

// This file keeps the router's hints of the slots' owners up to date.

const (
	methodExchangeHints rpc.Method = "exchange-hints"

	// slotPollInterval is how often the node polls the Ownership of its own replicas.
	slotPollInterval = 100 * time.Millisecond
	// A node exchanges hints with a random member every maxExchangeInterval. While a hint is missing or
	// names an unknown partition, the interval starts at slotPollInterval and grows to maxUrgentExchangeInterval.
	maxExchangeInterval       = 10 * time.Second
	maxUrgentExchangeInterval = 2 * time.Second
)

var errNoBootstrap = fmt.Errorf("%w: the node belongs to no founding yet", admin.ErrUnavailable)

// maintainSlots polls this node's replicas and its router until ctx ends.
func (n *node) maintainSlots(ctx context.Context) {
	ticker := time.NewTicker(slotPollInterval)
	defer ticker.Stop()
	var running sync.WaitGroup
	defer running.Wait()
	var published server.Layout
	movers, exchange := slotMigrationSupervisor{}, hintExchange{startedAt: time.Now()}
	for {
		// A replica shows a fence only once it has switched. An earlier hint would pause the slots for longer.
		for _, local := range n.views.GetPartitions() {
			n.router.LearnSlots(local.GetStatus().SlotTable)
		}
		current := n.publishLayout()
		if !current.IsEqual(published) {
			published, exchange.urgentInterval = current, 0
		}
		if member, isDue := exchange.selectMember(current, n.self); isDue {
			running.Go(func() { _ = n.exchangeHintsWith(ctx, member) })
		}
		movers.updateMovers(ctx, n, &running)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// layoutState is the view as the client server last received it.
type layoutState struct {
	layoutMutex     sync.Mutex
	publishedLayout server.Layout
}

// publishLayout gives the client server the current layout, and returns it.
func (n *node) publishLayout() server.Layout {
	n.layoutMutex.Lock()
	defer n.layoutMutex.Unlock()
	v := n.views.Load()
	current := server.Layout{Cluster: v.Cluster, Placement: v.Placement, Slots: n.router.GetSlotTable(), Unserved: n.router.ListInterruptedPartitions()}
	if !current.IsEqual(n.publishedLayout) {
		n.server.Reconfigure(current)
		n.publishedLayout = current
	}
	return current
}

// probeSite implements server.datadir.Options.ProbeSite.
func (n *node) probeSite() (isPending bool) {
	if isPending = n.router.ProbeSite(); !isPending {
		n.publishLayout()
	}
	return isPending
}

// hintExchange schedules the exchanges of hints. A refused operation updates a hint sooner, but only if the
// former owner still exists.
type hintExchange struct {
	startedAt      time.Time
	urgentInterval time.Duration
	count          int
}

// selectMember returns a random member if an exchange is due, every other time one of the site of self.
func (e *hintExchange) selectMember(current server.Layout, self config.NodeID) (member config.NodeID, isDue bool) {
	interval := e.urgentInterval
	isUnknown := func(run slotmap.Run) bool { return !current.Placement.HasPartition(run.Owner) }
	if current.Slots.CountSlots() == slotmap.SlotCount && !slices.ContainsFunc(current.Slots, isUnknown) {
		interval, e.urgentInterval = maxExchangeInterval, 0
	}
	if time.Since(e.startedAt) < interval {
		return 0, false
	}
	e.startedAt, e.urgentInterval = time.Now(), min(e.urgentInterval+slotPollInterval/2, maxUrgentExchangeInterval)
	members := current.Placement.GetSiteNodes(current.Cluster.GetSite(self))
	if e.count++; e.count%2 == 0 || len(members) < 2 {
		members = current.Placement.GetNodes()
	}
	return members[rand.IntN(len(members))], true
}

// exchangeHintsWith may fail without harm, since a later exchange repeats the hints.
func (n *node) exchangeHintsWith(ctx context.Context, member config.NodeID) error {
	if n.views.GetMembership().Version == 0 { // The answer could be from another bootstrap.
		return errNoBootstrap
	}
	ctx, cancel := context.WithTimeout(ctx, 2*n.calls.GetDialTimeout())
	defer cancel()
	encoded, err := rpc.CallNode[[]byte](ctx, n.calls, member, methodExchangeHints, n.router.GetSlotTable().AppendEncoding(nil))
	if err == nil {
		_, err = n.mergeHints(ctx, encoded)
	}
	return err
}

// mergeHints takes and returns an encoded table, since a fragmented one would exceed maxCallBytes as JSON.
func (n *node) mergeHints(_ context.Context, encoded []byte) ([]byte, error) {
	if n.views.GetMembership().Version == 0 {
		return nil, errNoBootstrap
	}
	hints, err := slotmap.DecodeTable(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	return n.router.LearnSlots(hints).AppendEncoding(nil), nil
}
