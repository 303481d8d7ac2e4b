package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func buildSetCommands(prefix string, count int) (commands [][]any) {
	for index := range count {
		commands = append(commands, []any{"SET", fmt.Sprint(prefix, index), strings.Repeat("v\xff", index%50), "PXAT", int64(4e12) + int64(index)})
	}
	return commands
}

// accountLoad moves units between the two keys of each account in transactions, so their sum is always 0.
type accountLoad struct {
	// acknowledged holds the last credit balance that each account's client saw.
	acknowledged [64]atomic.Int64
	stopLoad     func()
}

func getAccountKeys(account int) (credit, debit string) {
	return fmt.Sprintf("{%d}credit", account), fmt.Sprintf("{%d}debit", account)
}

func startAccountLoad(c *testCluster) *accountLoad {
	ctx, cancel := context.WithCancel(c.t.Context())
	var workers sync.WaitGroup
	load := &accountLoad{stopLoad: func() { cancel(); workers.Wait() }}
	c.t.Cleanup(load.stopLoad)
	for account := range load.acknowledged {
		client := c.connectClient()
		workers.Go(func() {
			for creditKey, debitKey := getAccountKeys(account); ctx.Err() == nil; {
				transaction := client.TxPipeline()
				credit := transaction.Incr(ctx, creditKey)
				transaction.Decr(ctx, debitKey)
				if _, err := transaction.Exec(ctx); err == nil {
					load.acknowledged[account].Store(credit.Val())
				}
			}
		})
	}
	return load
}

// getBalances waits until every account has a transaction, and returns the acknowledged balances.
func (l *accountLoad) getBalances(t *testing.T) (balances []int64) {
	for account := range l.acknowledged {
		waitUntil(t, func() error {
			if l.acknowledged[account].Load() == 0 {
				return fmt.Errorf("account %d has no transaction", account)
			}
			return nil
		})
	}
	for account := range l.acknowledged {
		balances = append(balances, l.acknowledged[account].Load())
	}
	return balances
}

func checkAccounts(t *testing.T, lines []string, minimumBalances []int64) {
	t.Helper()
	values := parseIntegerValues(t, lines)
	for account, minimum := range minimumBalances {
		if creditKey, debitKey := getAccountKeys(account); values[creditKey] < minimum || values[creditKey] != -values[debitKey] {
			t.Errorf("account %d has credit %d and debit %d; %d was acknowledged before", account, values[creditKey], values[debitKey], minimum)
		}
	}
}

func TestBackupUnderLoadSurvivesItsNodeAndRestoresIntoAnotherSize(t *testing.T) {
	source := startCluster(t, 2)
	source.runCommands(append(buildSetCommands("key", 20000), []any{"ONCE", "order-1", "INCRBY", "orders", 7}, []any{"WATCH", "absent"})...)
	expected := source.exportLines("key")
	load := startAccountLoad(source)
	balances := load.getBalances(t)
	checkAccounts(t, source.exportLines("{"), balances)

	// The tenth stream breaks in the middle, and the node that the backup was given dies.
	responseCount := 0
	options := source.interceptResponsesUntilFailover("/data/read", func(response *http.Response) {
		if responseCount++; responseCount == 10 {
			response.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(response.Body, 8000), iotest.ErrReader(io.ErrClosedPipe)), response.Body}
			source.ApplyFault("kill", "site0/0")
		}
	})
	directory := filepath.Join(t.TempDir(), "backup")
	balances = load.getBalances(t)
	manifest, err := CreateBackup(t.Context(), options, directory)
	testutil.RequireNoError(t, err)
	load.stopLoad()
	testutil.RequireNoError(t, source.Stop())

	target := startCluster(t, 3)
	responseCount = 0
	_, err = RestoreBackup(t.Context(), target.interceptResponsesUntilFailover("/data/write", func(response *http.Response) {
		if responseCount++; responseCount == 10 {
			response.StatusCode = http.StatusBadGateway
			target.ApplyFault("kill", "site0/0")
		}
	}), directory)
	testutil.RequireNoError(t, err)
	requireEqualLines(t, target.exportLines("key"), expected)
	checkAccounts(t, target.exportLines("{"), balances)
	target.expectReply(fmt.Sprint(manifest.KeyCount), "DBSIZE")
	target.expectReply("7", "ONCE", "order-1", "INCRBY", "orders", 7)
	target.expectReply("7", "GET", "orders")
	_, err = RestoreBackup(t.Context(), target.getOptions(1), directory)
	testutil.RequireError(t, err, fmt.Sprintf("it has %d keys", 20000+2*len(balances)+1))
}

