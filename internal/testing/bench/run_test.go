package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const (
	fakeDelay = 10 * time.Millisecond
	// The floors are 20, 20 and 40 ms.
	testWorkload = `{"sites": ["a", "b", "c"], "rtt_ms": [[0, 20, 40], [20, 0, 50], [40, 50, 0]],
		"writes_per_second": 600, "reads_per_second": 900, "key_count": 300, "zipf_theta": 0.6, "home_affinity": 0.3, "duration_s": 1,
		"write_mix": {"set": 0.3, "set_nx": 0.3, "compare_and_set": 0.2, "delete": 0.1, "increment": 0.1},
		"hot": {"key_count": 3, "write_share": 0.3, "read_share": 0.2, "zipf_theta": 0.9, "initial_stock": 150}%s}`
	killEverySite = `, "faults": [{"at_s": 0.5, "kind": "kill_site", "targets": ["a", "b", "c"], "for_s": 5}]`
)

// newTestOptions starts a fake cluster for testWorkload with extra fields.
func newTestOptions(t testing.TB, overrides string) (Options, *fakeCluster) {
	t.Helper()
	load, err := workload.Parse(fmt.Appendf(nil, testWorkload, overrides))
	if err != nil {
		t.Fatal(err)
	}
	cluster := startFakeCluster(t, load.Topology.Sites, fakeDelay)
	return Options{
		Cluster: cluster.file, Workload: load, ApplyFault: cluster.applyFault, Progress: io.Discard, Seed: 1,
		MaxConnections: 4, HistoryLimit: DefaultHistoryLimit, ReplyTimeout: DefaultReplyTimeout, RecoveryTimeout: DefaultRecoveryTimeout,
		Credentials: security.Credentials{Dialer: cluster}, HasSimulatedClock: true,
	}, cluster
}

func runWithVerdict(t *testing.T, options Options, expected history.Verdict) *Report {
	t.Helper()
	var report *Report
	var err error
	runSimulated(t, func(ctx context.Context) { report, err = Run(ctx, options) })
	if err != nil {
		t.Fatal(err)
	}
	if report.Checks.Verdict != expected {
		t.Fatalf("expected the verdict %v:\n%s", expected, report.FormatText(true))
	}
	if _, err := json.Marshal(report); err != nil {
		t.Fatal(err)
	}
	return report
}

func TestCorrectClusterPasses(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, cluster := newTestOptions(t, "")
	report := runWithVerdict(t, options, history.VerdictPassed)
	for name, latency := range report.Overall.Latency {
		if latency.Count == 0 || latency.Milliseconds.P50 < convertToMilliseconds(fakeDelay) {
			t.Errorf("%s: got %+v, expected operations slower than %v", name, latency, fakeDelay)
		}
	}
	var floorsSum float64
	for index, expectedFloor := range []float64{20, 20, 40} {
		latency := report.Sites[index].Latency["cold_writes"]
		floorsSum += latency.Milliseconds.Mean / expectedFloor * float64(latency.Count)
	}
	if overall := report.Overall.Latency["cold_writes"]; math.Abs(overall.Floors.Mean*float64(overall.Count)/floorsSum-1) > 1e-6 {
		t.Errorf("got a mean of %v floors, expected %v", overall.Floors.Mean, floorsSum/float64(overall.Count))
	}
	if first := *report.OneRoundTrip.FirstProposalShare; first != 0.8 || report.OneRoundTrip.Share > first {
		t.Errorf("got %+v and a first-proposal share of %v, expected 0.8", report.OneRoundTrip, first)
	}
	if cpu := report.Cluster.CPUSecondsPerThousandWrites; math.Abs(cpu-1) > 1e-6 {
		t.Errorf("got %v CPU seconds per 1,000 writes, expected 1", cpu)
	}
	if ratio, expected := report.Cluster.WideAreaRatio, 3/float64(len(report.Sites)-1); math.Abs(ratio-expected) > 1e-6 {
		t.Errorf("got a wide-area ratio of %v, expected %v", ratio, expected)
	}
	if report.Checks.Registers.ConcurrentCount == 0 || report.Checks.Stock.ConcurrentCount == 0 || report.Checks.Counters.KeyCount == 0 {
		t.Errorf("the checks covered too little: %+v", report.Checks)
	}
	if cluster.misroutedCount != 0 {
		t.Errorf("%d reads went to a node that does not own their slot", cluster.misroutedCount)
	}
}

