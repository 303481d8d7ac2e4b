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

// Each member beyond a majority covers one rolled-back disk. With witnesses, each further disk takes two.
func TestCensusWithRolledBackMembersAgreesWithFastPath(t *testing.T) {
	for _, siteCount := range []int{3, 5, 7, 9} {
		random, verdictCounts := rand.New(rand.NewPCG(2, uint64(siteCount))), map[Verdict]int{}
		for range 60_000 {
			requirement, h := generateRequirement(random, siteCount), generateHistory(random, siteCount)
			extraCount := 1 + random.IntN(siteCount/2)
			rollbackCount := (extraCount + 1) / 2
			if random.IntN(3) == 0 {
				for index := range requirement {
					requirement[index].Witnesses, rollbackCount = Matrix{}, extraCount
				}
			}
			members := Quorum{Sites: drawSubset(random, NewFullSiteSet(siteCount), GetMajority(siteCount)+extraCount)}
			rolledBack := drawSubset(random, members.Sites, rollbackCount)
			members.Verified = drawSubset(random, members.Sites&^rolledBack, random.IntN(siteCount)*random.IntN(2))
			verdict := runCensusAfterRollback(random, requirement, h, members, rolledBack)
			verdictCounts[verdict]++
			isCommitted, isExcluded := requirement.IsCommitted(h.getMatrix(voteAccept)), requirement.IsExcluded(h.getMatrix(voteBlock), siteCount)
			mayWait := requirement.HasWitnesses() && extraCount == 1 && siteCount > 3 && !members.HasVerifiedMajority(siteCount) &&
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
