// Package slothints keeps the router's hints of the slots' owners, and the client server's layout, up to date.
package slothints

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/migrator"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/frontend/server"
	"github.com/vurelia/onetrip/internal/network/rpc"
)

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

// Dependencies are the parts of a node that the Service uses.
type Dependencies struct {
	Self     config.NodeID
	Router   *router.Router
	Server   *server.Server
	Views    *view.Holder
	Calls    *rpc.Endpoint
	Migrator *migrator.Migrator
}

// Service collects hints from the local replicas, and exchanges them with other nodes.
type Service struct {
	Dependencies
	layoutMutex sync.Mutex
	// publishedLayout is the one that the client server last received.
	publishedLayout server.Layout
}

// New returns the Service of a node, and registers its call methods.
func New(dependencies Dependencies) *Service {
	s := &Service{Dependencies: dependencies}
	s.registerMethods()
	return s
}

func (s *Service) registerMethods() { rpc.AddMethod(s.Calls, methodExchangeHints, s.mergeHints) }

// MaintainSlots polls this node's replicas and its router until ctx ends.
func (s *Service) MaintainSlots(ctx context.Context) {
	ticker := time.NewTicker(slotPollInterval)
	defer ticker.Stop()
	var running sync.WaitGroup
	defer running.Wait()
	var published server.Layout
	exchange := hintExchange{startedAt: time.Now()}
	for {
		// A replica shows a fence only once it has switched. An earlier hint would pause the slots for longer.
		for _, local := range s.Views.GetPartitions() {
			s.Router.LearnSlots(local.GetStatus().SlotTable)
		}
		current := s.publishLayout()
		if !current.IsEqual(published) {
			published, exchange.urgentInterval = current, 0
		}
		if member, isDue := exchange.selectMember(current, s.Self); isDue {
			running.Go(func() { _ = s.ExchangeHintsWith(ctx, member) })
		}
		s.Migrator.UpdateMovers(ctx, &running)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// publishLayout gives the client server the current layout, and returns it.
func (s *Service) publishLayout() server.Layout {
	s.layoutMutex.Lock()
	defer s.layoutMutex.Unlock()
	v := s.Views.Load()
	current := server.Layout{
		Cluster: v.Cluster, Placement: v.Placement, Slots: s.Router.GetSlotTable(),
		Unserved: s.Router.ListInterruptedPartitions(), Unreachable: s.Router.ListUnreachablePartitions(),
	}
	if !current.IsEqual(s.publishedLayout) {
		s.Server.Reconfigure(current)
		s.publishedLayout = current
	}
	return current
}

// ProbeSite implements server.datadir.Options.ProbeSite.
func (s *Service) ProbeSite() (isPending bool) {
	if isPending = s.Router.ProbeSite(); !isPending {
		s.publishLayout()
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

// ExchangeHintsWith may fail without harm, since a later exchange repeats the hints.
func (s *Service) ExchangeHintsWith(ctx context.Context, member config.NodeID) error {
	if s.Views.GetMembership().Version == 0 { // The answer could be from another bootstrap.
		return errNoBootstrap
	}
	ctx, cancel := context.WithTimeout(ctx, 2*s.Calls.GetDialTimeout())
	defer cancel()
	encoded, err := rpc.CallNode[[]byte](ctx, s.Calls, member, methodExchangeHints, s.Router.GetSlotTable().AppendEncoding(nil))
	if err == nil {
		_, err = s.mergeHints(ctx, encoded)
	}
	return err
}

// mergeHints takes and returns an encoded table, since a fragmented one would exceed maxCallBytes as JSON.
func (s *Service) mergeHints(_ context.Context, encoded []byte) ([]byte, error) {
	if s.Views.GetMembership().Version == 0 {
		return nil, errNoBootstrap
	}
	hints, err := slotmap.DecodeTable(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	return s.Router.LearnSlots(hints).AppendEncoding(nil), nil
}
