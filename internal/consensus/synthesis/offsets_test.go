package synthesis

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/topologies"
)

func TestAdvanceCloseContendedMeans(t *testing.T) {
	var means []time.Duration
	for _, content := range [][]byte{topologies.Ring7, topologies.Atlantic7, topologies.Uniform7} {
		input := parseInput(t, content)
		means = append(means, Predict(mustBuild(t, AdvanceClose, input), input).ContendedMean)
	}
	checkMilliseconds(t, "contended means", means, 142.4, 129.7, 100)
}

// enumerateMaxAssignment returns the highest sum of delays[row][column] over the assignments of the
// rows from row on to distinct columns.
func enumerateMaxAssignment(delays []siteTimes, row int, columns knowledge.SiteSet) time.Duration {
	var highest time.Duration
	for column := range columns.All() {
		highest = max(highest, delays[row][column]+enumerateMaxAssignment(delays, row+1, columns.Without(column)))
	}
	return highest
}

// By duality, the lowest contended mean for equal weights is the mean of the maximum assignment.
func TestContendedOffsetsMatchAssignmentDual(t *testing.T) {
	for seed := range uint64(24) {
		input := generateInput(seed, 3+2*int(seed/8))
		input.Weights = nil
		m := newModel(input)
		built := m.newScheme(AdvanceClose, false, m.newMajorityRole)
		delays := make([]siteTimes, m.siteCount)
		for origin := range m.live.All() {
			for learner := range m.live.All() {
				delays[origin][learner] = m.getCommitDelay(&built.Roles[origin], learner)
			}
		}
		m.optimizeOffsets(&built, costWeights{contended: 1}, finalPrecision)
		expected := enumerateMaxAssignment(delays, 0, m.live) / time.Duration(m.siteCount)
		if actual := Predict(&built, input).ContendedMean; (actual - expected).Abs() > time.Microsecond {
			t.Errorf("seed %d: contended mean = %v, expected %v", seed, actual, expected)
		}
	}
}

func TestOffsetsLeaveMarginForLateCloses(t *testing.T) {
	input := parseInput(t, topologies.Uniform7)
	m := newModel(input)
	built := m.newScheme(AdvanceClose, false, m.newMajorityRole)
	// Any difference up to 50 ms gives the floor, but this one leaves site 0 a margin of only 2 ms.
	built.Roles[0].Offset = 48 * time.Millisecond
	m.optimizeOffsets(&built, costWeights{cold: 1}, finalPrecision)
	for site, role := range built.Roles {
		if role.Offset != 0 {
			t.Errorf("site %d has offset %v, expected 0", site, role.Offset)
		}
	}
}

func TestContendedLatencyIsSpreadOverSites(t *testing.T) {
	ring, err := topology.Load("../../../topologies/ring7.json")
	if err != nil {
		t.Fatal(err)
	}
	for _, conflictRate := range []float64{0, 0.05, 1} {
		input := Input{RoundTrips: ring.RoundTrips, Live: knowledge.NewFullSiteSet(len(ring.Sites)), ConflictRate: conflictRate}
		built, err := Build(Auto, input)
		if err != nil {
			t.Fatal(err)
		}
		for site, latency := range Predict(&built, input).ContendedSiteLatencies {
			if floors := float64(latency) / float64(ring.GetFloor(knowledge.Site(site))); floors > 1.3 {
				t.Errorf("conflict rate %v: site %d has a contended latency of %.2f floors, expected at most 1.3", conflictRate, site, floors)
			}
		}
	}
}
