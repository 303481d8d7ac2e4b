//go:build linux

package nodesim

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func (p procedure) requirePausedWrites() {
	p.t.Helper()
	for _, m := range p.ListMachines() {
		for _, command := range [][]any{
			{"SET", storedKeys[0], "free"}, {"ONCE", "token", "DEL", storedKeys[1]}, {"HSET", "hash", "field", 1}, {"MSET", storedKeys[0], 1, storedKeys[1], 1},
			{"RENAME", storedKeys[0], storedKeys[1]}, {"EVAL", "return redis.call('DEL', KEYS[1])", 1, storedKeys[0]},
		} {
			if reply := p.runCommand(m, command...); !strings.HasPrefix(reply, "PAUSED") {
				p.t.Fatalf("%v at %s replies %q; expected PAUSED", command, m.Name, reply)
			}
		}
		p.requireFirstReply(m, "[sold sold]", "MGET", storedKeys[0], storedKeys[1])
	}
}

// This follows "Pause the writes" in docs/administration.md.
func TestPauseRefusesOnlyTheWritesOfClients(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		m := p.Sites[0][0]
		p.requireFirstReply(m, "OK", "SET", "{s}hold", "ada", "PX", 4000)
		p.requireFirstReply(m, "OK", "ONCE", "refund", "ONEXPIRE", "{s}hold", "{s}stock", 2)
		testutil.RequireNoError(t, m.GetAdminClient().SetWritesPaused(t.Context(), true))
		p.requirePausedWrites()
		p.waitForReply(m, "2", "GET", "{s}stock")
		p.requireFirstReply(m, "OK", "WATCH", "{s}stock")
		p.requireFirstReply(m, "0", "PUBLISH", "news", "paused")
		p.requireFirstReply(m, "[committed OK]", "RESOLVE", "{s}hold", "refund", 60)
		p.requireFirstReply(m, "2", "EVAL_RO", "return redis.call('GET', KEYS[1])", 1, "{s}stock")
		path := filepath.Join(t.TempDir(), "keys.jsonl")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(`{"key":"imported","value":"yes"}`+"\n"), 0o600))
		source, err := backup.OpenFileSource(path)
		testutil.RequireNoError(t, err)
		_, err = backup.Import(t.Context(), backup.ImportOptions{Options: getBackupOptions(m), Rejections: io.Discard}, source)
		testutil.RequireNoError(t, errors.Join(err, source.Close()))
		p.requireFirstReply(m, "yes", "GET", "imported")

		for _, stopped := range p.ListMachines() {
			stopped.PowerOff()
		}
		startMachines(p.ListMachines()...)
		time.Sleep(settlingDuration)
		p.requirePausedWrites()
		for range 2 {
			testutil.RequireNoError(t, m.GetAdminClient().SetWritesPaused(t.Context(), false))
		}
		for _, resumed := range p.ListMachines() {
			p.requireFirstReply(resumed, "OK", "MSET", storedKeys[0], 1, storedKeys[1], 1)
		}
	})
}

// A refused transaction has no effect, and none that was in flight takes effect after the pause.
func TestPauseSettlesTheTransactionsInFlight(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		var writers sync.WaitGroup
		lastValues := make([]string, len(p.Sites))
		for site, machines := range p.Sites {
			writers.Go(func() {
				for value := 0; p.runCommand(machines[0], "MSET", "{a}"+strconv.Itoa(site), value, "{b}"+strconv.Itoa(site), value) == "OK"; value++ {
					lastValues[site] = strconv.Itoa(value)
				}
			})
		}
		time.Sleep(time.Second)
		testutil.RequireNoError(t, p.Sites[0][0].GetAdminClient().SetWritesPaused(t.Context(), true))
		readValues := func() string {
			return p.runCommand(p.Sites[0][0], "MGET", "{a}0", "{b}0", "{a}1", "{b}1", "{a}2", "{b}2")
		}
		atPause := readValues()
		writers.Wait()
		expected := "[" + strings.Join([]string{lastValues[0], lastValues[0], lastValues[1], lastValues[1], lastValues[2], lastValues[2]}, " ") + "]"
		if later := readValues(); atPause != expected || later != expected {
			t.Errorf("the values are %s at the pause, and %s later; expected %s", atPause, later, expected)
		}
	})
}

func TestPauseAppliesToAPartitionThatIsAddedLater(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.ChangeLinks(func(from, to int) bool { return from != to }, func(link *simnet.Condition) { link.Delay /= 8 })
		p.waitForSuccess(func(ctx context.Context) error { return p.Sites[0][0].GetAdminClient().SetWritesPaused(ctx, true) })
		for site := range p.Sites {
			p.AddMachine(site).Start()
		}
		testutil.RequireNoError(t, p.Reconfigure(t.Context()))
		p.requirePausedWrites()
	})
}
