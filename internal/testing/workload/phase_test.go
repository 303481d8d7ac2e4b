package workload

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

const changingLoad = `{"sites": ["a", "b", "c"], "rtt_ms": [[0, 1, 1], [1, 0, 1], [1, 1, 0]], "writes_per_second": 30000, "key_count": 9, "duration_s": 4,
	"faults": [{"at_s": 2, "kind": "change_load", "factor": 0.5}, {"at_s": 1, "kind": "change_load", "factor": 4, "for_s": 2}]}`

func TestLoadFactorsMultiply(t *testing.T) {
	load, err := Parse([]byte(changingLoad))
	if err != nil {
		t.Fatal(err)
	}
	var counts [4]float64
	generator := NewGenerator(load, 0, 1)
	for operation, hasNext := generator.GenerateOperation(); hasNext; operation, hasNext = generator.GenerateOperation() {
		counts[operation.Due/time.Second]++
	}
	for second, expected := range []float64{10000, 40000, 20000, 5000} {
		if math.Abs(counts[second]/expected-1) > 0.05 {
			t.Errorf("second %d has %v operations, expected %v", second, counts[second], expected)
		}
	}
	mean, peak := load.GetLoadFactors()
	expected := []LoadChange{{time.Second, 4}, {2 * time.Second, 2}, {3 * time.Second, 0.5}}
	if actual := load.ListLoadChanges(); mean != 1.875 || peak != 4 || !slices.Equal(actual, expected) || len(load.PlanFaults()) != 0 {
		t.Errorf("got the mean %v, the peak %v, the changes %v and the steps %v", mean, peak, actual, load.PlanFaults())
	}
}

func TestInvalidLoadChangeIsRefused(t *testing.T) {
	for expected, replacement := range map[string]string{"factor is 0": `0`, "applies to every site": `2, "targets": ["a"]`} {
		if _, err := Parse([]byte(strings.Replace(changingLoad, "0.5", replacement, 1))); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected one with %q", err, expected)
		}
	}
}
