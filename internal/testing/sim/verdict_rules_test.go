package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startSeparablePartitions returns partitions on three sites, whose transactions use verdicts.
func startSeparablePartitions(t *testing.T, partitionCount int) partitionPair {
	t.Parallel()
	return startSeparablePartitionsOn(t, partitionCount, GetRingRoundTrips(3))
}

func startSeparablePartitionsOn(t *testing.T, partitionCount int, roundTrips [][]time.Duration) partitionPair {
	limits := replica.NewLimits(2 * time.Millisecond)
	limits.StoreFlushInterval = time.Second
	p := NewPartitions(Options{RoundTrips: roundTrips, Limits: limits, KeyCount: 64}, partitionCount)
	p.UsesVerdicts = true
	for _, c := range p.Clusters {
		testutil.RequireNoError(t, c.Bootstrap(BuildPreset(synthesis.AdvanceClose, len(roundTrips), c.GetSites())))
	}
	pair := partitionPair{p, t, p.Clusters[0], p.Clusters[1]}
	pair.runFor(time.Second)
	return pair
}

// submitCart submits a transaction on a key of its own, which has its token, and on hotKey of each of partitions.
func (p partitionPair) submitCart(site knowledge.Site, session uint64, hotKey Key, partitions ...slotmap.PartitionID) []*Operation {
	pieces := map[slotmap.PartitionID]Command{}
	for _, partition := range partitions {
		pieces[partition] = Command{Session: session, Keys: []Key{Key(8 + len(p.own.history.operations)%56), hotKey}}
	}
	return p.Submit(site, 1, pieces)
}

// One exchange of inputs for each cart would take 2 s.
func TestRuleV3CartsOnHotKeysFormNoConvoy(t *testing.T) {
	for name, test := range map[string]struct {
		partitionCount int
		session        uint64
	}{"two partitions": {2, 0}, "one connection": {2, 1}, "three partitions": {3, 0}} {
		t.Run(name, func(t *testing.T) {
			p := startSeparablePartitions(t, test.partitionCount)
			p.SiteLink.Delay = 2 * time.Millisecond
			var pieces []*Operation
			for index := range 1000 {
				first := slotmap.PartitionID(index % test.partitionCount)
				pieces = append(pieces, p.submitCart(0, test.session, 0, first, (first+1)%slotmap.PartitionID(test.partitionCount))...)
				p.runFor(500 * time.Microsecond)
			}
			p.runFor(400 * time.Millisecond)
			if index := slices.IndexFunc(pieces, func(piece *Operation) bool { return !piece.IsAcknowledged() }); index >= 0 {
				t.Errorf("piece %d has IsAnswered=%t and the outcome %d; expected all to be acknowledged", index, pieces[index].IsAnswered, pieces[index].Result.Outcome)
			}
			testutil.RequireNoError(t, p.CheckConvergence())
		})
	}
}

// The second transaction follows the first in partition 0. While partition 2 has not decided the first, a later request there could precede both.
func TestRuleV9VerdictWaitsUntilItsAncestorsAreDecided(t *testing.T) {
	p := startSeparablePartitions(t, 3)
	third := p.Clusters[2]
	third.SetCut(third.GetSites(), third.GetSites(), true)
	p.submitCart(0, 0, 0, 0, 2)
	p.runFor(10 * time.Millisecond)
	later := p.submitCart(0, 0, 0, 0, 1)
	if p.runFor(600 * time.Millisecond); later[1].HasTakenEffect() {
		t.Error("partition 1 has executed a transaction whose ancestor is undecided")
	}
	third.Heal(third.GetSites())
	testutil.RequireNoError(t, p.CheckConvergence())
}

// Partition 1 has decided its piece, but that follows one whose partner has not.
func TestRuleV9VerdictWaitsForTheAncestorsOfItsAncestors(t *testing.T) {
	p := startSeparablePartitions(t, 4)
	last := p.Clusters[3]
	last.SetCut(last.GetSites(), last.GetSites(), true)
	var later []*Operation
	for _, partitions := range [][]slotmap.PartitionID{{2, 3}, {1, 2}, {0, 1}} {
		later = p.submitCart(0, 0, 0, partitions...)
		p.runFor(10 * time.Millisecond)
	}
	for range 30 { // Their messages carry the reports.
		p.submitCart(0, 0, 1, 0, 1, 2)
		p.runFor(20 * time.Millisecond)
	}
	if later[0].HasTakenEffect() {
		t.Error("partition 0 has executed a transaction whose ancestor is undecided")
	}
	last.Heal(last.GetSites())
	testutil.RequireNoError(t, p.CheckConvergence())
}

