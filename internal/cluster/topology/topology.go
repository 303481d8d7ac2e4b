// Package topology reads topology files: site names, round trips between sites and site weights.
package topology

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

const (
	minSiteCount             = 3
	maxRoundTripMilliseconds = 60_000
	maxWeight                = 1e15
)

// Topology is a validated topology file.
type Topology struct {
	// Sites holds an odd number of distinct names, indexed by knowledge.Site.
	Sites []string
	// RoundTrips is symmetric and non-negative, with a zero diagonal.
	RoundTrips [][]time.Duration
	// Weights holds each site's share of the traffic. The shares sum to 1.
	Weights []float64
}

// file is the JSON form. Numbers are pointers, because encoding/json would read null as 0.
type file struct {
	Sites      []string     `json:"sites"`
	RoundTrips [][]*float64 `json:"rtt_ms"`
	Weights    []*float64   `json:"site_weights"`
}

// Load reads the topology file at path.
func Load(path string) (*Topology, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read topology: %w", err)
	}
	topology, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("topology %s: %w", path, err)
	}
	return topology, nil
}

// Parse decodes and validates the content of a topology file. It ignores unknown fields.
func Parse(content []byte) (*Topology, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), content)
	if err != nil {
		return nil, fmt.Errorf("decode text: %w", err)
	}
	var decoded file
	if err := json.Unmarshal(text, &decoded); err != nil {
		return nil, DescribeJSONError(text, err)
	}
	if err := validateSites(decoded.Sites); err != nil {
		return nil, err
	}
	roundTrips, err := decoded.convertRoundTrips()
	if err != nil {
		return nil, err
	}
	weights, err := decoded.normalizeWeights()
	if err != nil {
		return nil, err
	}
	return &Topology{Sites: decoded.Sites, RoundTrips: roundTrips, Weights: weights}, nil
}

// GetFloor returns the round trip from site to the farthest member of its nearest majority.
func (t *Topology) GetFloor(site knowledge.Site) time.Duration {
	return slices.Sorted(slices.Values(t.RoundTrips[site]))[knowledge.GetMajority(len(t.Sites))-1]
}

// DescribeJSONError adds the line number, and the field name if there is one, to a decoding error.
func DescribeJSONError(text []byte, err error) error {
	getLine := func(offset int64) int { return 1 + bytes.Count(text[:offset], []byte("\n")) }
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: invalid JSON: %w", getLine(syntaxError.Offset), err)
	}
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("line %d: unexpected JSON %s in field %q; expected %s",
			getLine(typeError.Offset), typeError.Value, typeError.Field, describeJSONType(typeError.Type.Kind()))
	}
	return err
}

func describeJSONType(kind reflect.Kind) string {
	switch kind {
	case reflect.String:
		return "a string"
	case reflect.Slice:
		return "an array"
	case reflect.Struct, reflect.Map:
		return "an object"
	case reflect.Bool:
		return "true or false"
	case reflect.Float64:
		return "a number"
	default:
		return "an integer without a decimal point or an exponent"
	}
}

func validateSites(sites []string) error {
	if len(sites)%2 == 0 || len(sites) < minSiteCount || len(sites) > knowledge.MaxSites {
		return fmt.Errorf("sites has %d names; expected an odd count from %d to %d", len(sites), minSiteCount, knowledge.MaxSites)
	}
	for index, name := range sites {
		if strings.TrimSpace(name) == "" {
			return fmt.Errorf("sites[%d] is empty", index)
		}
		if strings.ContainsFunc(name, isForbiddenInName) {
			return fmt.Errorf("sites[%d] is %q; a name must be valid UTF-8 without '/' or control characters", index, name)
		}
		if slices.Contains(sites[:index], name) {
			return fmt.Errorf("sites contains the duplicate name %q", name)
		}
	}
	return nil
}

// isForbiddenInName rejects the separator of node names, control characters and undecodable bytes.
func isForbiddenInName(character rune) bool {
	return character == '/' || character < ' ' || character == '\uFFFD'
}

func (f *file) convertRoundTrips() ([][]time.Duration, error) {
	if len(f.RoundTrips) != len(f.Sites) {
		return nil, fmt.Errorf("rtt_ms has %d rows; expected %d, one for each site", len(f.RoundTrips), len(f.Sites))
	}
	roundTrips := make([][]time.Duration, len(f.Sites))
	for from, row := range f.RoundTrips {
		if len(row) != len(f.Sites) {
			return nil, fmt.Errorf("rtt_ms row of %q has %d values; expected %d", f.Sites[from], len(row), len(f.Sites))
		}
		for to := range row {
			if err := f.validateRoundTrip(from, to); err != nil {
				return nil, fmt.Errorf("rtt_ms from %q to %q %w", f.Sites[from], f.Sites[to], err)
			}
			roundTrips[from] = append(roundTrips[from], time.Duration(math.Round(*row[to]*float64(time.Millisecond))))
		}
	}
	return roundTrips, nil
}

// validateRoundTrip checks one element of rtt_ms. The rows before from must be valid.
func (f *file) validateRoundTrip(from, to int) error {
	value := f.RoundTrips[from][to]
	switch {
	case value == nil:
		return errors.New("is null; expected a number")
	case *value < 0:
		return fmt.Errorf("is negative: %v", *value)
	case *value > maxRoundTripMilliseconds:
		return fmt.Errorf("is %v; the limit is %d", *value, maxRoundTripMilliseconds)
	case from == to && *value != 0:
		return fmt.Errorf("is %v; the diagonal must be 0", *value)
	case to < from && *value != *f.RoundTrips[to][from]:
		return fmt.Errorf("is %v, but %v in the reverse direction; the matrix must be symmetric", *value, *f.RoundTrips[to][from])
	}
	return nil
}

func (f *file) normalizeWeights() ([]float64, error) {
	if f.Weights == nil {
		return slices.Repeat([]float64{1 / float64(len(f.Sites))}, len(f.Sites)), nil
	}
	if len(f.Weights) != len(f.Sites) {
		return nil, fmt.Errorf("site_weights has %d values; expected %d, one for each site", len(f.Weights), len(f.Sites))
	}
	var total float64
	for index, weight := range f.Weights {
		if weight == nil {
			return nil, fmt.Errorf("site_weights value of %q is null; expected a number", f.Sites[index])
		}
		if *weight < 0 || *weight > maxWeight {
			return nil, fmt.Errorf("site_weights value of %q is %v; expected 0 to %v", f.Sites[index], *weight, maxWeight)
		}
		total += *weight
	}
	if total == 0 {
		return nil, errors.New("site_weights sum to 0; at least one must be positive")
	}
	weights := make([]float64, len(f.Sites))
	for index, weight := range f.Weights {
		weights[index] = *weight / total
	}
	return weights, nil
}
