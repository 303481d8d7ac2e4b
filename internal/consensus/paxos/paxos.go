// Package paxos is single-decree Paxos over opaque values, as three pure state machines. The caller
// moves the messages, and syncs an Acceptor to disk before it sends that acceptor's reply.
package paxos

import (
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// Ballot orders the attempts to choose a value. The zero Ballot precedes every attempt.
type Ballot struct {
	Round uint64
	// Proposer is unique to one run of one process, so that a restart cannot reuse a ballot.
	Proposer uint64
}

// IsBefore reports whether b is lower than other.
func (b Ballot) IsBefore(other Ballot) bool {
	return b.Round < other.Round || b.Round == other.Round && b.Proposer < other.Proposer
}

// Vote is a value and the ballot in which it was proposed. The zero Vote is no vote.
type Vote struct {
	Ballot Ballot
	Value  []byte
}

// Acceptor is the durable state of one member.
type Acceptor struct {
	Promised Ballot
	Accepted Vote
}

// Promise promises ballot and returns true, unless a higher ballot was promised.
func (a *Acceptor) Promise(ballot Ballot) bool {
	if ballot.IsBefore(a.Promised) {
		return false
	}
	a.Promised = ballot
	return true
}

// Accept accepts vote and returns true, unless a higher ballot was promised.
func (a *Acceptor) Accept(vote Vote) bool {
	if !a.Promise(vote.Ballot) {
		return false
	}
	a.Accepted = vote
	return true
}

// Proposer collects the promises for one ballot.
type Proposer struct {
	Ballot    Ballot
	Promisers knowledge.Quorum
	// Highest is the highest vote that a promiser reported. Its value, if any, must be proposed.
	Highest Vote
}

// AddPromise records that site promised the proposer's ballot, and had last accepted the given vote.
func (p *Proposer) AddPromise(site knowledge.Site, isVerified bool, accepted Vote) {
	p.Promisers = p.Promisers.With(site, isVerified)
	if p.Highest.Ballot.IsBefore(accepted.Ballot) {
		p.Highest = accepted
	}
}

// Learner counts the acceptances of the highest ballot that it has seen.
type Learner struct {
	vote      Vote
	acceptors knowledge.Quorum
}

// isCurrent moves the learner up to ballot, and reports whether it is now counting that ballot.
func (l *Learner) isCurrent(ballot Ballot) bool {
	if l.vote.Ballot.IsBefore(ballot) {
		*l = Learner{vote: Vote{Ballot: ballot}}
	}
	return l.vote.Ballot == ballot
}

// AddProposal records the value that was proposed in a ballot.
func (l *Learner) AddProposal(vote Vote) {
	if l.isCurrent(vote.Ballot) {
		l.vote = vote
	}
}

// AddAcceptance records that site accepted the value of ballot. An unverified acceptor may have lost a higher promise.
func (l *Learner) AddAcceptance(site knowledge.Site, isVerified bool, ballot Ballot) {
	if l.isCurrent(ballot) {
		l.acceptors = l.acceptors.With(site, isVerified)
	}
}

// SetLostSites sets knowledge.Quorum.Lost for the ballot that the learner counts.
func (l *Learner) SetLostSites(lost knowledge.SiteSet) { l.acceptors.Lost = lost }

// GetChosen returns the chosen value, or nil if the learner does not know of one.
func (l *Learner) GetChosen(siteCount int) []byte {
	if !l.acceptors.IsSufficient(siteCount) {
		return nil
	}
	return l.vote.Value
}

// SerializeBallot encodes or decodes ballot.
func SerializeBallot(c *codec.Coder, ballot *Ballot) {
	codec.Unsigned(c, &ballot.Round)
	codec.Unsigned(c, &ballot.Proposer)
}

// SerializeVote encodes or decodes vote.
func SerializeVote(c *codec.Coder, vote *Vote) {
	SerializeBallot(c, &vote.Ballot)
	codec.Bytes(c, &vote.Value)
}

// SerializeAcceptor encodes or decodes acceptor.
func SerializeAcceptor(c *codec.Coder, acceptor *Acceptor) {
	SerializeBallot(c, &acceptor.Promised)
	SerializeVote(c, &acceptor.Accepted)
}
