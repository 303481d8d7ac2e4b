package knowledge

import (
	"math/rand/v2"
	"testing"
)

// runCensusAfterRollback decides from the logs of members, of which those in rolledBack lose random facts.
func runCensusAfterRollback(random *rand.Rand, requirement Requirement, h *history, members Quorum, rolledBack SiteSet) Verdict {
	var acceptances Matrix
	var blockers SiteSet
	for member := range members.Sites.All() {
		kept := NewFullSiteSet(h.siteCount)
		if rolledBack.Has(member) {
			kept &= SiteSet(random.Uint32() * random.Uint32N(2))
		}
		acceptances[member] = h.getMatrix(voteAccept)[member] & kept
		blockers |= h.getMatrix(voteBlock)[member] & kept
	}
	return requirement.DecideByCensus(members, &acceptances, blockers, h.siteCount)
}

func drawSubset(random *rand.Rand, sites SiteSet, count int) SiteSet {
	for sites.Count() > count {
		sites = sites.Without(Site(random.IntN(MaxSites)))
	}
	return sites
}

// Each member beyond a majority covers one rolled-back disk. With witnesses, each disk beyond the limit takes two.
func TestCensusWithRolledBackMembersAgreesWithFastPath(t *testing.T) {
	for _, siteCount := range []int{3, 5, 7, 9} {
		random, verdictCounts := rand.New(rand.NewPCG(2, uint64(siteCount))), map[Verdict]int{}
		for range 60_000 {
			requirement, h := generateRequirement(random, siteCount), generateHistory(random, siteCount)
			// limit restates rule 15: two disk faults from seven sites on, of which a site that is known to be lost is one.
			limit, lost := 1, SiteSet(0)
			if siteCount >= 7 {
				lost = drawSubset(random, NewFullSiteSet(siteCount), random.IntN(3)/2)
				limit = 2 - lost.Count()
			}
			extraCount := limit + random.IntN(siteCount/2-lost.Count()-limit+1)
			rollbackCount := max(limit, (extraCount+1)/2)
			if random.IntN(3) == 0 {
				for index := range requirement {
					requirement[index].Witnesses, rollbackCount = Matrix{}, extraCount
				}
			}
			members := Quorum{Sites: drawSubset(random, NewFullSiteSet(siteCount)&^lost, GetMajority(siteCount)+extraCount), Lost: lost}
			rolledBack := drawSubset(random, members.Sites, rollbackCount)
			members.Verified = drawSubset(random, members.Sites&^rolledBack, random.IntN(siteCount)*random.IntN(2))
			verdict := runCensusAfterRollback(random, requirement, h, members, rolledBack)
			verdictCounts[verdict]++
			isCommitted, isExcluded := requirement.IsCommitted(h.getMatrix(voteAccept)), requirement.IsExcluded(h.getMatrix(voteBlock), siteCount)
			mayWait := requirement.HasWitnesses() && extraCount < 2*limit && members.Sites.Count() < siteCount && !members.HasVerifiedMajority(siteCount) &&
				!requirement.IsRobustlyExcluded(h.getMatrix(voteBlock), siteCount)
			if isCommitted && verdict == VerdictAbort || isExcluded && verdict == VerdictCommit || verdict == VerdictUndecided && !mayWait {
				t.Fatalf("verdict %d: requirement %b, logs %v, members %b, rolled back %b, committed %t, excluded %t",
					verdict, requirement, h.logs, members, rolledBack, isCommitted, isExcluded)
			}
		}
		t.Logf("%d sites: verdicts %v", siteCount, verdictCounts)
		if min(verdictCounts[VerdictCommit], verdictCounts[VerdictAbort]) < 1000 {
			t.Errorf("verdicts %v; expected at least 1000 commits and aborts", verdictCounts)
		}
	}
}

// The absent site 6 has blocked the proposal. Sites 0 and 1 must witness its acceptance, and sites 2 and 3 have logged the block.
// If those two lose it, the reports equal those after a commit that sites 0 and 1 have lost.
func TestTwoRollbacksCanHideFiveMixedRefuters(t *testing.T) {
	const siteCount, blocker = 7, SiteSet(0b1000000)
	requirement := Requirement{{Acceptors: 0b1110001, Witnesses: Matrix{0: blocker, 1: blocker}}}
	blocks := Matrix{2: blocker, 3: blocker, 6: blocker}
	acceptances := Matrix{0: 0b0000001, 4: 0b0010000, 5: 0b0100000}
	if verdict := requirement.DecideByCensus(Quorum{Sites: 0b0111111}, &acceptances, 0, siteCount); verdict != VerdictUndecided {
		t.Errorf("the verdict is %d; expected VerdictUndecided", verdict)
	}
	if !requirement.IsExcluded(&blocks, siteCount) || requirement.IsRobustlyExcluded(&blocks, siteCount) {
		t.Error("expected an exclusion that is not robust")
	}
}

func TestQuorumSizes(t *testing.T) {
	for _, test := range []struct {
		siteCount            int
		quorum               Quorum
		expectedMissingCount int
	}{
		{3, Quorum{Sites: 0b011}, 1},
		{3, Quorum{Sites: 0b011, Lost: 0b100}, 1},
		{5, Quorum{Sites: 0b01111}, 0},
		{7, Quorum{Sites: 0b0001111, Verified: 0b0001111}, 0},
		{7, Quorum{Sites: 0b0001111, Verified: 0b0000111}, 2},
		{7, Quorum{Sites: 0b0011111, Verified: 0b0000111}, 1},
		{7, Quorum{Sites: 0b0111111}, 0},
		{7, Quorum{Sites: 0b0011111, Lost: 0b0100000}, 0},
		{7, Quorum{Sites: 0b0011111, Lost: 0b0010000}, 1},
		{7, Quorum{Sites: 0b0001111, Lost: 0b1110000}, 1},
		{9, Quorum{Sites: 0b000111111}, 1},
	} {
		if actual := test.quorum.CountMissingMembers(test.siteCount); actual != test.expectedMissingCount {
			t.Errorf("quorum %b of %d sites lacks %d members; expected %d", test.quorum, test.siteCount, actual, test.expectedMissingCount)
		}
	}
}
