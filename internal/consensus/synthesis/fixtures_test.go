package synthesis

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

func parseTopology(t testing.TB, content []byte) *topology.Topology {
	t.Helper()
	parsed, err := topology.Parse(content)
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func parseInput(t testing.TB, content []byte) Input {
	t.Helper()
	parsed := parseTopology(t, content)
	return Input{RoundTrips: parsed.RoundTrips, Weights: parsed.Weights, Live: knowledge.NewFullSiteSet(len(parsed.Sites))}
}

// newMatrix returns the symmetric matrix with a zero diagonal whose other elements getElement gives.
func newMatrix(siteCount int, getElement func(from, to int) time.Duration) [][]time.Duration {
	matrix := make([][]time.Duration, siteCount)
	for from := range matrix {
		matrix[from] = make([]time.Duration, siteCount)
		for to := range from {
			matrix[from][to] = getElement(from, to)
			matrix[to][from] = matrix[from][to]
		}
	}
	return matrix
}

// generateInput returns round trips of 30 to 240 ms. By seed, the sites are spread over a plane,
// clustered, or have independent delays that violate the triangle inequality; odd seeds have uneven weights.
func generateInput(seed uint64, siteCount int) Input {
	random := rand.New(rand.NewPCG(seed, uint64(siteCount)))
	input := Input{Live: knowledge.NewFullSiteSet(siteCount)}
	var points [][2]float64
	for site := range siteCount {
		point := [2]float64{200 * random.Float64(), 200 * random.Float64()}
		if seed%3 == 1 && site >= 3 {
			center := points[random.IntN(3)]
			point = [2]float64{center[0] + 15*random.NormFloat64(), center[1] + 15*random.NormFloat64()}
		}
		points = append(points, point)
		input.Weights = append(input.Weights, math.Pow(random.ExpFloat64(), 2*float64(seed%2)))
	}
	input.RoundTrips = newMatrix(siteCount, func(from, to int) time.Duration {
		distance := math.Hypot(points[from][0]-points[to][0], points[from][1]-points[to][1])
		if seed%3 == 2 {
			distance = 210 * random.Float64()
		}
		return time.Duration(min(30+distance, 240)) * time.Millisecond
	})
	return input
}

// newSiteJitter returns a matrix with jitter on the links of noisySite only.
func newSiteJitter(siteCount, noisySite int, jitter time.Duration) [][]time.Duration {
	return newMatrix(siteCount, func(from, to int) time.Duration {
		if from == noisySite || to == noisySite {
			return jitter
		}
		return 0
	})
}

// scaleSiteDelays returns input with the round trips of site multiplied by factor.
func scaleSiteDelays(input Input, site int, factor time.Duration) Input {
	original := input.RoundTrips
	input.RoundTrips = newMatrix(len(original), func(from, to int) time.Duration {
		if from == site || to == site {
			return factor * original[from][to]
		}
		return original[from][to]
	})
	return input
}

func mustBuild(t testing.TB, name string, input Input) *scheme.Scheme {
	t.Helper()
	built, err := Build(name, input)
	if err != nil {
		t.Fatalf("Build(%s): %v", name, err)
	}
	return &built
}

func checkMilliseconds(t *testing.T, label string, actual []time.Duration, expected ...float64) {
	t.Helper()
	isClose := func(duration time.Duration, milliseconds float64) bool {
		return math.Abs(convertToMilliseconds(duration)-milliseconds) <= 0.05
	}
	if !slices.EqualFunc(actual, expected, isClose) {
		t.Errorf("%s = %v, expected %v ms", label, actual, expected)
	}
}

func getRatio(numerator, denominator time.Duration) float64 {
	return float64(numerator) / float64(denominator)
}
