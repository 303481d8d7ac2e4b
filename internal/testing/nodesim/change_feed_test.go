//go:build linux

package nodesim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/testing/changereplay"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// feedConsumer is the output and the cursor of consecutive runs of onetrip changes.
type feedConsumer struct {
	changereplay.Copy
	procedure
	options    backup.ChangeOptions
	cursorPath string
	// output, unless nil, replaces Copy.
	output io.Writer
	// stop returns the error of the run.
	stop func() error
}

func (p procedure) newConsumer(needsSnapshot bool) *feedConsumer {
	return &feedConsumer{procedure: p, options: backup.ChangeOptions{NeedsSnapshot: needsSnapshot}, cursorPath: filepath.Join(p.t.TempDir(), "cursor")}
}

// startAt returns once the command follows, or has failed.
func (c *feedConsumer) startAt(m *Machine) {
	ctx, cancel := context.WithCancel(c.t.Context())
	started, ended := make(chan struct{}), make(chan error, 1)
	signalStart := sync.OnceFunc(func() { close(started) })
	c.options.Options = backup.Options{Client: m.GetAdminClient(), Speed: 1, Progress: c.t.Output()}
	output := c.output
	if output == nil {
		output = &c.Copy
	}
	go func() {
		defer signalStart()
		ended <- backup.PrintChanges(ctx, c.options, c.cursorPath, output, signalStart)
	}()
	c.stop = func() error {
		cancel()
		return <-ended
	}
	<-started
}

// finishRun requires that the lines give an export of m, and stops the command.
func (c *feedConsumer) finishRun(m *Machine) {
	c.t.Helper()
	var difference error
	for range 5 { // An export omits the expired keys that the sweep has yet to remove.
		time.Sleep(time.Second)
		var export bytes.Buffer
		_, err := backup.Export(c.t.Context(), getBackupOptions(m), c.options.Prefix, &export)
		testutil.RequireNoError(c.t, err)
		if difference = c.CompareWithExport(export.Bytes()); difference == nil {
			break
		}
	}
	testutil.RequireNoError(c.t, errors.Join(c.stop(), difference))
}

// listValues returns the cause and the value of each line of key.
func (c *feedConsumer) listValues(key string) (values []string) {
	for _, line := range c.ListLines() {
		if line.Key == key {
			values = append(values, strings.TrimSpace(line.Cause+" "+line.Value))
		}
	}
	return values
}

func (c *feedConsumer) requireValues(key string, expected ...string) {
	c.t.Helper()
	if actual := c.listValues(key); !slices.Equal(actual, expected) {
		c.t.Errorf("the changes of %s are %q; expected %q", key, actual, expected)
	}
}

func runWithChangeFeed(t *testing.T, nodeCount int, retention time.Duration, body func(*testing.T, procedure)) {
	runProcedure(t, 3, nodeCount, func(t *testing.T, p procedure) {
		p.scenario.ChangeRetention = retention
		p.bootstrapWithStoredKeys(latestVersion)
		body(t, p)
	})
}

// The consumer changes its node twice, and once loses the cursor's last seconds, as in a kill.
func TestChangeFeedUnderMixedLoadEqualsAnExport(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		r := startMixedRun(t, seed, func(random *rand.Rand) mixedPlan {
			plan := drawMixedPlan(random)
			plan.ChangeRetention = time.Hour
			return plan
		})
		consumer := r.newConsumer(true)
		consumer.startAt(r.Sites[0][0])
		earlierCursor, err := os.ReadFile(consumer.cursorPath)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, r.runFaultsAndResizes())
		time.Sleep(resumptionLimit)
		testutil.RequireNoError(t, consumer.stop())
		consumer.startAt(r.Sites[1][1])
		_, err = r.load.Stop(false)
		testutil.RequireNoError(t, err)
		consumer.finishRun(r.Sites[0][0])

		uninterrupted := consumer.ListLines()
		testutil.RequireNoError(t, os.WriteFile(consumer.cursorPath, earlierCursor, 0o600))
		consumer.startAt(r.Sites[2][0])
		time.Sleep(settlingDuration)
		consumer.finishRun(r.Sites[0][0])
		counts := map[changereplay.Line]int{}
		for _, line := range uninterrupted {
			counts[line]++
		}
		repeated := consumer.ListLines()[len(uninterrupted):]
		for _, line := range repeated {
			if counts[line]--; counts[line] < 0 && line.Cause == "write" {
				t.Fatalf("only the replay from another site has %+v", line)
			}
		}
		if len(repeated) < 100 {
			t.Errorf("the replay has %d lines; expected at least 100", len(repeated))
		}
	})
}

