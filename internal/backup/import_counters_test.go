package backup

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// buildExpiringLine returns a key with the value 10 that refunds 1 to each of counters.
func buildExpiringLine(name string, deadline time.Time, counters ...string) string {
	key := rowformat.Key{Name: []byte(name), Value: []byte("10"), DeadlineMilliseconds: deadline.UnixMilli()}
	for _, counter := range counters {
		key.Refunds = append(key.Refunds, rowformat.Refund{Counter: []byte(counter), Amount: 1})
	}
	return string(appendLine(nil, key))
}

func selectChunkWith(name string) func(recordedRequest) bool {
	return func(r recordedRequest) bool { return r.isChunk() && bytes.Contains(r.body, []byte(name)) }
}

func TestImportNeverPausesTheSweep(t *testing.T) {
	runInParallel(t)
	shared, past, future := startCluster(t, 1), time.Now().Add(-time.Hour), time.Now().Add(time.Hour)

	shared.runSubtest("an expired counter is removed before its hold is written", func(t *testing.T, c *testCluster) {
		path := writeInput(t, buildExpiringLine("{a}stock", past.Add(time.Minute))+buildExpiringLine("{a}hold", past, "{a}stock"))
		c.cancelBefore(selectChunkWith("{a}hold"), bindImport(path))
		c.expectReply("0", "DBSIZE")
		time.Sleep(command.TombstoneRetention) // The sweep normally also clears the counter's tombstone in this time.
		c.runExecutable(0, "import", "--input", path)
		c.expectFinalStock("a", "<nil>")
	})

	shared.runSubtest("a client abandons a hold after an interruption", func(t *testing.T, c *testCluster) {
		c.cancelBefore(selectChunkWith("{b}hold"), bindImport(writeInput(t, buildExpiringLine("{b}stock", future)+buildExpiringLine("{b}hold", future, "{b}stock"))))
		c.runCommands([]any{"SET", "{b}seat", "held"}, []any{"ONEXPIRE", "{b}seat", "{b}stock", 1})
		c.runCommands([]any{"PEXPIRE", "{b}seat", 50})
		c.expectReply("11", "GET", "{b}stock")
	})

	shared.runSubtest("expired counters have refunds of their own", func(t *testing.T, c *testCluster) {
		// Each hold outlives its group, which it thus recreates. The groups fill several proposals.
		const groupCount = 600
		lines := buildStockLine("c") + buildExpiringLine("{c}first", past, "{c}second") + buildExpiringLine("{c}second", past.Add(time.Minute), "{c}first")
		for index := range groupCount {
			group := fmt.Sprint("{c}group", index)
			lines += buildExpiringLine(group, past, "{c}stock") + buildExpiringLine(fmt.Sprint("{c}hold", index), past.Add(time.Minute), group)
		}
		c.runExecutable(0, "import", "--input", writeInput(t, lines), "--speed", "0.1")
		c.expectFinalStock("c", fmt.Sprint(groupCount))
		c.expectReply("[1 <nil>]", "MGET", "{c}first", "{c}second")
		groups := c.exportLines("{c}group")
		for _, line := range groups {
			requireContains(t, line, `"value":"1","crc32c"`)
		}
		if len(groups) != groupCount {
			t.Fatalf("%d groups were recreated; expected %d", len(groups), groupCount)
		}
	})
}

func TestCounterIsHigherThanKeysThatRefundToIt(t *testing.T) {
	refunds := map[string][]rowformat.Refund{}
	for _, edge := range [][2]string{{"a", "b"}, {"a", "c"}, {"b", "c"}, {"c", "plain"}, {"c", "x"}, {"x", "y"}, {"y", "x"}} {
		refunds[edge[0]] = append(refunds[edge[0]], rowformat.Refund{Counter: []byte(edge[1])})
	}
	plan := newCounterPlan()
	plan.assignHeights(0, refunds)
	var keyCounts []int64
	for pass := range plan.getLastPass() + 1 {
		keyCounts = append(keyCounts, plan.countPassKeys(part{KeyCount: 20, RefundCount: 12}, pass))
	}
	if actual, expected := fmt.Sprint(plan.heights, keyCounts), "map[a:1 b:2 c:3 x:4 y:4] [8 2 1 1 1 7]"; actual != expected {
		t.Fatalf("the heights and the keys of each pass are %s; expected %s", actual, expected)
	}
}

func TestImportReportsHoldWhoseDecrementItOverwrote(t *testing.T) {
	runInParallel(t)
	shared := startCluster(t, 1)
	for name, test := range map[string]struct {
		isSeatImported bool
		endHold        func(seat, stock string) [][]any
	}{
		"expired":  {false, func(seat, _ string) [][]any { return [][]any{{"PEXPIRE", seat, 0}} }},
		"released": {false, func(seat, stock string) [][]any { return [][]any{{"DEL", seat}, {"ONCE", "release", "INCR", stock}} }},
		"sold":     {true, func(seat, _ string) [][]any { return [][]any{{"SET", seat, "sold"}} }},
	} {
		shared.runSubtest(name, func(t *testing.T, c *testCluster) {
			seat, stock := "{"+name+"}seat", "{"+name+"}stock"
			lines := buildLines("1", stock)
			if test.isSeatImported {
				lines += buildLines("free", seat)
			}
			placeHold := func() {
				c.runCommands([]any{"SET", seat, "held", "EX", 3600}, []any{"ONEXPIRE", seat, stock, 1})
			}
			isWritten, hasEnded := false, false
			options := c.interceptRequests(func(request recordedRequest) bool {
				if request.isChunk() && !isWritten {
					if isWritten = true; !test.isSeatImported {
						placeHold()
					}
				} else if isWritten && !hasEnded && request.isPostTo("/data/read") {
					if hasEnded = true; test.isSeatImported { // as if the seat had been written before the hold, and the stock after it
						placeHold()
					}
					c.runCommands(test.endHold(seat, stock)...)
				}
				return true
			})
			_, err := importFileWithOptions(t.Context(), ImportOptions{Options: options, Overwrites: true, Rejections: io.Discard}, writeInput(t, lines))
			testutil.RequireError(t, err, "1 keys, such as the listed ones, were changed")
		})
	}
}
