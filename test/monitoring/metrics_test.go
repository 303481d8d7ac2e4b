package monitoring

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	rulesPath     = "../../deploy/prometheus/alerts.yml"
	ruleTestsPath = "../../deploy/prometheus/alerts_test.yml"
	referencePath = "../../docs/metrics.md"
)

// findMatches returns the first group of each match of pattern in a file.
func findMatches(t *testing.T, path, pattern string) (matches []string) {
	t.Helper()
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(content), -1) {
		matches = append(matches, match[1])
	}
	return matches
}

func TestAlertRules(t *testing.T) {
	runProgram(t, nil, "promtool", "check", "rules", rulesPath)
	runProgram(t, nil, "promtool", "test", "rules", ruleTestsPath)
	runProgram(t, nil, "promtool", "check", "config", "--syntax-only", "../../deploy/prometheus/prometheus.yml")
}

func TestEveryAlertIsTestedAndDocumented(t *testing.T) {
	const namePattern = `\b(Onetrip[A-Z]\w+)`
	alerts := findMatches(t, rulesPath, `alert: (\w+)`)
	if len(alerts) == 0 {
		t.Fatalf("%s has no alert", rulesPath)
	}
	for _, path := range []string{ruleTestsPath, "../../docs/monitoring.md", "../../docs/runbooks.md"} {
		named := slices.Compact(slices.Sorted(slices.Values(findMatches(t, path, namePattern))))
		if expected := slices.Sorted(slices.Values(alerts)); !slices.Equal(named, expected) {
			t.Errorf("%s names the alerts\n%v; expected\n%v", path, named, expected)
		}
	}
}

func checkMetricNames(t *testing.T, scraped families) {
	const namePattern = `\b((?:onetrip|process|go)_[a-z_]*[a-z])\b`
	paths, err := filepath.Glob("../../docs/*.md")
	testutil.RequireNoError(t, err)
	histogramSuffix := regexp.MustCompile(`_(bucket|sum|count)$`)
	otherNames := []string{"onetrip_cluster", "onetrip_site", "onetrip_node", "onetrip_exec"} // of INFO and FCALL
	for _, path := range append(paths, rulesPath, "../../README.md") {
		for _, name := range findMatches(t, path, namePattern) {
			isHistogramPart := scraped[histogramSuffix.ReplaceAllString(name, "")].GetType().String() == "HISTOGRAM"
			if scraped[name] == nil && !isHistogramPart && !slices.Contains(otherNames, name) {
				t.Errorf("%s names the metric %s, which the node does not export", path, name)
			}
		}
	}
	documented := findMatches(t, referencePath, namePattern)
	for name := range scraped {
		if strings.HasPrefix(name, "onetrip_") && !slices.Contains(documented, name) {
			t.Errorf("the node exports %s, which %s does not list", name, referencePath)
		}
	}
}

func countSeries(scraped families) (count int) {
	for name, family := range scraped {
		// Two replicas of a node have different schemes while one of them is switching.
		if strings.HasPrefix(name, "onetrip_") && name != "onetrip_scheme_partitions" {
			count += len(family.GetMetric())
		}
	}
	return count
}

func hasFloor(scraped families) bool {
	return scraped["onetrip_floor_seconds"] != nil && scraped.sumSeries("onetrip_live_sites", "") == 3
}

func TestMetricsFollowTheCluster(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	ctx, client := t.Context(), c.newClient(0)
	scraped := c.waitForMetrics("the floor is known", hasFloor)
	checkMetricNames(t, scraped)
	t.Run("lint", func(t *testing.T) { runProgram(t, c.scrapeText().Bytes(), "promtool", "check", "metrics") })
	for name, labelValue := range map[string]string{"onetrip_floor_seconds": "site0", "onetrip_link_round_trip_seconds": "site2"} {
		if value := scraped.sumSeries(name, labelValue); value < roundTrip.Seconds() || value > 10 {
			t.Errorf("%s is %v; expected the injected %v or somewhat more", name, value, roundTrip)
		}
	}

	for index := range 5 {
		key := fmt.Sprint("key", index)
		testutil.RequireNoError(t, client.Set(ctx, key, "value", 0).Err())
		testutil.RequireNoError(t, client.Get(ctx, key).Err())
		testutil.RequireNoError(t, client.Do(ctx, "STALEGET", key).Err())
	}
	c.waitForMetrics("each operation is counted once", func(f families) bool {
		return !slices.ContainsFunc([]float64{
			f.sumSeries("onetrip_writes_total", ""), f.sumSeries("onetrip_latency_seconds", "write"), f.sumSeries("onetrip_latency_floors", "write"),
			f.sumSeries("onetrip_latency_seconds", "read"), f.sumSeries("onetrip_stale_reads_total", ""), f.sumSeries("onetrip_keys", ""),
		}, func(count float64) bool { return count != 5 }) && f.sumSeries("onetrip_fsync_seconds", "") >= 5 && f.sumSeries("onetrip_client_connections", "") >= 1
	})
	phased := c.waitForMetrics("each write is counted once in each phase", func(f families) bool {
		return !slices.ContainsFunc([]string{"admission", "proposal", "commit", "order", "execution", "node", "reply_order"},
			func(phase string) bool { return f.sumSeries("onetrip_write_phase_seconds", phase) != 5 })
	})
	for _, series := range phased["onetrip_write_phase_seconds"].GetMetric() {
		phase, seconds := series.GetLabel()[0].GetValue(), series.GetHistogram().GetSampleSum()
		if (phase == "commit" || phase == "node") && seconds < 5*roundTrip.Seconds() {
			t.Errorf("5 writes took %v s in the phase %s; expected at least a round trip of %v each", seconds, phase, roundTrip)
		}
	}
	c.startLoad(0, "counter", "counter")
	c.waitForMetrics("contended and one-trip writes are counted", func(f families) bool {
		return f.sumSeries("onetrip_latency_seconds", "contended_write") > 0 && f.sumSeries("onetrip_one_trip_writes_total", "") > 0
	})

	c.ApplyFault("kill", "site2")
	c.waitForMetrics("site2 is out", func(f families) bool {
		return f.sumSeries("onetrip_live_sites", "") == 2 && f.sumSeries("onetrip_link_up", "site2") == 0 && f.sumSeries("onetrip_link_up", "site1") == 1 &&
			f.sumSeries("onetrip_epochs_total", "") > scraped.sumSeries("onetrip_epochs_total", "")
	})
	c.ApplyFault("kill", "site1")
	c.waitForMetrics("the node lags and refuses", func(f families) bool {
		return f.sumSeries("onetrip_ready", "") == 0 && f.sumSeries("onetrip_lag_seconds", "") > 2 && f.sumSeries("onetrip_errors_total", "noquorum") > 0
	})

	larger := startCluster(t, localcluster.Options{NodesPerSite: 2, PartitionCount: 6})
	if actual, expected := countSeries(larger.waitForMetrics("the floor is known", hasFloor)), countSeries(scraped); actual != expected {
		t.Errorf("a node has %d series in a cluster of 6 nodes and 6 partitions; expected %d, as with 3 nodes and 1 partition", actual, expected)
	}
}