func TestChangeFeedNamesCausesAndTransactions(t *testing.T) {
	runWithChangeFeed(t, 2, time.Hour, func(t *testing.T, p procedure) {
		m, consumer := p.Sites[0][0], p.newConsumer(true)
		consumer.startAt(p.Sites[1][0])
		for _, command := range [][]any{
			{"SET", "{s}stock", 5}, {"SET", "{s}hold", "ada", "PX", 1000}, {"ONEXPIRE", "{s}hold", "{s}stock", 2}, {"WATCH", "{s}stock", "{s}absent"},
			{"SET", "{s}stock", 1, "NX"}, {"DEL", "{s}absent"}, {"MSET", storedKeys[0], "cart", storedKeys[1], "cart"}, {"RENAME", storedKeys[0], storedKeys[1]},
		} {
			p.runCommand(m, command...)
		}
		time.Sleep(settlingDuration)
		consumer.finishRun(m)
		consumer.requireValues("{s}stock", "write 5", "refund 7")
		consumer.requireValues("{s}hold", "write ada", "write ada", "expiry")
		consumer.requireValues("{s}absent")
		consumer.requireValues(storedKeys[0], "snapshot sold", "write cart", "write")
		keys := map[string][]string{}
		for _, line := range consumer.ListLines() {
			keys[line.Transaction] = append(keys[line.Transaction], line.Key)
		}
		var groups []string
		for _, names := range keys {
			groups = append(groups, strings.Join(slices.Sorted(slices.Values(names)), " "))
		}
		if slices.Sort(groups); !slices.Equal(groups, []string{"a b", "a b", "a b", "{s}hold", "{s}hold", "{s}hold {s}stock", "{s}stock"}) {
			t.Errorf("the transactions have the keys %q", groups)
		}
	})
}

// The pieces of a transaction with RENAME exchange rows, but not the long value to which it only appends.
func TestChangeFeedHasLongValueOfATransactionAcrossPartitions(t *testing.T) {
	runWithChangeFeed(t, 2, time.Hour, func(t *testing.T, p procedure) {
		m, consumer, longValue := p.Sites[0][0], p.newConsumer(true), strings.Repeat("v", 5000)
		p.requireFirstReply(m, "OK", "SET", "{a}long", longValue)
		consumer.startAt(m)
		client := redis.NewClient(&redis.Options{Addr: m.ClientAddress, Dialer: p.clients.DialContext, Protocol: 2, MaxRetries: -1, ReadTimeout: ReplyLimit})
		_, err := client.TxPipelined(t.Context(), func(transaction redis.Pipeliner) error {
			transaction.Append(t.Context(), "{a}long", "!")
			return transaction.Rename(t.Context(), storedKeys[0], storedKeys[1]).Err()
		})
		testutil.RequireNoError(t, errors.Join(err, client.Close()))
		p.requireFirstReply(m, "5002", "APPEND", "{a}long", "?")
		consumer.finishRun(m)
		consumer.requireValues("{a}long", "snapshot "+longValue, "write "+longValue+"!", "write "+longValue+"!?")
	})
}

