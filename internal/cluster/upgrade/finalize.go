package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

const (
	methodPromiseVersion rpc.Method = "promise-version"
	// maxAttemptCount bounds the repetitions of a finalization whose ballot fails, as beside another change of the membership.
	maxAttemptCount = 3
)

var errBallotFailed = errors.New("the finalization is unfinished, and may prevent a return to the earlier binary until you repeat the command")

// storePromise refuses a promise for another membership than the node's, which could replace a binding one.
func (s *Service) storePromise(ctx context.Context, promise membership.VersionPromise) (none admin.NodeVersion, _ error) {
	s.Replicas.LockView()
	defer s.Replicas.UnlockView()
	switch current := s.Views.GetMembership(); {
	case s.Replicas.HasStopped():
		return none, replicaset.ErrStopping
	case current.Version != promise.Membership:
		return none, fmt.Errorf("the promise is for membership %d, and the node has %d", promise.Membership, current.Version)
	case s.Views.GetBuild().CheckSupport(promise.ClusterVersion) == nil:
		s.Views.ClusterVersion.SetConfirmed(false)
		if err := s.Storage.SaveVersionPromise(promise); err != nil {
			return none, err
		}
	}
	return s.describeVersion(ctx, struct{}{})
}

func (s *Service) finalizeUpgrade(ctx context.Context, request admin.FinalizeRequest) (result admin.Finalization, err error) {
	ctx = context.WithoutCancel(ctx) // A client that disconnects must not leave the promises binding.
	result.PreviousVersion = s.Views.GetClusterVersion(s.Views.GetMembership())
	for range maxAttemptCount {
		if err = s.tryFinalization(ctx, request); !errors.Is(err, errBallotFailed) {
			break
		}
	}
	result.ClusterVersion = s.Views.GetClusterVersion(s.Views.GetMembership())
	return result, err
}

func (s *Service) tryFinalization(ctx context.Context, request admin.FinalizeRequest) error {
	v, failures := s.Agreement.SynchronizeView(ctx, func(v *view.View) []config.NodeID { return v.Placement.GetNodes() })
	current := s.Views.GetClusterVersion(v.Membership)
	if current == 0 {
		return fmt.Errorf("%w: the node is not a member of an initialized cluster", admin.ErrUnavailable)
	}
	nodes, target := s.describeNodes(ctx, v), current
	if request.MaxClusterVersion > current || slices.ContainsFunc(nodes, func(node admin.NodeVersion) bool { return node.Build.Max > current }) {
		target++
	}
	hasPromises := slices.ContainsFunc(nodes, func(node admin.NodeVersion) bool { return node.HasPromise })
	refusal := errors.Join(checkNodes(nodes, target), s.Agreement.CheckViewIsCurrent(v, failures))
	if refusal == nil && target > current {
		promise := membership.VersionPromise{ClusterVersion: target, Membership: v.Membership.Version}
		hasPromises, refusal = true, checkNodes(s.callMembers(ctx, v, methodPromiseVersion, promise), target)
	}
	if !hasPromises {
		return refusal
	}
	if refusal != nil {
		target = current // Any successor ends the promises.
	}
	return errors.Join(refusal, s.chooseSuccessor(ctx, s.Agreement.NewBallotRun(v, failures), target))
}

// chooseSuccessor passes the successor of the ballot's membership to all nodes, also if another one was chosen.
func (s *Service) chooseSuccessor(ctx context.Context, ballot *agreement.BallotRun, clusterVersion formats.Cluster) error {
	err := ballot.CheckQuorum(ballot.ReadAcceptors(ctx))
	if err == nil {
		err = ballot.ProposeMembership(ctx, ballot.View.Membership.WithClusterVersion(clusterVersion))
	}
	if s.Agreement.ExchangeWithMembers(ctx, s.Views.Load()); err != nil {
		return fmt.Errorf("%w: %w", errBallotFailed, err)
	}
	return nil
}
