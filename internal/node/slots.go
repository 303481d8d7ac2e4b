package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/replica"
	"github.com/vurelia/onetrip/internal/server"
	"github.com/vurelia/onetrip/internal/slotmap"
)

// This file founds partitions, and keeps the router's hints of the slots' owners up to date.

const (
	methodFound         method = "found"
	methodExchangeHints method = "exchange-hints"

	// slotPollInterval is how often the node looks at the Ownership of its own replicas.
	slotPollInterval = 100 * time.Millisecond
	// A node exchanges hints with a random member every maxExchangeInterval. While a hint is missing or
	// names an unknown partition, the interval starts at slotPollInterval and grows to maxUrgentExchangeInterval.
	maxExchangeInterval       = 10 * time.Second
	maxUrgentExchangeInterval = 2 * time.Second
)

// slotArguments are those of every call that concerns one partition's slots.
type slotArguments struct {
	Partition placement.PartitionID `json:"partition"`
	Slots     slotmap.Table         `json:"slots,omitempty"`
	// Revision and BatchSize belong to methodPlanDepartures, and IsImport to methodClearSlots.
	Revision  uint64 `json:"revision,omitempty"`
	BatchSize uint16 `json:"batch_size,omitempty"`
	IsImport  bool   `json:"is_import,omitempty"`
}

// setUpSlots registers the routes, call methods and tasks that concern slots.
func (n *node) setUpSlots() error {
	addSlotMethod(n, methodFound, serveFound)
	addSlotMethod(n, methodReadOwnership, serveReadOwnership)
	addSlotMethod(n, methodPlanDepartures, servePlanDepartures)
	addSlotMethod(n, methodClose, serveClose)
	addSlotMethod(n, methodClearSlots, n.clearSlots)
	addSlotMethod(n, methodAdoptSlots, serveAdoptSlots)
	addMethod(n, methodExchangeHints, n.mergeHints)
	n.addRoutes(
		admin.NewJSONRoute(http.MethodGet+" "+admin.SlotsPath, admin.AccessReadOnly, n.describeSlots),
		admin.NewJSONRoute(http.MethodPost+" "+admin.RebalancePath, admin.AccessAdmin, n.startRebalancing))
	n.addTask(n.maintainSlots)
	return nil
}

// addSlotMethod registers a method that runs at this node's replica of a partition.
func addSlotMethod[Result any](n *node, name method, serve func(context.Context, *partition.Partition, slotArguments) (Result, error)) {
	addMethod(n, name, func(ctx context.Context, arguments slotArguments) (result Result, err error) {
		local := n.getPartitions()[arguments.Partition]
		switch {
		case !arguments.Slots.IsValid():
			return result, fmt.Errorf("%w: malformed slot table", admin.ErrInvalid)
		case local == nil:
			return result, fmt.Errorf("partition %d is not placed on this node", arguments.Partition)
		}
		return serve(ctx, local, arguments)
	})
}

// callPartition runs an idempotent method of addSlotMethod at this site's replica, or else at the first
// other one that succeeds. An error that wraps admin.ErrInvalid is final.
func callPartition[Result any](ctx context.Context, n *node, name method, arguments slotArguments) (result Result, firstErr error) {
	layout, cluster := n.getPlacement(), n.getCluster()
	if !layout.HasPartition(arguments.Partition) {
		return result, fmt.Errorf("%w: the cluster has no partition %d", admin.ErrInvalid, arguments.Partition)
	}
	for distance := range len(cluster.Sites) {
		target := layout.GetNode(arguments.Partition, knowledge.Site((int(cluster.GetSite(n.self))+distance)%len(cluster.Sites)))
		answer, err := callNode[Result](ctx, n, target, name, arguments)
		if err == nil || errors.Is(err, admin.ErrInvalid) {
			return answer, err
		}
		if firstErr == nil {
			firstErr = fmt.Errorf("%w: %s of partition %d at %s: %w", admin.ErrUnavailable, name, arguments.Partition, cluster.Nodes[target].Name, err)
		}
	}
	return result, firstErr
}

// foundPartition creates a partition at the first site, and reports false if it exists already. table is the
// division of the slots in a new cluster, and nil for a partition that is added later and owns none.
func (n *node) foundPartition(ctx context.Context, id placement.PartitionID, table slotmap.Table) (isNew bool, err error) {
	layout := n.getPlacement()
	if !layout.HasPartition(id) {
		return false, fmt.Errorf("%w: the cluster has no partition %d", admin.ErrInvalid, id)
	}
	target := layout.GetNode(id, 0)
	if isNew, err = callNode[bool](ctx, n, target, methodFound, slotArguments{Partition: id, Slots: table}); err != nil {
		err = fmt.Errorf("partition %d at %s: %w", id, n.getCluster().Nodes[target].Name, err)
	}
	return isNew, err
}

func serveFound(ctx context.Context, local *partition.Partition, arguments slotArguments) (isNew bool, err error) {
	if err = local.Found(ctx, arguments.Slots); errors.Is(err, replica.ErrFounded) {
		return false, nil
	}
	return err == nil, err
}

// sleepFor reports false if ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// maintainSlots polls this node's replicas and its router until ctx ends.
func (n *node) maintainSlots(ctx context.Context) {
	ticker := time.NewTicker(slotPollInterval)
	defer ticker.Stop()
	var running sync.WaitGroup
	defer running.Wait()
	var shown server.Layout
	movers, exchange := handoverSupervisor{}, hintExchange{startedAt: time.Now()}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		// A replica shows a fence only once it has switched. An earlier hint would pause the slots for longer.
		for _, local := range n.getPartitions() {
			n.router.LearnSlots(local.GetStatus().SlotTable)
		}
		current := server.Layout{Placement: n.getPlacement(), Slots: n.router.GetSlotTable(), Unserved: n.router.ListInterruptedPartitions()}
		if current.Cluster = n.getCluster(); !current.IsEqual(shown) {
			n.server.Reconfigure(current)
			shown, exchange.urgentInterval = current, 0
		}
		if member, isDue := exchange.selectMember(current, n.self); isDue {
			running.Go(func() { n.exchangeHintsWith(ctx, member) })
		}
		movers.updateMovers(ctx, n, &running)
	}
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

// exchangeHintsWith ignores a failure, since a later exchange repeats the hints.
func (n *node) exchangeHintsWith(ctx context.Context, member config.NodeID) {
	if n.getMembership().Version == 0 { // The answer could be from another founding.
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*dialTimeout)
	defer cancel()
	if encoded, err := callNode[[]byte](ctx, n, member, methodExchangeHints, n.router.GetSlotTable().AppendEncoding(nil)); err == nil {
		_, _ = n.mergeHints(ctx, encoded)
	}
}

// mergeHints takes and returns an encoded table, since a fragmented one would exceed maxCallBytes as JSON.
func (n *node) mergeHints(_ context.Context, encoded []byte) ([]byte, error) {
	if n.getMembership().Version == 0 {
		return nil, fmt.Errorf("%w: the node belongs to no founding yet", admin.ErrUnavailable)
	}
	hints, err := slotmap.DecodeTable(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	return n.router.LearnSlots(hints).AppendEncoding(nil), nil
}
