package promises

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/topologies"
)

var (
	seed         = flag.Uint64("seed", 1, "seed of the fault schedule and of the clients")
	duration     = flag.Duration("duration", 0, "minimum duration of the fault schedule, which always runs every kind of round once")
	roundList    = flag.String("rounds", "", "kinds of rounds, separated by commas, in place of the scenarios")
	schemeList   = flag.String("schemes", "auto,leader,fast-quorum,fixed-quorum,leaderless,witness,advance-close", "schemes of the rounds, separated by commas")
	isLongMode   = flag.Bool("long", false, "use ring7's delays and a higher load, and enforce the time limits")
	nodesPerSite = flag.Int("nodes-per-site", 2, "nodes at each of the seven sites, from 1 to 4")
	outputPath   = flag.String("output", "", "new directory that keeps each scenario's data, logs and history.txt")
	linkRate     = flag.Int("link-rate", 0, "bytes per second of a limited link, in place of the drawn rate")
	isSecure     = flag.Bool("secure", false, "use TLS and a login with -rounds")

	maxClockError = flag.Duration("max-clock-error", 0, "turn on local reads with this bound")
)

const (
	recoveryTimeout = 60 * time.Second
	refundTimeout   = 15 * time.Second
	// maxNodeCount is the most nodes that run at one time.
	maxNodeCount = 7 * 6
	// maxPrintedViolations is the number of counterexamples printed for each promise.
	maxPrintedViolations = 5
)

// scenario is one cluster's schedule.
type scenario struct {
	name       string
	roundKinds []string
	// isOrdered runs roundKinds once, in order. Otherwise they are shuffled, and repeated for -duration.
	isOrdered, isSecure bool
	nodesPerSite        int
}

func listScenarios() []scenario {
	faults := scenario{"faults", strings.Fields("kill kill-all pause wipe partition cut no-majority flap"), false, false, *nodesPerSite}
	switch {
	case *roundList != "":
		return []scenario{{"rounds", strings.Split(*roundList, ","), false, *isSecure, *nodesPerSite}}
	case !*isLongMode:
		return []scenario{faults, {"changes", strings.Fields("replace-node stop"), true, true, 1},
			{"booking", strings.Fields("kill-rollback-one power-off-rollback-two power-off-four-trusted kill-clocks-behind power-off-five"), true, false, 1}}
	}
	return []scenario{
		faults,
		{"slots", strings.Fields("grow shrink"), true, true, *nodesPerSite},
		{"replicas", strings.Fields("replace-node replace-site remove-node stop stall overload starved-overload long-pause skewed-restart dormant-partition dormant-kill"), false, true, *nodesPerSite},
		{"maintenance", strings.Fields("planned-grow rolling-restart planned-replace-node planned-replace-site planned-shrink"), true, false, 1},
		{"booking-disks", append(listBookingKinds("rollback-one rollback-two rollback-unseen four"), "power-off-four-trusted", "power-off-five", "power-off-five-trusted"), false, false, *nodesPerSite},
		{"booking-clocks", listBookingKinds("clocks-behind clocks-ahead clocks-survivor clocks-split"), false, false, *nodesPerSite},
	}
}

// run is one execution of a scenario. Only the goroutine of the test uses nodes, sites, schemes and random.
type run struct {
	scenario
	*recorder
	t          *testing.T
	cluster    *clustertest.Cluster
	executable string
	login      login
	workload   *workload
	machine    *machineMonitor
	proxy      *peerProxy
	random     *rand.Rand

	// nodes includes the removed ones.
	nodes          []*node
	sites, schemes []string
	// loadContext ends the goroutines of loadGroup.
	loadContext    context.Context
	loadGroup      sync.WaitGroup
	hasChangeEnded atomic.Bool
	learnerCount   int
	// startNodeSessions starts the clients of one node, in loadGroup.
	startNodeSessions func(context.Context, *node)
	// hasRightClocks omits the clock faults of rounds, which would exceed max_clock_error.
	hasRightClocks bool

	faultDuration, progressTimeout, meanDelay time.Duration
	maxJitterMilliseconds                     int
	pipelineDepths                            []int
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	for _, s := range listScenarios() {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			if slices.ContainsFunc(s.roundKinds, isBookingKind) {
				runBookingScenario(t, s)
			} else {
				runScenario(t, s)
			}
		})
	}
}

