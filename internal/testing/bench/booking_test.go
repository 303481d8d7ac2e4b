package bench

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const bookingFields = `, "duration_s": 3, "key_count": 384, "hot": {"key_count": 2, "write_share": 0.7, "read_share": 0.8, "zipf_theta": 0.8},
	"booking": {"write_mix": {"hold": 46, "confirm": 15, "release": 3, "extend": 8, "take_stock": 8},
		"read_mix": {"seat": 6, "unsold": 1, "available": 1, "customer": 1, "stock": 1}, "seat_maps_per_second": 20, "seat_map_size": 50,
		"sale_s": 1.5, "hold_s": 0.2, "seats_per_hold": 5, "customers_per_hold": 0.4, "customer_limit": 6, "sellout_share": 0.5,
		"sellout_quota_share": 0.03, "contended_share": 0.1, "retry_share": 0.2, "late_confirmation_share": 0.2,
		"early_expiry_s": 0, "late_expiry_s": 0.05, "refund_timeout_s": 0.05, "max_staleness_s": 0.1}`

// One defect breaks several rules, and the order of its violations depends on the scheduler.
func init() { maxListedFindings = 10_000 }

func newBookingOptions(t *testing.T, overrides string) (Options, *fakeBookingStore) {
	t.Helper()
	options, cluster := newTestOptions(t, bookingFields+overrides)
	options.ShouldPreload, options.ReplyTimeout, options.RecoveryTimeout = true, 500*time.Millisecond, 3*time.Second
	return options, newFakeBookingStore(cluster)
}

func TestBookingPassesOnCorrectCluster(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, store := newBookingOptions(t, "")
	report := runWithVerdict(t, options, history.VerdictPassed)
	for name, latency := range report.Overall.Latency {
		// Only a race refuses an update that is due within half of the hold's duration.
		if latency.Count == 0 && !strings.HasSuffix(name, "_carts") && !slices.Contains([]string{"refused_extensions", "refused_confirmations", "refused_releases"}, name) {
			t.Errorf("the run had no %s", name)
		}
	}
	for _, name := range []string{"sold_out", "seat_taken", "customer_limit", "quota_held", "out_of_stock"} {
		if report.Overall.Refusals[name] == 0 || !strings.Contains(report.FormatText(false), strings.ReplaceAll(name, "_", " ")) {
			t.Errorf("the report has no refusal %s", name)
		}
	}
	if coverage := report.Checks.Booking; coverage.SaleCount != 5 || coverage.AuditCount != 5*len(report.Sites) || coverage.SeatMapCount == 0 || coverage.OrderCallCount == 0 {
		t.Errorf("got %+v, expected 5 sales that every site audited, with seat maps and orders", coverage)
	}
	if math.Abs(report.Overall.WritesPerSecond/options.Workload.WritesPerSecond-1) > 0.1 || store.misroutedCount > 0 {
		t.Errorf("got %v writes/s and %d misrouted reads, expected %v and 0", report.Overall.WritesPerSecond, store.misroutedCount, options.Workload.WritesPerSecond)
	}
	options.ShouldPreload, options.ReusedPrefix = false, report.KeyPrefix
	runWithVerdict(t, options, history.VerdictPassed)
	options.ReusedPrefix = ""
	runWithVerdict(t, options, history.VerdictPassed)
}

func TestHoldFollowsTheDocumentedRecipe(t *testing.T) {
	sale := &liveSale{Sale: workload.Sale{CustomerLimit: 6, HoldDuration: 10 * time.Minute}, keyPrefix: "{s7}:"}
	call := &bookingCall{sale: sale, SaleRecord: history.SaleRecord{Kind: workload.KindHold, Hold: 1, Seat: 12, Amount: 2, Customer: 9}}
	_, encoded := newBookingEncoder(nil).encodeCall(call, &request{})
	arguments, err := resp.NewRequestReader(bytes.NewReader(encoded)).ReadRequest()
	testutil.RequireNoError(t, err)
	recipe := strings.NewReplacer(string(appendToken(nil, 0, 1, 9)), "ID", ":9", ":ann").Replace(string(bytes.Join(arguments, []byte(" "))))
	page, err := os.ReadFile("../../../docs/booking.md")
	testutil.RequireNoError(t, err)
	if !strings.Contains(strings.Join(strings.Fields(string(page)), " "), "``` "+recipe+" ```") {
		t.Errorf("docs/booking.md lacks the recipe\n%s", recipe)
	}
}

