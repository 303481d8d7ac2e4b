package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// partitionPair is two partitions on three sites.
type partitionPair struct {
	*Partitions
	t            *testing.T
	own, partner *Cluster
}

func startPartitionPair(t *testing.T, changes ...func(*replica.Limits, *replica.Plan)) partitionPair {
	t.Parallel()
	limits, plan := replica.NewLimits(5*time.Millisecond), BuildPreset(synthesis.AdvanceClose, 3, knowledge.NewFullSiteSet(3))
	limits.StoreFlushInterval, plan.Ownership = time.Second, buildOwnership(8)
	for _, change := range changes {
		change(&limits, &plan)
	}
	p := NewPartitions(Options{RoundTrips: GetRingRoundTrips(3), Limits: limits, KeyCount: 8}, 2)
	for _, c := range p.Clusters {
		testutil.RequireNoError(t, c.Bootstrap(plan))
	}
	pair := partitionPair{p, t, p.Clusters[0], p.Clusters[1]}
	pair.runFor(time.Second)
	return pair
}

func (p partitionPair) runFor(duration time.Duration) {
	p.t.Helper()
	testutil.RequireNoError(p.t, p.own.RunFor(duration))
}

// submitTransfer returns the piece in p.own of a transaction on key 0 of both partitions.
func (p partitionPair) submitTransfer(site knowledge.Site) *Operation {
	command := Command{Session: 1, Keys: []Key{0}}
	return p.Submit(site, 1, map[slotmap.PartitionID]Command{0: command, 1: command})[0]
}

func (p partitionPair) requireOutcome(operation *Operation, expected replica.Outcome, timeout time.Duration) {
	p.t.Helper()
	testutil.RequireNoError(p.t, p.own.RunUntil(operation.String()+" is answered", timeout, func() bool { return operation.IsAnswered }))
	if operation.Result.Outcome != expected {
		p.t.Fatalf("%v has the outcome %d; expected %d", operation, operation.Result.Outcome, expected)
	}
}

// waitForIssue returns once site 0 of p.own has issued another proposal.
func (p partitionPair) waitForIssue() {
	p.t.Helper()
	countProposals := func() uint64 { return p.own.GetNode(0).GetStatus().Counters.Proposals }
	previous := countProposals()
	testutil.RequireNoError(p.t, p.own.RunUntil("a proposal is issued", time.Second, func() bool { return countProposals() > previous }))
}

func (p partitionPair) setPartnerCut(isCut bool) {
	p.partner.SetCut(p.partner.GetSites(), p.partner.GetSites(), isCut)
}

// blockKeys leaves a transaction on key 0 undecided in p.partner, and a write on keys 0 and 1 behind it.
func (p partitionPair) blockKeys() (piece, successor *Operation) {
	p.setPartnerCut(true)
	piece = p.submitTransfer(0)
	p.runFor(200 * time.Millisecond)
	return piece, p.own.GetNode(1).Submit(Command{Keys: []Key{0, 1}})
}

func restartAllNodes(c *Cluster) {
	for _, n := range c.nodes {
		n.Crash(false)
		n.Start()
	}
}

