package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The number in each test's name is a fault class of docs/testing.md. The cluster checks every execution
// and answer; a test scripts the fault, and asserts that the path which it aims at ran.

const (
	linkDelay     = 20 * time.Millisecond
	scriptTimeout = 30 * time.Second
)

// script is a Cluster whose methods fail a test.
type script struct {
	*Cluster
	t *testing.T
}

// startScript returns a serving cluster whose links all take linkDelay. adjustLimits may be nil.
func startScript(t *testing.T, plan replica.Plan, adjustLimits func(*replica.Limits)) script {
	t.Helper()
	limits := replica.NewLimits(10 * time.Millisecond)
	limits.StoreFlushInterval = 200 * time.Millisecond
	if adjustLimits != nil {
		adjustLimits(&limits)
	}
	roundTrips := buildRoundTrips(len(plan.Scheme.Roles), func(int, int) time.Duration { return 2 * linkDelay })
	s := script{NewCluster(Options{RoundTrips: roundTrips, Limits: limits, KeyCount: 4}), t}
	testutil.RequireNoError(t, s.Bootstrap(plan))
	s.runFor(time.Second)
	return s
}

func buildMajorityPlan(siteCount int) replica.Plan { return buildScheme(siteCount, linkDelay) }

func buildFullPreset(name string, siteCount int) replica.Plan {
	return BuildPreset(name, siteCount, knowledge.NewFullSiteSet(siteCount))
}

// limitRetention makes the connected sites compact past an absent one within a second.
func limitRetention(limits *replica.Limits) { limits.RetainedBytes = 64 << 10 }

func (s script) runFor(duration time.Duration) {
	s.t.Helper()
	testutil.RequireNoError(s.t, s.RunFor(duration))
}

func (s script) runUntil(description string, isMet func() bool) {
	s.t.Helper()
	testutil.RequireNoError(s.t, s.RunUntil(description, scriptTimeout, isMet))
}

func (s script) submitWrite(site knowledge.Site) *Operation {
	return s.nodes[site].Submit(Command{Keys: []Key{0}})
}

func (s script) submitRead(site knowledge.Site) *Operation {
	return s.nodes[site].Submit(Command{Keys: []Key{0}, IsRead: true})
}

// requireOutcome runs until operation is answered, and checks its outcome.
func (s script) requireOutcome(operation *Operation, expected replica.Outcome) *Operation {
	s.t.Helper()
	s.runUntil(operation.String()+" is answered", func() bool { return operation.IsAnswered })
	if operation.Result.Outcome != expected {
		s.t.Fatalf("%v counts among %s; expected %s", operation, outcomeNames[operation.Result.Outcome], outcomeNames[expected])
	}
	return operation
}

func (s script) requireExecuted(operations ...*Operation) {
	s.t.Helper()
	for _, operation := range operations {
		s.requireOutcome(operation, replica.OutcomeExecuted)
	}
}

// requireWriteCount checks the number of writes on key 0 that a read at site sees.
func (s script) requireWriteCount(site knowledge.Site, expected int) {
	s.t.Helper()
	if count := s.requireOutcome(s.submitRead(site), replica.OutcomeExecuted).Lengths[0]; count != expected {
		s.t.Fatalf("site %d reads %d writes; expected %d", site, count, expected)
	}
}

// requireConvergence heals all sites, checks that they converge, and checks that the named events occurred.
func (s script) requireConvergence(countNames ...string) {
	s.t.Helper()
	s.Heal(s.GetSites())
	testutil.RequireNoError(s.t, s.CheckConvergence(s.GetSites(), 0))
	requireCounts(s.t, s.GetCounts(), countNames...)
}

// runLoad submits a pipeline of two writes and a read at each of sites every 50 ms, and returns them.
func (s script) runLoad(sites knowledge.SiteSet, duration time.Duration) (operations []*Operation) {
	s.t.Helper()
	for end := s.now + duration; s.now < end; s.runFor(50 * time.Millisecond) {
		for site := range sites.All() {
			keys := []Key{Key(s.random.IntN(s.options.KeyCount))}
			for _, isRead := range []bool{false, false, true} {
				operations = append(operations, s.nodes[site].Submit(Command{Session: 1, Keys: keys, IsRead: isRead}))
			}
		}
	}
	return operations
}