func TestRunsRepeatOnOneCluster(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, cluster := newTestOptions(t, `, "duration_s": 0.4`)
	options.ShouldPreload = true
	first := runWithVerdict(t, options, history.VerdictPassed)
	options.ShouldPreload, options.ReusedPrefix, options.Seed = false, first.KeyPrefix, 2
	if second := runWithVerdict(t, options, history.VerdictPassed); second.KeyPrefix != first.KeyPrefix {
		t.Errorf("got the prefix %s, expected %s", second.KeyPrefix, first.KeyPrefix)
	}
	options.ReusedPrefix, options.Routing = "", RoutingClient
	if third := runWithVerdict(t, options, history.VerdictPassed); third.KeyPrefix == first.KeyPrefix || cluster.misroutedCount == 0 {
		t.Errorf("got the prefix %s again, or %d reads away from their owner", third.KeyPrefix, cluster.misroutedCount)
	}
}

func TestSingleHotKeyWithoutReads(t *testing.T) {
	t.Parallel()
	options, _ := newTestOptions(t, `, "reads_per_second": 0, "hot": {"key_count": 1, "write_share": 1, "site_weights": [0, 1, 4]}`)
	report := runWithVerdict(t, options, history.VerdictPassed)
	if latency := report.Overall.Latency; latency["cold_writes"].Count != 0 || latency["refused_hot_writes"].Count == 0 || report.Sites[0].WritesPerSecond != 0 {
		t.Errorf("unexpected load:\n%s", report.FormatText(false))
	}
}

func TestBusyRegisterIsReportedAsPartiallyChecked(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, _ := newTestOptions(t, `, "key_count": 1`)
	if registers := runWithVerdict(t, options, history.VerdictPassed).Checks.Registers; registers.PartialKeyCount != 1 {
		t.Errorf("got %+v, expected one partially checked key", registers)
	}
}

func isRegisterCommand(arguments []string, name string) bool {
	return arguments[0] == name && strings.Contains(arguments[1], ":r:")
}

func TestAvailabilityErrorsPass(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, cluster := newTestOptions(t, "")
	cluster.intercept = func(arguments []string) string {
		switch choice := rand.IntN(20); {
		case choice > 3:
			return cluster.executeLocked(arguments)
		case choice == 3:
			cluster.executeLocked(arguments)
			return "-UNKNOWN outcome\r\n"
		default:
			return [...]string{"-UNKNOWN outcome\r\n", "-NOQUORUM refused\r\n", "-OVERLOADED refused\r\n"}[choice]
		}
	}
	if counts := runWithVerdict(t, options, history.VerdictPassed).Overall.Errors; counts.Unknown == 0 || counts.NoQuorum == 0 || counts.Overloaded == 0 {
		t.Errorf("errors were not counted: %+v", counts)
	}
}

// wrongAnswerCase is a defect of a fake cluster, and the text that its report must contain.
type wrongAnswerCase struct {
	name, command, space, expected string
	// misbehave answers every tenth command of that name on that key space.
	misbehave func(cluster *fakeCluster, arguments []string, firstReply string) string
}