func TestPartitionServesOtherKeysWhileItsPartnerHasNoMajority(t *testing.T) {
	p := startPartitionPair(t)
	piece, successor := p.blockKeys()
	n := p.own.GetNode(2)
	for range 50 {
		write := n.Submit(Command{Keys: []Key{2}, IsGlobal: n.replica.MayProposeGlobal()})
		p.requireOutcome(write, replica.OutcomeExecuted, 1200*time.Millisecond)
		p.requireOutcome(n.Submit(Command{Keys: []Key{3}}), replica.OutcomeExecuted, 300*time.Millisecond)
	}
	p.requireOutcome(piece, replica.OutcomeUnknown, 0)
	for _, command := range []Command{{Keys: []Key{0}}, {Keys: []Key{1}, IsRead: true}, {IsRead: true}} {
		p.requireOutcome(n.Submit(command), replica.OutcomeNoQuorum, 0)
	}
	status := n.GetStatus()
	if lag := status.Stable.Timestamp.Sub(status.TruncationPosition.Timestamp); status.SuspendedCount != 2 || status.Configuration.Epoch != 1 || lag > 3*time.Second {
		t.Fatalf("%d proposals are suspended in epoch %d, with a log of %v; expected 2 in epoch 1, and at most 3s", status.SuspendedCount, status.Configuration.Epoch, lag)
	}
	restartAllNodes(p.own)
	p.runFor(3 * time.Second)
	p.own.GetNode(1).DamageDisk(Wipe)
	p.own.GetNode(1).Start()
	p.runFor(3 * time.Second)
	p.setPartnerCut(false)
	if testutil.RequireNoError(t, p.CheckConvergence()); !successor.HasTakenEffect() {
		t.Error("the committed write behind the piece has no effect")
	}
}

func TestRuleX14ReadWithoutKeysWaitsForSuspendedProposals(t *testing.T) {
	p := startPartitionPair(t)
	p.blockKeys()
	p.requireOutcome(p.own.GetNode(2).Submit(Command{IsRead: true}), replica.OutcomeNoQuorum, 3*time.Second)
}

func TestRuleX14FenceWaitsForSuspendedProposals(t *testing.T) {
	p := startPartitionPair(t)
	p.blockKeys()
	n := p.own.GetNode(2)
	plan := n.GetStatus().Configuration.Plan
	plan.Ownership = new(*plan.Ownership)
	plan.Ownership.Revision++
	testutil.RequireNoError(t, n.replica.RequestSwitch(1, plan))
	isSettled := func() bool {
		settled := n.replica.SettleOwnership()
		return settled != nil && settled.Revision == plan.Ownership.Revision
	}
	if p.runFor(5 * time.Second); n.GetStatus().Stable.Epoch != 2 || isSettled() {
		t.Fatalf("epoch %d is stable, and settled is %t; expected epoch 2 and false", n.GetStatus().Stable.Epoch, isSettled())
	}
	p.setPartnerCut(false)
	testutil.RequireNoError(t, p.own.pollUntil("the fence is settled", p.own.GetSites(), isSettled))
}

// The first global write keeps the state at the suspended positions. The second would replace it.
func TestRuleX15SecondGlobalProposalWaitsForSuspendedProposals(t *testing.T) {
	p := startPartitionPair(t)
	_, successor := p.blockKeys()
	n, global := p.own.GetNode(2), Command{Keys: []Key{2}, IsGlobal: true}
	testutil.RequireNoError(t, p.own.RunUntil("2 proposals are suspended", 3*time.Second, func() bool { return n.GetStatus().SuspendedCount == 2 }))
	p.requireOutcome(n.Submit(global), replica.OutcomeExecuted, time.Second)
	p.runFor(2 * order.GlobalDelay)
	second := n.Submit(global)
	if p.runFor(time.Second); second.HasTakenEffect() {
		t.Error("the second global write took effect before the suspended proposals; expected it to wait")
	}
	p.setPartnerCut(false)
	if testutil.RequireNoError(t, p.CheckConvergence()); !successor.HasTakenEffect() || !second.HasTakenEffect() {
		t.Errorf("HasTakenEffect is %t for the suspended write and %t for the second global write; expected true for both", successor.HasTakenEffect(), second.HasTakenEffect())
	}
}

func TestPeersSupplyTheInputsOfAFailedNode(t *testing.T) {
	p := startPartitionPair(t)
	p.partner.GetNode(2).Crash(false)
	p.runFor(2 * time.Second)
	for range 10 {
		p.submitTransfer(0)
		p.runFor(50 * time.Millisecond)
		p.requireOutcome(p.own.GetNode(2).Submit(Command{Keys: []Key{0}}), replica.OutcomeExecuted, 400*time.Millisecond)
	}
}

