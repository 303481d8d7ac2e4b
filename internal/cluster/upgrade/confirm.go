package upgrade

import (
	"context"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// ConfirmVersion confirms the node's cluster version after its start, and after each refused finalization (rule U6).
// It returns when ctx ends, or once no later version can be finalized.
func (s *Service) ConfirmVersion(ctx context.Context) {
	active := s.Views.ClusterVersion
	_ = timer.PollUntil(ctx, pollInterval, func() (bool, error) { // Its only error is that of ctx.
		if !active.IsKnown() && s.Views.GetMembership().Version != 0 && s.reachesMajority(ctx, s.hidesNoFinalization) {
			s.confirmUnlessPromised(ctx)
		}
		return active.Get() >= formats.MaxCluster, nil
	})
}

// hidesNoFinalization is true once this node has every finalization in which peer has taken part. Such a peer has
// either a binding promise, or the membership that ended it.
func (s *Service) hidesNoFinalization(ctx context.Context, id config.NodeID, peer admin.NodeVersion) bool {
	return !peer.HasPromise && s.Agreement.ExchangeMembership(ctx, id) == nil
}

func (s *Service) confirmUnlessPromised(ctx context.Context) {
	s.Replicas.LockView() // storePromise holds it too.
	defer s.Replicas.UnlockView()
	own, err := s.describeVersion(ctx, struct{}{})
	s.Views.ClusterVersion.SetConfirmed(err == nil && !own.HasPromise)
}