func (s script) isolateSite(site knowledge.Site) { s.SetPartition(knowledge.NewSiteSet(site), true) }

func TestFault02OldBarrierRepliesGiveNoStaleRead(t *testing.T) {
	// Replies to an earlier barrier wait in the input queue of site 0 while the others commit a write.
	// After a restart, the new barrier even has the same number as the earlier one.
	for _, shouldRestart := range []bool{false, true} {
		t.Run(fmt.Sprintf("restart=%t", shouldRestart), func(t *testing.T) {
			s := startScript(t, buildMajorityPlan(3), nil)
			reader := s.nodes[0]
			s.submitRead(0)
			s.runFor(linkDelay)
			s.StallLink(1, 0, 2*time.Second)
			s.StallLink(2, 0, 2*time.Second)
			s.runFor(3 * linkDelay)
			s.isolateSite(0)
			reader.Pause()
			s.requireExecuted(s.submitWrite(1))
			if shouldRestart {
				reader.Crash(true)
				reader.Start()
			}
			reader.Resume()
			read := s.submitRead(0)
			s.runFor(2 * time.Second)
			if read.IsAcknowledged() {
				t.Error("a site that received only old replies answers a read")
			}
			s.requireConvergence("Pauses", "StalledLinks", "BarrierReads")
			s.requireWriteCount(0, 2)
		})
	}
}

// sealEagerly makes a census start before the next epoch can end a failed origin's streams without one.
func sealEagerly(limits *replica.Limits) { limits.StallRounds /= 3 }

func TestFault03PowerLossKeepsAcknowledgedWrites(t *testing.T) {
	// Power fails at the moment of an acknowledgement, with syncs in progress. One site is paused, so
	// the write has no spare copy. The first majority to return has only one of the two copies.
	for name, test := range map[string]struct{ crashed, recovered knowledge.SiteSet }{
		"all sites":  {0b111, 0b101},
		"the origin": {0b001, 0b110},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, buildMajorityPlan(3), sealEagerly)
			for _, n := range s.nodes {
				n.SyncLatency = 15 * time.Millisecond
			}
			s.nodes[2].Pause()
			s.runLoad(0b011, 100*time.Millisecond)
			write := s.submitWrite(0)
			s.requireExecuted(write)
			for site := range test.crashed.All() {
				s.nodes[site].Crash(false)
			}
			s.Heal(test.recovered)
			testutil.RequireNoError(t, s.CheckConvergence(test.recovered, 0))
			s.requireConvergence("LostUnsyncedRecords", "Pauses", "Censuses", "RelayedRuns")
			s.requireWriteCount(0, len(s.history.lists[0]))
		})
	}
}

func TestFault06DamagedVoterWaitsUntilItHasCaughtUp(t *testing.T) {
	// Only sites 0 and 1 store a write. Site 1 loses it and site 0 is cut off, so the only majority
	// would deny the write if site 1 took part.
	for _, fault := range []DiskFault{Wipe, LostLog, Rollback} {
		t.Run(string(fault), func(t *testing.T) {
			s := startScript(t, buildMajorityPlan(3), nil)
			damaged := s.nodes[1]
			damaged.SaveDiskImage()
			s.runFor(4 * linkDelay)
			s.isolateSite(2)
			s.requireExecuted(s.submitWrite(0))
			damaged.DamageDisk(fault)
			s.runFor(linkDelay)
			damaged.TransferLatency = time.Second
			s.Heal(0b110)
			s.runFor(500 * time.Millisecond)
			read, write := s.submitRead(2), s.submitWrite(1)
			s.requireOutcome(read, replica.OutcomeNoQuorum)
			s.requireOutcome(write, replica.OutcomeNoQuorum)
			if fault == Rollback {
				requireCounts(t, s.GetCounts(), "Rollbacks")
			}

			s.Heal(s.GetSites())
			s.runUntil("site 1 serves", func() bool { return s.GetServingSites().Has(1) })
			stored := damaged.disk.store.Position
			if covered := s.configurations[stored.Epoch]; covered == nil || covered.Members[1].Incarnation != damaged.incarnation {
				t.Errorf("site 1 votes with its store at %v, before the first epoch that names its incarnation", stored)
			}
			s.requireConvergence(string(fault), "Censuses")
		})
	}
}