var wrongAnswerCases = []wrongAnswerCase{
	{"stale read", "GET", ":r:", "stale value", func(_ *fakeCluster, _ []string, firstReply string) string { return firstReply }},
	{"stale stock", "GET", ":s:", "stale value", func(_ *fakeCluster, _ []string, firstReply string) string { return firstReply }},
	{"lost write", "SET", ":r:", "lost write", func(*fakeCluster, []string, string) string { return resp.OK }},
	{"refused write appears", "SET", ":r:", "a refused write took effect", func(cluster *fakeCluster, arguments []string, _ string) string {
		cluster.executeLocked(arguments)
		return "-NOQUORUM refused\r\n"
	}},
	{"refused decrement appears", "INCREX", ":s:", "not conserved", func(cluster *fakeCluster, arguments []string, _ string) string {
		cluster.executeLocked(arguments)
		return "-OVERLOADED refused\r\n"
	}},
	{"double decrement", "INCREX", ":s:", "not conserved", func(cluster *fakeCluster, arguments []string, _ string) string {
		defer cluster.executeLocked(arguments)
		return cluster.executeLocked(arguments)
	}},
	{"oversold stock", "INCREX", ":s:", "applied twice", func(cluster *fakeCluster, arguments []string, _ string) string {
		defer maps.Copy(cluster.values, map[string]string{arguments[1]: cluster.values[arguments[1]]})
		return cluster.executeLocked(arguments)
	}},
	{"false sold out", "INCREX", ":s:", "false sold out", func(cluster *fakeCluster, arguments []string, _ string) string {
		return fmt.Sprintf("*2\r\n:%s\r\n:0\r\n", cluster.values[arguments[1]])
	}},
	{"false sold out with a false value", "INCREX", ":s:", "stale value", func(*fakeCluster, []string, string) string { return "*2\r\n:0\r\n:0\r\n" }},
	{"double increment", "INCR", ":c:", "not conserved", func(cluster *fakeCluster, arguments []string, _ string) string {
		cluster.executeLocked(arguments)
		return cluster.executeLocked(arguments)
	}},
	{"value of another key", "GET", ":r:", "belongs to key", func(cluster *fakeCluster, arguments []string, _ string) string {
		return cluster.executeLocked([]string{"GET", arguments[1][:len(arguments[1])-1]})
	}},
	{"corrupt value", "GET", ":r:", "corrupt", func(*fakeCluster, []string, string) string {
		return string(resp.AppendBulk(nil, strings.Repeat("x", 40)))
	}},
	{"unexpected error", "DEL", ":r:", "cannot have this reply", func(*fakeCluster, []string, string) string { return "-ERR broken\r\n" }},
}

func (w wrongAnswerCase) installMisbehavior(cluster *fakeCluster) {
	matchCount, firstReplies := 0, map[string]string{}
	cluster.intercept = func(arguments []string) string {
		if arguments[0] != w.command || !strings.Contains(arguments[1], w.space) {
			return cluster.executeLocked(arguments)
		}
		if firstReplies[arguments[1]] == "" {
			firstReplies[arguments[1]] = cluster.executeLocked([]string{"GET", arguments[1]})
		}
		if matchCount++; matchCount%10 == 0 {
			return w.misbehave(cluster, arguments, firstReplies[arguments[1]])
		}
		return cluster.executeLocked(arguments)
	}
}

func TestWrongAnswersFail(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, testCase := range wrongAnswerCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			options, cluster := newTestOptions(t, "")
			testCase.installMisbehavior(cluster)
			if text := runWithVerdict(t, options, history.VerdictFailed).FormatText(false); !strings.Contains(text, testCase.expected) {
				t.Errorf("the report does not mention %q:\n%s", testCase.expected, text)
			}
		})
	}
}

func TestRestartOfEverySitePasses(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, _ := newTestOptions(t, `, "duration_s": 1.5, "faults": [{"at_s": 0.4, "kind": "kill_site", "targets": ["a", "b", "c"], "for_s": 0.3}]`)
	report := runWithVerdict(t, options, history.VerdictPassed)
	if counts := report.Overall.Errors; counts.ClosedConnections == 0 || counts.NotSent == 0 || len(report.Faults) != 2 || report.SlowestSurvivingWriteMilliseconds != nil {
		t.Errorf("the outage is not reported:\n%s", report.FormatText(true))
	}
}