func TestPeersSupplyInputsOrSnapshotWhileNoPartnerRuns(t *testing.T) {
	for _, outage := range []time.Duration{0, 10 * time.Second} { // The peers' caches expire during the second.
		t.Run(outage.String(), func(t *testing.T) {
			p := startPartitionPair(t)
			n := p.own.GetNode(2)
			n.Crash(false)
			p.runFor(time.Second)
			p.requireOutcome(p.submitTransfer(0), replica.OutcomeExecuted, time.Second)
			p.runFor(300 * time.Millisecond)
			for _, failed := range p.partner.nodes {
				failed.Crash(false)
			}
			p.runFor(outage)
			n.Start()
			testutil.RequireNoError(t, p.own.RunUntil("site 2 has the piece's result", 2*time.Second+outage, func() bool { return p.own.history.isAppliedBy(n.machine) }))
		})
	}
}

func TestRuleX10InputsOutliveTheirConsumersLastCheckpoint(t *testing.T) {
	p := startPartitionPair(t)
	for _, n := range p.own.nodes {
		n.TransferLatency = time.Minute // No store flush ends.
	}
	p.requireOutcome(p.submitTransfer(0), replica.OutcomeExecuted, time.Second)
	p.runFor(10 * time.Second)
	restartAllNodes(p.partner)
	for _, n := range p.own.nodes {
		n.TransferLatency = 0
	}
	restartAllNodes(p.own)
	testutil.RequireNoError(t, p.CheckConvergence())
}

// executeOnlyInPartner commits a transaction everywhere. p.own lacks its input until p.partner.dropsPartnerMessages is cleared.
func (p partitionPair) executeOnlyInPartner() (piece *Operation) {
	p.t.Helper()
	piece = p.submitTransfer(0)
	p.waitForIssue()
	p.partner.dropsPartnerMessages = true
	p.runFor(500 * time.Millisecond)
	for index, n := range p.own.nodes {
		if own, partner := n.GetStatus().Counters.ExecutedPieces, p.partner.nodes[index].GetStatus().Counters.ExecutedPieces; own != 0 || partner != 1 {
			p.t.Fatalf("site %d has executed %d own pieces and %d of the partner; expected 0 and 1", index, own, partner)
		}
	}
	return piece
}

// The consumer's log lacks the input too (rule X25), so only the partner's row has it.
func TestRuleX10InputsOutliveAnExecutionThatIsNotLogged(t *testing.T) {
	p := startPartitionPair(t)
	piece, syncLatency := p.executeOnlyInPartner(), p.own.GetNode(0).SyncLatency
	for _, n := range p.own.nodes {
		n.SyncLatency, n.TransferLatency = time.Minute, time.Minute
	}
	p.partner.dropsPartnerMessages = false
	p.requireOutcome(piece, replica.OutcomeExecuted, time.Second)
	p.runFor(10 * time.Second)
	restartAllNodes(p.partner)
	for _, n := range p.own.nodes {
		n.SyncLatency, n.TransferLatency = syncLatency, 0
	}
	restartAllNodes(p.own)
	testutil.RequireNoError(t, p.CheckConvergence())
}

func TestRuleX16PartnerIsNeededWhileAnotherSitesPieceLacksItsInput(t *testing.T) {
	p := startPartitionPair(t)
	if p.executeOnlyInPartner(); !p.own.GetNode(1).replica.NeedsPartner(1) {
		t.Error("NeedsPartner is false while a piece waits for that partner's input; expected true")
	}
}

func TestRuleX12PositionFarAheadEndsThePartnersEpoch(t *testing.T) {
	p := startPartitionPair(t)
	for _, n := range p.own.nodes {
		n.ClockSkew = time.Hour
	}
	p.runFor(3 * time.Second)
	p.submitTransfer(0)
	p.waitForIssue()
	p.runFor(100 * time.Millisecond)
	p.requireOutcome(p.own.GetNode(1).Submit(Command{Keys: []Key{0}}), replica.OutcomeExecuted, 2*time.Second)
}