func TestChangeFeedPatchesLargeCollections(t *testing.T) {
	runWithChangeFeed(t, 2, time.Hour, func(t *testing.T, p procedure) {
		m, consumer := p.Sites[0][0], p.newConsumer(true)
		fillCollection := func(command, key string, buildMember func(index int) []any) {
			arguments := []any{command, key}
			for index := range 600 {
				arguments = append(arguments, buildMember(index)...)
			}
			p.requireFirstReply(m, "600", arguments...)
		}
		formatName := func(index int) string { return fmt.Sprintf("member-%020d", index) }
		fillCollection("HSET", "hash", func(index int) []any { return []any{formatName(index), index} })
		fillCollection("SADD", "set", func(index int) []any { return []any{formatName(index)} })
		consumer.startAt(m)
		fillCollection("RPUSH", "{l}list", func(index int) []any { return []any{formatName(index)} })
		fillCollection("ZADD", "zset", func(index int) []any { return []any{index % 7, formatName(index)} })
		for index := range 12 {
			p.runCommand(m, "XADD", "stream", strconv.Itoa(index+1)+"-1", "field", strings.Repeat("v", 900))
		}
		time.Sleep(time.Second)
		createdCount := len(consumer.ListLines())
		for command := range strings.SplitSeq("HSET hash new \xff member-00000000000000000001 changed;HDEL hash member-00000000000000000002 absent;HINCRBY hash count 3;EXPIRE hash 5000;"+
			"SADD set new;SREM set member-00000000000000000003;SPOP set 3;SMOVE set small new;LPUSH {l}list first;RPOP {l}list 2;LSET {l}list 7 seventh;LTRIM {l}list 2 400;"+
			"LINSERT {l}list BEFORE seventh sixth;LREM {l}list 0 seventh;LMOVE {l}list {l}list LEFT RIGHT;ZADD zset inf new 2.5 member-00000000000000000004;ZREM zset member-00000000000000000005;"+
			"ZPOPMIN zset 2;ZREMRANGEBYSCORE zset 3 4;XADD stream 20-1 a b;XGROUP CREATE stream one 0;XGROUP CREATE stream two 0;XREADGROUP GROUP one ada COUNT 5 STREAMS stream >;"+
			"XACK stream one 1-1;XCLAIM stream one bob 0 2-1;XCLAIM stream one eve 0 3-1;XGROUP DELCONSUMER stream one eve;XDEL stream 9-1;XTRIM stream MAXLEN 11;XGROUP DESTROY stream two", ";") {
			var arguments []any
			for word := range strings.SplitSeq(command, " ") {
				arguments = append(arguments, word)
			}
			if reply := p.runCommand(m, arguments...); strings.HasPrefix(reply, "ERR") {
				t.Fatalf("%s replies %s", command, reply)
			}
		}
		time.Sleep(settlingDuration) // The sweep frees the trimmed pages.
		for _, line := range consumer.ListLines()[createdCount:] {
			if line.ByteCount > 1500 || !line.IsPatch && line.Key != "small" {
				t.Errorf("a small change gives the line %+v; expected a short patch", line)
			}
		}
		if operations := consumer.ListOperations(); len(operations) != 20 {
			t.Errorf("the patches have the operations %q; expected all 20", operations)
		}
		p.requireFirstReply(m, "OK", "RENAME", "{l}list", "{l}renamed")
		p.requireFirstReply(m, "OK", "RENAME", "set", storedKeys[0])
		p.requireFirstReply(m, "OK", "RENAME", "hash", storedKeys[1])
		consumer.finishRun(m)
	})
}

// Site 0 lacks the changes of its snapshot, and every site loses its unsynced files.
func TestChangeFeedResumesAfterASnapshotAndAPowerLoss(t *testing.T) {
	runWithChangeFeed(t, 1, time.Hour, func(t *testing.T, p procedure) {
		m, consumer := p.Sites[1][0], p.newConsumer(false)
		consumer.options.Prefix = []byte("count")
		consumer.startAt(m)
		testutil.RequireNoError(t, consumer.stop())
		var expected []string
		incrementCounter := func() {
			for range 30 {
				expected = append(expected, "write "+strconv.Itoa(len(expected)+1))
				p.waitForReply(m, strconv.Itoa(len(expected)), "ONCE", len(expected), "INCR", "count")
				p.runCommand(m, "INCR", "other")
				time.Sleep(storeFlushDuration / 20)
			}
		}
		incrementCounter()
		restartEmpty(p.Sites[0][0])
		incrementCounter()
		for _, stopped := range p.ListMachines() {
			stopped.PowerOff()
		}
		startMachines(p.ListMachines()...)
		incrementCounter()
		consumer.startAt(p.Sites[0][0])
		consumer.finishRun(m)
		consumer.requireValues("count", expected...)
	})
}

