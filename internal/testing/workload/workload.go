// Package workload parses workload files and generates the operations that they describe.
package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/vurelia/onetrip/internal/cluster/topology"
)

// Limits of a workload, before and after scaling.
const (
	MaxKeyCount    = 1 << 30
	MaxHotKeyCount = 1 << 24
	MaxValueSize   = 1 << 20
	maxRate        = 1e7
	maxSeconds     = 1e6
	maxStock       = 1e15
	maxTheta       = 4
)

// Workload describes a load: its sites, rates, key popularity and faults.
type Workload struct {
	Name            string             `json:"name"`
	Topology        *topology.Topology `json:"-"`
	WritesPerSecond float64            `json:"writes_per_second"`
	ReadsPerSecond  float64            `json:"reads_per_second"`
	KeyCount        int                `json:"key_count"`
	ValueBytes      []int              `json:"value_bytes"` // minimum and maximum
	ZipfTheta       float64            `json:"zipf_theta"`
	HomeAffinity    float64            `json:"home_affinity"`
	Hot             Hot                `json:"hot"`
	WriteMix        map[string]float64 `json:"write_mix"`
	DurationSeconds float64            `json:"duration_s"`
	Faults          []Fault            `json:"faults"`
	Booking         *Booking           `json:"booking"` // nil for plain commands
}

// Hot describes the load on the stock counters.
type Hot struct {
	KeyCount     int       `json:"key_count"`
	WriteShare   float64   `json:"write_share"`
	ReadShare    float64   `json:"read_share"`
	ZipfTheta    float64   `json:"zipf_theta"`
	SiteWeights  []float64 `json:"site_weights"`
	InitialStock int64     `json:"initial_stock"` // of each key
	StartSeconds float64   `json:"start_s"`
	RampSeconds  float64   `json:"ramp_s"`
}

// Load reads and validates the workload file at path.
func Load(path string) (*Workload, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload file: %w", err)
	}
	workload, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return workload, nil
}

// Parse decodes and validates the content of a workload file.
func Parse(content []byte) (*Workload, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	workload := &Workload{ValueBytes: []int{32, 256}}
	if workload.Topology, err = topology.Parse(content); err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, workload); err != nil {
		return nil, topology.DescribeJSONError(content, err)
	}
	if workload.WriteMix == nil {
		workload.WriteMix = map[string]float64{"set": 1}
	}
	if workload.Hot.SiteWeights == nil {
		workload.Hot.SiteWeights = workload.Topology.Weights
	}
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	return workload, nil
}

// Scale multiplies the rates, the key counts and the total stock by factor.
func (w *Workload) Scale(factor float64) error {
	if !(factor > 0 && factor <= 1000) {
		return fmt.Errorf("scale is %v, expected more than 0 and at most 1000", factor)
	}
	scaleCount := func(count float64) float64 { return max(1, math.Round(count*factor)) }
	w.WritesPerSecond *= factor
	w.ReadsPerSecond *= factor
	if w.Booking != nil {
		w.Booking.SeatMapsPerSecond *= factor
	}
	w.KeyCount = int(scaleCount(float64(w.KeyCount)))
	if w.Hot.KeyCount > 0 {
		totalStock := float64(w.Hot.InitialStock) * float64(w.Hot.KeyCount) * factor
		w.Hot.KeyCount = int(scaleCount(float64(w.Hot.KeyCount)))
		w.Hot.InitialStock = int64(math.Round(totalStock / float64(w.Hot.KeyCount)))
	}
	if err := w.Validate(); err != nil {
		return fmt.Errorf("at scale %v: %w", factor, err)
	}
	return nil
}

// ReplaceDelays takes the site names and round trips from replacement. The weights stay, by index.
func (w *Workload) ReplaceDelays(replacement *topology.Topology) error {
	if len(replacement.Sites) != len(w.Topology.Sites) {
		return fmt.Errorf("the topology has %d sites and the workload has %d", len(replacement.Sites), len(w.Topology.Sites))
	}
	w.Topology = &topology.Topology{Sites: replacement.Sites, RoundTrips: replacement.RoundTrips, Weights: w.Topology.Weights}
	return w.Validate()
}

// GetDuration returns how long the load lasts.
func (w *Workload) GetDuration() time.Duration { return convertSeconds(w.DurationSeconds) }

// Validate reports every field that is out of range.
func (w *Workload) Validate() error {
	if len(w.ValueBytes) != 2 {
		return fmt.Errorf("value_bytes is %v, expected [minimum, maximum]", w.ValueBytes)
	}
	problems := []error{
		checkRange("writes_per_second", w.WritesPerSecond, 0, maxRate),
		checkRange("reads_per_second", w.ReadsPerSecond, 0, maxRate),
		checkRange("key_count", w.KeyCount, 1, MaxKeyCount),
		checkRange("value_bytes[0]", w.ValueBytes[0], 1, MaxValueSize),
		checkRange("value_bytes[1]", w.ValueBytes[1], w.ValueBytes[0], MaxValueSize),
		checkRange("zipf_theta", w.ZipfTheta, 0, maxTheta),
		checkRange("home_affinity", w.HomeAffinity, 0, 1),
		checkRange("duration_s", w.DurationSeconds, 0.001, maxSeconds),
		checkRange("hot.key_count", w.Hot.KeyCount, 0, MaxHotKeyCount),
		checkRange("hot.write_share", w.Hot.WriteShare, 0, 1),
		checkRange("hot.read_share", w.Hot.ReadShare, 0, 1),
		checkRange("hot.zipf_theta", w.Hot.ZipfTheta, 0, maxTheta),
		checkRange("hot.initial_stock", w.Hot.InitialStock, 0, maxStock),
		checkRange("hot.start_s", w.Hot.StartSeconds, 0, maxSeconds),
		checkRange("hot.ramp_s", w.Hot.RampSeconds, 0, maxSeconds),
		checkWeights("hot.site_weights", w.Hot.SiteWeights, len(w.Topology.Sites)),
		checkMix("write_mix", w.WriteMix, writeMixKinds),
	}
	if w.Booking != nil {
		problems = append(problems, w.checkBooking())
	}
	if w.WritesPerSecond == 0 && w.ReadsPerSecond == 0 {
		problems = append(problems, errors.New("writes_per_second and reads_per_second are both 0 or missing"))
	}
	if w.Hot.KeyCount == 0 && w.Hot.WriteShare+w.Hot.ReadShare > 0 {
		problems = append(problems, errors.New("hot.key_count is 0 or missing, but hot.write_share or hot.read_share is not"))
	}
	for index, fault := range w.Faults {
		if err := fault.validateAction(w.Topology.Sites); err != nil {
			problems = append(problems, fmt.Errorf("faults[%d]: %w", index, err))
		}
	}
	return errors.Join(problems...)
}

func checkRange[Number int | int64 | float64](name string, value, minimum, maximum Number) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
}

func checkWeights(name string, weights []float64, expectedCount int) error {
	if len(weights) != expectedCount {
		return fmt.Errorf("%s has %d entries, expected %d", name, len(weights), expectedCount)
	}
	for _, weight := range weights {
		if err := checkRange("an entry of "+name, weight, 0, 1e12); err != nil {
			return err
		}
	}
	if sumWeights(weights) == 0 {
		return fmt.Errorf("%s has no positive entry", name)
	}
	return nil
}

func sumWeights(weights []float64) (sum float64) {
	for _, weight := range weights {
		sum += weight
	}
	return sum
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
