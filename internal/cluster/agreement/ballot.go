package agreement

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
)

// The successor of a membership is chosen by single-decree Paxos among the nodes that hold its first
// partition, one at each site.

const (
	methodVoteOnMembership rpc.Method = "vote-on-membership"
	methodGetLineage       rpc.Method = "get-lineage"
)

// ErrMembershipChanged means that the membership is no longer the one on which an operation was based.
var ErrMembershipChanged = errors.New("the membership has changed meanwhile")

// membershipVote asks for a promise if Vote has no value, and for its acceptance otherwise.
type membershipVote struct {
	Version membership.Version `json:"version"`
	Vote    paxos.Vote         `json:"vote"`
}

// acceptorState answers a membershipVote.
type acceptorState struct {
	paxos.Acceptor
	// IsVerified is set if the node can prove that it has lost no vote on the successor of its membership.
	IsVerified bool `json:"verified"`
	// MayBeCopy excludes the node from an operator's statement that no disk was rolled back.
	MayBeCopy bool `json:"may_be_copy"`
}

// BallotRun is one attempt to choose the successor of the membership of View.
type BallotRun struct {
	service *Service
	View    *view.View
	// Failures has the members that are not known to have the membership of View, or have failed to vote. They are not called again.
	Failures map[string]error
	ballot   paxos.Ballot
	// AreDisksTrusted makes every acceptor count as verified, unless its data directory may be a copy.
	AreDisksTrusted bool
	// copiedSites has the unverified acceptors that ReadAcceptors found with MayBeCopy.
	copiedSites knowledge.SiteSet
	// AbandonedNodes are unreachable, and removed by the change.
	AbandonedNodes []string
}

// NewBallotRun returns an attempt to choose the successor of the membership of v. It adds to failures.
func (s *Service) NewBallotRun(v *view.View, failures map[string]error) *BallotRun {
	return &BallotRun{service: s, View: v, Failures: failures}
}

func (s *Service) registerBallotMethods() {
	rpc.AddMethod(s.Calls, methodVoteOnMembership, s.serveMembershipVote)
	rpc.AddMethod(s.Calls, methodGetLineage, func(context.Context, struct{}) (uint64, error) { return s.Vote.proof.GetLineage(), nil })
}

// serveMembershipVote returns the acceptor's state afterwards. The zero ballot only reads it.
func (s *Service) serveMembershipVote(_ context.Context, request membershipVote) (acceptorState, error) {
	s.Replicas.LockView()
	defer s.Replicas.UnlockView()
	current := s.Views.GetMembership()
	isVerified := slices.Contains(current.Lineages, s.Vote.proof.GetLineage())
	switch {
	case s.Replicas.HasStopped():
		return acceptorState{}, replicaset.ErrStopping
	case current.Version != request.Version:
		return acceptorState{}, fmt.Errorf("the vote is for membership %d, and the node has %d", request.Version, current.Version)
	case request.Vote.Ballot == paxos.Ballot{}:
		return acceptorState{s.Vote.acceptor, isVerified, s.Replicas.MayBeCopy()}, nil
	case request.Vote.Value == nil:
		s.Vote.acceptor.Promise(request.Vote.Ballot)
	default:
		s.Vote.acceptor.Accept(request.Vote)
	}
	if err := s.saveVote(current); err != nil {
		return acceptorState{}, s.Replicas.StopOnError(fmt.Errorf("store the vote on membership %d: %w", current.Version+1, err))
	}
	return acceptorState{s.Vote.acceptor, isVerified, s.Replicas.MayBeCopy()}, nil
}

// collectVotes sends vote to the acceptors, and returns the states of those that answer, by site.
func (r *BallotRun) collectVotes(ctx context.Context, vote paxos.Vote) map[knowledge.Site]acceptorState {
	states := map[knowledge.Site]acceptorState{}
	acceptors := slices.DeleteFunc(slices.Clone(r.View.GetAcceptors()), func(id config.NodeID) bool { return r.Failures[r.View.Cluster.Nodes[id].Name] != nil })
	for index, outcome := range rpc.CallNodes[acceptorState](ctx, r.service.Calls, acceptors, methodVoteOnMembership, membershipVote{r.View.Membership.Version, vote}) {
		if name := r.View.Cluster.Nodes[acceptors[index]].Name; outcome.Err != nil {
			r.Failures[name] = fmt.Errorf("node %s: %w", name, outcome.Err)
		} else {
			states[r.View.Cluster.GetSite(acceptors[index])] = outcome.Result
		}
	}
	return states
}

// AddLineages returns a copy of next that names the lineages of its acceptors, other than those in failures.
func (s *Service) AddLineages(ctx context.Context, next *membership.Membership, failures map[string]error) *membership.Membership {
	completed := *next
	completed.Lineages = rpc.MapConcurrently(next.Partitions[0].Nodes, rpc.MaxConcurrentNodes, func(name string) (lineage uint64) {
		if failures[name] == nil {
			lineage, _ = rpc.CallNamedNode[uint64](ctx, s.Calls, name, methodGetLineage, struct{}{}) // Zero leaves the node unverified.
		}
		return lineage
	})
	return &completed
}

