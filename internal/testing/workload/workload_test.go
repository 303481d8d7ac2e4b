package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// parseOnSale parses the on-sale workload with extra fields, which override the file's own.
func parseOnSale(t testing.TB, overrides string) (*Workload, error) {
	t.Helper()
	content, err := os.ReadFile("../../../workloads/onsale.json")
	if err != nil {
		t.Fatal(err)
	}
	text := strings.TrimSuffix(strings.TrimSpace(string(content)), "}")
	if overrides != "" {
		text += "," + overrides
	}
	return Parse([]byte(text + "}"))
}

func loadOnSale(t testing.TB, overrides string) *Workload {
	t.Helper()
	workload, err := parseOnSale(t, overrides)
	if err != nil {
		t.Fatal(err)
	}
	return workload
}

func TestParseAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	content, err := os.ReadFile("../../../workloads/onsale.json")
	if err != nil {
		t.Fatal(err)
	}
	actual, err := Parse([]byte("\ufeff" + strings.ReplaceAll(string(content), "\n", "\r\n")))
	if expected := loadOnSale(t, ""); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %+v and error %v, expected %+v", actual, err, expected)
	}
}

func TestParseNamesInvalidField(t *testing.T) {
	for overrides, expected := range map[string]string{
		`"writes_per_second": -1`:                                              "writes_per_second is -1",
		`"writes_per_second": 0, "reads_per_second": 0`:                        "both 0",
		`"key_count": "many"`:                                                  "key_count",
		`"key_count": 1000.0`:                                                  `number 1000.0 in field "key_count"; expected an integer without`,
		`"value_bytes": [64, 32]`:                                              "value_bytes[1] is 32",
		`"value_bytes": [64]`:                                                  "value_bytes is [64]",
		`"hot": {"write_share": 1.5}`:                                          "hot.write_share is 1.5",
		`"hot": {"key_count": 0}`:                                              "hot.key_count is 0",
		`"hot": {"site_weights": [1, 2]}`:                                      "hot.site_weights has 2 entries",
		`"write_mix": {"append": 1}`:                                           `unknown operation "append"`,
		`"faults": [{"kind": "flood", "targets": ["tokyo"]}]`:                  `faults[0]: kind is "flood"`,
		`"faults": [{"kind": "kill_site", "targets": ["lima"]}]`:               `target "lima"`,
		`"faults": [{"kind": "kill_site", "targets": ["tokyo/0"]}]`:            "takes sites",
		`"faults": [{"kind": "stutter", "targets": ["tokyo"]}]`:                "pause_s is 0",
		`"faults": [{"kind": "stutter", "targets": ["tokyo"], "pause_s": 1}]`:  "period_s is 0",
		`"faults": [{"kind": "change_rtt", "targets": ["tokyo"]}]`:             "factor is 0",
		`"faults": [{"kind": "kill_site", "targets": ["tokyo"], "for_s": -1}]`: "for_s is -1",
	} {
		if _, err := parseOnSale(t, overrides); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got error %v, expected one with %q", overrides, err, expected)
		}
	}
}

func TestScaleMultipliesTotalStock(t *testing.T) {
	for _, testCase := range []struct{ hotKeyCount, expectedKeyCount, expectedStock int }{{3000, 150, 5000}, {1, 1, 250}} {
		workload := loadOnSale(t, fmt.Sprintf(`"hot": {"key_count": %d}`, testCase.hotKeyCount))
		if err := workload.Scale(0.05); err != nil {
			t.Fatal(err)
		}
		if workload.WritesPerSecond != 7500 || workload.KeyCount != 3_000_000 ||
			workload.Hot.KeyCount != testCase.expectedKeyCount || workload.Hot.InitialStock != int64(testCase.expectedStock) {
			t.Errorf("%+v: got %+v", testCase, workload)
		}
	}
}

func TestPlanFaults(t *testing.T) {
	workload := loadOnSale(t, `"faults": [
		{"at_s": 3, "kind": "partition_sites", "targets": ["milan"], "for_s": 2},
		{"at_s": 1, "kind": "partition_sites", "targets": ["tokyo"], "for_s": 3},
		{"at_s": 6, "kind": "change_rtt", "targets": ["oregon"], "factor": 2.5, "for_s": 1000},
		{"at_s": 7, "kind": "kill_node", "targets": ["canada/1"]},
		{"at_s": 60, "kind": "kill_site", "targets": ["mumbai"]}]`)
	const expected = "[{1s partition [tokyo]} {3s partition [milan]} {4s heal []} {4s partition [milan]} {5s heal []} " +
		"{6s scale-rtt [2.5 oregon]} {7s kill [canada/1]} {1m0s scale-rtt [1 oregon]}]"
	if actual := fmt.Sprint(workload.PlanFaults()); actual != expected {
		t.Errorf("got %s, expected %s", actual, expected)
	}
	for site, expected := range map[string]bool{"canada": false, "tokyo": false, "oregon": true, "mumbai": true} {
		if workload.IsSurvivingSite(site) != expected {
			t.Errorf("IsSurvivingSite(%s) is not %v", site, expected)
		}
	}
}