func TestHoldsThatExpiredAfterTheBackupAreRefundedOnce(t *testing.T) {
	// The holds fill several chunks of one slot. Each has expired when the restore begins.
	const holdCount = 9000
	source := startCluster(t, 1)
	commands := [][]any{{"SET", "{e}stock", 100}, {"SET", "{e}closed", 100, "EX", 3600}, {"SET", "{e}chained", 100, "EX", 3600}, {"ONEXPIRE", "{e}chained", "{e}stock", 5}}
	for index := range holdCount {
		hold := fmt.Sprint("{e}hold", index)
		commands = append(commands, []any{"SET", hold, 1, "EX", 60}, []any{"ONEXPIRE", hold, "{e}stock", 2}, []any{"ONEXPIRE", hold, "{e}closed", 1})
	}
	for index := range 100 { // These refund a counter that has a refund of its own, and outlives them.
		hold := fmt.Sprint("{e}inner", index)
		commands = append(commands, []any{"SET", hold, 1, "EX", 60}, []any{"ONEXPIRE", hold, "{e}chained", 1})
	}
	source.runCommands(commands...)
	directory := t.TempDir()
	manifest, err := CreateBackup(t.Context(), source.getOptions(0), directory)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, source.Stop())

	target := startCluster(t, 1)
	target.ApplyFault("power-off", "site0", "site1", "site2") // Only a reboot makes a step count as elapsed time.
	target.ApplyFault("skew-clock", "600000", "site0", "site1", "site2")
	target.ApplyFault("start", "site0", "site1", "site2")
	target.runCommands([]any{"SET", "clock", 1, "PXAT", time.Now().Add(5 * time.Minute).UnixMilli()})
	target.expectReply("0", "DBSIZE")
	client := target.connectClient()
	target.interruptRestore(directory, 100)
	// A restore that the first release left unfinished refuses no client.
	_, err = target.getOptions(0).Client.RaiseRestorePhase(t.Context(), 2)
	testutil.RequireNoError(t, err)
	// The sweep runs in the order of the deadlines, so it has passed the holds once it removes this key.
	target.runCommands([]any{"SET", "{s}later", 1}, []any{"ONEXPIRE", "{s}later", "{s}swept", 1})
	target.runCommands([]any{"PEXPIRE", "{s}later", 50})
	target.expectReply("1", "GET", "{s}swept")
	target.runCommands([]any{"DEL", "{s}swept"})
	// A read refunds the holds that are written so far. The resumed restore must not write them again.
	readHolds := []any{"EXISTS"}
	for index := range 500 {
		readHolds = append(readHolds, fmt.Sprint("{e}hold", index))
	}
	target.expectReply("0", readHolds...)
	if stock, err := readReply(t, client, "GET", "{e}stock").Int(); stock <= 100 || stock > 100+2*500 {
		t.Fatalf("the stock is %d, %v; expected the refunds of only the holds that were read", stock, err)
	}
	_, err = CreateBackup(t.Context(), target.getOptions(0), t.TempDir())
	testutil.RequireError(t, err, "a restore into this cluster has not finished")

	requireContains(t, target.runExecutable(0, "restore", "--input", directory), "resuming the restore", fmt.Sprintf("(%d keys", manifest.KeyCount))
	target.expectReply("3", "DBSIZE")
	target.expectReply(fmt.Sprintf("[%d %d 200]", 100+2*holdCount, 100+holdCount), "MGET", "{e}stock", "{e}closed", "{e}chained")
	if lifetime, err := readReply(t, client, "TTL", "{e}chained").Int(); lifetime <= 0 {
		t.Errorf("the counter has the TTL %d, %v; expected its own", lifetime, err)
	}
}

