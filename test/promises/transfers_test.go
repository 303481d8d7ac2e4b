package promises

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
)

// restoredKeysPerRead keeps an MGET below the limit on a reply. A restored cluster has no writer, so the reads form a snapshot.
const restoredKeysPerRead = 100

const (
	importKeyCount, maxImportCount = 300, 3
	// resolvedTokenCount is the number of the latest tokens, and of older ones, that are resolved after a restore.
	resolvedTokenCount   = 1000
	maxRestoreFaultDelay = 500 * time.Millisecond
	// transferTimeout bounds the retries of one backup, export or import.
	transferTimeout = 2 * recoveryTimeout
)

// runTransfers runs backups, exports and imports, whatever the faults, until the load ends.
func (r *run) runTransfers() {
	random, directory := rand.New(rand.NewPCG(*seed, 1<<32)), r.t.TempDir()
	for index := 0; r.loadContext.Err() == nil && !r.t.Failed(); index++ {
		time.Sleep(time.Duration(random.Int64N(int64(2 * r.faultDuration))))
		r.workload.idleMutex.RLock()
		path := filepath.Join(directory, fmt.Sprint(index))
		switch {
		case index%3 == 0:
			r.runBackup(random, path)
		case index%3 == 2 && index/3 < maxImportCount:
			r.runImport(random, path)
		default:
			r.runExport(random)
		}
		r.workload.idleMutex.RUnlock()
	}
}

// runTransfer runs a command at random nodes until it succeeds. It returns the output and the start of the last attempt.
func (r *run) runTransfer(random *rand.Rand, arguments ...string) (output []byte, start time.Duration, err error) {
	r.waitUntil("onetrip "+arguments[0], transferTimeout, func() bool {
		nodes := r.cluster.GetFile().Nodes
		address := nodes[random.IntN(len(nodes))].AdminAddress
		start = r.getTime()
		output, err = r.runAdminCommand(address, arguments...)
		r.logEvent("%s at %s took %v, error %v", arguments[0], address, (r.getTime() - start).Round(time.Millisecond), err)
		return err == nil
	})
	return output, start, err
}

func (r *run) addSnapshot(s *snapshot) {
	r.updateHistory(func(h *history) { h.snapshots = append(h.snapshots, s) })
}

func (r *run) runExport(random *rand.Rand) {
	output, start, err := r.runTransfer(random, "export")
	if err != nil {
		return
	}
	result := &snapshot{source: "export", sent: start, received: r.getTime(), values: map[string]string{}}
	for line := range bytes.Lines(output) {
		var entry struct{ Key, Value string }
		if err := json.Unmarshal(line, &entry); err != nil || result.values[entry.Key] != "" {
			r.t.Errorf("the export from %v has the invalid or repeated line %.200q: %v", start, line, err)
		}
		result.values[entry.Key] = entry.Value
	}
	r.addSnapshot(result)
}

// runImport imports new lists of one id each, and then appends to them, so a late or repeated import loses an append.
func (r *run) runImport(random *rand.Rand, path string) {
	var content []byte
	imports := make([]*operation, importKeyCount)
	for index := range imports {
		id := r.workload.createID()
		imports[index] = &operation{kind: kindAppend, node: adminNode, id: id, keys: []string{"imported:" + id}, commands: [][]string{{"import", id}}}
		content = fmt.Appendf(content, "{\"key\":%q,\"value\":%q}\n", imports[index].keys[0], id)
	}
	if err := os.WriteFile(path, content, 0o600); err != nil {
		r.t.Error(err)
	}
	start := r.getTime()
	_, _, err := r.runTransfer(random, "import", "--input", path)
	for _, o := range imports {
		o.sent, o.received, o.reply = start, r.getTime(), int64(idLength)
		if err != nil {
			o.reply = errorReply("UNKNOWN")
		}
	}
	r.addBatch(imports)
	s := &session{workload: r.workload}
	var appends []*operation
	for _, o := range imports {
		appends = append(appends, s.newAppend(o.keys, false))
	}
	r.workload.batches <- appends
}