func TestBookingKeyCountStaysLevel(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, isDistributed := range []bool{false, true} {
		options, store := newBookingOptions(t, `, "duration_s": 45, "writes_per_second": 200, "reads_per_second": 0`)
		options.HistoryLimit, options.RecoveryTimeout = 1, time.Second
		var keyCounts []int
		store.defect = func(*fakeBookingStore, []string) string {
			keyCounts = append(keyCounts, len(store.values))
			return ""
		}
		maxFinalCount := options.Workload.KeyCount + len(options.Cluster.Sites)*workload.OrderBlockSize
		if isDistributed {
			mergeWithVerdict(t, recordSites(t, options), 0, history.VerdictPassed)
			maxFinalCount += 2 * 6 * 3 // the counters of each show's last six sales
		} else {
			runWithVerdict(t, options, history.VerdictPassed)
		}
		firstPeak, lastPeak := slices.Max(keyCounts[:len(keyCounts)/3]), slices.Max(keyCounts[len(keyCounts)*2/3:])
		if lastPeak > firstPeak*5/4 || len(store.values) < options.Workload.KeyCount || len(store.values) > maxFinalCount {
			t.Errorf("distributed %t: the key count peaked at %d and later at %d, and ended at %d; expected a level count and at most %d",
				isDistributed, firstPeak, lastPeak, len(store.values), maxFinalCount)
		}
	}
}

// injectUnknownOutcomes refuses some requests, and answers others with -UNKNOWN although they run, at once or later.
func injectUnknownOutcomes(store *fakeBookingStore) {
	store.intercept = func(arguments []string) string {
		switch draw := rand.N(25); {
		case draw > 3 || arguments[0] == "MSET":
			return store.runCommand(arguments)
		case draw == 0:
			return "-OVERLOADED\r\n"
		case draw == 1:
			store.runCommand(arguments)
		case draw == 2:
			store.runLater(rand.N(100*time.Millisecond), arguments)
		}
		return "-UNKNOWN\r\n"
	}
}

func (s *fakeBookingStore) runLater(delay time.Duration, arguments []string) {
	time.AfterFunc(delay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.runCorrectCommand(arguments)
	})
}

func newBookingFaultOptions(t *testing.T) Options {
	t.Helper()
	options, store := newBookingOptions(t, `, "duration_s": 6, "faults": [{"at_s": 1, "kind": "kill_site", "targets": ["a"], "for_s": 1},
		{"at_s": 2.5, "kind": "pause_site", "targets": ["b"], "for_s": 0.7}, {"at_s": 4, "kind": "kill_site", "targets": ["a", "b", "c"], "for_s": 0.5}]`)
	options.RecoveryTimeout = DefaultRecoveryTimeout
	injectUnknownOutcomes(store)
	return options
}

func TestBookingPassesUnderFaults(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	if counts := runWithVerdict(t, newBookingFaultOptions(t), history.VerdictPassed).Overall.Errors; counts.Unknown == 0 || counts.Overloaded == 0 || counts.Disconnected == 0 || counts.TimedOut == 0 {
		t.Errorf("got %+v, expected every kind of failure", counts)
	}
	for _, historyLimit := range []int{1, DefaultHistoryLimit} {
		options := newBookingFaultOptions(t)
		options.HistoryLimit = historyLimit
		coverage := mergeWithVerdict(t, recordSites(t, options), time.Millisecond, history.VerdictPassed).Checks.Booking
		if isPartitioned := options.HistoryLimit == 1; coverage.SaleCount+coverage.PartitionedSaleCount != 9 || isPartitioned != (coverage.SaleCount == 0) {
			t.Errorf("history limit %d: got %+v, expected 9 sales, partitioned: %t", options.HistoryLimit, coverage, isPartitioned)
		}
	}
}