func startRun(t *testing.T, s scenario, clockError time.Duration) *run {
	r := &run{scenario: s, t: t, executable: clustertest.BuildExecutable(t), random: rand.New(rand.NewPCG(*seed, 0)),
		workload: &workload{tokenWrites: make(chan operation, 64), batches: make(chan []*operation, maxImportCount)}, machine: startMachineMonitor(t.Context()),
		faultDuration: time.Second, progressTimeout: recoveryTimeout, maxJitterMilliseconds: 15, pipelineDepths: []int{1, 8}, meanDelay: 60 * time.Millisecond}
	options := localcluster.Options{Executable: r.executable, NodesPerSite: s.nodesPerSite, IsSecure: s.isSecure, MaxClockError: &clockError,
		BasePort: clustertest.ReservePorts(t, localcluster.GetPortCount(maxNodeCount)),
		Topology: clustertest.NewTopology(7, 20*time.Millisecond), StatusInterval: 10 * time.Millisecond}
	if *outputPath != "" {
		options.DataDirectory = filepath.Join(*outputPath, s.name)
	}
	if *isLongMode {
		ring, err := topology.Parse(topologies.Ring7)
		if err != nil {
			t.Fatal(err)
		}
		options.Topology, options.StatusInterval = ring, 0
		r.faultDuration, r.progressTimeout, r.maxJitterMilliseconds = 2*time.Second, 10*time.Second, 100
		r.pipelineDepths, r.meanDelay = []int{1, 1, 8, 32}, 10*time.Millisecond
	}
	r.cluster = clustertest.Start(t, options)
	r.recorder = &recorder{start: time.Now()}
	r.loadLogin()
	r.loadNodes()
	if slices.ContainsFunc(s.roundKinds, isBandwidthKind) {
		r.startPeerProxy()
	}
	return r
}

func runScenario(t *testing.T, s scenario) {
	r := startRun(t, s, *maxClockError)
	r.startNodeSessions = r.startKeySessions
	r.writeInitialKeys()
	ctx, cancel := context.WithCancel(t.Context())
	defer r.loadGroup.Wait()
	defer cancel()
	r.loadContext = ctx
	r.startSessions(r.nodes)
	r.loadGroup.Go(r.runTransfers)
	r.runSchedule()
	cancel()
	r.loadGroup.Wait()
	r.logEvent("the load has ended; %s", r.machine.takeReport())
	r.checkFinalState()
	r.reportViolations()
	r.reportCoverage()
}

func (r *run) reportViolations() { r.reportCheckResult(checkHistory(&r.history, *isLongMode)) }

// reportCheckResult fails the test for each promise in v, and saves the history if -output is set.
func (r *run) reportCheckResult(v violations) {
	t := r.t
	for promise, counterexamples := range v {
		t.Errorf("%d violations of %q:\n%s", len(counterexamples), promise, strings.Join(counterexamples[:min(len(counterexamples), maxPrintedViolations)], "\n"))
	}
	if *outputPath != "" {
		var text []byte
		for _, o := range r.history.operations {
			text = fmt.Appendln(text, o)
		}
		if err := os.WriteFile(filepath.Join(r.cluster.GetDataDirectory(), "history.txt"), text, 0o600); err != nil {
			t.Error(err)
		}
	}
}

func (r *run) logEvent(format string, arguments ...any) {
	r.t.Helper()
	r.t.Logf("%s %8.3f %s", r.name, r.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}

// waitUntil polls isMet, and fails the test unless it returns true within timeout.
// After a failure it polls once, so that the history is still checked without a series of timeouts.
func (r *run) waitUntil(description string, timeout time.Duration, isMet func() bool) {
	start := r.getTime()
	for !isMet() && r.getTime()-start <= timeout && !r.t.Failed() {
		time.Sleep(50 * time.Millisecond)
	}
	if r.getTime()-start > timeout {
		r.t.Errorf("%s: the timeout of %v from %v expired", description, timeout, start)
	}
}

// sendUntilSuccess sends copies of the idempotent operations until all of them succeed, and returns those.
func (r *run) sendUntilSuccess(c *client, operations ...*operation) (batch []*operation) {
	r.waitUntil(fmt.Sprintf("%.60s at node %d", fmt.Sprint(operations[0].commands), c.node), recoveryTimeout, func() bool {
		batch = nil
		for _, o := range operations {
			batch = append(batch, new(*o))
		}
		return c.sendBatch(batch...)
	})
	return batch
}

// writeInitialKeys writes the stocks and the static keys, and waits until every node's SCAN has them.
func (r *run) writeInitialKeys() {
	var writes []*operation
	for show := range showCount {
		writes = append(writes, newCommand("SETNX", getShowKeys(show)[0], fmt.Sprint(initialStock)))
	}
	for index := range staticKeyCount {
		writes = append(writes, newCommand("SETNX", getStaticKey(index), staticValue))
	}
	for _, node := range r.nodes {
		c := r.newClient(node)
		if node.index == 0 {
			r.sendUntilSuccess(c, writes...)
			r.history.initialized = r.getTime()
		}
		r.waitUntil("the initial keys", recoveryTimeout, func() bool { return len(c.scanKeys("", 150)) == len(writes) })
		c.closeConnection()
	}
}

// hasAllStock reports whether the sweep has restored every stock. It names no seat, which would cause the refund.
func (c *client) hasAllStock() bool {
	for show := range showCount {
		read := newCommand("STALEGET", getShowKeys(show)[0])
		if !c.sendBatch(read) || read.getValue(0) != fmt.Sprint(initialStock) {
			return false
		}
	}
	return true
}

func (r *run) waitForRefunds(c *client) {
	r.waitUntil("the refunds at "+c.address, refundTimeout, c.hasAllStock)
}

// checkFinalState resolves every unknown token, and reads every key at every node.
func (r *run) checkFinalState() {
	sites := r.sites
	r.waitUntilReady(sites)
	r.checkProgress(sites)
	reads := map[string]*operation{}
	var resolves []*operation
	for _, o := range r.history.selectOperations(kindAppend, kindRegisterWrite) {
		reads[o.keys[0]] = newRead(readKinds[o.kind], o.keys)
		if o.hasToken && o.getOutcome() == outcomeUnknown {
			resolves = append(resolves, newResolve(o, r.getTime()))
		}
	}
	nodes := r.getNodes(sites...)
	for _, node := range nodes[:min(2, len(resolves))] {
		c := r.newClient(node)
		r.sendUntilSuccess(c, resolves...)
		c.closeConnection()
	}
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() { r.checkFinalKeys(node, slices.Collect(maps.Values(reads))) })
	}
	group.Wait()
	if _, err := r.runAdminCommand(nodes[0].AdminAddress, "verify"); err != nil {
		r.t.Error(err)
	}
}