func TestFault06LostStoreExecutesNothingBelowTruncationPosition(t *testing.T) {
	// The log of site 1 starts at its truncation position, and its store is empty. Only a snapshot can join them.
	s := startScript(t, buildMajorityPlan(3), nil)
	s.runLoad(s.GetSites(), time.Second)
	s.nodes[1].DamageDisk(LostStore)
	s.requireConvergence("Compactions", "Snapshots")
}

func TestFault07InterruptedRecoveriesChooseOneSeal(t *testing.T) {
	// Every write needs site 4, which crashes, so only a seal can decide them. Three majorities each run a
	// ballot up to its second phase, which then reaches a minority. Their members restart in between.
	plan := buildMajorityPlan(5)
	for site := range knowledge.Site(5) {
		plan.Scheme.Roles[site].Requirement = knowledge.NewThresholdRequirement(site, 0b11111, 5)
	}
	s := startScript(t, plan, nil)
	s.nodes[4].Crash(false)
	s.runLoad(0b01111, 100*time.Millisecond)
	for _, majority := range []knowledge.SiteSet{0b00111, 0b01110, 0b11100} {
		s.Heal(majority)
		countValues := func() (count uint64) {
			for site := range majority.All() {
				counters := s.nodes[site].GetStatus().Counters
				count += counters.Censuses + counters.AdoptedVotes
			}
			return count
		}
		s.runUntil("a coordinator proposes a value", func() bool { return countValues() > 0 })
		coordinator := s.selectSites(func(n *Node) bool {
			counters := n.GetStatus().Counters
			return counters.Censuses+counters.AdoptedVotes > 0
		})
		// The one other acceptor is a member of the next majority.
		s.SetCut(coordinator, s.GetSites()&^(majority&(majority<<2)), true)
		s.runFor(3 * linkDelay)
		for site := range majority.All() {
			if epoch := s.nodes[site].GetStatus().Stable.Epoch; epoch != 1 {
				t.Fatalf("site %d has reached epoch %d; expected that the seal of epoch 1 is not chosen", site, epoch)
			}
			s.nodes[site].Crash(false)
		}
	}
	if count := s.GetCounts()["AdoptedVotes"]; count < 2 {
		t.Errorf("%d ballots adopted a vote; expected the second and the third", count)
	}
	s.requireConvergence("Censuses", "SealCommits")
}

func TestFault08LateFactsDoNotCountForFrozenEpoch(t *testing.T) {
	// A write of site 0 waits in its send queues while the others seal the epoch. The queues drain at each
	// moment of that recovery in turn, with and without a planned switch in progress.
	total := Counts{}
	for _, shouldSwitch := range []bool{false, true} {
		for stall := 200 * time.Millisecond; stall < 700*time.Millisecond; stall += linkDelay {
			s := startScript(t, buildScheme(3, time.Minute), sealEagerly)
			if shouldSwitch {
				s.nodes[1].RequestSwitch(buildFullPreset(synthesis.Leader, 3))
				s.runFor(4 * linkDelay)
			}
			s.StallLink(0, 1, stall)
			s.StallLink(0, 2, stall)
			s.requireExecuted(s.submitWrite(0), s.submitWrite(1))
			s.requireWriteCount(2, 2)
			total.Add(s.GetCounts())
		}
	}
	requireCounts(t, total, "StalledLinks", "RequestedSwitches", "Censuses", "SealAborts")
}

func TestFault09WriteOnOneReplicaStaysUnseen(t *testing.T) {
	// Only site 0 stores its write. The others read and write the key without it, so the write must not
	// surface at its old position when site 0 returns.
	for _, preset := range synthesis.Names {
		t.Run(preset, func(t *testing.T) {
			s := startScript(t, buildFullPreset(preset, 3), nil)
			origin := s.nodes[0].GetStatus().Configuration.Scheme.Roles[0].Origin
			other := (origin + 1) % 3
			s.isolateSite(origin)
			unanswered := s.submitWrite(origin)
			s.runFor(2 * linkDelay)
			requireCounts(t, s.GetCounts(), "Proposals")
			s.requireWriteCount(other, 0)
			s.requireExecuted(s.submitWrite(other))
			s.requireOutcome(unanswered, replica.OutcomeUnknown)
			s.Heal(s.GetSites())
			s.runFor(4 * linkDelay)
			s.requireWriteCount(origin, 1)
			s.requireConvergence("Ballots")
			if unanswered.HasTakenEffect() {
				t.Error("the write that a read did not see took effect after its answer")
			}
		})
	}
}

