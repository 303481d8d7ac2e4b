package bench

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// recordSites runs one generator a site and returns the paths of their records.
func recordSites(t *testing.T, options Options) (paths []string) {
	t.Helper()
	directory := t.TempDir()
	var err error
	runSimulated(t, func(ctx context.Context) {
		options.StartAt = time.Now().Add(3 * time.Second)
		var group errgroup.Group
		for _, options.Site = range options.Cluster.Sites {
			path, siteOptions := filepath.Join(directory, options.Site), options
			paths = append(paths, path)
			group.Go(func() error {
				var record bytes.Buffer
				if err := RunSite(ctx, siteOptions, &record); err != nil {
					return err
				}
				return os.WriteFile(path, record.Bytes(), 0o600)
			})
		}
		err = group.Wait()
	})
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

func mergeWithVerdict(t *testing.T, paths []string, clockUncertainty time.Duration, expected history.Verdict) *Report {
	t.Helper()
	report, err := Merge(t.Context(), paths, clockUncertainty, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	if report.Checks.Verdict != expected {
		t.Fatalf("expected the verdict %v:\n%s", expected, report.FormatText(true))
	}
	return report
}

// alterRecord returns the path of a copy of the record at path, changed by alter.
func alterRecord(t *testing.T, path string, alter func(*siteRecord)) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	record, err := decodeRecord(content)
	if err != nil {
		t.Fatal(err)
	}
	alter(record)
	var altered bytes.Buffer
	if err := record.writeCompressed(&altered); err != nil {
		t.Fatal(err)
	}
	path = filepath.Join(t.TempDir(), "altered")
	if err := os.WriteFile(path, altered.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestMergeOfCorrectCluster(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, cluster := newTestOptions(t, "")
	options.ShouldPreload = true
	// The nodes report IP addresses in CLUSTER SLOTS.
	named := *cluster.file
	named.Nodes = append(named.Nodes[:0:0], named.Nodes...)
	named.Nodes[0].ClientAddress = strings.Replace(named.Nodes[0].ClientAddress, "127.0.0.1", "localhost", 1)
	options.Cluster = &named
	paths := recordSites(t, options)

	t.Run("equals one generator", func(t *testing.T) {
		merged, single := mergeWithVerdict(t, paths, time.Millisecond, history.VerdictPassed), runWithVerdict(t, options, history.VerdictPassed)
		for index, expected := range single.Sites {
			if actual := merged.Sites[index]; actual.WritesPerSecond != expected.WritesPerSecond || actual.ReadsPerSecond != expected.ReadsPerSecond ||
				actual.Latency["cold_writes"].Count != expected.Latency["cold_writes"].Count || actual.Latency["cold_writes"].Milliseconds.P50 < 10 {
				t.Errorf("got %+v, expected the operations of %+v", actual, expected)
			}
		}
		if merged.Cluster.NodeCount != 6 || merged.Cluster.MeasuredNodeCount != 1 || merged.Timeline[0].P99WriteMilliseconds < 10 ||
			merged.Checks.Registers.KeyCount != single.Checks.Registers.KeyCount || merged.Checks.Stock.ConcurrentCount == 0 {
			t.Errorf("got:\n%s\nexpected the figures of:\n%s", merged.FormatText(true), single.FormatText(true))
		}
	})
	t.Run("clock offset", func(t *testing.T) {
		const offset = 80 * time.Millisecond
		skewed := []string{paths[0], paths[1], alterRecord(t, paths[2], func(record *siteRecord) {
			for index := range record.operations {
				record.operations[index].Call += offset
				record.operations[index].Return += offset
			}
		})}
		mergeWithVerdict(t, skewed, 0, history.VerdictFailed)
		mergeWithVerdict(t, skewed, offset+time.Millisecond, history.VerdictPassed)
	})
	t.Run("incomplete history", func(t *testing.T) {
		if report := mergeWithVerdict(t, paths[:2], 0, history.VerdictInconclusive); report.Sites[0].WritesPerSecond == 0 {
			t.Errorf("the report lacks the sites that have a record:\n%s", report.FormatText(false))
		}
		mergeWithVerdict(t, paths, time.Minute, history.VerdictInconclusive) // The preload may overlap the load.
	})
	t.Run("bad records", func(t *testing.T) {
		content, err := os.ReadFile(paths[1])
		truncated := filepath.Join(t.TempDir(), "truncated")
		if err != nil || os.WriteFile(truncated, content[:len(content)-1], 0o600) != nil {
			t.Fatal("cannot copy the record", err)
		}
		for expected, path := range map[string]string{
			"also a record of site a": paths[0],
			"not a complete record":   truncated,
			"seed is 2, but 1": alterRecord(t, paths[1], func(record *siteRecord) {
				record.parameters = bytes.Replace(record.parameters, []byte(`"seed":1`), []byte(`"seed":2`), 1)
			}),
		} {
			if _, err := Merge(t.Context(), []string{paths[0], path}, 0, io.Discard); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("got error %v, expected one with %q", err, expected)
			}
		}
	})
}

func TestMergeFindsWrongAnswers(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, testCase := range wrongAnswerCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			options, cluster := newTestOptions(t, "")
			testCase.installMisbehavior(cluster)
			if text := mergeWithVerdict(t, recordSites(t, options), 30*time.Millisecond, history.VerdictFailed).FormatText(false); !strings.Contains(text, testCase.expected) {
				t.Errorf("the report does not mention %q:\n%s", testCase.expected, text)
			}
		})
	}
}

