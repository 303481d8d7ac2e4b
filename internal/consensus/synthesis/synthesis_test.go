package synthesis

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/topologies"
)

func TestPresetsMatchReferenceMeans(t *testing.T) {
	for name, expected := range map[string][]float64{ // ring7, atlantic7, uniform7
		Auto:         {124.1, 119.6, 100},
		Leader:       {162.1, 142.6, 142.9},
		FastQuorum:   {184.3, 170.6, 100},
		FixedQuorum:  {169.7, 149.4, 100},
		Leaderless:   {152.0, 144.6, 100},
		Witness:      {128.1, 125.2, 100},
		AdvanceClose: {124.1, 119.9, 100},
	} {
		var means []time.Duration
		for _, content := range [][]byte{topologies.Ring7, topologies.Atlantic7, topologies.Uniform7} {
			input := parseInput(t, content)
			means = append(means, Predict(mustBuild(t, name, input), input).Mean)
		}
		checkMilliseconds(t, name, means, expected...)
	}
}

func TestLeaderLatencyIsIndependentOfConflicts(t *testing.T) {
	input := parseInput(t, topologies.Uniform7)
	input.Weights = []float64{1, 1, 5, 1, 1, 1, 1}
	prediction := Predict(mustBuild(t, Leader, input), input)
	checkMilliseconds(t, "cold", prediction.SiteLatencies, 150, 150, 100, 150, 150, 150, 150)
	checkMilliseconds(t, "contended", prediction.ContendedSiteLatencies, 150, 150, 100, 150, 150, 150, 150)
}

func TestQuorumSizes(t *testing.T) {
	for name, sizes := range map[string][]int{FastQuorum: {3, 4, 6, 7}, Leaderless: {2, 3, 5, 6}, AdvanceClose: {2, 3, 4, 5}} {
		for index, expected := range sizes {
			siteCount := 3 + 2*index
			if actual := mustBuild(t, name, generateInput(0, siteCount)).Roles[0].Requirement[0].Acceptors.Count(); actual != expected {
				t.Errorf("%s on %d sites has %d acceptors, expected %d", name, siteCount, actual, expected)
			}
		}
	}
}

func TestBuildSupportsEveryLiveMajority(t *testing.T) {
	t.Parallel()
	for _, siteCount := range []int{1, 3, 5, 7, 9} {
		complete := generateInput(1, siteCount)
		for live := complete.Live; live != 0; live-- {
			if live.Count() < knowledge.GetMajority(siteCount) || siteCount == 9 && live%16 != 15 {
				continue
			}
			input := complete
			input.Live = live
			input.RoundTrips = newMatrix(siteCount, func(from, to int) time.Duration {
				if live.HasAll(knowledge.NewSiteSet(knowledge.Site(from), knowledge.Site(to))) {
					return complete.RoundTrips[from][to]
				}
				return 0
			})
			for _, name := range Names {
				checkSchemeInvariants(t, name, input)
			}
		}
	}
}

func checkSchemeInvariants(t *testing.T, name string, input Input) {
	t.Helper()
	built := mustBuild(t, name, input)
	if built.Live != input.Live || built.CloseSlack < closeSlack || built.RetryLead <= 0 {
		t.Fatalf("%s for live sites %b: %+v", name, input.Live, built)
	}
	latencies, floors, lowestOffset := Predict(built, input).SiteLatencies, newModel(input).floors, never
	for site := range input.Live.All() {
		lowestOffset = min(lowestOffset, built.Roles[site].Offset)
		if latencies[site] < floors[site] {
			t.Fatalf("%s for live sites %b: site %d takes %v, below its floor %v", name, input.Live, site, latencies[site], floors[site])
		}
	}
	for site, role := range built.Roles {
		if lowestOffset != 0 || role.Offset < 0 {
			t.Fatalf("%s for live sites %b: site %d has offset %v, and the lowest is %v", name, input.Live, site, role.Offset, lowestOffset)
		}
	}
}

