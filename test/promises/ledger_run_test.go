package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
)

const (
	// ledgerBatchSize is the depth of the pipelines that read a whole cluster.
	ledgerBatchSize = 100
	// maxRestoreCount is the number of a run's backups that are restored.
	maxRestoreCount = 8
)

// ledgerRun is one execution of a scenario whose transactions span partitions.
type ledgerRun struct {
	*run
	ledgers *ledgerWorkload
	backups []ledgerBackup
}

type ledgerBackup struct {
	path       string
	start, end time.Duration
}

func listLedgerScenarios() []scenario {
	switch {
	case *roundList != "":
		return []scenario{{"rounds", strings.Split(*roundList, ","), false, *isSecure, *nodesPerSite}}
	case !*isLongMode:
		return []scenario{{"faults", strings.Fields("kill wipe"), true, false, 2}, {"local-reads", strings.Fields("pause flap"), true, false, 2}}
	}
	faults := strings.Fields("kill kill-all pause wipe partition cut no-majority flap stop stall partner-down")
	return []scenario{
		{"faults", faults, false, false, *nodesPerSite},
		{"local-reads", faults, false, false, *nodesPerSite},
		{"slots", strings.Fields("grow shrink"), true, false, *nodesPerSite},
	}
}

func TestLedgerIsStrictlySerializable(t *testing.T) {
	for _, s := range listLedgerScenarios() {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			runLedgerScenario(t, s)
		})
	}
}

func runLedgerScenario(t *testing.T, s scenario) {
	if slices.ContainsFunc(s.roundKinds, isBookingKind) {
		t.Skip("-rounds names a round of the booking scenarios")
	}
	clockError := *maxClockError
	if s.name == "local-reads" {
		clockError = time.Millisecond
	}
	s.name = "ledger-" + s.name
	r := &ledgerRun{run: startRun(t, s, clockError)}
	r.ledgers, r.startNodeSessions, r.hasRightClocks = &ledgerWorkload{workload: r.workload}, r.startLedgerSessions, clockError > 0
	r.checkProgress(r.sites)
	ctx, cancel := context.WithCancel(t.Context())
	defer r.loadGroup.Wait()
	defer cancel()
	r.loadContext = ctx
	r.startSessions(r.nodes)
	r.loadGroup.Go(r.takeBackups)
	r.runSchedule()
	r.waitUntilReady(r.sites)
	r.checkProgress(r.sites)
	time.Sleep(r.faultDuration)
	cancel()
	r.loadGroup.Wait()
	r.logEvent("the load has ended; %s", r.machine.takeReport())
	r.reportLedgerCoverage()

	v := violations{}
	finalReads := r.readFinalLedgers()
	checkReplies(&r.history, v, *isLongMode)
	checkCarts(&r.history, v)
	if !slices.ContainsFunc(finalReads, func(o *operation) bool { return o.reply == nil || !o.isSuccess() }) {
		checkLedgers(v, r.history.operations, finalReads, r.readBackups(v))
	}
	r.reportCheckResult(v)
}

func (r *ledgerRun) startLedgerSessions(ctx context.Context, n *node) {
	for _, depth := range r.pipelineDepths {
		random, cartRandom := rand.New(rand.NewPCG(r.random.Uint64(), 0)), rand.New(rand.NewPCG(r.random.Uint64(), 0))
		r.loadGroup.Go(func() { r.ledgers.runSession(ctx, r.newClient(n), random, depth, r.meanDelay) })
		r.loadGroup.Go(func() { r.ledgers.runCartSession(ctx, r.newClient(n), cartRandom) })
	}
}

// takeBackups runs until the load ends, whatever the faults.
func (r *ledgerRun) takeBackups() {
	random, directory := rand.New(rand.NewPCG(*seed, 1<<32)), r.t.TempDir()
	for index := 0; r.loadContext.Err() == nil && !r.t.Failed(); index++ {
		time.Sleep(time.Duration(random.Int64N(int64(4 * r.faultDuration))))
		path := filepath.Join(directory, fmt.Sprint(index))
		r.workload.idleMutex.RLock()
		if _, start, err := r.runTransfer(random, "backup", "--output", path); err == nil {
			r.backups = append(r.backups, ledgerBackup{path, start, r.getTime()})
		}
		r.workload.idleMutex.RUnlock()
	}
}

