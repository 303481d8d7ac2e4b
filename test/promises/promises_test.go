package promises

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/localcluster"
	"github.com/vurelia/onetrip/internal/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/topology"
	"github.com/vurelia/onetrip/topologies"
)

var (
	seed         = flag.Uint64("seed", 1, "seed of the fault schedule and of the clients")
	duration     = flag.Duration("duration", 0, "minimum duration of the fault schedule, which always runs every kind of round once")
	roundList    = flag.String("rounds", "kill,kill-all,pause,wipe,partition,cut,no-majority,flap", "kinds of rounds, separated by commas")
	isLongMode   = flag.Bool("long", false, "use ring7's delays and a higher load, and enforce the time limits")
	nodesPerSite = flag.Int("nodes-per-site", 2, "nodes at each of the seven sites, from 1 to 4")
	outputPath   = flag.String("output", "", "new directory that keeps the nodes' data and logs, and history.txt")
)

const (
	recoveryTimeout = 60 * time.Second
	refundTimeout   = 15 * time.Second
	// maxPrintedViolations is the number of counterexamples printed for each promise.
	maxPrintedViolations = 5
)

// run is one execution of the check.
type run struct {
	*recorder
	t          *testing.T
	cluster    *clustertest.Cluster
	executable string

	faultDuration, progressTimeout time.Duration
	maxJitterMilliseconds          int
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	r := &run{t: t, executable: clustertest.BuildExecutable(t), faultDuration: time.Second, progressTimeout: recoveryTimeout, maxJitterMilliseconds: 15}
	options := localcluster.Options{Executable: r.executable, NodesPerSite: *nodesPerSite, DataDirectory: *outputPath,
		Topology: clustertest.NewTopology(7, 20*time.Millisecond), StatusInterval: 10 * time.Millisecond}
	pipelineDepths, meanDelay := []int{1, 8}, 60*time.Millisecond
	if *isLongMode {
		ring, err := topology.Parse(topologies.Ring7)
		if err != nil {
			t.Fatal(err)
		}
		options.Topology, options.StatusInterval = ring, 0
		r.faultDuration, r.progressTimeout, r.maxJitterMilliseconds = 2*time.Second, 10*time.Second, 100
		pipelineDepths, meanDelay = []int{1, 1, 8, 32}, 10*time.Millisecond
	}
	r.cluster = clustertest.Start(t, options)
	r.recorder = &recorder{start: time.Now()}
	r.writeInitialKeys()

	ctx, cancel := context.WithCancel(t.Context())
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer cancel()
	shared := &workload{tokenWrites: make(chan operation, 64)}
	for node := range r.cluster.GetFile().Nodes {
		for index, depth := range pipelineDepths {
			s := &session{shared, r.newClient(node), rand.New(rand.NewPCG(*seed, uint64(1+node*len(pipelineDepths)+index))), map[string]string{}}
			sessions.Go(func() { s.runSession(ctx, depth, meanDelay, t.Errorf) })
		}
	}
	r.runSchedule(*duration)
	cancel()
	sessions.Wait()
	r.checkFinalState()

	r.reportCoverage()
	for promise, counterexamples := range checkHistory(&r.history, *isLongMode) {
		t.Errorf("%d violations of %q:\n%s", len(counterexamples), promise, strings.Join(counterexamples[:min(len(counterexamples), maxPrintedViolations)], "\n"))
	}
	if *outputPath != "" {
		var text []byte
		for _, o := range r.history.operations {
			text = fmt.Appendln(text, o)
		}
		if err := os.WriteFile(*outputPath+"/history.txt", text, 0o600); err != nil {
			t.Error(err)
		}
	}
}

func (r *run) newClient(node int) *client {
	return &client{recorder: r.recorder, node: node, address: r.cluster.GetFile().Nodes[node].ClientAddress}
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

func (r *run) runAdminCommand(site string, arguments ...string) error {
	address := r.cluster.GetFile().Nodes[r.getNodes(site)[0]].AdminAddress
	if output, err := exec.CommandContext(r.t.Context(), r.executable, append(arguments, "--address", address)...).CombinedOutput(); err != nil {
		return fmt.Errorf("onetrip %v: %w\n%s", arguments, err, output)
	}
	return nil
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
	for node := range r.cluster.GetFile().Nodes {
		c := r.newClient(node)
		if node == 0 {
			r.sendUntilSuccess(c, writes...)
		}
		r.waitUntil("the initial keys", recoveryTimeout, func() bool { return len(c.scanKeys("*")) == len(writes) })
		c.closeConnection()
	}
}

// checkFinalState resolves every unknown token, and reads every key at every node.
func (r *run) checkFinalState() {
	sites := r.cluster.GetFile().Sites
	r.waitUntilReady(sites)
	r.checkProgress(sites)
	readKinds := map[operationKind]operationKind{kindAppend: kindListRead, kindRegisterWrite: kindRegisterRead}
	reads := map[string]*operation{}
	var resolves []*operation
	for _, o := range r.history.selectOperations(kindAppend, kindRegisterWrite) {
		reads[o.keys[0]] = newRead(readKinds[o.kind], o.keys)
		if o.hasToken && o.getOutcome() == outcomeUnknown {
			resolves = append(resolves, newResolve(o, r.getTime()))
		}
	}
	for node := range r.cluster.GetFile().Nodes {
		c := r.newClient(node)
		if node < 2 && len(resolves) > 0 {
			r.sendUntilSuccess(c, resolves...)
		}
		expected := map[string]int{}
		for show := range showCount {
			// No command names a seat until the sweep has refunded all of them.
			stock := getShowKeys(show)[0]
			r.waitUntil("the refunds of "+stock, refundTimeout, func() bool {
				read := newCommand("STALEGET", stock)
				return c.sendBatch(read) && read.getValue(0) == fmt.Sprint(initialStock)
			})
			expected[stock] = 1
		}
		for index := range staticKeyCount {
			expected[getStaticKey(index)] = 1
		}
		batch := slices.Collect(maps.Values(reads))
		for show := range showCount {
			batch = append(batch, newOperation(kindShowRead, "MGET", getShowKeys(show)...))
		}
		for _, read := range r.sendUntilSuccess(c, batch...) {
			for index, key := range read.keys {
				if read.isSuccess() && read.getValue(index) != "" {
					expected[key] = 1
				}
			}
		}
		r.waitUntil(fmt.Sprintf("a SCAN and DBSIZE of %d keys at node %d", len(expected), node), r.progressTimeout, func() bool {
			size := newCommand("DBSIZE")
			return maps.Equal(c.scanKeys("*"), expected) && c.sendBatch(size) && size.reply == int64(len(expected))
		})
		c.closeConnection()
	}
	if err := r.runAdminCommand(sites[0], "verify"); err != nil {
		r.t.Error(err)
	}
}

// reportCoverage logs the outcomes, and fails the test if a checker had no input.
func (r *run) reportCoverage() {
	counts := map[string]int{}
	for _, o := range r.history.operations {
		counts[fmt.Sprint(o.kind, ": ", o.getOutcome())]++
		if o.condition != nil && o.kind == kindAppend {
			counts[fmt.Sprint("conditional append: ", o.getOutcome())]++
		}
	}
	r.t.Logf("%d operations", len(r.history.operations))
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		r.t.Logf("%8d %s", counts[name], name)
	}
	for _, name := range []string{"append: success", "append: refused", "append: unknown", "conditional append: success", "resolve: success",
		"register write: success", "hold: success", "show read: success", "stale read: success", "stale read: refused"} {
		if counts[name] == 0 {
			r.t.Errorf("the history has no %q", name)
		}
	}
}
