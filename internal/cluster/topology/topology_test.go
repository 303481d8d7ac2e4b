package topology

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/topologies"
)

const threeSites = `{
"sites": ["a", "b", "c"],
"rtt_ms": [[0, 10, 20.5], [10, 0, 30], [20.5, 30, 0]],
"site_weights": [2, 0, 6]
}`

func TestParseAcceptsEquivalentForms(t *testing.T) {
	const millisecond, fractional = time.Millisecond, 20500 * time.Microsecond
	expected := &Topology{
		Sites:      []string{"a", "b", "c"},
		RoundTrips: [][]time.Duration{{0, 10 * millisecond, fractional}, {10 * millisecond, 0, 30 * millisecond}, {fractional, 30 * millisecond, 0}},
		Weights:    []float64{0.25, 0, 0.75},
	}
	for name, content := range map[string]string{
		"clean":           threeSites,
		"byte-order mark": "\uFEFF" + threeSites,
		"CRLF":            strings.ReplaceAll(threeSites, "\n", "\r\n"),
		"UTF-16":          "\xFF\xFE" + strings.Join(strings.Split(threeSites, ""), "\x00") + "\x00",
		"unknown fields":  strings.Replace(threeSites, "{", `{"hot": {"site_weights": "other"},`, 1),
	} {
		if actual, err := Parse([]byte(content)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: Parse = %+v, %v; expected %+v", name, actual, err, expected)
		}
	}
}

func TestParseNamesCauseOfError(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{threeSites, "", "line 1: invalid JSON"},
		{"6]", "6],", "line 5: invalid JSON"},
		{"[10, 0, 30]", `[10, 0, "30"]`, `line 3: unexpected JSON string in field "rtt_ms"`},
		{`"sites"`, `"regions"`, "sites has 0 names"},
		{`"c"`, `"c", "d"`, "sites has 4 names; expected an odd count"},
		{`"c"`, `"c", "d", "e", "f", "g", "h", "i", "j", "k"`, "sites has 11 names"},
		{`"c"`, `"a"`, `duplicate name "a"`},
		{`"c"`, `" "`, "sites[2] is empty"},
		{`"c"`, `"c/0"`, "without '/'"},
		{`"c"`, "\"S\xE3o\"", "valid UTF-8"},
		{", [20.5, 30, 0]", "", "rtt_ms has 2 rows; expected 3"},
		{"[10, 0, 30]", "[10, 0]", `row of "b" has 2 values; expected 3`},
		{"[10, 0, 30]", "[11, 0, 30]", `from "b" to "a" is 11, but 10 in the reverse direction`},
		{"[10, 0, 30]", "[10, 0, -30]", `from "b" to "c" is negative`},
		{"[10, 0, 30]", "[10, 0, null]", `from "b" to "c" is null`},
		{"[10, 0, 30]", "[10, 0, 1e30]", "the limit is 60000"},
		{"[10, 0, 30]", "[10, 1, 30]", "the diagonal must be 0"},
		{"[2, 0, 6]", "[2, 0]", "site_weights has 2 values; expected 3"},
		{"[2, 0, 6]", "[2, -1, 6]", `value of "b" is -1`},
		{"[2, 0, 6]", "[2, null, 6]", `value of "b" is null`},
		{"[2, 0, 6]", "[0, 0, 0]", "sum to 0"},
	} {
		_, err := Parse([]byte(strings.Replace(threeSites, test.original, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error = %v, expected it to contain %q", err, test.expected)
		}
	}
}

func TestRing7FloorsAndDefaultWeights(t *testing.T) {
	ring, err := Parse(topologies.Ring7)
	if err != nil {
		t.Fatal(err)
	}
	for site, expected := range []time.Duration{128, 128, 152, 101, 126, 117, 117} {
		if actual := ring.GetFloor(knowledge.Site(site)); actual != expected*time.Millisecond {
			t.Errorf("floor of %s = %v, expected %d ms", ring.Sites[site], actual, expected)
		}
	}
	if !slices.Equal(ring.Weights, slices.Repeat([]float64{1.0 / 7}, 7)) {
		t.Errorf("weights = %v, expected equal shares", ring.Weights)
	}
}

func TestLoadNamesPathInErrors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "topology.json")
	if _, err := Load(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error = %v, expected fs.ErrNotExist", err)
	}
	if err := os.WriteFile(path, []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("error = %v, expected it to contain %s", err, path)
	}
}

func TestLoadAcceptsWorkloadFile(t *testing.T) {
	if loaded, err := Load("../../../workloads/onsale.json"); err != nil || len(loaded.Sites) != 7 {
		t.Errorf("Load = %+v, %v; expected 7 sites", loaded, err)
	}
}