func TestFault10OriginWithOldMembersCommitsNothingAlone(t *testing.T) {
	// Site 4 keeps proposing in epoch 1 with site 3's old incarnation among its acceptors, while the
	// others admit a new incarnation. Its proposals then arrive, at the new incarnation first.
	s := startScript(t, buildMajorityPlan(5), nil)
	retired := s.nodes[3].GetStatus().Member
	s.SetCut(0b00111, 0b10000, true)
	for site := range knowledge.Site(3) {
		s.StallLink(4, site, 2500*time.Millisecond)
	}
	inFlight := s.runLoad(0b10000, 100*time.Millisecond)
	s.nodes[3].DamageDisk(Wipe)
	s.SetCut(0b01000, 0b10000, true)
	s.nodes[3].Start()
	s.runUntil("the new incarnation serves", func() bool { return s.GetServingSites().Has(3) })
	s.requireExecuted(s.runLoad(0b01111, 200*time.Millisecond)...)
	if view := s.nodes[4].GetStatus(); view.Configuration.Members[3] != retired || view.Counters.Proposals == 0 {
		t.Fatalf("site 4 has the status %+v; expected the old members and proposals in flight", view)
	}
	s.SetCut(0b01000, 0b10000, false)
	s.runFor(500 * time.Millisecond)
	if slices.ContainsFunc(inFlight, (*Operation).IsAcknowledged) {
		t.Error("site 4 and the new incarnation of site 3 acknowledge an operation")
	}
	s.requireConvergence(string(Wipe), "Epochs", "StalledLinks")
}

func TestFault11RefusedWritesNeverAppear(t *testing.T) {
	// Site 0 hears nobody. Its first write is issued and commits, so it must not be refused. The second
	// times out in the queue, and the third is refused at once.
	s := startScript(t, buildMajorityPlan(3), nil)
	s.SetCut(0b110, 0b001, true)
	issued := s.submitWrite(0)
	s.runFor(500 * time.Millisecond)
	queued := s.submitWrite(0)
	s.requireOutcome(issued, replica.OutcomeUnknown)
	s.requireOutcome(queued, replica.OutcomeNoQuorum)
	s.requireOutcome(s.submitWrite(0), replica.OutcomeNoQuorum)
	s.Heal(s.GetSites())
	s.runUntil("site 0 serves", func() bool { return s.GetServingSites().Has(0) })
	s.runFor(time.Second)
	s.requireWriteCount(0, 1)
	s.requireConvergence("UnknownAnswers", "NoQuorumAnswers")
}

func TestFault15ReplayedWriteDoesNotUndoLaterWrite(t *testing.T) {
	// A write of site 2 is delayed until a later write on its key, which stands for the delete, has been
	// compacted. Site 2 returns through a snapshot, and its old messages arrive, some of them twice.
	s := startScript(t, buildMajorityPlan(3), limitRetention)
	for site := range knowledge.Site(2) {
		s.StallLink(2, site, 5*time.Second)
		s.GetLink(2, site).DuplicationRate = 1
	}
	old := s.submitWrite(2)
	s.runFor(2 * linkDelay)
	s.nodes[2].Crash(true)
	deletion := s.submitWrite(0)
	s.requireExecuted(deletion)
	s.runUntil("the later write is compacted", func() bool { return deletion.position.IsBefore(s.nodes[0].GetStatus().TruncationPosition) })
	s.nodes[2].Start()
	s.runFor(6 * time.Second)
	s.requireWriteCount(2, 1)
	s.requireConvergence("Compactions", "Snapshots", "DuplicatedMessages")
	if old.HasTakenEffect() {
		t.Error("the replayed write took effect")
	}
}