func TestBuildAcceptsZeroDelaysAndWeights(t *testing.T) {
	input := Input{RoundTrips: newMatrix(7, func(_, _ int) time.Duration { return 0 }), Weights: make([]float64, 7), Live: 0b1111111}
	for _, name := range Names {
		checkSchemeInvariants(t, name, input)
	}
}

func TestBuildIsDeterministic(t *testing.T) {
	input := generateInput(5, 7)
	input.ConflictRate, input.Jitter = 0.05, newSiteJitter(7, 2, 40*time.Millisecond)
	for _, name := range Names {
		if first, second := mustBuild(t, name, input), mustBuild(t, name, input); !reflect.DeepEqual(first, second) {
			t.Errorf("%s: %+v differs from %+v", name, first, second)
		}
	}
}

func TestBuildRejectsInvalidInput(t *testing.T) {
	for expected, modifyInput := range map[string]func(*Input){
		"site count 6":  func(input *Input) { input.RoundTrips = input.RoundTrips[:6] },
		"majority":      func(input *Input) { input.Live = 0b111 },
		"round trips":   func(input *Input) { input.RoundTrips[1][2] = -1 },
		"jitter":        func(input *Input) { input.Jitter = input.RoundTrips[:3] },
		"weights":       func(input *Input) { input.Weights[0] = math.NaN() },
		"conflict rate": func(input *Input) { input.ConflictRate = 1.5 },
	} {
		input := parseInput(t, topologies.Ring7)
		modifyInput(&input)
		if _, err := Build(Auto, input); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
	if _, err := Build("raft", parseInput(t, topologies.Ring7)); err == nil || !strings.Contains(err.Error(), AdvanceClose) {
		t.Errorf("error = %v, expected it to list the names", err)
	}
}

func TestRetryLeadCoversLongestLink(t *testing.T) {
	input := parseInput(t, topologies.Ring7)
	input.Jitter = newSiteJitter(7, 1, 10*time.Millisecond)
	built := mustBuild(t, Witness, input)
	// The longest link is mumbai to oregon, with a round trip of 230 ms.
	checkMilliseconds(t, "retry lead and close slack", []time.Duration{built.RetryLead, built.CloseSlack}, 115+5+20, 50)
}

func TestRetryLeadIgnoresStalls(t *testing.T) {
	input := parseInput(t, topologies.Ring7)
	input.Stalls[1] = 2 * time.Second
	checkMilliseconds(t, "retry lead", []time.Duration{mustBuild(t, Leaderless, input).RetryLead}, 115+20)
}

func TestDeadlineClosesBoundTheWaitForASlowLink(t *testing.T) {
	input := parseInput(t, topologies.Uniform7)
	built := mustBuild(t, AdvanceClose, input)
	input.RoundTrips[0][1], input.RoundTrips[1][0] = 2*time.Second, 2*time.Second
	// The other five close the stream after 50 ms plus the slack, and their closes take 50 ms. Each
	// alternative contains one of them, whose close the others report after another 50 ms.
	direct := newModel(input).network
	direct.delays = direct.linkDelays
	latencies, _ := direct.getLatencies(built)
	checkMilliseconds(t, "latencies without relays", latencies[:7], 200, 200, 100, 100, 100, 100, 100)
	checkMilliseconds(t, "latencies", Predict(built, input).SiteLatencies, 100, 100, 100, 100, 100, 100, 100)
}

func BenchmarkBuild(b *testing.B) {
	for _, siteCount := range []int{7, 9} {
		for _, name := range []string{Witness, AdvanceClose, Auto} {
			b.Run(fmt.Sprintf("%s/sites=%d", name, siteCount), func(b *testing.B) {
				var seed uint64
				for b.Loop() {
					seed = (seed + 1) % 12
					input := generateInput(seed, siteCount)
					input.ConflictRate, input.Jitter = 0.05*float64(seed/6), newSiteJitter(siteCount, 0, 60*time.Millisecond)
					mustBuild(b, name, input)
				}
			})
		}
	}
}