func TestRestoreRefusesDamageAndKeepsWritesOfClients(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	commands := buildSetCommands("key", 500)
	c.runCommands(commands...)
	intact := filepath.Join(t.TempDir(), "intact")
	requireContains(t, c.runExecutable(0, "backup", "--output", intact), "500 of 500 keys")
	requireContains(t, c.runExecutable(1, "backup", "--output", intact), "is not empty")
	for index := range commands {
		commands[index] = []any{"DEL", commands[index][1]}
	}
	c.runCommands(commands...)

	partName := filepath.Base(getPartPath("", 16128))
	for _, damage := range []struct {
		name, expected string
		change         func([]byte) []byte
	}{
		{manifestName, "the backup did not finish", nil},
		{manifestName, "is damaged", func(content []byte) []byte { return content[:len(content)/2] }},
		{manifestName, "checksum does not match", func(content []byte) []byte { return bytes.Replace(content, []byte(": 500"), []byte(": 499"), 1) }},
		{manifestName, "has version 6", func(content []byte) []byte {
			return bytes.Replace(content, []byte(`"version": 5`), []byte(`"version": 6`), 1)
		}},
		{partName, "no such file", nil},
		{partName, "the manifest lists", func(content []byte) []byte { return content[1:] }},
		{partName, "checksum of", func(content []byte) []byte { content[len(content)/2] ^= 1; return content }},
	} {
		directory := t.TempDir()
		testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(intact)))
		path := filepath.Join(directory, damage.name)
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		if testutil.RequireNoError(t, os.Remove(path)); damage.change != nil {
			testutil.RequireNoError(t, os.WriteFile(path, damage.change(content), 0o600))
		}
		_, err = RestoreBackup(t.Context(), c.interceptResponses("/data/write", func(*http.Response) { t.Error("a damaged backup caused a write") }), directory)
		testutil.RequireError(t, err, damage.expected)
	}

	writeKey := sync.OnceFunc(func() { c.runCommands([]any{"SET", "key7", "newer"}) })
	_, err := RestoreBackup(t.Context(), c.interceptResponses("/data/key-count", func(*http.Response) { writeKey() }), intact)
	testutil.RequireError(t, err, "clients wrote 1 of the backup's keys")
	c.expectReply("newer", "GET", "key7")
	c.expectReply("500", "DBSIZE")
}

// requestRebalance starts to move every slot to partition 1, and returns the number that have not arrived.
func (c *testCluster) requestRebalance() int {
	var answer admin.RebalanceProgress
	waitUntil(c.t, func() error {
		request := admin.RebalanceRequest{Partitions: []slotmap.PartitionID{1}}
		return c.getOptions(0).Client.Call(c.t.Context(), http.MethodPost, admin.RebalancePath, request, &answer)
	})
	return answer.RemainingSlots
}

func TestImportAndExportAreCompleteWhileSlotsMove(t *testing.T) {
	c := startCluster(t, 2)
	load := startAccountLoad(c)
	// The rounds last until a quarter of the departing slots have moved, which takes several slot migrations.
	for round := 0; c.requestRebalance() > slotmap.SlotCount/2*3/4; round++ {
		var lines []string
		for index := range 2000 {
			lines = append(lines, string(appendLine(nil, rowformat.Key{Name: fmt.Append(nil, "key", index), Value: fmt.Append(nil, round)})))
		}
		_, err := importFileWithOptions(t.Context(), ImportOptions{Options: c.getOptions(round % 6), Overwrites: true, Rejections: io.Discard}, writeInput(t, strings.Join(lines, "")))
		testutil.RequireNoError(t, err)
		balances := load.getBalances(t)
		exported := c.exportLines("")
		checkAccounts(t, exported, balances)
		requireEqualLines(t, exported[:len(lines)], slices.Sorted(slices.Values(lines)))
		if round == 1000 {
			t.Fatal("the slots do not move")
		}
	}
}

func TestSalvageReadsTheLastDiskAndFillsInALostPartition(t *testing.T) {
	runInParallel(t)
	source := startCluster(t, 2)
	source.runCommands(buildSetCommands("key", 500)...)
	earlier := t.TempDir()
	source.runExecutable(0, "backup", "--output", earlier)
	source.runCommands([]any{"SET", "{b}survives", 1}) // in partition 0
	expected := source.exportLines("")
	source.runCommands([]any{"SET", "{a}lost", 1})
	source.ApplyFault("wipe", "site0", "site1", "site2/1")
	source.ApplyFault("kill", "site2/0")
	source.ApplyFault("start", "site0", "site2")
	waitUntil(t, func() error {
		return errors.Join(source.getOptions(0).Client.CheckHealth(t.Context()), source.getOptions(4).Client.CheckHealth(t.Context()))
	})
	directory := t.TempDir()
	requireContains(t, source.runExecutable(1, "backup", "--salvage", "--output", directory), "is complete up to", "partition 1: no reachable replica", "no reachable replica has 8192")
	requireContains(t, source.runExecutable(0, "backup", "--salvage", "--fill-from", earlier, "--output", directory), "salvage backup")
	testutil.RequireNoError(t, source.Stop())

	target := startCluster(t, 1)
	target.runExecutable(0, "restore", "--input", directory)
	requireEqualLines(t, target.exportLines(""), expected)
}