func TestStutterRepeatsAndEndsResumed(t *testing.T) {
	workload := loadOnSale(t, `"faults": [
		{"at_s": 1, "kind": "stutter", "targets": ["milan/1"], "pause_s": 0.25, "period_s": 1, "for_s": 1.125},
		{"at_s": 55, "kind": "stutter", "targets": ["tokyo"], "pause_s": 2, "period_s": 4}]`)
	const expected = "[{1s pause [milan/1]} {1.25s resume [milan/1]} {2s pause [milan/1]} {2.125s resume [milan/1]} " +
		"{55s pause [tokyo]} {57s resume [tokyo]} {59s pause [tokyo]} {1m0s resume [tokyo]}]"
	if actual := fmt.Sprint(workload.PlanFaults()); actual != expected || workload.IsSurvivingSite("milan") {
		t.Errorf("got %s, expected %s with milan not surviving", actual, expected)
	}
}

// checkCount allows five standard deviations of a Poisson count.
func checkCount(t *testing.T, name string, actual int, expected float64) {
	t.Helper()
	if math.Abs(float64(actual)-expected) > 5*math.Sqrt(expected) {
		t.Errorf("%s: got %d, expected about %.0f", name, actual, expected)
	}
}

func TestZipfMatchesItsDistribution(t *testing.T) {
	const keyCount, drawCount = 50, 200000
	for _, theta := range []float64{0, 0.6, 0.99, 1, 1.5} {
		distribution, random := newZipf(100, keyCount, theta), rand.New(rand.NewPCG(1, 2))
		counts := map[KeyIndex]int{}
		for range drawCount {
			counts[distribution.drawKey(random)]++
		}
		var weights []float64
		for rank := range keyCount {
			weights = append(weights, math.Pow(float64(rank+1), -theta))
		}
		for rank, weight := range weights {
			checkCount(t, fmt.Sprintf("theta %v, rank %d", theta, rank), counts[distribution.getKey(uint64(rank))], drawCount*weight/sumWeights(weights))
		}
	}
}

func TestGeneratorFollowsRatesAndRamp(t *testing.T) {
	workload := loadOnSale(t, `"writes_per_second": 10000, "reads_per_second": 0, "duration_s": 10, "site_weights": [3, 1, 0, 0, 0, 0, 0],
		"hot": {"key_count": 1, "write_share": 1, "start_s": 2, "ramp_s": 4, "site_weights": [0, 1, 4, 0, 0, 0, 0]}`)
	// The ramp makes the equivalent of 4 s cold and 6 s hot.
	for site, expected := range []Rates{{ClassColdWrite: 30000}, {ClassColdWrite: 10000, ClassHotWrite: 12000}, {ClassHotWrite: 48000}, {}} {
		var counts [ClassCount]int
		generator := NewGenerator(workload, knowledge.Site(site), 1)
		for operation, hasNext := generator.GenerateOperation(); hasNext; operation, hasNext = generator.GenerateOperation() {
			counts[operation.Kind.GetClass()]++
			if operation.Kind == KindTakeStock && (operation.Key != 0 || operation.Due.Seconds() < 2) {
				t.Fatalf("unexpected hot write %+v", operation)
			}
		}
		for class, count := range counts {
			checkCount(t, fmt.Sprintf("site %d, class %d", site, class), count, expected[class])
		}
	}
}

func TestGeneratorFollowsHomeAffinityAndWriteMix(t *testing.T) {
	workload := loadOnSale(t, `"reads_per_second": 0, "duration_s": 4, "zipf_theta": 0, "key_count": 7000`)
	var totalCount, homeCount, deleteCount int
	generator := NewGenerator(workload, 2, 1)
	for operation, hasNext := generator.GenerateOperation(); hasNext; operation, hasNext = generator.GenerateOperation() {
		totalCount++
		if operation.Key/1000 == 2 {
			homeCount++
		}
		if operation.Kind == KindDelete {
			deleteCount++
		}
	}
	checkCount(t, "operations on home keys", homeCount, float64(totalCount)*(0.3+0.7/7))
	checkCount(t, "deletes", deleteCount, float64(totalCount)*0.1)
}

func BenchmarkGenerateOperation(b *testing.B) {
	generator := NewGenerator(loadOnSale(b, `"duration_s": 1000000`), 0, 1)
	b.ReportAllocs()
	for b.Loop() {
		generator.GenerateOperation()
	}
}
