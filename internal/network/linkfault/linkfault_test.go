package linkfault_test

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/linkfault"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const delay = 50 * time.Millisecond

func newState() linkfault.State {
	return linkfault.State{RoundTripMilliseconds: [][]float64{{0, 100, 100}, {100, 0, 100}, {100, 100, 0}}}
}

func TestFaultActionsChangeLinks(t *testing.T) {
	type link = linkfault.Link
	normal, cut := link{Delay: delay}, link{Delay: delay, IsCut: true}
	doubled, halved := link{Delay: 2 * delay}, link{Delay: delay / 2}
	noisy, lossy := link{Delay: delay, MaxJitter: 10 * time.Millisecond}, link{Delay: delay, LossRate: 0.01}
	pairs := [][2]knowledge.Site{{0, 1}, {1, 0}, {1, 2}, {0, 0}}
	for name, test := range map[string]struct {
		apply    func(*linkfault.State)
		expected [4]link
	}{
		"partition":       {func(s *linkfault.State) { s.PartitionSites(1, 2) }, [4]link{cut, cut, normal}},
		"cut":             {func(s *linkfault.State) { s.CutLink(0, 1) }, [4]link{cut, normal, normal}},
		"heal":            {func(s *linkfault.State) { s.PartitionSites(1); s.HealCuts() }, [4]link{normal, normal, normal}},
		"scale both ends": {func(s *linkfault.State) { s.ScaleRoundTrips(2, 0, 1) }, [4]link{doubled, doubled, doubled}},
		"scale down":      {func(s *linkfault.State) { s.ScaleRoundTrips(0.5, 0) }, [4]link{halved, halved, normal}},
		"undo scale":      {func(s *linkfault.State) { s.ScaleRoundTrips(2, 0); s.ScaleRoundTrips(1, 0) }, [4]link{normal, normal, normal}},
		"jitter":          {func(s *linkfault.State) { s.SetJitter(10, 0) }, [4]link{noisy, noisy, normal}},
		"loss":            {func(s *linkfault.State) { s.SetLoss(1, 2) }, [4]link{normal, normal, lossy}},
	} {
		state, path := newState(), filepath.Join(t.TempDir(), "faults.json")
		test.apply(&state)
		testutil.RequireNoError(t, linkfault.Save(path, state))
		loaded, err := linkfault.Load(path)
		testutil.RequireNoError(t, err)
		for index, pair := range pairs {
			if actual := loaded.GetLink(pair[0], pair[1]); actual != test.expected[index] {
				t.Errorf("%s: link %v is %+v; expected %+v", name, pair, actual, test.expected[index])
			}
		}
	}
}

func TestLossStallsFrameForRoundTripPerPacket(t *testing.T) {
	const sampleCount = 100_000
	link := linkfault.Link{Delay: delay, MaxJitter: time.Millisecond, LossRate: 0.01}
	for frameSize, expectedRate := range map[int]float64{1448: 0.01, 1449: 0.0199, 144_800: 0.634} {
		stallCount := 0
		for range sampleCount {
			switch link.SampleDelay(frameSize).Truncate(time.Millisecond) {
			case 3 * delay:
				stallCount++
			case delay:
			default:
				t.Fatal("sampled delay is neither one nor three one-way delays, plus jitter")
			}
		}
		if rate := float64(stallCount) / sampleCount; math.Abs(rate/expectedRate-1) > 0.25 {
			t.Errorf("frames of %d bytes stall at rate %v; expected %v", frameSize, rate, expectedRate)
		}
	}
}

func TestSaveRejectsValuesOutOfRange(t *testing.T) {
	for expected, apply := range map[string]func(*linkfault.State){
		"scale factor is -1":     func(s *linkfault.State) { s.ScaleRoundTrips(-1, 0) },
		"jitter in ms is NaN":    func(s *linkfault.State) { s.SetJitter(math.NaN(), 0) },
		"loss in percent is 101": func(s *linkfault.State) { s.SetLoss(101, 0) },
		"site index is 3":        func(s *linkfault.State) { s.CutLink(0, 3) },
		"two different sites":    func(s *linkfault.State) { s.CutLink(1, 1) },
		"clock skew in ms":       func(s *linkfault.State) { s.SkewClocks(1e18, "a") },
		"row 1 of rtt_ms":        func(s *linkfault.State) { s.RoundTripMilliseconds[1] = nil },
	} {
		state := newState()
		apply(&state)
		if err := linkfault.Save(filepath.Join(t.TempDir(), "faults.json"), state); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected it to contain %q", err, expected)
		}
	}
}

func TestInjectorKeepsConditionsAfterFailedReload(t *testing.T) {
	network := transporttest.NewNetwork(t, 3, 2, 2*delay)
	network.ApplyFault(t, func(s *linkfault.State) { s.SkewClocks(-1500, "site0/1") })
	injector := network.Injectors[1]
	for content, expected := range map[string]string{
		`{"version": 2}`:                  "format version 2",
		`{"version": 1, "rtt_ms": [[0]]}`: "describes 1 sites",
		`{"version"`:                      "unexpected end",
	} {
		testutil.RequireNoError(t, os.WriteFile(network.Cluster.FaultFile, []byte(content), 0o600))
		if err := injector.Reload(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected it to contain %q", err, expected)
		}
	}
	if skew, otherSkew := injector.GetClockSkew(), network.Injectors[0].GetClockSkew(); skew != -1500*time.Millisecond || otherSkew != 0 {
		t.Errorf("skews are %v and %v; expected -1.5s and 0", skew, otherSkew)
	}
	if inside, outside := injector.GetInboundLink(0), injector.GetInboundLink(2); inside.Delay != 0 || outside.Delay != delay {
		t.Errorf("delays are %v inside the site and %v outside; expected 0 and %v", inside.Delay, outside.Delay, delay)
	}
}
