package transfer

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testutil"
)

// buildHoldLines returns holds that refund 1 to {tag}stock, with deadlines 1 ms apart.
func buildHoldLines(tag string, holdCount int, firstDeadline time.Time) string {
	var lines strings.Builder
	for index := range holdCount {
		fmt.Fprintf(&lines, `{"key":"{%s}hold%d","value":"held","expires_at_ms":%d,"on_expire":[{"counter":"{%[1]s}stock","amount":1}]}`+"\n",
			tag, index, firstDeadline.UnixMilli()+int64(index))
	}
	return lines.String()
}

func buildStockLine(tag string) string {
	return fmt.Sprintf(`{"key":"{%s}stock","value":"0"}`+"\n", tag)
}

// expectFinalStock reads {tag}stock once every hold has been removed.
func (c *testCluster) expectFinalStock(tag, expected string) {
	c.t.Helper()
	testutil.WaitUntil(c.t, "the holds are removed", func() bool { return len(c.exportLines("{"+tag+"}hold")) == 0 })
	if reply, err := c.connectClient().MGet(c.t.Context(), "{"+tag+"}stock").Result(); err != nil || fmt.Sprint(reply...) != expected {
		c.t.Fatalf("the stock is %v, %v; expected %s", reply, err, expected)
	}
}

func TestImportAppliesEachRefundOnce(t *testing.T) {
	shared, past := startCluster(t, 1), time.Now().Add(-time.Hour)

	shared.runSubtest("a file of expiring holds is imported twice", func(t *testing.T, c *testCluster) {
		path := writeInput(t, buildStockLine("a")+buildHoldLines("a", 2000, time.Now()))
		c.runExecutable(0, "import", "--input", path)
		if _, err := importFile(t.Context(), c.getOptions(0), path, io.Discard); err != nil { // unless all have expired
			testutil.RequireError(t, err, "could make a refund count twice")
		}
		c.expectFinalStock("a", "2000")
		c.runExecutable(0, "import", "--input", path)
		c.expectFinalStock("a", "2000")
	})

	shared.runSubtest("a pending refund is never replaced", func(t *testing.T, c *testCluster) {
		holds := buildHoldLines("b", 100, time.Now().Add(time.Hour))
		c.runCommands([]any{"SET", "{b}stock", 0})
		c.runExecutable(0, "import", "--input", writeInput(t, holds))
		output := c.runExecutable(1, "import", "--input", writeInput(t, holds))
		if requireContains(t, output, "100 keys of the cluster"); strings.Count(output, "it has a pending refund, and") != maxListedConflicts {
			t.Fatalf("expected %d listed conflicts in:\n%s", maxListedConflicts, output)
		}
		requireContains(t, c.runExecutable(1, "import", "--input", writeInput(t, buildStockLine("b"))), `it has a pending refund to "{b}stock"`)
		c.runExecutable(0, "import", "--input", writeInput(t, `{"key":"{b}unrelated","value":""}`))
	})

	shared.runSubtest("expired holds without their counter", func(t *testing.T, c *testCluster) {
		c.runExecutable(0, "import", "--input", writeInput(t, buildHoldLines("c", 100, past)))
		c.expectFinalStock("c", "100")
		requireContains(t, c.runExecutable(1, "import", "--input", writeInput(t, buildHoldLines("c", 100, past))), "may have been applied already")
	})

	shared.runSubtest("the counter comes last, and each hold twice", func(t *testing.T, c *testCluster) {
		options := c.getOptions(0)
		options.runCost = 30 * chunkRowCost
		_, err := importFile(t.Context(), options, writeInput(t, strings.Repeat(buildHoldLines("d", 100, past), 2)+buildStockLine("d")), io.Discard)
		testutil.RequireNoError(t, err)
		c.expectFinalStock("d", "100")
	})

	shared.runSubtest("the counter expired after its holds", func(t *testing.T, c *testCluster) {
		stock := fmt.Sprintf(`{"key":"{e}stock","value":"0","expires_at_ms":%d}`+"\n", past.Add(time.Minute).UnixMilli())
		c.runExecutable(0, "import", "--input", writeInput(t, stock+buildHoldLines("e", 10, past)))
		c.expectFinalStock("e", "<nil>")
	})

	shared.runSubtest("another import starts between the check and the writes", func(t *testing.T, c *testCluster) {
		path := writeInput(t, buildHoldLines("f", 100, past))
		runOther := sync.OnceFunc(func() { c.runExecutable(0, "import", "--input", path) })
		_, err := importFile(t.Context(), c.interceptResponses("/data/write", func(*http.Response) { runOther() }), path, io.Discard)
		testutil.RequireError(t, err, "another import of this source has started")
		c.expectFinalStock("f", "100")
	})
}
