package paxos

import (
	"bytes"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// restartAcceptor returns what an acceptor reads back from its disk.
func restartAcceptor(t rapid.TB, acceptor Acceptor) (restored Acceptor) {
	encoder := codec.NewEncoder(nil)
	SerializeAcceptor(encoder, &acceptor)
	decoder := codec.NewDecoder(encoder.GetBytes())
	SerializeAcceptor(decoder, &restored)
	if err := decoder.Finish(); err != nil {
		t.Fatal(err)
	}
	return restored
}

// Each step sends one phase of any ballot to any subset of the acceptors, which models delay, loss and duplication.
func TestCompetingProposersChooseOneValue(t *testing.T) {
	const siteCount = 3
	rapid.Check(t, func(t *rapid.T) {
		var acceptors [siteCount]Acceptor
		var proposers [4]Proposer
		var proposals [len(proposers)]Vote
		var learners [len(proposers)]Learner // one for each ballot, so that every choice is seen
		var chosen []byte
		for range 60 {
			index := rapid.IntRange(0, len(proposers)-1).Draw(t, "proposer")
			proposer, proposal, learner := &proposers[index], &proposals[index], &learners[index]
			proposer.Ballot = Ballot{Round: uint64(1 + index/2), Proposer: uint64(1 + index%2)}
			if proposal.Value == nil && proposer.Promisers.Sites.Count() >= knowledge.GetMajority(siteCount) {
				*proposal = Vote{proposer.Ballot, proposer.Highest.Value}
				if len(proposal.Value) == 0 {
					proposal.Value = []byte{byte(index)}
				}
				learner.AddProposal(*proposal)
			}
			for site := range knowledge.SiteSet(rapid.IntRange(1, 1<<siteCount-1).Draw(t, "recipients")).All() {
				acceptors[site] = restartAcceptor(t, acceptors[site])
				if acceptor := &acceptors[site]; proposal.Value == nil && acceptor.Promise(proposer.Ballot) {
					proposer.AddPromise(site, true, acceptor.Accepted)
				} else if proposal.Value != nil && acceptor.Accept(*proposal) {
					learner.AddAcceptance(site, true, proposal.Ballot)
				}
			}
			if value := learner.GetChosen(siteCount); value != nil {
				if chosen != nil && !bytes.Equal(value, chosen) {
					t.Fatalf("ballot %v chose %v after %v was chosen", proposer.Ballot, value, chosen)
				}
				chosen = value
			}
		}
	})
}

func TestPromiseKeepsAcceptedBallot(t *testing.T) {
	vote, promised := Vote{Ballot{1, 7}, []byte("seal")}, Ballot{3, 2}
	var acceptor Acceptor
	if !acceptor.Accept(vote) || !acceptor.Promise(promised) {
		t.Fatal("the acceptor refused rising ballots")
	}
	if acceptor.Promise(Ballot{3, 1}) || acceptor.Accept(Vote{Ballot{2, 9}, []byte("other")}) {
		t.Error("the acceptor took a ballot below its promise")
	}
	if actual, expected := restartAcceptor(t, acceptor), (Acceptor{promised, vote}); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the acceptor is %+v, expected %+v", actual, expected)
	}
}

func TestLearnerNeedsValueAndMajorityOfOneBallot(t *testing.T) {
	low, high := Ballot{1, 1}, Ballot{2, 1}
	var learner Learner
	for index, step := range []func(){
		func() { learner.AddProposal(Vote{low, []byte("low")}) },
		func() { learner.AddAcceptance(0, true, low) },
		func() { learner.AddAcceptance(0, true, low) },
		func() { learner.AddAcceptance(1, true, high) },
		func() { learner.AddAcceptance(2, true, low) },
		func() { learner.AddAcceptance(2, true, high) },
		func() { learner.AddProposal(Vote{low, []byte("low")}) },
	} {
		if step(); learner.GetChosen(3) != nil {
			t.Fatalf("%q is chosen after step %d", learner.GetChosen(3), index)
		}
	}
	learner.AddProposal(Vote{high, []byte("high")})
	if actual := string(learner.GetChosen(3)); actual != "high" {
		t.Errorf("%q is chosen, expected high", actual)
	}
}

// Site 1 may have promised a higher ballot, and lost that promise in a rollback.
func TestUnverifiedAcceptanceNeedsAnotherAcceptor(t *testing.T) {
	var learner Learner
	ballot := Ballot{Round: 1}
	learner.AddProposal(Vote{ballot, []byte("value")})
	learner.AddAcceptance(0, true, ballot)
	if learner.AddAcceptance(1, false, ballot); learner.GetChosen(3) != nil {
		t.Error("a bare majority with an unverified acceptor chooses a value")
	}
	if learner.AddAcceptance(2, false, ballot); learner.GetChosen(3) == nil {
		t.Error("three of three acceptors choose no value")
	}
}