func TestRuleX16PartnerIsNeededUntilAMajorityHasStoredThePiece(t *testing.T) {
	p := startPartitionPair(t)
	p.requireOutcome(p.submitTransfer(0), replica.OutcomeExecuted, time.Second)
	testutil.RequireNoError(t, p.own.RunUntil("the partner is not needed", 3*time.Second, func() bool { return !p.own.GetNode(0).replica.NeedsPartner(1) }))
	for _, n := range p.partner.nodes {
		n.Crash(false)
	}
	restartAllNodes(p.own)
	testutil.RequireNoError(t, p.own.CheckConvergence(p.own.GetSites(), time.Second))
}

func TestPipelineOfTransactionsTakesOneRoundTrip(t *testing.T) {
	p := startPartitionPair(t)
	single := p.own.GetNode(0).Submit(Command{Keys: []Key{0}})
	p.requireOutcome(single, replica.OutcomeExecuted, time.Second)
	var pieces []*Operation
	for range 100 {
		pieces = append(pieces, p.submitTransfer(0))
	}
	p.requireOutcome(pieces[len(pieces)-1], replica.OutcomeExecuted, single.Latency*3/2)
	if index := slices.IndexFunc(pieces, func(piece *Operation) bool { return piece.Result.AttemptCount != 1 }); index >= 0 {
		t.Errorf("%v took %d attempts; expected 1", pieces[index], pieces[index].Result.AttemptCount)
	}
}

// Each of two sites issues in the old epoch of one partition, and in the new epoch of the other.
func TestRuleX1EpochChangesOrderNoTransactionsOppositely(t *testing.T) {
	p := startPartitionPair(t, func(limits *replica.Limits, plan *replica.Plan) {
		limits.SwitchRounds, limits.SilenceTimeout, plan.Scheme.CloseSlack = 0, time.Second, time.Second
	})
	for lateSite, c := range p.Clusters {
		for from := range c.GetSites().All() {
			c.StallLink(from, knowledge.Site(lateSite), 450*time.Millisecond)
		}
		c.GetNode(2).RequestSwitch(c.GetNode(2).GetStatus().Configuration.Plan)
	}
	for range 20 {
		p.submitTransfer(0)
		p.submitTransfer(1)
		p.runFor(25 * time.Millisecond)
	}
	testutil.RequireNoError(t, p.CheckConvergence())
}

// Site 2 replays a committed piece after the partners have deleted its input, and hears no peer.
func TestRuleX11CollectedInputIsNoVoid(t *testing.T) {
	p := startPartitionPair(t, func(limits *replica.Limits, _ *replica.Plan) { limitRetention(limits) })
	lagging, others := p.own.GetNode(2), knowledge.NewSiteSet(0, 1)
	piece := p.submitTransfer(0)
	p.waitForIssue()
	p.runFor(20 * time.Millisecond)
	p.SiteLink.Delay = 500 * time.Millisecond
	p.runFor(400 * time.Millisecond)
	lagging.Crash(false)
	p.SiteLink.Delay = time.Millisecond
	p.requireOutcome(piece, replica.OutcomeExecuted, time.Second)
	for range 2000 { // The log is truncated, the input is deleted, and the partner's cache expires.
		p.own.GetNode(0).Submit(Command{Keys: []Key{1}, PaddingBytes: 1000})
		p.runFor(10 * time.Millisecond)
	}
	p.own.SetCut(others, knowledge.NewSiteSet(2), true)
	lagging.Start()
	if p.runFor(3 * time.Second); p.partner.GetCounts()["CollectedAnswers"] == 0 || lagging.GetStatus().Counters.VoidPieces > 0 {
		t.Errorf("%d answers were \"collected\", and %d pieces are void; expected some and none", p.partner.GetCounts()["CollectedAnswers"], lagging.GetStatus().Counters.VoidPieces)
	}
	p.own.Heal(p.own.GetSites())
	testutil.RequireNoError(t, p.CheckConvergence())
}