// failingWriter stands for a consumer that is killed after its first output.
type failingWriter struct{ io.Writer }

func (w failingWriter) Write(lines []byte) (int, error) {
	_, _ = w.Writer.Write(lines) // A Copy has no error.
	return 0, io.ErrClosedPipe
}

func TestInterruptedSnapshotLeavesNoDeletedKey(t *testing.T) {
	runWithChangeFeed(t, 2, time.Hour, func(_ *testing.T, p procedure) {
		m, consumer := p.Sites[0][0], p.newConsumer(true)
		consumer.output = failingWriter{&consumer.Copy}
		consumer.startAt(m)
		p.requireError(consumer.stop(), io.ErrClosedPipe.Error())
		p.requireFirstReply(m, "1", "DEL", storedKeys[0])
		consumer.output = nil
		consumer.startAt(m)
		consumer.finishRun(m)
		consumer.requireValues(storedKeys[0], "snapshot sold", "write")
	})
}

func TestChangeFeedRefusesAnUnusableCursor(t *testing.T) {
	runWithChangeFeed(t, 1, 5*time.Second, func(t *testing.T, p procedure) {
		m, consumer := p.Sites[0][0], p.newConsumer(false)
		consumer.startAt(m)
		time.Sleep(10 * time.Second)
		testutil.RequireNoError(t, consumer.stop())
		requireFailure := func(expected string) {
			t.Helper()
			consumer.startAt(m)
			p.requireError(consumer.stop(), expected)
		}
		consumer.options.Prefix = []byte("other")
		requireFailure(`created with the prefix ""`)
		consumer.options.Prefix = nil
		time.Sleep(3 * time.Second)
		consumer.startAt(m)
		testutil.RequireNoError(t, consumer.stop())
		time.Sleep(8 * time.Second)
		requireFailure("older than change_retention (5s)")

		restartEmpty(p.ListMachines()...)
		p.waitForSuccess(m.GetAdminClient().Initialize)
		requireFailure("belongs to another cluster")
		p.scenario.ChangeRetention = 0
		m.Kill()
		startMachines(m)
		time.Sleep(settlingDuration)
		requireFailure("set change_retention")
		testutil.RequireNoError(t, os.WriteFile(consumer.cursorPath, []byte("{}"), 0o600))
		requireFailure("is not a cursor")
	})
}

// A kill, a power loss or a full disk ends a write to the output within a line. The long line spans several read buffers.
func TestChangeFeedRemovesAnIncompleteLastLineOfItsFile(t *testing.T) {
	runWithChangeFeed(t, 1, time.Hour, func(t *testing.T, p procedure) {
		m, consumer, path := p.Sites[0][0], p.newConsumer(true), filepath.Join(t.TempDir(), "seats.jsonl")
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		testutil.RequireNoError(t, err)
		defer func() { _ = file.Close() }()
		consumer.output = file
		for index, incompleteLine := range []string{"", `{"key":"se`, `{"key":"seat","value":"` + strings.Repeat("x", 3<<20), ""} {
			consumer.startAt(m)
			p.requireFirstReply(m, "OK", "SET", fmt.Sprint("seat", index), "sold")
			time.Sleep(settlingDuration)
			testutil.RequireNoError(t, consumer.stop())
			_, err := file.WriteString(incompleteLine)
			testutil.RequireNoError(t, err)
		}
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		_, _ = consumer.Write(content) // CompareWithExport reports an invalid line.
		consumer.startAt(m)
		consumer.finishRun(m)
	})
}