// runBackup takes a backup, and records what a new cluster holds after its restore.
func (r *run) runBackup(random *rand.Rand, path string) {
	_, start, err := r.runTransfer(random, "backup", "--output", path)
	if err != nil {
		return
	}
	result := &snapshot{source: "backup", sent: start, received: r.getTime(), values: map[string]string{}}
	r.t.Run("restore", func(t *testing.T) {
		target := clustertest.Start(t, localcluster.Options{Executable: r.executable, PartitionCount: 1 + random.IntN(3), StatusInterval: 10 * time.Millisecond})
		first := target.GetFile().Nodes[0]
		r.restoreWithFaults(t, random, target, path)
		c := &client{recorder: &recorder{}, address: first.ClientAddress}
		defer c.closeConnection()
		r.waitForRefunds(c)
		// After a failure waitForRefunds polls once. SCAN would then omit an expired seat whose refund is still due.
		for deadline := r.getTime() + refundTimeout; r.t.Failed() && !c.hasAllStock() && r.getTime() < deadline; {
			time.Sleep(50 * time.Millisecond)
		}
		var keys []string
		r.waitUntil("a SCAN of the restored cluster", recoveryTimeout, func() bool {
			keys = slices.Collect(maps.Keys(c.scanKeys("", 1024)))
			return len(keys) > 0
		})
		isComplete := true
		for chunk := range slices.Chunk(keys, restoredKeysPerRead) {
			read := r.sendUntilSuccess(c, newOperation(kindOther, "MGET", chunk...))[0]
			if isComplete = read.isSuccess(); !isComplete {
				break
			}
			for index, key := range chunk {
				result.values[key] = read.getValue(index)
			}
		}
		if result.resolves = r.drawResolves(random); len(result.resolves) > 0 {
			result.resolves = r.sendUntilSuccess(c, result.resolves...)
		}
		if isComplete {
			r.addSnapshot(result)
		}
	})
}

// restoreWithFaults kills a node of target and the restore itself at random times, and then resumes the restore.
func (r *run) restoreWithFaults(t *testing.T, random *rand.Rand, target *clustertest.Cluster, path string) {
	arguments := []string{"restore", "--input", path, "--address", target.GetFile().Nodes[0].AdminAddress}
	interrupted := exec.CommandContext(t.Context(), r.executable, arguments...)
	if err := interrupted.Start(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Duration(random.Int64N(int64(maxRestoreFaultDelay))))
	site := target.GetFile().Sites[random.IntN(len(target.GetFile().Sites))]
	target.ApplyFault("kill", site)
	time.Sleep(time.Duration(random.Int64N(int64(maxRestoreFaultDelay))))
	target.ApplyFault("start", site)
	_ = interrupted.Process.Kill() // It may have exited.
	if interrupted.Wait() == nil {
		return
	}
	// If the killed restore had finished, the repetition is refused. The content is checked in either case.
	_, err := r.runCommand(arguments...)
	r.logEvent("resumed a restore, error %v", err)
	if err != nil && !strings.Contains(err.Error(), "the cluster is not empty") {
		t.Fatal(err)
	}
}

// drawResolves returns RESOLVEs of the latest tokens, which were in flight around a backup, and of older ones.
func (r *run) drawResolves(random *rand.Rand) (resolves []*operation) {
	var writes []*operation
	r.updateHistory(func(h *history) {
		writes = slices.DeleteFunc(h.selectOperations(kindAppend), func(o *operation) bool { return !o.hasToken })
	})
	for index, write := range slices.Backward(writes) {
		if len(writes)-index <= resolvedTokenCount || random.IntN(len(writes)) < resolvedTokenCount {
			resolve := newResolve(write, r.getTime())
			resolve.keys = write.keys
			resolves = append(resolves, resolve)
		}
	}
	return resolves
}
