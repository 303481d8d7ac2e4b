package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/membership"
	"github.com/vurelia/onetrip/internal/paxos"
)

// The successor of a membership is chosen by single-decree Paxos among the nodes that hold its first
// partition, one at each site.

const (
	methodVoteOnMembership method = "vote-on-membership"
	methodGetLineage       method = "get-lineage"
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
}

// repairOptions relax a ballot for a change that replaces failed nodes.
type repairOptions struct {
	// areDisksTrusted makes every acceptor count as verified.
	areDisksTrusted bool
	// abandonedNodes are unreachable, and removed by the change.
	abandonedNodes []string
}

func (n *node) setUpAgreement() {
	addMethod(n, methodVoteOnMembership, n.serveMembershipVote)
	addMethod(n, methodGetLineage, func(context.Context, struct{}) (uint64, error) { return n.voteProof.GetLineage(), nil })
}

// serveMembershipVote returns the acceptor's state afterwards. The zero ballot only reads it.
func (n *node) serveMembershipVote(_ context.Context, request membershipVote) (acceptorState, error) {
	n.viewMutex.Lock()
	defer n.viewMutex.Unlock()
	current := n.getMembership()
	isVerified := slices.Contains(current.Lineages, n.voteProof.GetLineage())
	switch {
	case n.isStopped:
		return acceptorState{}, errStopping
	case current.Version != request.Version:
		return acceptorState{}, fmt.Errorf("the vote is for membership %d, and the node has %d", request.Version, current.Version)
	case request.Vote.Ballot == paxos.Ballot{}:
		return acceptorState{n.acceptor, isVerified}, nil
	case request.Vote.Value == nil:
		n.acceptor.Promise(request.Vote.Ballot)
	default:
		n.acceptor.Accept(request.Vote)
	}
	if err := n.saveVote(current); err != nil {
		return acceptorState{}, n.stopOnError(fmt.Errorf("store the vote on membership %d: %w", current.Version+1, err))
	}
	return acceptorState{n.acceptor, isVerified}, nil
}

// collectVotes sends vote to the acceptors of v, and returns the states of those that answer, by site.
func (n *node) collectVotes(ctx context.Context, v *view, vote paxos.Vote) map[knowledge.Site]acceptorState {
	states, acceptors := map[knowledge.Site]acceptorState{}, v.placement.GetReplicaNodes(v.membership.Partitions[0].ID)
	for site, outcome := range callNodes[acceptorState](ctx, n, acceptors, methodVoteOnMembership, membershipVote{v.membership.Version, vote}) {
		if outcome.err == nil {
			states[knowledge.Site(site)] = outcome.result
		}
	}
	return states
}

// addLineages returns a copy of next that names the lineages of its acceptors.
func (n *node) addLineages(ctx context.Context, next *membership.Membership) *membership.Membership {
	completed := *next
	completed.Lineages = mapConcurrently(next.Partitions[0].Nodes, maxConcurrentNodes, func(name string) uint64 {
		lineage, _ := callNamedNode[uint64](ctx, n, name, methodGetLineage, struct{}{}) // Zero leaves the node unverified.
		return lineage
	})
	return &completed
}

// readAcceptors returns a ballot above those that the acceptors of v have promised, or an error if too few answer.
func (n *node) readAcceptors(ctx context.Context, v *view, repair repairOptions) (paxos.Ballot, error) {
	ballot, acceptors := paxos.Ballot{Round: 1, Proposer: rand.Uint64()}, v.membership.Partitions[0].Nodes
	var quorum knowledge.Quorum
	for site, state := range n.collectVotes(ctx, v, paxos.Vote{}) {
		ballot.Round, quorum = max(ballot.Round, state.Promised.Round+1), quorum.With(site, state.IsVerified || repair.areDisksTrusted)
	}
	if quorum.IsSufficient(len(acceptors)) {
		return ballot, nil
	}
	err := fmt.Errorf("of the nodes %q, those at %q did not answer", acceptors, v.cluster.GetSiteNames(knowledge.NewFullSiteSet(len(acceptors))&^quorum.Sites))
	if quorum.Sites.Count() >= knowledge.GetMajority(len(acceptors)) {
		err = fmt.Errorf("%w, and those at %q cannot rule out a lost vote; start another, or replace it with --trust-disks", err, v.cluster.GetSiteNames(quorum.Sites&^quorum.Verified))
	}
	return ballot, err
}

// proposeMembership runs a ballot of readAcceptors for the successor of v's membership, and adopts what is chosen. It
// returns nil only if that is next.
func (n *node) proposeMembership(ctx context.Context, v *view, ballot paxos.Ballot, next *membership.Membership, repair repairOptions) error {
	var lineageCalls sync.WaitGroup
	lineageCalls.Go(func() { next = n.addLineages(ctx, next) })
	proposer := paxos.Proposer{Ballot: ballot}
	for site, state := range n.collectVotes(ctx, v, paxos.Vote{Ballot: proposer.Ballot}) {
		if state.Promised == proposer.Ballot {
			proposer.AddPromise(site, state.IsVerified || repair.areDisksTrusted, state.Accepted)
		}
	}
	lineageCalls.Wait()
	siteCount := len(v.cluster.Sites)
	errNoVoteQuorum := fmt.Errorf("no quorum of the nodes %q voted on membership %d", v.membership.Partitions[0].Nodes, next.Version)
	if !proposer.Promisers.IsSufficient(siteCount) {
		return errNoVoteQuorum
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
		if err := n.repeatDrain(ctx, v, &chosen, repair.abandonedNodes); err != nil {
			return fmt.Errorf("an unfinished earlier step must be completed first: %w", err)
		}
	}
	var learner paxos.Learner
	learner.AddProposal(vote)
	for site, state := range n.collectVotes(ctx, v, vote) {
		if state.Accepted.Ballot == vote.Ballot {
			learner.AddAcceptance(site, state.IsVerified || repair.areDisksTrusted, vote.Ballot)
		}
	}
	if learner.GetChosen(siteCount) == nil {
		return errNoVoteQuorum
	}
	if err := n.adoptMembership(&chosen); err != nil || isOwn {
		return err
	}
	return errMembershipChanged
}