// Each replica restarts from a checkpoint with applied pieces that lack their partners' results.
func TestRuleV7AppliedPieceSurvivesSuspensionAndRestart(t *testing.T) {
	p := startSeparablePartitions(t, 2)
	p.SiteLink.Delay = 5 * time.Millisecond
	for range 40 {
		p.submitCart(0, 0, 0, 0, 1)
		p.runFor(500 * time.Microsecond)
	}
	p.runFor(30 * time.Millisecond) // The pieces are issued.
	p.own.dropsPartnerMessages = true
	hasAppliedPieces := func() bool { return p.own.GetCounts()["DeferredReplies"] > 4 }
	testutil.RequireNoError(t, p.own.RunUntil("pieces are applied without results", time.Second, hasAppliedPieces))
	p.SiteLink.IsCut = true
	for _, n := range p.partner.nodes {
		n.Crash(false)
	}
	p.runFor(4 * time.Second)
	restartAllNodes(p.own)
	p.SiteLink.IsCut, p.own.dropsPartnerMessages = false, false
	for _, n := range p.partner.nodes {
		n.Start()
	}
	testutil.RequireNoError(t, p.CheckConvergence())
	if p.own.GetCounts()["LateAssemblies"] == 0 {
		t.Error("no reply was assembled for a suspended piece")
	}
}

// A replica installs each checkpoint of a peer that is slightly ahead, and so loses the writes of its later applied pieces.
func TestRuleV7AppliedPieceIsRepeatedAfterASnapshot(t *testing.T) {
	p := startSeparablePartitions(t, 2)
	p.SiteLink.Delay = 15 * time.Millisecond
	for index := range 1000 {
		p.submitCart(knowledge.Site(index%3), 0, 0, 0, 1)
		for _, n := range p.own.nodes {
			source := p.own.nodes[(int(n.site)+1)%len(p.own.nodes)]
			n.deliverInput(func() {
				n.finishBatch()
				n.installSnapshot(source, source.machine.checkpoint)
			})
		}
		p.runFor(2 * time.Millisecond)
	}
	testutil.RequireNoError(t, p.CheckConvergence())
	if counts := p.own.GetCounts(); counts["Snapshots"] == 0 || counts["DeferredReplies"] == 0 {
		t.Errorf("%d snapshots and %d deferred replies, expected some of each", counts["Snapshots"], counts["DeferredReplies"])
	}
}

// The write finds an undeclared key, which voids the cart behind it on its connection.
func TestRuleV6VerdictWaitsForAPredecessorThatMayLackKeys(t *testing.T) {
	p := startSeparablePartitions(t, 2)
	p.SiteLink.Delay = 5 * time.Millisecond
	for range 10 {
		p.Submit(0, 3, map[slotmap.PartitionID]Command{0: {Keys: []Key{0}}, 1: {Keys: []Key{1}}})
	}
	p.runFor(30 * time.Millisecond)
	p.own.GetNode(0).Submit(Command{Session: 1, Keys: []Key{0}, UndeclaredKeys: []Key{1}})
	cart := p.submitCart(0, 1, 0, 0, 1)[0]
	if p.requireOutcome(cart, replica.OutcomeExecuted, 2*time.Second); cart.Result.AttemptCount < 2 {
		t.Error("the cart took effect at its first attempt, expected rule 8 to void that")
	}
	testutil.RequireNoError(t, p.CheckConvergence())
}

// The first cart lacks a key in partition 1, where its successor does not follow it.
func TestRuleV6PartnerWaitsForTheConditionsOfAVerdict(t *testing.T) {
	p := startSeparablePartitions(t, 2)
	p.SiteLink.Delay = 5 * time.Millisecond
	for range 10 {
		p.submitCart(0, 0, 1, 0, 1)
	}
	p.Submit(0, 1, map[slotmap.PartitionID]Command{0: {Session: 1, Keys: []Key{0}}, 1: {Session: 1, Keys: []Key{1}, UndeclaredKeys: []Key{2}}})
	successor := p.Submit(0, 1, map[slotmap.PartitionID]Command{0: {Session: 1, Keys: []Key{0}}, 1: {Session: 1, Keys: []Key{3}}})[0]
	if p.requireOutcome(successor, replica.OutcomeExecuted, 2*time.Second); successor.Result.AttemptCount < 2 {
		t.Error("the successor took effect at its first attempt, expected rule 8 to void that")
	}
	testutil.RequireNoError(t, p.CheckConvergence())
}

