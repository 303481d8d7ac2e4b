package node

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

var errMembershipChanged = errors.New("the membership has changed meanwhile")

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

// ballotRun is one attempt to choose the successor of the membership of view.
type ballotRun struct {
	*node
	view *view.View
	// failures has the members that are not known to have the membership of view, or have failed to vote. They are not called again.
	failures map[string]error
	ballot   paxos.Ballot
	// areDisksTrusted makes every acceptor count as verified, unless its data directory may be a copy.
	areDisksTrusted bool
	// copiedSites has the unverified acceptors that readAcceptors found with MayBeCopy.
	copiedSites knowledge.SiteSet
	// abandonedNodes are unreachable, and removed by the change.
	abandonedNodes []string
}

func (n *node) setUpAgreement() {
	rpc.AddMethod(n.calls, methodVoteOnMembership, n.serveMembershipVote)
	rpc.AddMethod(n.calls, methodGetLineage, func(context.Context, struct{}) (uint64, error) { return n.voteProof.GetLineage(), nil })
}

// serveMembershipVote returns the acceptor's state afterwards. The zero ballot only reads it.
func (n *node) serveMembershipVote(_ context.Context, request membershipVote) (acceptorState, error) {
	n.replicas.LockView()
	defer n.replicas.UnlockView()
	current := n.views.GetMembership()
	isVerified := slices.Contains(current.Lineages, n.voteProof.GetLineage())
	switch {
	case n.replicas.HasStopped():
		return acceptorState{}, replicaset.ErrStopping
	case current.Version != request.Version:
		return acceptorState{}, fmt.Errorf("the vote is for membership %d, and the node has %d", request.Version, current.Version)
	case request.Vote.Ballot == paxos.Ballot{}:
		return acceptorState{n.acceptor, isVerified, n.replicas.MayBeCopy()}, nil
	case request.Vote.Value == nil:
		n.acceptor.Promise(request.Vote.Ballot)
	default:
		n.acceptor.Accept(request.Vote)
	}
	if err := n.saveVote(current); err != nil {
		return acceptorState{}, n.replicas.StopOnError(fmt.Errorf("store the vote on membership %d: %w", current.Version+1, err))
	}
	return acceptorState{n.acceptor, isVerified, n.replicas.MayBeCopy()}, nil
}

// collectVotes sends vote to the acceptors, and returns the states of those that answer, by site.
func (r *ballotRun) collectVotes(ctx context.Context, vote paxos.Vote) map[knowledge.Site]acceptorState {
	states := map[knowledge.Site]acceptorState{}
	acceptors := slices.DeleteFunc(slices.Clone(r.view.GetAcceptors()), func(id config.NodeID) bool { return r.failures[r.view.Cluster.Nodes[id].Name] != nil })
	for index, outcome := range rpc.CallNodes[acceptorState](ctx, r.calls, acceptors, methodVoteOnMembership, membershipVote{r.view.Membership.Version, vote}) {
		if name := r.view.Cluster.Nodes[acceptors[index]].Name; outcome.Err != nil {
			r.failures[name] = fmt.Errorf("node %s: %w", name, outcome.Err)
		} else {
			states[r.view.Cluster.GetSite(acceptors[index])] = outcome.Result
		}
	}
	return states
}

// addLineages returns a copy of next that names the lineages of its acceptors, other than those in failures.
func (n *node) addLineages(ctx context.Context, next *membership.Membership, failures map[string]error) *membership.Membership {
	completed := *next
	completed.Lineages = rpc.MapConcurrently(next.Partitions[0].Nodes, rpc.MaxConcurrentNodes, func(name string) (lineage uint64) {
		if failures[name] == nil {
			lineage, _ = rpc.CallNamedNode[uint64](ctx, n.calls, name, methodGetLineage, struct{}{}) // Zero leaves the node unverified.
		}
		return lineage
	})
	return &completed
}

// readAcceptors selects a ballot above those that the acceptors have promised, and returns the acceptors that answer.
func (r *ballotRun) readAcceptors(ctx context.Context) (quorum knowledge.Quorum) {
	r.ballot = paxos.Ballot{Round: 1, Proposer: rand.Uint64()}
	for site, state := range r.collectVotes(ctx, paxos.Vote{}) {
		r.ballot.Round, quorum = max(r.ballot.Round, state.Promised.Round+1), quorum.With(site, state.IsVerified)
		if state.MayBeCopy && !state.IsVerified {
			r.copiedSites = r.copiedSites.With(site)
		}
	}
	return quorum
}

// checkQuorum returns an error that names the remedy if the result of readAcceptors cannot choose a membership.
func (r *ballotRun) checkQuorum(quorum knowledge.Quorum) error {
	if r.areDisksTrusted {
		quorum.Verified = quorum.Sites &^ r.copiedSites
	}
	if siteCount := len(r.view.Cluster.Sites); quorum.IsSufficient(siteCount) {
		return nil
	} else if quorum.Sites.Count() < knowledge.GetMajority(siteCount) {
		return r.newQuorumError()
	}
	if r.areDisksTrusted {
		return fmt.Errorf("--trust-disks does not cover %q, whose data comes from a copy or is still being opened; start another node: %w",
			r.view.Cluster.GetSiteNames(r.copiedSites), r.newQuorumError())
	}
	return fmt.Errorf("a lost vote at %q cannot be ruled out; start another node, or replace it with --trust-disks: %w",
		r.view.Cluster.GetSiteNames(quorum.Sites&^quorum.Verified), r.newQuorumError())
}

func (r *ballotRun) isTrusted(state acceptorState) bool {
	return state.IsVerified || r.areDisksTrusted && !state.MayBeCopy
}

func (r *ballotRun) newQuorumError() error {
	current := r.view.Membership
	return fmt.Errorf("no quorum of the nodes %q voted on membership %d: %w", current.Partitions[0].Nodes, current.Version+1,
		cmp.Or(r.requireNodes(current.Partitions[0].Nodes...), errors.New("they have promised a higher ballot")))
}

// unreachableNodeError marks a failure that a node with other links may not have.
type unreachableNodeError struct{ error }

func (e unreachableNodeError) Unwrap() error { return e.error }

func (r *ballotRun) requireNodes(names ...string) error {
	for _, name := range names {
		if err := r.failures[name]; err != nil {
			return unreachableNodeError{fmt.Errorf("waiting for %w", err)}
		}
	}
	return nil
}

// proposeMembership runs the ballot of readAcceptors, and adopts what is chosen. It returns nil only if that is next.
func (r *ballotRun) proposeMembership(ctx context.Context, next *membership.Membership) error {
	next = r.addLineages(ctx, next, r.failures)
	proposer := paxos.Proposer{Ballot: r.ballot}
	for site, state := range r.collectVotes(ctx, paxos.Vote{Ballot: proposer.Ballot}) {
		if state.Promised == proposer.Ballot {
			proposer.AddPromise(site, r.isTrusted(state), state.Accepted)
		}
	}
	siteCount := len(r.view.Cluster.Sites)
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
		if err := r.repeatDrain(ctx, &chosen); err != nil {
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
	if err := r.adoptMembership(&chosen); err != nil || isOwn {
		return err
	}
	return errMembershipChanged
}