func TestStutterReportsOtherSitesSeparately(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, _ := newTestOptions(t, `, "duration_s": 1.5, "faults": [{"kind": "stutter", "targets": ["b"], "pause_s": 0.1, "period_s": 0.5}]`)
	report := runWithVerdict(t, options, history.VerdictPassed)
	expectedRate := report.Sites[0].WritesPerSecond + report.Sites[2].WritesPerSecond
	if len(report.Faults) != 6 || report.Surviving == nil || math.Abs(report.Surviving.WritesPerSecond-expectedRate) > 0.01 {
		t.Errorf("expected 6 fault actions, and %.1f writes per second at the surviving sites:\n%s", expectedRate, report.FormatText(true))
	}
}

func TestFinalReadsFindWriteLostInRestart(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	// The nodes return when the load ends, so only the final reads can see the loss.
	options, cluster := newTestOptions(t, killEverySite+`, "key_count": 1000000, "zipf_theta": 0`)
	var lostKey string
	cluster.intercept = func(arguments []string) string {
		if lostKey == "" && isRegisterCommand(arguments, "SET") && len(arguments) == 3 {
			lostKey = arguments[1]
		}
		return cluster.executeLocked(arguments)
	}
	cluster.onKill = func() { delete(cluster.values, lostKey) }
	if checks := runWithVerdict(t, options, history.VerdictFailed).Checks; checks.ViolationCount != 1 || !strings.HasPrefix(checks.Violations[0], lostKey) {
		t.Errorf("got %q, expected one violation on %s", checks.Violations, lostKey)
	}
}

func TestClusterThatStaysDownIsInconclusive(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, _ := newTestOptions(t, strings.Replace(killEverySite, `, "for_s": 5`, "", 1))
	options.RecoveryTimeout = 200 * time.Millisecond
	runWithVerdict(t, options, history.VerdictInconclusive)
}

func TestClientsUseAnotherNodeWhileOneIsDown(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, cluster := newTestOptions(t, `, "faults": [{"at_s": 0.2, "kind": "kill_node", "targets": ["a/0"]}]`)
	report := runWithVerdict(t, options, history.VerdictPassed)
	if counts := report.Overall.Errors; cluster.misroutedCount == 0 || counts.NotSent > 20 || report.SlowestSurvivingWriteMilliseconds == nil {
		t.Errorf("%d reads went to the other node:\n%s", cluster.misroutedCount, report.FormatText(true))
	}
}

func TestRequestsToPausedNodeTimeOut(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, _ := newTestOptions(t, `, "duration_s": 2.5, "faults": [{"at_s": 0.2, "kind": "pause_node", "targets": ["b/1"], "for_s": 2}]`)
	options.ReplyTimeout = time.Second
	if report := runWithVerdict(t, options, history.VerdictPassed); report.Sites[1].Errors.TimedOut == 0 || report.Sites[1].SlowestWriteMilliseconds < 900 {
		t.Errorf("the pause is not reported:\n%s", report.FormatText(true))
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		"--topology":     func(options *Options) { options.Cluster.Sites = []string{"a", "b", "d"} },
		"warmup is 1s":   func(options *Options) { options.Warmup = time.Second },
		"connections is": func(options *Options) { options.MaxConnections = 0 },
		`"a/2" is not a node`: func(options *Options) {
			options.Workload.Faults = []workload.Fault{{Kind: "kill_node", Targets: []string{"a/2"}}}
		},
	} {
		options, _ := newTestOptions(t, "")
		change(&options)
		if _, err := Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected one with %q", err, expected)
		}
	}
}

func TestSampleHasBusiestKeysAndItsShare(t *testing.T) {
	options, _ := newTestOptions(t, `, "key_count": 100000`)
	sample := newKeySample(options.Workload, 150, false)
	sampledCount := 0
	for index := range workload.KeyIndex(100000) {
		if sample.hasKey(history.Key{Index: index}) {
			sampledCount++
		}
	}
	if sampledCount < 9900 || sampledCount > 10200 {
		t.Errorf("%d keys are sampled, expected about 10,000", sampledCount)
	}
	for _, index := range options.Workload.ListBusiestKeys(busiestRankCount) {
		if !sample.hasKey(history.Key{Index: index}) {
			t.Errorf("busy key %d is not sampled", index)
		}
	}
}