func TestFault16OriginCrashWithTenThousandProposalsSpreadUnevenly(t *testing.T) {
	// Site 0 hears nobody and issues 10,000 proposals in ten batches. Site 1 receives two batches, site 2
	// five, site 3 eight and site 4 all. Those that three sites store are committed; the rest may be.
	const batchCount, batchSize = 10, 1000
	s := startScript(t, buildScheme(5, time.Minute), func(limits *replica.Limits) {
		sealEagerly(limits)
		limits.WindowBytes = 1 << 20
	})
	s.SetCut(0b11110, 0b00001, true)
	var writes []*Operation
	for batch := range batchCount {
		for site, receivedCount := range map[knowledge.Site]int{1: 2, 2: 5, 3: 8} {
			s.GetLink(0, site).IsCut = batch >= receivedCount
		}
		for index := range batchSize {
			writes = append(writes, s.nodes[0].Submit(Command{Keys: []Key{Key(index % 4)}}))
		}
		s.runUntil("the batch is issued", func() bool { return s.nodes[0].GetStatus().Counters.Proposals == uint64(len(writes)) })
		s.runFor(time.Millisecond)
	}
	s.nodes[0].Crash(false)
	s.Heal(0b11110)
	testutil.RequireNoError(t, s.CheckConvergence(0b11110, 0))
	if index := slices.IndexFunc(writes, func(write *Operation) bool { return !write.HasTakenEffect() }); index >= 0 && index < 8*batchSize {
		t.Errorf("write %d has no effect, although three sites accepted it", index)
	}
	requireCounts(t, s.GetCounts(), "RelayedRuns", "Censuses")
	s.requireConvergence("SealCommits")
}

func TestFault17ContinuousSwitchesWithCrashes(t *testing.T) {
	// A switch is requested every 150 ms under load. Every eighth time, a site crashes within the switch.
	s := startScript(t, buildMajorityPlan(5), func(limits *replica.Limits) { limits.SwitchRounds = 0.5 })
	schemeNames := map[string]bool{}
	for step := range 100 {
		n, target := s.nodes[step%5], s.nodes[step/8%5]
		if current := n.GetStatus().Configuration; current != nil {
			schemeNames[current.Scheme.Name] = true
			n.RequestSwitch(BuildPreset(synthesis.Names[step%len(synthesis.Names)], 5, current.Scheme.Live))
		}
		s.runLoad(s.GetSites(), 150*time.Millisecond)
		if step%8 == 0 {
			target.Crash(false)
			s.Schedule(300*time.Millisecond, target.Start)
		}
	}
	if count := s.GetCounts()["RequestedSwitches"]; count < 20 || len(schemeNames) < 4 {
		t.Errorf("%d switches among %v; expected at least 20 among 4 schemes", count, schemeNames)
	}
	s.requireConvergence("Crashes", "Censuses", "SealCommits", "SealAborts", "Forwards", "VoidedSuccessors")
}

func TestFault18ConnectedMajorityKeepsCommitting(t *testing.T) {
	// Sites 1 to 4 must acknowledge everything, and site 0 must cause few epochs.
	const maxEpoch = 8
	for name, test := range map[string]struct {
		applyFault func(script)
		countName  string
	}{
		"site sends nothing":    {func(s script) { s.SetCut(0b00001, 0b11110, true) }, "HorizonExclusions"},
		"site receives nothing": {func(s script) { s.SetCut(0b11110, 0b00001, true) }, "Ballots"},
		"cut between two sites": {func(s script) {
			s.GetLink(0, 1).IsCut, s.GetLink(1, 0).IsCut = true, true
		}, "RelayedRuns"},
		"flapping site": {func(s script) {
			for step := range 10 {
				s.Schedule(time.Duration(step)*500*time.Millisecond, func() { s.SetPartition(0b00001, step%2 == 0) })
			}
		}, "Resends"},
		"slow disk": {func(s script) { s.nodes[0].SyncLatency = 600 * time.Millisecond }, "HorizonExclusions"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, buildMajorityPlan(5), nil)
			before := s.GetCounts()[test.countName]
			test.applyFault(s)
			s.requireExecuted(s.runLoad(0b11110, 5*time.Second)...)
			if epoch := s.nodes[1].GetStatus().Configuration.Epoch; epoch > maxEpoch || s.GetCounts()[test.countName] == before {
				t.Errorf("epoch %d with the counts %v; expected at most epoch %d, and more %s", epoch, s.GetCounts(), maxEpoch, test.countName)
			}
			s.requireConvergence()
		})
	}
}
