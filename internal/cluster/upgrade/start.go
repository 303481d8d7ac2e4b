package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/storage/datadir"
)

const pollInterval = 200 * time.Millisecond

// ErrNotJoined describes a node during JoinMajority.
var ErrNotJoined = errors.New("the node has the data of an earlier release, and leaves it unchanged until a majority of the sites run this release; " +
	"stop and upgrade all nodes at once, or return to the earlier binary")

// CheckStoredVersion returns an error unless a binary with the versions supported may run on directory, which has stored.
func CheckStoredVersion(directory *datadir.Directory, stored *membership.Membership, supported version.Range) error {
	if stored.Version != 0 {
		if err := supported.CheckSupport(supported.ConvertVersion(stored.GetClusterVersion())); err != nil {
			return err
		}
	}
	promise, err := directory.LoadVersionPromise()
	if err == nil && promise.IsBinding(stored) && promise.ClusterVersion > supported.Max {
		return fmt.Errorf("the cluster may be finalized at cluster version %d, and this binary supports %v; start the newer binary, and repeat 'onetrip upgrade finalize'",
			promise.ClusterVersion, supported)
	}
	return err
}

// NeedsConversion reports whether a release that cannot run beside this one could still run on the data directory.
func (s *Service) NeedsConversion() bool {
	layoutVersion := s.Storage.GetLayoutVersion()
	return layoutVersion == 0 || layoutVersion < formats.MinCluster && s.hasOutdatedClusterVersion()
}

func (s *Service) hasOutdatedClusterVersion() bool {
	current := s.Views.GetMembership()
	return current.GetClusterVersion() < s.Views.GetClusterVersion(current)
}

// JoinMajority waits until a majority of the nodes of one of this node's partitions run at formats.MinCluster or later, and
// then makes the earlier releases refuse the data directory. It must precede the opening of the log and the stores.
// It also returns if a peer shows that the stored membership was outdated, and that the directory needs no conversion.
func (s *Service) JoinMajority(ctx context.Context) error {
	s.Logger.Warn(ErrNotJoined.Error())
	err := timer.PollUntil(ctx, pollInterval, func() (bool, error) {
		return s.isJoinForced.Load() || !s.NeedsConversion() || s.reachesMajority(ctx, s.canRunBeside), nil
	})
	if err != nil || !s.NeedsConversion() {
		return err
	}
	s.Logger.Info("converting the data directory; the earlier release can no longer open it")
	return s.Storage.FenceEarlierReleases()
}

// ForceJoin ends the wait of JoinMajority, for a salvage.
func (s *Service) ForceJoin() { s.isJoinForced.Store(true) }

func (s *Service) canRunBeside(_ context.Context, _ config.NodeID, peer admin.NodeVersion) bool {
	return peer.Build.Min >= formats.MinCluster || !s.hasOutdatedClusterVersion()
}

// reachesMajority reports whether a majority of the nodes of one of this node's partitions answer, and satisfy isCounted.
func (s *Service) reachesMajority(ctx context.Context, isCounted func(context.Context, config.NodeID, admin.NodeVersion) bool) bool {
	layout := s.Views.GetPlacement()
	ids := layout.GetPartitions(s.Views.Self)
	if len(ids) == 0 {
		ids = layout.GetPartitionIDs()[:1]
	}
	return slices.Contains(rpc.MapConcurrently(ids, rpc.MaxConcurrentPartitions, func(id placement.PartitionID) bool {
		nodes := layout.GetReplicaNodes(id)
		votes := rpc.MapConcurrently(nodes, len(nodes), func(node config.NodeID) bool {
			peer, err := rpc.CallNode[admin.NodeVersion](ctx, s.Calls, node, methodDescribeVersion, struct{}{})
			return err == nil && isCounted(ctx, node, peer)
		})
		return len(slices.DeleteFunc(votes, func(isCounted bool) bool { return !isCounted })) >= knowledge.GetMajority(len(nodes))
	}), true)
}
