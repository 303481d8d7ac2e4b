// Package feedsource connects a pubsub.Hub to the cluster, and serves the feeds of the node's replicas.
package feedsource

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/slotowner"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

const methodFeed rpc.Method = "feed"

// Dependencies are the parts of a node that the Service uses.
type Dependencies struct {
	Monitor       *clock.Monitor
	Router        *router.Router
	Views         *view.Holder
	Calls         *rpc.Endpoint
	GetSlotOwners func(context.Context) (slotowner.Owners, error)
	IsDraining    func() bool
}

// Service implements pubsub.Sources.
type Service struct {
	Dependencies
	readerCount atomic.Int64
}

// New returns the Service of a node, and registers its call method.
func New(dependencies Dependencies) *Service {
	s := &Service{Dependencies: dependencies}
	rpc.AddStreamMethod(s.Calls, methodFeed, s.serveFeed)
	return s
}

// ListPartitions implements pubsub.Sources.
func (s *Service) ListPartitions() []slotmap.PartitionID {
	return s.Views.GetPlacement().GetPartitionIDs()
}

// ListReplicaNodes implements pubsub.Sources.
func (s *Service) ListReplicaNodes(id slotmap.PartitionID) []config.NodeID {
	nodes, cluster := s.Views.ListReplicaNodes(id), s.Views.GetCluster()
	roundTrips, _, _ := s.Monitor.GetRoundTrips()
	getRoundTrip := func(node config.NodeID) time.Duration {
		return cmp.Or(roundTrips[cluster.GetSite(s.Views.Self)][cluster.GetSite(node)], math.MaxInt64)
	}
	slices.SortStableFunc(nodes[min(1, len(nodes)):], func(a, b config.NodeID) int { return cmp.Compare(getRoundTrip(a), getRoundTrip(b)) })
	return nodes
}

// OpenFeed implements pubsub.Sources.
func (s *Service) OpenFeed(ctx context.Context, node config.NodeID, id slotmap.PartitionID) (io.ReadWriter, error) {
	formatVersion, frames, err := rpc.StartCall[uint8](ctx, s.Calls, node, methodFeed, id)
	if err == nil && !formats.FeedStream.IsReadable(formatVersion) {
		err = fmt.Errorf("feed stream has format version %d; %s", formatVersion, formats.FeedStream.DescribeReadable())
	}
	return frames, err
}

// ReadSetting implements pubsub.Sources.
func (s *Service) ReadSetting(ctx context.Context) (feed.Setting, error) {
	replies := make(chan []byte, 1)
	s.Router.Submit(0, command.CompileNotificationRead(command.KindRead), func(reply []byte) { replies <- reply })
	select {
	case <-ctx.Done():
		return feed.Setting{}, ctx.Err()
	case reply := <-replies:
		return command.ParseNotificationReply(reply)
	}
}

// ReadSlots implements pubsub.Sources.
func (s *Service) ReadSlots(ctx context.Context) (slotmap.Table, error) {
	owners, err := s.GetSlotOwners(ctx)
	if err != nil {
		return nil, err
	}
	return owners.MergeTables(), nil
}
