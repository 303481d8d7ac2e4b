package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/membership"
	"github.com/vurelia/onetrip/internal/paxos"
)

// The successor of a membership is chosen by single-decree Paxos among the nodes that hold its first
// partition, one at each site.

const methodVoteOnMembership method = "vote-on-membership"

var errMembershipChanged = errors.New("the membership has changed meanwhile")

// membershipVote asks for a promise if Vote has no value, and for its acceptance otherwise.
type membershipVote struct {
	Version membership.Version `json:"version"`
	Vote    paxos.Vote         `json:"vote"`
}

// serveMembershipVote returns the acceptor's state afterwards. The zero ballot only reads it.
func (n *node) serveMembershipVote(_ context.Context, request membershipVote) (paxos.Acceptor, error) {
	n.viewMutex.Lock()
	defer n.viewMutex.Unlock()
	current := n.getMembership()
	switch {
	case n.isStopped:
		return paxos.Acceptor{}, errStopping
	case current.Version != request.Version:
		return paxos.Acceptor{}, fmt.Errorf("the vote is for membership %d, and the node has %d", request.Version, current.Version)
	case request.Vote.Ballot == paxos.Ballot{}:
		return n.acceptor, nil
	case request.Vote.Value == nil:
		n.acceptor.Promise(request.Vote.Ballot)
	default:
		n.acceptor.Accept(request.Vote)
	}
	return n.acceptor, n.storage.saveMembership(current, n.acceptor)
}

// collectVotes sends vote to the acceptors of v, and returns the states of those that answer, by site.
func (n *node) collectVotes(ctx context.Context, v *view, vote paxos.Vote) map[knowledge.Site]paxos.Acceptor {
	states, acceptors := map[knowledge.Site]paxos.Acceptor{}, v.placement.GetReplicaNodes(v.membership.Partitions[0].ID)
	for site, outcome := range callNodes[paxos.Acceptor](ctx, n, acceptors, methodVoteOnMembership, membershipVote{v.membership.Version, vote}) {
		if outcome.err == nil {
			states[knowledge.Site(site)] = outcome.result
		}
	}
	return states
}

// proposeMembership runs one ballot for the successor of v's membership, and adopts what is chosen. It
// returns nil only if that is next. No acceptor can prove that its disk has kept its vote, so each phase needs one
// more than a majority, unless areDisksTrusted is set.
func (n *node) proposeMembership(ctx context.Context, v *view, next *membership.Membership, areDisksTrusted bool) error {
	proposer := paxos.Proposer{Ballot: paxos.Ballot{Round: 1, Proposer: rand.Uint64()}}
	for _, state := range n.collectVotes(ctx, v, paxos.Vote{}) {
		proposer.Ballot.Round = max(proposer.Ballot.Round, state.Promised.Round+1)
	}
	for site, state := range n.collectVotes(ctx, v, paxos.Vote{Ballot: proposer.Ballot}) {
		if state.Promised == proposer.Ballot {
			proposer.AddPromise(site, areDisksTrusted, state.Accepted)
		}
	}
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
		if err := n.repeatDrain(ctx, v, &chosen); err != nil {
			return fmt.Errorf("an unfinished earlier step must be completed first: %w", err)
		}
	}
	var learner paxos.Learner
	learner.AddProposal(vote)
	for site, state := range n.collectVotes(ctx, v, vote) {
		if state.Accepted.Ballot == vote.Ballot {
			learner.AddAcceptance(site, areDisksTrusted, vote.Ballot)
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
