// Package linkfault injects wide-area delay and network faults into a cluster that runs on one
// machine. A controller saves a State to a file that all nodes share; each node's Injector reads
// it, and the transport enforces it on the frames that the node receives.
package linkfault

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

const (
	formatVersion = 1

	maxDelayMilliseconds = 60_000
	maxScaleFactor       = 1000
	maxSkewMilliseconds  = 10 * 365 * 24 * 3600 * 1000
)

// Cut drops the traffic from one site to another.
type Cut struct {
	From knowledge.Site `json:"from"`
	To   knowledge.Site `json:"to"`
}

// State is the set of injected conditions. Sites are indices into the cluster configuration.
// Traffic inside a site is never affected. The methods record their arguments unchecked; Save and
// Load reject a State with a value out of range.
type State struct {
	// RoundTripMilliseconds is the topology's matrix; each direction of a link gets half.
	RoundTripMilliseconds [][]float64                `json:"rtt_ms"`
	Cuts                  []Cut                      `json:"cuts,omitempty"`
	ScaleFactors          map[knowledge.Site]float64 `json:"scale_factors,omitempty"`
	JitterMilliseconds    map[knowledge.Site]float64 `json:"jitter_ms,omitempty"`
	LossPercents          map[knowledge.Site]float64 `json:"loss_percents,omitempty"`
	// ClockSkewMilliseconds is the offset of a node's wall clock, by node name.
	ClockSkewMilliseconds map[string]float64 `json:"clock_skew_ms,omitempty"`
}

type stateFile struct {
	Version int `json:"version"`
	State
}

// NewState returns a State with the given round trips and no fault.
func NewState(roundTrips [][]time.Duration) State {
	matrix := make([][]float64, len(roundTrips))
	for site, row := range roundTrips {
		for _, roundTrip := range row {
			matrix[site] = append(matrix[site], float64(roundTrip)/float64(time.Millisecond))
		}
	}
	return State{RoundTripMilliseconds: matrix}
}

// PartitionSites drops the traffic between sites and all other sites, in both directions.
func (s *State) PartitionSites(sites ...knowledge.Site) {
	isolated := knowledge.NewSiteSet(sites...)
	others := knowledge.NewFullSiteSet(len(s.RoundTripMilliseconds)) &^ isolated
	for inside := range isolated.All() {
		for outside := range others.All() {
			s.CutLink(inside, outside)
			s.CutLink(outside, inside)
		}
	}
}

// CutLink drops the traffic from one site to another, in that direction only.
func (s *State) CutLink(from, to knowledge.Site) {
	if cut := (Cut{From: from, To: to}); !slices.Contains(s.Cuts, cut) {
		s.Cuts = append(s.Cuts, cut)
	}
}

// HealCuts ends every partition and cut.
func (s *State) HealCuts() { s.Cuts = nil }

// ScaleRoundTrips sets the delays of sites to factor times the topology's; a factor of 1 undoes it.
// A link between two scaled sites takes the larger factor.
func (s *State) ScaleRoundTrips(factor float64, sites ...knowledge.Site) {
	setValues(&s.ScaleFactors, sites, factor, 1)
}

// SetJitter adds a uniformly random delay of up to maxMilliseconds to each frame on the links of
// sites; 0 undoes it.
func (s *State) SetJitter(maxMilliseconds float64, sites ...knowledge.Site) {
	setValues(&s.JitterMilliseconds, sites, maxMilliseconds, 0)
}

// SetLoss loses percent of the packets in each direction on the links of sites; 0 undoes it.
func (s *State) SetLoss(percent float64, sites ...knowledge.Site) {
	setValues(&s.LossPercents, sites, percent, 0)
}

// SkewClocks offsets the wall clocks of the named nodes by milliseconds; 0 undoes it.
func (s *State) SkewClocks(milliseconds float64, nodeNames ...string) {
	setValues(&s.ClockSkewMilliseconds, nodeNames, milliseconds, 0)
}

func setValues[K comparable](values *map[K]float64, keys []K, value, defaultValue float64) {
	if *values == nil {
		*values = map[K]float64{}
	}
	for _, key := range keys {
		if value == defaultValue {
			delete(*values, key)
		} else {
			(*values)[key] = value
		}
	}
}

// Validate returns an error that names each value out of range.
func (s *State) Validate() error {
	var problems []error
	checkRange := func(name string, value, minimum, maximum float64) {
		if isInRange := value >= minimum && value <= maximum; !isInRange {
			problems = append(problems, fmt.Errorf("%s is %v; expected %.0f to %.0f", name, value, minimum, maximum))
		}
	}
	siteCount := len(s.RoundTripMilliseconds)
	checkSites := func(name string, values map[knowledge.Site]float64, maximum float64) {
		for site, value := range values {
			checkRange("site index", float64(site), 0, float64(siteCount-1))
			checkRange(name, value, 0, maximum)
		}
	}
	for site, row := range s.RoundTripMilliseconds {
		if len(row) != siteCount {
			return fmt.Errorf("row %d of rtt_ms has %d entries; expected %d", site, len(row), siteCount)
		}
		for _, roundTrip := range row {
			checkRange("round trip in ms", roundTrip, 0, maxDelayMilliseconds)
		}
	}
	for _, cut := range s.Cuts {
		checkRange("site index", float64(max(cut.From, cut.To)), 0, float64(siteCount-1))
		if cut.From == cut.To {
			problems = append(problems, fmt.Errorf("a cut needs two different sites; both have index %d", cut.From))
		}
	}
	checkSites("scale factor", s.ScaleFactors, maxScaleFactor)
	checkSites("jitter in ms", s.JitterMilliseconds, maxDelayMilliseconds)
	checkSites("loss in percent", s.LossPercents, 100)
	for _, skew := range s.ClockSkewMilliseconds {
		checkRange("clock skew in ms", skew, -maxSkewMilliseconds, maxSkewMilliseconds)
	}
	return errors.Join(problems...)
}

// Save validates state and replaces the file at path with it, atomically. Calls for one path must
// not overlap.
func Save(path string, state State) error {
	if err := state.Validate(); err != nil {
		return err
	}
	encoded, err := json.MarshalIndent(stateFile{Version: formatVersion, State: state}, "", "  ")
	if err != nil {
		return fmt.Errorf("encode fault state: %w", err)
	}
	return diskfile.Replace(vfs.Default, path, encoded)
}

// Load reads the State that Save wrote to path.
func Load(path string) (State, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return State{}, fmt.Errorf("load fault state: %w", err)
	}
	var file stateFile
	if err := json.Unmarshal(encoded, &file); err != nil {
		return State{}, fmt.Errorf("fault file %s: %w", path, err)
	}
	if file.Version != formatVersion {
		return State{}, fmt.Errorf("fault file %s has format version %d; this binary reads version %d", path, file.Version, formatVersion)
	}
	if err := file.Validate(); err != nil {
		return State{}, fmt.Errorf("fault file %s: %w", path, err)
	}
	return file.State, nil
}