// bookingDefect changes the commands that contain each of words, the first as their name.
type bookingDefect struct {
	words     string
	apply     func(store *fakeBookingStore, arguments []string) (reply string)
	violation string // regular expression
}

func replaceReply(reply string) func(*fakeBookingStore, []string) string {
	return func(*fakeBookingStore, []string) string { return reply }
}

func replaceArgument(index int, value string) func(*fakeBookingStore, []string) string {
	return func(_ *fakeBookingStore, arguments []string) string {
		arguments[index] = value
		return ""
	}
}

func forgetTokens(store *fakeBookingStore, arguments []string) string {
	for _, argument := range arguments {
		delete(store.tokens, argument)
	}
	return ""
}

func runAndRefuse(store *fakeBookingStore, arguments []string) string {
	store.runCorrectCommand(arguments)
	return "-NOQUORUM\r\n"
}

// repeatFirstReply keeps the first reply to a command among the tokens.
func repeatFirstReply(store *fakeBookingStore, arguments []string) string {
	return store.runOnce(strings.Join(arguments, " "), func() string { return store.runCorrectCommand(arguments) })
}

var bookingDefects = map[string]bookingDefect{
	"taken seat is granted":    {"CHECK ABSENT", replaceReply(resp.OK), "seat granted twice"},
	"free seat is refused":     {"CHECK :seat:1 ABSENT", replaceReply(resp.Null), "the seats were free"},
	"false customer limit":     {"CHECK LE", replaceArgument(3, "0"), "false refusal.*customer_limit"},
	"no customer limit":        {"CHECK LE", replaceReply(resp.OK), "exceeds the quota or the customer limit"},
	"no quota":                 {"CHECK available", replaceReply(resp.OK), "exceeds the quota|counter available is -"},
	"sale is lost":             {"CHECK EXISTS", replaceReply(resp.Null), "the sale is not open"},
	"early expiry":             {"SET held: PX", replaceArgument(4, "80"), "before its deadline|early expiry"},
	"late expiry":              {"SET held: PX", replaceArgument(4, "600"), "after the end of|the seats were free"},
	"extension is lost":        {"PEXPIRE", replaceReply(":1\r\n"), "before its deadline|early expiry|seat granted twice"},
	"quota is not refunded":    {"INCRBY available refund", replaceReply(":0\r\n"), "counter available|do not balance|late refund"},
	"quota is refunded twice":  {"INCRBY available refund", replaceArgument(2, "2"), "counter available|do not balance"},
	"customer is not refunded": {"INCRBY customer refund", replaceReply(":0\r\n"), "counter customer|late refund"},
	"hold runs twice":          {"EXEC TOKEN :seat:", forgetTokens, "a retry expected the first reply"},
	"stock take runs twice":    {"EXEC TOKEN INCREX", forgetTokens, "a retry expected the first reply"},
	"RESOLVE forgets":          {"RESOLVE", forgetTokens, "RESOLVE aborted an acknowledged write"},
	"refused hold runs":        {"EXEC TOKEN :seat:1", runAndRefuse, "never granted this seat"},
	"refused order runs":       {"EXEC TOKEN :order:", runAndRefuse, "its write was refused|existing keys"},
	"refused take runs":        {"EXEC TOKEN INCREX -1", runAndRefuse, "units are not conserved|do not balance"},
	"order is lost":            {"SET :order:", replaceReply(resp.OK), "lost order|existing keys"},
	"order is corrupt":         {"SET :order:", replaceArgument(2, strings.Repeat("x", 40)), "the value is corrupt"},
	"seat is corrupt":          {"SET sold:", replaceArgument(2, "sold:"+strings.Repeat("1", tokenSize)+":1"), "no hold of the sale wrote"},
	"stale seat":               {"GET :seat:", repeatFirstReply, "stale read"},
	"stale unsold":             {"GET unsold", repeatFirstReply, "counter unsold|false sold out"},
	"stale available":          {"GET available", repeatFirstReply, "counter available"},
	"stale customer":           {"GET customer", repeatFirstReply, "counter customer"},
	"stale stock":              {"GET stock", repeatFirstReply, "stock: stale value"},
	"false out of stock":       {"INCREX", replaceReply("*2\r\n:9\r\n:0\r\n"), "stock: false sold out"},
	"held seats are sold out": {"CHECK unsold GE", func(_ *fakeBookingStore, arguments []string) string {
		arguments[1] = strings.Replace(arguments[1], keyUnsold, keyAvailable, 1)
		return ""
	}, "false sold out"},
	"late refund": {"INCRBY refund", func(store *fakeBookingStore, arguments []string) string {
		store.runLater(time.Second, arguments)
		return resp.OK
	}, "late refund|counter"},
	"empty seat map": {"STALEGET", func(_ *fakeBookingStore, arguments []string) string {
		return fmt.Sprintf("*%d\r\n%s", len(arguments)-1, strings.Repeat(resp.Null, len(arguments)-1))
	}, "stale read.*STALEGET"},
}

