package replica

import (
	"reflect"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// Each test is a schedule of three sites a, b and c in which one rule of docs/safety.md decides the result.

func TestRule1EntryAfterGapIsNotCounted(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.submitRequest("x")
	a.sendTo(c)
	a.dropMessagesTo(b)
	a.submitRequest("y")
	exchangeMessages(a, b, c)
	b.requireValue("xy")
}

// Sites b and c exclude y and execute x. The census of a and c holds y and its only member among the
// acceptors has accepted it, so only a close of b, which c has logged, refutes it.
func TestRule2CensusInterpretsClosesOfAbsentSite(t *testing.T) {
	for name, hasEarlyVotes := range map[string]bool{"early vote": true, "stream close": false} {
		t.Run(name, func(t *testing.T) {
			a, b, c := startNodes(t, buildTestPlan(hasEarlyVotes, 0b011))
			a.submitRequest("y")
			a.sendTo()
			c.submitRequest("x")
			exchangeMessages(b, c)
			if !hasEarlyVotes {
				passCloseDeadline(b, c)
			}
			c.requireValue("x")

			a.startBallot(a.epochs.getEpoch(1), topicSeal)
			exchangeMessages(a, c)
			requireCondition(t, a.counters.Censuses == 1 && a.epochs.getEpoch(1).seal.streams[0].count == 0, "the seal aborts y")
			requireCondition(t, a.state.value == "x" || a.state.value == "xy", "site a executes x first")
			e := a.epochs.getEpoch(1) // The coordinator may have aborted y by itself, so the verdict is checked too.
			verdict := e.streams[0].getProposal(1).decideByCensus(knowledge.Quorum{Sites: 0b101, Verified: 0b101}, e.collectKeyCloses(genesis))
			requireCondition(t, verdict == knowledge.VerdictAbort, "the reports of a and c refute y")
		})
	}
}

// Sites a and b commit x. The promise of b reaches the coordinator c before x does.
func TestRule2CensusWaitsForLogOfEachMember(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.submitRequest("x")
	b.sendTo(a)
	b.dropMessagesTo(c)
	b.sendTo(a)
	a.sendTo(b)
	c.sendTo(b)
	b.requireValue("x")

	windowBytes := b.limits.WindowBytes
	b.limits.WindowBytes = 0
	c.startBallot(c.epochs.getEpoch(1), topicSeal)
	exchangeMessages(b, c)
	requireCondition(t, b.epochs.getEpoch(1).isFrozen() && c.counters.Censuses == 0, "site b has promised, and the census waits for x")
	b.limits.WindowBytes = windowBytes
	exchangeMessages(b, c)
	c.requireValue("x")
}

// The acceptance of b would commit x, but a crash during its sync would undo it.
func TestRule3OwnEntryCountsOnlyAfterSync(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.submitRequest("x")
	a.sendTo(b)
	a.sendTo(b)
	c.sendTo(b)
	b.startFlush()
	b.requireValue("")
	b.NotifySynced(b.getClock(), b.flush.syncedOffset+1)
	b.Step(b.getClock())
	b.requireValue("x")
}

// startSecondPhase has a and b complete the first phase of a ballot, and delivers the proposed value to b.
func startSecondPhase(a, b *testNode, topic topic) {
	a.startBallot(a.epochs.getLatest(), topic)
	a.sendTo(b)
	b.sendTo(a)
	a.sendTo() // syncs the promise of a itself
	a.sendTo(b)
}

func TestRule3OwnPaxosAcceptanceCountsOnlyAfterSync(t *testing.T) {
	a, b, _ := startNodes(t, buildTestPlan(false))
	startSecondPhase(a, b, topicSeal)
	a.sendTo(b)
	b.startFlush()
	requireCondition(t, b.epochs.getEpoch(1).seal == nil, "one synced acceptance chooses no seal")
	b.NotifySynced(b.getClock(), b.flush.syncedOffset+1)
	requireCondition(t, b.epochs.getEpoch(1).seal != nil, "two synced acceptances choose the seal")
}

func TestRule3PaxosRepliesSurviveRestart(t *testing.T) {
	ballot := paxos.Ballot{Round: 1, Proposer: 7}
	vote := paxos.Vote{Ballot: ballot, Value: codec.AppendEncoded(nil, &seal{epoch: 1}, format{siteCount: testSiteCount}.serializeSeal)}
	for name, kind := range map[string]paxosKind{"promise": kindPrepare, "acceptance": kindAccept} {
		t.Run(name, func(t *testing.T) {
			a, b, _ := startNodes(t, buildTestPlan(false))
			b.handlePaxosMessage(a.site, &paxosMessage{epoch: 1, topic: topicSeal, kind: kind, ballot: ballot, vote: vote})
			b.sendTo()
			b.startReplica(b.site)
			restored := b.epochs.getEpoch(1).instances[topicSeal].acceptor
			requireCondition(t, restored.Promised == ballot, "the promised ballot is restored")
			requireCondition(t, kind == kindPrepare || reflect.DeepEqual(restored.Accepted, vote), "the accepted vote is restored")
		})
	}
}

// The census of a and b commits x, which c might have accepted. Only a stores x, and a then fails.
func TestRule4SealIsAcceptedOnlyWithItsProposals(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.submitRequest("x")
	a.limits.WindowBytes = 8 // enough to issue x
	a.sendTo()
	a.dropMessagesTo(b)
	a.limits.WindowBytes = 0
	a.startBallot(a.epochs.getEpoch(1), topicSeal)
	exchangeMessages(a, b)
	requireCondition(t, a.counters.Censuses == 1, "site a proposes a seal")

	b.startBallot(b.epochs.getEpoch(1), topicSeal)
	exchangeMessages(b, c)
	requireCondition(t, b.positions.isFinished(b.epochs.getEpoch(1)) && c.positions.isFinished(c.epochs.getEpoch(1)), "sites b and c finish the epoch without x")
	requireCondition(t, b.counters.DeferredAccepts == 1, "site b deferred the first seal")
}

func TestRule5TruncationPositionNeedsDurableStoresOfMajorityAndSelf(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.limits.RetainedBytes, c.limits.RetainedBytes = 0, 0
	a.makeDurable()
	exchangeMessages(a, b, c)
	requireCondition(t, a.positions.truncationPosition == genesis, "one durable store raises no floor")
	b.makeDurable()
	exchangeMessages(a, b, c)
	requireCondition(t, genesis.IsBefore(a.positions.truncationPosition), "two durable stores raise the floor")
	requireCondition(t, c.positions.truncationPosition == genesis, "site c keeps its log while its own store is not durable")
}

// Sites a and b abort y and discard it. Their seal cannot list y as aborted, and c still holds it undecided.
func TestRule5SealDecidesOnlyAboveTruncationPosition(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	c.submitRequest("y")
	c.sendTo()
	passCloseDeadline(a, b)
	c.sendTo(a, b)
	exchangeMessages(a, b)
	for _, n := range []*testNode{a, b} {
		n.limits.RetainedBytes = 0
		n.makeDurable()
	}
	exchangeMessages(a, b)
	requireCondition(t, a.epochs.getEpoch(1).getStream(c.site, mainLane).base == 1, "site a has discarded y")

	a.dropMessagesTo(c)
	b.dropMessagesTo(c)
	a.startBallot(a.epochs.getEpoch(1), topicSeal)
	exchangeMessages(a, b)
	a.sendTo(c)
	b.sendTo(c)
	requireCondition(t, c.epochs.getEpoch(1).seal != nil && c.isBelowTruncationPosition(), "site c has the seal, and needs a snapshot")
	requireCondition(t, c.counters.SealCommits == 0, "the seal does not commit y")
	c.requireValue("")
}

// hasPromised passes a first phase of seal(1) from one node to another, and reports whether that one promises.
func hasPromised(from, to *testNode) bool {
	to.handlePaxosMessage(from.site, &paxosMessage{epoch: 1, topic: topicSeal, kind: kindPrepare, ballot: paxos.Ballot{Round: 9, Proposer: 7}})
	outbox := to.peers[from.site].outbox
	return len(outbox) > 0 && outbox[len(outbox)-1].kind == kindPromise
}

func TestRule5DecidedOrDiscardedEpochHasNoAcceptor(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.startBallot(a.epochs.getEpoch(1), topicSeal)
	exchangeMessages(a, b, c)
	requireCondition(t, b.epochs.getEpoch(1).seal != nil && !hasPromised(c, b), "a sealed epoch promises nothing")
	for _, n := range []*testNode{a, b, c} {
		n.makeDurable()
	}
	exchangeMessages(a, b, c)
	requireCondition(t, b.epochs.getEpoch(1) == nil && !hasPromised(c, b), "a discarded epoch promises nothing")
}

func TestRule6RestartedReplicaWaitsForCheckAndNewEpoch(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	entryCount := b.epochs.getEpoch(1).logs[b.site].getCount()
	b.startReplica(b.site)
	requireCondition(t, !hasPromised(c, b), "site b is no acceptor until a majority has checked its disk")
	exchangeMessages(a, b, c)
	requireCondition(t, b.epochs.getLatestNumber() > 1 && b.isVoter(b.epochs.getLatest()), "site b votes in a later epoch")
	requireCondition(t, b.epochs.getEpoch(1).logs[b.site].getCount() == entryCount, "site b adds no fact to epoch 1")
}

func TestPaxosBallotNeedsMajorityOfPromises(t *testing.T) {
	a, b, _ := startNodes(t, buildTestPlan(false))
	a.startBallot(a.epochs.getEpoch(1), topicNext)
	exchangeMessages(a)
	requireCondition(t, a.epochs.getEpoch(1).instances[topicNext].acceptor.Accepted.Value == nil, "one promise starts no second phase")
	exchangeMessages(a, b)
	requireCondition(t, a.epochs.getEpoch(2) != nil, "two promises lead to a successor")
}

// Sites b and c choose a successor, which only c learns. The higher ballot of a must adopt it.
func TestPaxosBallotAdoptsChosenValue(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	c.reconfiguration.requestedPlan = &Plan{Reason: "chosen", Scheme: buildTestPlan(true).Scheme}
	startSecondPhase(c, b, topicNext)
	b.sendTo(c)
	c.sendTo()
	requireCondition(t, c.epochs.getEpoch(2) != nil && b.epochs.getEpoch(2) == nil, "only site c has learned epoch 2")

	b.dropMessagesTo(a)
	a.epochs.getEpoch(1).instances[topicNext].highestRound = 5
	a.startBallot(a.epochs.getEpoch(1), topicNext)
	exchangeMessages(a, b)
	requireCondition(t, a.epochs.getEpoch(2) != nil && a.epochs.getEpoch(2).configuration.Reason == "chosen", "site a learns the same epoch 2")
}

// Site b closes over y before y arrives. Its acceptance would commit y, which c may have excluded.
func TestCloseBindsItsAuthor(t *testing.T) {
	for name, hasEarlyVotes := range map[string]bool{"early vote": true, "stream close": false} {
		t.Run(name, func(t *testing.T) {
			a, b, c := startNodes(t, buildTestPlan(hasEarlyVotes, 0b011))
			a.submitRequest("y")
			a.sendTo()
			c.submitRequest("x")
			c.sendTo(b)
			if !hasEarlyVotes {
				b.network.timestamp = b.network.timestamp.Add(2 * testCloseSlack)
			}
			b.sendTo()
			b.sendTo(c)
			c.sendTo()
			c.requireValue("x")
			a.sendTo(b)
			b.sendTo(a)
			a.requireValue("")
			requireCondition(t, b.counters.Rejections == 1, "site b rejects y")
		})
	}
}

// Only b knows that it closed over y. That one refuter excludes nothing, since the census of a and c commits y.
func TestExclusionNeedsMajorityOfRefuters(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false, 0b011))
	a.submitRequest("y")
	a.sendTo()
	b.submitRequest("x")
	exchangeMessages(b, c)
	b.skew = 2 * testCloseSlack
	for range 3 {
		b.sendTo()
	}
	a.startBallot(a.epochs.getEpoch(1), topicSeal)
	exchangeMessages(a, c)
	c.requireValue("yx")
	exchangeMessages(a, b, c)
	b.requireValue("yx")
}