// Each write follows a cart that is void, and that an earlier task of the forecast may have evaluated. The state machine checks the bounds for the next cart.
func TestRuleV11WriteBehindAMemberOfAnEarlierTaskMayBeVoid(t *testing.T) {
	p := startSeparablePartitions(t, 2)
	p.SiteLink.Delay = 10 * time.Millisecond
	for index := range 40 {
		session := uint64(1 + index)
		p.Submit(0, 1, map[slotmap.PartitionID]Command{0: {Session: session, Keys: []Key{Key(8 + index), 0}}, 1: {Keys: []Key{1}, UndeclaredKeys: []Key{2}}})
		p.runFor(time.Duration(index) * time.Millisecond)
		p.own.GetNode(0).Submit(Command{Session: session, Keys: []Key{0}})
		p.submitCart(0, 0, 0, 0, 1)
	}
	testutil.RequireNoError(t, p.CheckConvergence())
	if p.own.GetCounts()["ContinuedForecasts"] == 0 {
		t.Error("no forecast was continued")
	}
}

// Partition 1 refuses the second cart of a pipeline. A later cart is submitted before that refusal, and a write after another.
func TestRefusedCartDelaysNoLaterOneOnItsConnection(t *testing.T) {
	p := startSeparablePartitions(t, 2)
	first := p.submitCart(0, 1, 0, 0, 1)[0]
	refused := &transaction{Transaction: replica.Transaction{ID: 1, Partitions: []slotmap.PartitionID{0, 1}}}
	submitRefusedCart := func() {
		refused.ID++
		p.own.GetNode(0).Submit(Command{Session: 1, Keys: []Key{0}, transaction: new(*refused)})
		p.partner.GetNode(0).sendExchange(0, 0, replica.EncodeRefusal(refused.ID, replica.OutcomeOverloaded))
	}
	submitRefusedCart()
	third := p.submitCart(0, 1, 0, 0, 1)[0]
	submitRefusedCart()
	p.runFor(10 * time.Millisecond)
	write := p.own.GetNode(0).Submit(Command{Session: 1, Keys: []Key{0}})
	p.requireOutcome(write, replica.OutcomeExecuted, time.Second)
	p.requireOutcome(third, replica.OutcomeExecuted, time.Second)
	if limit := first.Latency + 30*time.Millisecond; third.Latency > limit || write.Latency > limit {
		t.Errorf("the later cart took %v and the write %v, expected at most %v", third.Latency, write.Latency, limit)
	}
	testutil.RequireNoError(t, p.CheckConvergence())
}

// The first cart is void, since it lacks a key. The writes behind the refused cart must wait for its second attempt.
func TestRuleX8WritesBehindARefusedCartKeepTheirOrder(t *testing.T) {
	for _, delay := range []time.Duration{0, 20 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			p := startSeparablePartitions(t, 2)
			p.Submit(0, 1, map[slotmap.PartitionID]Command{0: {Session: 1, Keys: []Key{0}}, 1: {Keys: []Key{0}, UndeclaredKeys: []Key{1}}})
			refused := &transaction{Transaction: replica.Transaction{ID: 1, Partitions: []slotmap.PartitionID{0, 1}}}
			p.own.GetNode(0).Submit(Command{Session: 1, Keys: []Key{0}, transaction: refused})
			p.partner.GetNode(0).sendExchange(0, 0, replica.EncodeRefusal(refused.ID, replica.OutcomeOverloaded))
			p.runFor(delay)
			p.requireOutcome(p.own.GetNode(0).Submit(Command{Session: 1, Keys: []Key{0}}), replica.OutcomeExecuted, time.Second)
			testutil.RequireNoError(t, p.CheckConvergence())
		})
	}
}

// As with lower ends that are far apart, no verdict decides any of the carts.
func TestRuleV8PipelineReturnsToRowsTogether(t *testing.T) {
	p := startSeparablePartitions(t, 2)
	var last *Operation
	for range 50 {
		last = p.submitCart(0, 1, 0, 0, 1)[0]
		last.transaction.needsRows = true
	}
	if p.requireOutcome(last, replica.OutcomeExecuted, time.Second); last.Result.AttemptCount != 2 {
		t.Errorf("the last cart took %d attempts, expected 2", last.Result.AttemptCount)
	}
	testutil.RequireNoError(t, p.CheckConvergence())
}