func TestBookingFindsEachDefect(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, defect := range bookingDefects {
		// A history limit selects one generator a site, which then partitions or samples every sale.
		historyLimits := map[string]int{"one generator": 0, "partitioned": 1}
		if name == "taken seat is granted" || name == "empty seat map" {
			historyLimits["sampled"] = DefaultHistoryLimit
		}
		for mode, historyLimit := range historyLimits {
			t.Run(name+"/"+mode, func(t *testing.T) {
				t.Parallel()
				options, store := newBookingOptions(t, `, "duration_s": 1.5`)
				if strings.Contains(defect.violation, "a retry") {
					options.Workload.Booking.RetryShare = 1 // Otherwise a short run may resend no stock take.
				}
				words := strings.Fields(defect.words)
				store.defect = func(store *fakeBookingStore, arguments []string) string {
					if arguments[0] != words[0] || slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(strings.Join(arguments, " "), word) }) {
						return ""
					}
					return defect.apply(store, arguments)
				}
				var report *Report
				if historyLimit == 0 {
					report = runWithVerdict(t, options, history.VerdictFailed)
				} else {
					options.HistoryLimit = historyLimit
					report = mergeWithVerdict(t, recordSites(t, options), time.Millisecond, history.VerdictFailed)
				}
				if !slices.ContainsFunc(report.Checks.Violations, regexp.MustCompile(defect.violation).MatchString) {
					t.Errorf("no violation matches %q:\n%s", defect.violation, strings.Join(report.Checks.Violations, "\n"))
				}
			})
		}
	}
}

// With no reads of orders, and more keys than the load replaces, only the final audit can notice the loss.
func TestBookingFindsOrdersThatAreLostAfterTheLoad(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, store := newBookingOptions(t, `, "duration_s": 0.5, "key_count": 100000`)
	options.ShouldPreload, options.Workload.Hot.ReadShare = false, 1
	store.defect = func(_ *fakeBookingStore, arguments []string) string {
		if arguments[0] == "SET" && strings.Contains(arguments[1], ":order:") {
			return resp.OK
		}
		return ""
	}
	if violations := runWithVerdict(t, options, history.VerdictFailed).Checks.Violations; !strings.Contains(strings.Join(violations, "\n"), "lost order") {
		t.Errorf("the violations are %q, expected a lost order", violations)
	}
}
