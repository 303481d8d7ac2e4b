package replica

import (
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// topic names one of the two Paxos instances of an epoch.
type topic uint8

const (
	topicNext topic = iota // chooses the successor's Configuration
	topicSeal              // chooses the seal; its first phase freezes the epoch
	topicCount
)

type paxosKind uint8

const (
	kindPrepare paxosKind = iota
	kindPromise
	kindAccept
	kindAccepted // sent to all, so that every replica learns in the same round trip
	kindRefusal  // ballot is the higher one that the sender has promised
)

type paxosMessage struct {
	epoch  order.Epoch
	topic  topic
	kind   paxosKind
	ballot paxos.Ballot
	// vote is the sender's last accepted vote in a promise, and the proposed one in an accept.
	vote paxos.Vote
	// In a promise: the length of the sender's vote log.
	logLength logIndex
}

// instance is a replica's part in one undecided Paxos instance. Only acceptor is durable.
type instance struct {
	acceptor     paxos.Acceptor
	learner      paxos.Learner
	deferred     *paxos.Vote // a proposed seal whose proposals have not all arrived
	highestRound uint64
	isActive     bool // a ballot was seen, last at activeAt
	activeAt     time.Duration

	// The first phase of this replica's own ballot.
	proposer    *paxos.Proposer
	logLengths  [knowledge.MaxSites]logIndex
	ballotCount int
	// The members and the ballot of the last census that reached no verdict.
	inconclusive       knowledge.Quorum
	inconclusiveBallot paxos.Ballot
}

// withdrawBallot ends this replica's ballot if it is in its first phase. The next one may start at once.
func (in *instance) withdrawBallot() {
	if in.proposer != nil {
		in.proposer, in.isActive = nil, false
		in.ballotCount--
	}
}

func (r *Replica) isDecided(e *epoch, topic topic) bool {
	if topic == topicSeal {
		return e.seal != nil
	}
	return e != r.epochs.getLatest()
}

// isAcceptor reports whether this replica may act in the Paxos instances of e (rule 6).
func (r *Replica) isAcceptor(e *epoch) bool {
	return e.configuration.Members[r.site].Incarnation == r.identity.member.Incarnation && r.links.isChecked()
}

func (r *Replica) sendPaxosMessage(sites knowledge.SiteSet, message paxosMessage) {
	for site := range sites.All() {
		r.peers[site].outbox = append(r.peers[site].outbox, message)
	}
	r.cadence.isUrgent = true
}

// deliverOwnPaxosMessages delivers what the replica sent to itself. Like any other message, those wait
// for the sync, so that the replica never counts an acceptance of its own that a crash could undo.
func (r *Replica) deliverOwnPaxosMessages() {
	messages := r.flush.ownPaxosMessages
	r.flush.ownPaxosMessages = nil
	for index := range messages {
		r.handlePaxosMessage(r.site, &messages[index])
	}
}

// startBallot begins the first phase of a new ballot.
func (r *Replica) startBallot(e *epoch, topic topic) {
	in := &e.instances[topic]
	in.highestRound = max(in.highestRound, in.acceptor.Promised.Round) + 1
	in.proposer = &paxos.Proposer{Ballot: paxos.Ballot{Round: in.highestRound, Proposer: uint64(r.identity.member.Boot)}}
	in.isActive, in.activeAt = true, r.now.Monotonic
	in.ballotCount++
	r.counters.Ballots++
	r.sendPaxosMessage(knowledge.NewFullSiteSet(r.siteCount),
		paxosMessage{epoch: e.number, topic: topic, kind: kindPrepare, ballot: in.proposer.Ballot})
}

// handlePaxosMessage ignores a decided or discarded instance (rule 5): replication sends the decision
// or the truncation position to whoever lacks it.
func (r *Replica) handlePaxosMessage(from knowledge.Site, message *paxosMessage) {
	e := r.epochs.getEpoch(message.epoch)
	if e == nil || r.isDecided(e, message.topic) {
		return
	}
	in := &e.instances[message.topic]
	in.highestRound = max(in.highestRound, message.ballot.Round)
	if message.kind != kindPromise || in.isActive { // A late promise does not revive a withdrawn ballot.
		in.isActive, in.activeAt = true, r.now.Monotonic
	}
	reply := paxosMessage{epoch: e.number, topic: message.topic, kind: kindRefusal, ballot: in.acceptor.Promised}
	switch message.kind {
	case kindPrepare:
		if !r.isAcceptor(e) {
			return
		}
		if in.acceptor.Promise(message.ballot) {
			reply.kind, reply.ballot, reply.vote = kindPromise, message.ballot, in.acceptor.Accepted
			reply.logLength = r.getReportLength(e)
			r.markMetadataChanged()
		}
		r.sendPaxosMessage(knowledge.NewSiteSet(from), reply)
	case kindPromise:
		if in.proposer != nil && in.proposer.Ballot == message.ballot {
			in.proposer.AddPromise(from, r.isVerified(from, e), message.vote)
			in.logLengths[from] = message.logLength
		}
	case kindAccept:
		in.learner.AddProposal(message.vote)
		if in.deferred == nil || in.deferred.Ballot.IsBefore(message.vote.Ballot) {
			in.deferred = &message.vote
			if !r.tryAccept(e, message.topic) {
				r.counters.DeferredAccepts++
			}
		}
	case kindAccepted:
		in.learner.AddAcceptance(from, r.isVerified(from, e), message.ballot)
	case kindRefusal:
	}
	in.learner.SetLostSites(r.findLostSites(e))
	if value := in.learner.GetChosen(r.siteCount); value != nil {
		r.learnValue(e, message.topic, value)
	}
}

// tryAccept handles the deferred vote of an instance, and returns false if it must wait under rule 4.
func (r *Replica) tryAccept(e *epoch, topic topic) bool {
	in := &e.instances[topic]
	vote := *in.deferred
	if topic == topicSeal && !e.holdsSealedProposals(decodeValue(vote.Value, r.format.serializeSeal)) {
		return false
	}
	in.deferred = nil
	if r.isAcceptor(e) && in.acceptor.Accept(vote) {
		r.markMetadataChanged()
		r.sendPaxosMessage(knowledge.NewFullSiteSet(r.siteCount),
			paxosMessage{epoch: e.number, topic: topic, kind: kindAccepted, ballot: vote.Ballot})
	}
	return true
}

// learnValue halts this replica at a seal that contradicts it, since no peer may be able to learn that seal and dispute it.
func (r *Replica) learnValue(e *epoch, topic topic, value []byte) {
	if topic == topicNext {
		r.addConfiguration(decodeValue(value, r.format.serializeConfiguration))
	} else if chosen := decodeValue(value, r.format.serializeSeal); !r.isContradictedBySeal(chosen) {
		r.addSeal(e, chosen)
	} else {
		r.haltForSeal()
	}
}

// advanceInstances continues the ballots and acceptances that wait for promises or for data.
func (r *Replica) advanceInstances() {
	for _, e := range r.epochs.retained {
		for topic := range topicCount {
			in := &e.instances[topic]
			if in.deferred != nil {
				r.tryAccept(e, topic)
			}
			if in.proposer == nil {
				continue
			}
			if value := r.chooseValue(e, topic); value != nil {
				ballot := in.proposer.Ballot
				in.proposer = nil
				r.sendPaxosMessage(knowledge.NewFullSiteSet(r.siteCount), paxosMessage{
					epoch: e.number, topic: topic, kind: kindAccept, ballot: ballot, vote: paxos.Vote{Ballot: ballot, Value: value},
				})
			}
		}
	}
}

// chooseValue returns the value for the second phase of this replica's ballot, or nil if it must wait.
func (r *Replica) chooseValue(e *epoch, topic topic) []byte {
	in := &e.instances[topic]
	members := in.proposer.Promisers
	members.Lost = r.findLostSites(e)
	if !r.mayRecoverWith(e, members) {
		return nil
	}
	if adopted := in.proposer.Highest.Value; len(adopted) > 0 {
		r.counters.AdoptedVotes++
		return adopted
	}
	if topic == topicNext {
		if next := r.buildNextConfiguration(); next != nil {
			return codec.AppendEncoded(nil, next, r.format.serializeConfiguration)
		}
		return nil
	}
	for member := range members.Sites.All() {
		if !e.holdsReport(member, in.logLengths[member]) {
			members = members.Without(member)
		}
	}
	if members == in.inconclusive && in.proposer.Ballot == in.inconclusiveBallot || !r.mayRecoverWith(e, members) {
		return nil
	}
	census := r.takeCensus(e, members)
	if census == nil {
		in.inconclusive, in.inconclusiveBallot = members, in.proposer.Ballot
		return nil
	}
	return codec.AppendEncoded(nil, census, r.format.serializeSeal)
}

// decodeValue decodes a Paxos value, which was validated when its message was decoded.
func decodeValue[T any](value []byte, code func(*codec.Coder, *T)) *T {
	decoded := new(T)
	if err := codec.DecodeInto(value, decoded, code); err != nil {
		panic(fmt.Sprintf("decode validated Paxos value: %v", err))
	}
	return decoded
}