// ReadAcceptors selects a ballot above those that the acceptors have promised, and returns the acceptors that answer.
func (r *BallotRun) ReadAcceptors(ctx context.Context) (quorum knowledge.Quorum) {
	r.ballot = paxos.Ballot{Round: 1, Proposer: rand.Uint64()}
	for site, state := range r.collectVotes(ctx, paxos.Vote{}) {
		r.ballot.Round, quorum = max(r.ballot.Round, state.Promised.Round+1), quorum.With(site, state.IsVerified)
		if state.MayBeCopy && !state.IsVerified {
			r.copiedSites = r.copiedSites.With(site)
		}
	}
	return quorum
}

// CheckQuorum returns an error that names the remedy if the result of ReadAcceptors cannot choose a membership.
func (r *BallotRun) CheckQuorum(quorum knowledge.Quorum) error {
	if r.AreDisksTrusted {
		quorum.Verified = quorum.Sites &^ r.copiedSites
	}
	if siteCount := len(r.View.Cluster.Sites); quorum.IsSufficient(siteCount) {
		return nil
	} else if quorum.Sites.Count() < knowledge.GetMajority(siteCount) {
		return r.newQuorumError()
	}
	if r.AreDisksTrusted {
		return fmt.Errorf("--trust-disks does not cover %q, whose data comes from a copy or is still being opened; start another node: %w",
			r.View.Cluster.GetSiteNames(r.copiedSites), r.newQuorumError())
	}
	return fmt.Errorf("a lost vote at %q cannot be ruled out; start another node, or use --trust-disks to replace it or to resume a stopped move: %w",
		r.View.Cluster.GetSiteNames(quorum.Sites&^quorum.Verified), r.newQuorumError())
}

func (r *BallotRun) isTrusted(state acceptorState) bool {
	return state.IsVerified || r.AreDisksTrusted && !state.MayBeCopy
}

func (r *BallotRun) newQuorumError() error {
	current := r.View.Membership
	return fmt.Errorf("no quorum of the nodes %q voted on membership %d: %w", current.Partitions[0].Nodes, current.Version+1,
		cmp.Or(r.RequireNodes(current.Partitions[0].Nodes...), errors.New("they have promised a higher ballot")))
}

// UnreachableNodeError marks a failure that a node with other links may not have.
type UnreachableNodeError struct{ error }

func (e UnreachableNodeError) Unwrap() error { return e.error }

// RequireNodes returns an UnreachableNodeError if one of names has failed.
func (r *BallotRun) RequireNodes(names ...string) error {
	for _, name := range names {
		if err := r.Failures[name]; err != nil {
			return UnreachableNodeError{fmt.Errorf("waiting for %w", err)}
		}
	}
	return nil
}

// ProposeMembership runs the ballot of ReadAcceptors, and adopts what is chosen. It returns nil only if that is next.
func (r *BallotRun) ProposeMembership(ctx context.Context, next *membership.Membership) error {
	next = r.service.AddLineages(ctx, next, r.Failures)
	proposer := paxos.Proposer{Ballot: r.ballot}
	for site, state := range r.collectVotes(ctx, paxos.Vote{Ballot: proposer.Ballot}) {
		if state.Promised == proposer.Ballot {
			proposer.AddPromise(site, r.isTrusted(state), state.Accepted)
		}
	}
	siteCount := len(r.View.Cluster.Sites)
	if !proposer.Promisers.IsSufficient(siteCount) {
		return r.newQuorumError()
	}
	proposed, err := json.Marshal(next)
	if err != nil {
		return err
	}
	vote := paxos.Vote{Ballot: proposer.Ballot, Value: proposed}
	if proposer.Highest.Value != nil {
		vote.Value = proposer.Highest.Value
	}
	var chosen membership.Membership
	if err := json.Unmarshal(vote.Value, &chosen); err != nil {
		return err
	}
	isOwn := string(vote.Value) == string(proposed)
	if !isOwn {
		if err := r.service.RepeatDrain(ctx, r, &chosen); err != nil {
			return fmt.Errorf("an unfinished earlier step must be completed first: %w", err)
		}
	}
	var learner paxos.Learner
	learner.AddProposal(vote)
	for site, state := range r.collectVotes(ctx, vote) {
		if state.Accepted.Ballot == vote.Ballot {
			learner.AddAcceptance(site, r.isTrusted(state), vote.Ballot)
		}
	}
	if learner.GetChosen(siteCount) == nil {
		return r.newQuorumError()
	}
	if err := r.service.AdoptMembership(&chosen); err != nil || isOwn {
		return err
	}
	return ErrMembershipChanged
}

// MayHaveLostVote reports whether this node may have helped to choose the successor of its membership. A sufficient quorum without a vote excludes that.
func (s *Service) MayHaveLostVote(ctx context.Context, v *view.View) bool {
	if !slices.Contains(v.GetAcceptors(), s.Self) {
		return false
	}
	var quorum knowledge.Quorum
	for site, state := range s.NewBallotRun(v, map[string]error{}).collectVotes(ctx, paxos.Vote{}) {
		if len(state.Accepted.Value) == 0 {
			quorum = quorum.With(site, state.IsVerified)
		}
	}
	return !quorum.IsSufficient(len(v.Cluster.Sites))
}
