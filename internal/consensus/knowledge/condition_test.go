package knowledge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// outcomeCounts counts the checked histories, to show that a test reached each outcome.
type outcomeCounts struct{ committed, excluded, undecided int }

func (c *outcomeCounts) checkCoverage(t *testing.T) {
	t.Helper()
	if min(c.committed, c.excluded, c.undecided) < 100 {
		t.Errorf("outcomes %+v; expected at least 100 of each", *c)
	}
}

// runCensus applies IsUnrefuted to the logs of members only.
func runCensus(requirement Requirement, h *history, members SiteSet) bool {
	var acceptances Matrix
	var blockers SiteSet
	allAcceptances, allBlocks := h.getMatrix(voteAccept), h.getMatrix(voteBlock)
	for member := range members.All() {
		acceptances[member] = allAcceptances[member]
		blockers |= allBlocks[member]
	}
	return requirement.IsUnrefuted(members, &acceptances, blockers)
}

// checkHistory compares the three predicates with the reference model, and checks that every census agrees
// with a commit or an exclusion.
func (c *outcomeCounts) checkHistory(t *testing.T, requirement Requirement, h *history, majorities []SiteSet) {
	t.Helper()
	alternatives := convertRequirement(requirement, h.siteCount)
	isCommitted := requirement.IsCommitted(h.getMatrix(voteAccept))
	isExcluded := requirement.IsExcluded(h.getMatrix(voteBlock), h.siteCount)
	fail := func(cause string) {
		t.Helper()
		t.Fatalf("%s: requirement %b, logs %v, committed %v, excluded %v", cause, requirement, h.logs, isCommitted, isExcluded)
	}
	if isCommitted != h.isCommitted(alternatives) {
		fail("IsCommitted differs from the reference model")
	}
	completed, canCommit := h.completeWithAcceptances(), false
	for _, members := range majorities {
		isRecovered := runCensus(requirement, h, members)
		if isRecovered != h.isCommittedByCensus(alternatives, members) {
			fail(fmt.Sprintf("IsUnrefuted differs from the reference model for members %b", members))
		}
		if isCommitted && !isRecovered || isExcluded && isRecovered {
			fail(fmt.Sprintf("the census of members %b contradicts the fast path", members))
		}
		if isRecovered && h.getMatrix(voteAccept).GetSubjects()&members == 0 {
			fail(fmt.Sprintf("no member of %b stores the recovered proposal", members))
		}
		if isCommitted && !requirement.IsUnrefuted(members, h.getMatrix(voteAccept), h.getMatrix(voteBlock).GetSubjects()) {
			fail(fmt.Sprintf("blockers unknown to members %b refute a commit", members))
		}
		canCommit = canCommit || completed.isCommittedByCensus(alternatives, members)
	}
	// Equality makes the threshold tight: a lower one is unsafe, and a higher one waits needlessly.
	if isExcluded == canCommit {
		fail("IsExcluded differs from: no census of any future commits")
	}
	switch {
	case isCommitted:
		c.committed++
	case isExcluded:
		c.excluded++
	default:
		c.undecided++
	}
}

// listAlternatives returns every valid alternative of origin 0 among three sites.
func listAlternatives() Requirement {
	var alternatives Requirement
	for code := range SiteSet(1 << 12) {
		alternative := Alternative{Acceptors: code & 7, Witnesses: Matrix{code >> 3 & 7, code >> 6 & 7, code >> 9 & 7}}
		hasSelfWitness := alternative.Witnesses[0].Has(0) || alternative.Witnesses[1].Has(1) || alternative.Witnesses[2].Has(2)
		if !hasSelfWitness && (Requirement{alternative}).Validate(0, 3) == nil {
			alternatives = append(alternatives, alternative)
		}
	}
	return alternatives
}

func TestThreeSitesExhaustively(t *testing.T) {
	alternatives, histories, majorities := listAlternatives(), listHistories(3), listMajorities(3)
	if len(alternatives) != 16+16+64 || len(histories) != 9*9*9 {
		t.Fatalf("enumerated %d alternatives and %d histories, expected 96 and 729", len(alternatives), len(histories))
	}
	requirements := slices.Collect(slices.Chunk(alternatives, 1))
	for _, first := range alternatives {
		for _, second := range alternatives {
			if first.Acceptors == 0b011 && second.Acceptors == 0b101 {
				requirements = append(requirements, Requirement{first, second})
			}
		}
	}
	var counts outcomeCounts
	for _, requirement := range requirements {
		for index := range histories {
			counts.checkHistory(t, requirement, &histories[index], majorities)
		}
	}
	counts.checkCoverage(t)
}