func (r *ledgerRun) sendInBatches(c *client, operations []*operation) (results []*operation) {
	for batch := range slices.Chunk(operations, ledgerBatchSize) {
		results = append(results, r.sendUntilSuccess(c, batch...)...)
	}
	return results
}

// readCluster reads every ledger and every cart through c, and closes c.
func (r *ledgerRun) readCluster(c *client) (ledgerReads, cartReads []*operation) {
	defer c.closeConnection()
	for _, l := range r.ledgers.ledgers {
		ledgerReads = append(ledgerReads, l.newRead(r.random, l.accounts))
	}
	for _, hold := range r.history.selectOperations(kindCartHold) {
		cartReads = append(cartReads, newCartRead(hold))
	}
	return r.sendInBatches(c, ledgerReads), r.sendInBatches(c, cartReads)
}

// readFinalLedgers resolves every unknown token, reads the cluster, and compares the replicas.
func (r *ledgerRun) readFinalLedgers() []*operation {
	first := r.getNodes(r.sites...)[0]
	var resolves []*operation
	for _, o := range r.history.selectOperations(kindTransfer) {
		if o.hasToken && o.getOutcome() == outcomeUnknown {
			resolves = append(resolves, newTransferResolve(o, r.getTime()+recoveryTimeout))
		}
	}
	c := r.newClient(first)
	r.sendInBatches(c, resolves)
	reads, _ := r.readCluster(c)
	if _, err := r.runAdminCommand(first.AdminAddress, "verify"); err != nil {
		r.t.Error(err)
	}
	return reads
}

// readBackups restores random backups into new clusters, checks their carts, and returns the reads of their ledgers.
func (r *ledgerRun) readBackups(v violations) (reads []*operation) {
	restoreCount := maxRestoreCount
	if !*isLongMode {
		restoreCount = 2
	}
	for _, backup := range shuffleElements(r.random, r.backups)[:min(restoreCount, len(r.backups))] {
		r.t.Run("restore", func(t *testing.T) {
			target := clustertest.Start(t, localcluster.Options{Executable: r.executable, PartitionCount: 1 + r.random.IntN(3), StatusInterval: 10 * time.Millisecond})
			first := target.GetFile().Nodes[0]
			if _, err := r.runCommand("restore", "--input", backup.path, "--address", first.AdminAddress); err != nil {
				t.Fatal(err)
			}
			ledgerReads, cartReads := r.readCluster(&client{recorder: &recorder{}, node: adminNode, address: first.ClientAddress})
			for _, o := range ledgerReads {
				if o.sent, o.received = backup.start, backup.end; o.reply != nil && o.isSuccess() {
					reads = append(reads, o)
				}
			}
			for _, o := range cartReads {
				checkCartIsWhole(o, v)
			}
		})
	}
	return reads
}

// reportLedgerCoverage logs the outcomes under load, and fails the test if a checker had no input.
func (r *ledgerRun) reportLedgerCoverage() {
	counts := map[string]int{"backup": len(r.backups), "key of a moving slot": int(r.workload.movingKeyCount.Load())}
	for _, o := range r.history.operations {
		counts[fmt.Sprint(o.kind, ": ", o.getOutcome())]++
		if o.ledger != nil && o.isSuccess() {
			counts[fmt.Sprint(o.kind, " by ", o.commands[0][0])]++
		} else if o.getOutcome() == outcomeRefused {
			counts[fmt.Sprint(o.reply)]++
		}
	}
	expected := []string{"backup", "transfer by MULTI", "transfer by FCALL", "transfer by EVAL", "transfer: rejected", "transfer resolve: success",
		"ledger read by MGET", "ledger read by MULTI", "cart confirmation: success", "cart confirmation: rejected"}
	if slices.Contains(r.roundKinds, "grow") {
		expected = append(expected, "key of a moving slot")
	}
	r.reportCounts(counts, expected)
}