func TestMergeReportsSampledHotKeysAndFaults(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, _ := newTestOptions(t, `, "faults": [{"at_s": 0.4, "kind": "kill_site", "targets": ["b"]}]`)
	options.HistoryLimit = 200 // of 360 hot operations
	report := mergeWithVerdict(t, recordSites(t, options), time.Millisecond, history.VerdictPassed)
	if text := report.FormatText(false); report.Checks.Stock.KeyCount != 2 || len(report.Faults) != 1 || !strings.Contains(text, "66.7% of the hot keys") {
		t.Errorf("expected two of three hot keys and one fault:\n%s", text)
	}
}

func TestSitesPreloadDisjointShares(t *testing.T) {
	t.Parallel()
	options, cluster := newTestOptions(t, "")
	prefixes := map[string]bool{}
	for index, site := range options.Cluster.Sites {
		options.Site = site
		var prefix string
		var err error
		runSimulated(t, func(ctx context.Context) { prefix, err = Preload(ctx, options) })
		if prefixes[prefix] = true; err != nil || len(prefixes) != 1 || len(cluster.values) != 100*(index+1) {
			t.Fatalf("after site %s: error %v, prefixes %v and %d keys", site, err, prefixes, len(cluster.values))
		}
	}
}

func TestGeneratorRefusesMissedStart(t *testing.T) {
	t.Parallel()
	options, cluster := newTestOptions(t, "")
	cluster.delay = time.Second
	options.Site = "a"
	for expected, offset := range map[string]time.Duration{"in the past": -time.Second, "after start-at": cluster.delay} {
		var err error
		runSimulated(t, func(ctx context.Context) {
			options.StartAt = time.Now().Add(offset)
			err = RunSite(ctx, options, io.Discard)
		})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected one with %q", err, expected)
		}
	}
}

func TestTimelineShowsOverload(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, cluster := newTestOptions(t, `, "duration_s": 3, "faults": [{"at_s": 1, "kind": "change_load", "factor": 4, "for_s": 1}]`)
	cluster.intercept = func(arguments []string) string {
		if arguments[0] == "INCR" {
			return "-OVERLOADED refused\r\n"
		}
		return cluster.executeLocked(arguments)
	}
	report := runWithVerdict(t, options, history.VerdictPassed)
	var goodput, answeredCount int64
	for second, factor := range []int64{1, 4, 1} {
		entry := report.Timeline[second]
		goodput, answeredCount = goodput+entry.Goodput, answeredCount+entry.WriteCount+entry.ReadCount
		if dueCount := entry.WriteCount + entry.ReadCount + entry.FailureCount; dueCount < 1350*factor || dueCount > 1650*factor ||
			entry.RefusalCount == 0 || entry.RefusalCount != entry.FailureCount || entry.P99WriteMilliseconds < 10 {
			t.Errorf("got %+v, expected %d operations and some refusals", entry, 1500*factor)
		}
	}
	if goodput == 0 || goodput > answeredCount || len(report.Faults) != 2 {
		t.Errorf("got a goodput of %d for %d answers, and the faults %v", goodput, answeredCount, report.Faults)
	}
}

func TestSparseHistogramQuantile(t *testing.T) {
	histogram := sparseHistogram{}
	for latency := range time.Duration(1000) {
		histogram.addDuration((latency + 1) * time.Millisecond)
	}
	if actual := histogram.getQuantile(0.99); (actual - 990*time.Millisecond).Abs() > 5*time.Millisecond {
		t.Errorf("got a p99 of %v, expected 990ms", actual)
	}
}