// checkFinalKeys sends reads to node, and compares the keys that they find with its SCAN and DBSIZE.
func (r *run) checkFinalKeys(node *node, reads []*operation) {
	c := r.newClient(node)
	defer c.closeConnection()
	r.waitForRefunds(c)
	expected := map[string]int{}
	for index := range staticKeyCount {
		expected[getStaticKey(index)] = 1
	}
	for show := range showCount {
		expected[getShowKeys(show)[0]] = 1
		reads = append(reads, newOperation(kindShowRead, "MGET", getShowKeys(show)...))
	}
	for _, read := range r.sendUntilSuccess(c, reads...) {
		for index, key := range read.keys {
			if read.isSuccess() && read.getValue(index) != "" {
				expected[key] = 1
			}
		}
	}
	r.waitUntil(fmt.Sprintf("a SCAN and DBSIZE of %d keys at %s", len(expected), node.Name), r.progressTimeout, func() bool {
		size := newOperation(kindSize, "DBSIZE")
		return maps.Equal(c.scanKeys("", 150), expected) && c.sendBatch(size) && size.reply == int64(len(expected))
	})
}

// reportCoverage logs the outcomes, and fails the test if a checker had no input.
func (r *run) reportCoverage() {
	counts := map[string]int{}
	for _, o := range r.history.operations {
		counts[fmt.Sprint(o.kind, ": ", o.getOutcome())]++
		switch {
		case o.getErrorCode() == "OVERLOADED":
			counts[fmt.Sprint(o.kind, ": OVERLOADED")]++
		case o.isDrained:
			counts["drained"]++
		case o.node == adminNode:
			counts["import"]++
		}
		if o.condition != nil && o.kind == kindAppend {
			counts[fmt.Sprint("conditional append: ", o.getOutcome())]++
		}
	}
	for _, s := range r.history.snapshots {
		counts[s.source]++
	}
	counts["key of a moving slot"] = int(r.workload.movingKeyCount.Load())
	counts["standby of a starved node"] = r.learnerCount
	counts["SCAN"] = len(r.history.scans)
	expected := []string{"append: success", "conditional append: success", "resolve: success", "register write: success", "hold: success",
		"show read: success", "stale read: success", "DBSIZE: success", "SCAN", "backup"}
	for kind, names := range map[string][]string{
		"no-majority":      {"append: refused", "append: unknown", "export", "import"},
		"partition":        {"stale read: refused"},
		"overload":         {"append: OVERLOADED"},
		"limit-all":        {"append: OVERLOADED"},
		"starved-overload": {"append: OVERLOADED", "malformed write: OVERLOADED", "standby of a starved node"},
		"grow":             {"key of a moving slot"},
		"planned-grow":     {"key of a moving slot"},
		"stop":             {"drained"},
	} {
		if slices.Contains(r.roundKinds, kind) {
			expected = append(expected, names...)
		}
	}
	r.reportCounts(counts, expected)
}

// reportCounts logs counts, and fails the test for each of expected that has none.
func (r *run) reportCounts(counts map[string]int, expected []string) {
	r.t.Logf("%s: %d operations", r.name, len(r.history.operations))
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		r.t.Logf("%8d %s", counts[name], name)
	}
	for _, name := range expected {
		if counts[name] == 0 {
			r.t.Errorf("the history has no %q", name)
		}
	}
}
