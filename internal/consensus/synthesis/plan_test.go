package synthesis

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/topologies"
)

func TestPlanOutput(t *testing.T) {
	plan, err := NewPlan(parseTopology(t, topologies.Ring7), 0)
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := json.Marshal(plan)
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		`{"floor":{"mean_ms":124.143,"site_ms":[128,128,152,101,126,117,117]},"schemes":{`,
		`"advance-close":{"mean_ms":124.143,"site_ms":[128,128,152,101,126,117,117],"contended_mean_ms":142.429,`,
	} {
		if !strings.Contains(string(encoded), expected) {
			t.Errorf("JSON %s lacks %s", encoded, expected)
		}
	}
	var table strings.Builder
	if err := plan.WriteTable(&table); err != nil {
		t.Fatal(err)
	}
	var lines []string
	for line := range strings.Lines(table.String()) {
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	for _, expected := range []string{
		"scheme mean floors contended tokyo mumbai singapore canada milan ireland oregon",
		"leaderless 152.0 1.22 186.0 * 155.0 147.0 160.0 155.0 150.0 147.0 150.0",
		"auto chooses advance-close.",
	} {
		if !slices.Contains(lines, expected) {
			t.Errorf("table lacks %q:\n%s", expected, &table)
		}
	}
}