// checkHistory examines only the future that most favors a commit. This test examines every future.
func TestDecisionsHoldInEveryFutureOfThreeSites(t *testing.T) {
	histories, majorities := listHistories(3), listMajorities(3)
	futures := make([][]int, len(histories))
	for index := range histories {
		for later := range histories {
			if histories[index].isPrefixOf(&histories[later]) {
				futures[index] = append(futures[index], later)
			}
		}
	}
	for requirement := range slices.Chunk(listAlternatives(), 1) {
		alternatives := convertRequirement(requirement, 3)
		commitCounts := make([]int, len(histories))
		for index := range histories {
			for _, members := range majorities {
				if histories[index].isCommittedByCensus(alternatives, members) {
					commitCounts[index]++
				}
			}
		}
		for index, h := range histories {
			canCommit := slices.ContainsFunc(futures[index], func(later int) bool { return commitCounts[later] > 0 })
			canAbort := slices.ContainsFunc(futures[index], func(later int) bool { return commitCounts[later] < len(majorities) })
			if requirement.IsCommitted(h.getMatrix(voteAccept)) == canAbort || requirement.IsExcluded(h.getMatrix(voteBlock), 3) == canCommit {
				t.Fatalf("requirement %b, logs %v: can commit %v, can abort %v", requirement, h.logs, canCommit, canAbort)
			}
		}
	}
}

func generateRequirement(random *rand.Rand, siteCount int) Requirement {
	requirement := make(Requirement, 1+random.IntN(3))
	for index := range requirement {
		alternative := &requirement[index]
		alternative.Acceptors = NewSiteSet(0)
		for size := siteCount/2 + 1 + random.IntN(siteCount/2+1); alternative.Acceptors.Count() < size; {
			alternative.Acceptors = alternative.Acceptors.With(Site(random.IntN(siteCount)))
		}
		for range random.IntN(2 * siteCount) {
			alternative.Witnesses[random.IntN(siteCount)] |= alternative.Acceptors & (1 << random.IntN(siteCount))
		}
	}
	return requirement
}

func generateHistory(random *rand.Rand, siteCount int) *history {
	h := &history{siteCount: siteCount}
	blockRate, spreadRate := 0.6*random.Float64(), 1.2*random.Float64()
	for subject := range siteCount {
		cast := voteAccept
		if sample := random.Float64(); sample < blockRate {
			cast = voteBlock
		} else if sample > 0.9 {
			cast = voteNone
		}
		for witness := range siteCount {
			if witness == subject || random.Float64() < spreadRate {
				h.logs[witness][subject] = cast
			}
		}
	}
	return h
}

func TestRandomHistoriesAgainstEveryMajority(t *testing.T) {
	for _, siteCount := range []int{5, 7, 9} {
		random, majorities := rand.New(rand.NewPCG(1, uint64(siteCount))), listMajorities(siteCount)
		var counts outcomeCounts
		for range 4000 {
			requirement := generateRequirement(random, siteCount)
			if err := requirement.Validate(0, siteCount); err != nil {
				t.Fatal(err)
			}
			counts.checkHistory(t, requirement, generateHistory(random, siteCount), majorities)
		}
		counts.checkCoverage(t)
	}
}

func TestValidateRejectsUnsafeRequirements(t *testing.T) {
	for name, requirement := range map[string]Requirement{
		"no alternative":           nil,
		"minority":                 {{Acceptors: 0b00011}},
		"minority in the second":   {{Acceptors: 0b00111}, {Acceptors: 0b00101}},
		"origin is no acceptor":    {{Acceptors: 0b01110}},
		"acceptor is no site":      {{Acceptors: 0b100011}},
		"subject is no acceptor":   {{Acceptors: 0b00111, Witnesses: Matrix{1: 0b01000}}},
		"witness is not in bounds": {{Acceptors: 0b00111, Witnesses: Matrix{5: 0b00001}}},
	} {
		if requirement.Validate(0, 5) == nil {
			t.Errorf("%s: Validate succeeded, expected an error", name)
		}
	}
}

func TestNewThresholdRequirement(t *testing.T) {
	requirement := NewThresholdRequirement(1, 0b10111, 3)
	expected := Requirement{{Acceptors: 0b10110}, {Acceptors: 0b10011}, {Acceptors: 0b00111}}
	if !slices.Equal(requirement, expected) {
		t.Errorf("requirement = %b, expected %b", requirement, expected)
	}
}

func TestGetParticipantsIncludesWitnesses(t *testing.T) {
	if actual := (Requirement{{Acceptors: 0b00111, Witnesses: Matrix{4: 0b00001}}}).GetParticipants(); actual != 0b10111 {
		t.Errorf("participants = %b, expected 10111", actual)
	}
}

func TestSiteSet(t *testing.T) {
	set := NewSiteSet(8, 0, 3).With(5).Without(0)
	if sites := slices.Collect(set.All()); !slices.Equal(sites, []Site{3, 5, 8}) || set.Count() != 3 {
		t.Errorf("sites = %v with count %d, expected [3 5 8]", sites, set.Count())
	}
	if !set.Has(8) || set.Has(0) || !NewFullSiteSet(9).HasAll(set) || NewFullSiteSet(8).HasAll(set) {
		t.Errorf("wrong membership for set %b", set)
	}
}
