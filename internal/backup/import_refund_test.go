package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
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
	if reply, err := readReply(c.t, c.connectClient(), "MGET", "{"+tag+"}stock").Slice(); err != nil || fmt.Sprint(reply...) != expected {
		c.t.Fatalf("the stock is %v, %v; expected %s", reply, err, expected)
	}
}

func TestImportAppliesEachRefundOnce(t *testing.T) {
	runInParallel(t)
	shared, past := startCluster(t, 1), time.Now().Add(-time.Hour)

	shared.runSubtest("a file of expiring holds is imported twice", func(t *testing.T, c *testCluster) {
		path := writeInput(t, buildStockLine("a")+buildHoldLines("a", 2000, time.Now()))
		c.runExecutable(0, "import", "--input", path)
		if _, err := importFileWithOptions(t.Context(), ImportOptions{Options: c.getOptions(0), Overwrites: true, Rejections: io.Discard}, path); err != nil { // unless all have expired
			testutil.RequireError(t, err, "could make a refund count twice")
		}
		c.expectFinalStock("a", "2000")
		c.runExecutable(0, "import", "--input", path, "--overwrite")
		c.expectFinalStock("a", "2000")
	})

	shared.runSubtest("a pending refund is never replaced", func(t *testing.T, c *testCluster) {
		holds := buildHoldLines("b", 100, time.Now().Add(time.Hour))
		c.runCommands([]any{"SET", "{b}stock", 0})
		c.runExecutable(0, "import", "--input", writeInput(t, holds))
		output := c.runExecutable(1, "import", "--input", writeInput(t, holds), "--overwrite")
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

func TestOverlappingImportsRefundExternalCounterOnce(t *testing.T) {
	runInParallel(t)
	shared, past := startCluster(t, 1), time.Now().Add(-time.Hour)

	shared.runSubtest("an import resumes if no other has run", func(t *testing.T, c *testCluster) {
		path := writeInput(t, buildHoldLines("a", 1, past))
		c.replayRequest(c.cancelBefore(recordedRequest.isChunk, bindImport(path)))
		c.expectFinalStock("a", "1")
		requireContains(t, c.runExecutable(0, "import", "--input", path), "resuming")
		c.expectFinalStock("a", "1")
	})

	shared.runSubtest("another import stores the hold before the first resumes", func(t *testing.T, c *testCluster) {
		hold := buildHoldLines("b", 1, past)
		path := writeInput(t, hold+buildLines("paid", "{b}order"))
		c.cancelBefore(recordedRequest.isChunk, bindImport(path))
		testutil.RequireNoError(t, bindImport(writeInput(t, hold))(t.Context(), c.getOptions(0)))
		c.expectFinalStock("b", "1")
		testutil.RequireError(t, bindImport(path)(t.Context(), c.getOptions(0)), "could make a refund count twice")
		c.expectFinalStock("b", "1")
	})

	isJobWrite := func(r recordedRequest) bool { return r.hasMode(command.RowModeOverwrite) }
	shared.runSubtest("a copy is imported between the check and the job's record", func(t *testing.T, c *testCluster) {
		hold := buildHoldLines("c", 1, past)
		err := bindImport(writeInput(t, hold))(t.Context(), c.suspendBefore(isJobWrite, func() {
			c.runExecutable(0, "import", "--input", writeInput(t, hold))
			c.expectFinalStock("c", "1")
		}))
		testutil.RequireError(t, err, "could make a refund count twice")
		c.expectFinalStock("c", "1")
	})

	shared.runSubtest("the import of a copy starts at that time, and its chunk is delayed", func(t *testing.T, c *testCluster) {
		hold, delayed := buildHoldLines("d", 1, past), make(chan recordedRequest, 1)
		testutil.RequireNoError(t, bindImport(writeInput(t, hold))(t.Context(), c.suspendBefore(isJobWrite, func() {
			delayed <- c.cancelBefore(recordedRequest.isChunk, bindImport(writeInput(t, hold)))
		})))
		requireContains(t, c.replayRequest(testutil.ReceiveValue(t, delayed)), "superseded")
		c.expectFinalStock("d", "1")
	})
}

func TestOverlappingImportsRefundImportedCounterOnce(t *testing.T) {
	runInParallel(t)
	c, lines := startCluster(t, 1), buildStockLine("a")+buildHoldLines("a", 1, time.Now().Add(-time.Hour))
	path := writeInput(t, lines)
	c.replayRequest(c.cancelBefore(recordedRequest.isChunk, bindImport(path)))
	c.expectFinalStock("a", "0")
	testutil.RequireNoError(t, bindImport(writeInput(t, lines+buildLines("paid", "{a}order")))(t.Context(), c.getOptions(0)))
	c.expectFinalStock("a", "1")
	_, err := importFileWithOptions(t.Context(), ImportOptions{Options: c.getOptions(0), Overwrites: true, Rejections: io.Discard}, path)
	c.expectFinalStock("a", "1")
	testutil.RequireNoError(t, err)
}

func TestImportReportsHoldsThatClientsPlaceAfterItsCheck(t *testing.T) {
	runInParallel(t)
	shared := startCluster(t, 1)
	placeHold := func(c *testCluster, tag string) {
		c.runCommands([]any{"SET", tag + "stock", -1}, []any{"SET", tag + "seat", "held", "EX", 3600}, []any{"ONEXPIRE", tag + "seat", tag + "stock", 1})
	}
	importDuringHold := func(c *testCluster, tag, lines string, failingPaths ...string) error {
		placeOnce := sync.OnceFunc(func() { placeHold(c, tag) })
		options := c.interceptResponses("/data/write", func(*http.Response) { placeOnce() })
		for _, path := range failingPaths {
			responseCount := 0
			options = c.addResponseProxy(options, path, func(response *http.Response) {
				if responseCount++; responseCount%2 == 1 {
					response.StatusCode = http.StatusBadGateway
				}
			})
		}
		_, err := importFileWithOptions(c.t.Context(), ImportOptions{Options: options, Overwrites: true, Rejections: io.Discard}, writeInput(c.t, lines))
		return err
	}

	shared.runSubtest("the source has the held key", func(t *testing.T, c *testCluster) {
		testutil.RequireError(t, importDuringHold(c, "{a}", `{"key":"{a}seat","value":"sold"}`+"\n"), "1 keys")
		c.runCommands([]any{"PEXPIRE", "{a}seat", 0})
		c.expectReply("0", "GET", "{a}stock")
	})

	shared.runSubtest("the source has the counter", func(t *testing.T, c *testCluster) {
		testutil.RequireError(t, importDuringHold(c, "{b}", buildStockLine("b")), "1 keys")
	})

	shared.runSubtest("requests are retried after lost responses", func(t *testing.T, c *testCluster) {
		testutil.RequireError(t, importDuringHold(c, "{d}", buildLines("sold", "{d}seat"), "/data/key-count", "/data/write"), "1 keys")
		c.runCommands([]any{"PEXPIRE", "{d}seat", 0})
		c.expectReply("0", "GET", "{d}stock")
		testutil.RequireError(t, importDuringHold(c, "{e}", buildStockLine("e"), "/data/key-count", "/data/write"), "1 keys")
	})

	shared.runSubtest("the hold is placed before the import resumes", func(t *testing.T, c *testCluster) {
		path, writeCount := writeInput(t, buildStockLine("c")), 0
		c.interruptTransfer(func() bool { writeCount++; return writeCount == 2 }, func(ctx context.Context, options Options) error {
			_, err := importFile(ctx, options, path, io.Discard)
			return fmt.Errorf("run the same command again: %w", err)
		})
		placeHold(c, "{c}")
		requireContains(t, c.runExecutable(1, "import", "--input", path), "resuming", `it has a pending refund to "{c}stock"`)
		c.expectReply("-1", "GET", "{c}stock")
	})
}

func TestImportWithLiveHoldsResumesAfterImportOfSharedPlainKey(t *testing.T) {
	runInParallel(t)
	c, plain := startCluster(t, 1), buildLines("EUR", "{a}currency")
	path := writeInput(t, plain+buildHoldLines("a", 1, time.Now().Add(time.Hour)))
	c.replayRequest(c.cancelBefore(recordedRequest.isChunk, bindImport(path)))
	c.runExecutable(0, "import", "--input", writeInput(t, plain+buildLines("new", "{a}price")), "--stale-keys", "keep")
	requireContains(t, c.runExecutable(0, "import", "--input", path), "resuming")
}

func TestImportOfCorrectedCounterLosesNoRefund(t *testing.T) {
	runInParallel(t)
	shared := startCluster(t, 1)
	for tag, counterLines := range map[string]string{
		"number":    `{"key":"{number}stock","value":0}` + "\n",
		"unnamed":   `{"kye":"{unnamed}stock","value":"0"}` + "\n",
		"duplicate": buildLines("7", "{duplicate}stock") + `{"key":"{duplicate}stock","value":"0` + "\n",
	} {
		shared.runSubtest(tag, func(t *testing.T, c *testCluster) {
			hold, plainKey := buildHoldLines(tag, 1, time.Now().Add(-time.Hour)), "{"+tag+"}currency"
			output := c.runExecutable(1, "import", "--input", writeInput(t, counterLines+hold+buildLines("EUR", plainKey)))
			c.expectReply("EUR", "GET", plainKey)
			requireContains(t, output, `its counter "{`+tag+`}stock"`)
			c.runExecutable(0, "import", "--input", writeInput(t, buildStockLine(tag)+hold), "--overwrite")
			c.expectFinalStock(tag, "1")
		})
	}
}

func TestImportDoesNotReviveRefundOfEndedSale(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	target, err := connectCluster(t.Context(), c.getOptions(0))
	testutil.RequireNoError(t, err)
	pause := rowformat.NewSweepPauseRow(slotmap.GetSlot([]byte("{a}")), time.Now().Add(time.Hour).UnixMilli())
	testutil.RequireNoError(t, target.writeRows(t.Context(), command.Fence{}, "pause", []rowformat.Row{pause}))
	const unboundHold = `{"key":"{a}hold","value":"ann","on_expire":[{"counter":"{a}stock","amount":4}]}` + "\n"
	c.runCommands([]any{"SET", "{a}stock", 6})
	c.runExecutable(0, "import", "--input", writeInput(t, unboundHold))
	c.runCommands([]any{"PEXPIRE", "{a}hold", 1000})
	c.runCommands([]any{"PEXPIRE", "{a}stock", 2000})
	client := c.connectClient()
	testutil.WaitUntil(t, "the counter has expired", func() bool { return errors.Is(client.Get(t.Context(), "{a}stock").Err(), redis.Nil) })
	path := writeInput(t, buildStockLine("a"))
	requireContains(t, c.runExecutable(1, "import", "--input", path), "no key was imported", `key "{a}hold"`)
	testutil.RequireNoError(t, target.writeRows(t.Context(), command.Fence{}, "resume", []rowformat.Row{{StorageKey: pause.StorageKey}}))
	c.expectReply("0", "EXISTS", "{a}hold")
	c.runExecutable(0, "import", "--input", path)
	c.expectFinalStock("a", "0")
}

func TestImportOmitsHoldWhoseLaterLineIsInvalid(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	lines := buildStockLine("a") + `{"key":"{a}seat","value":"held","expires_at_ms":1000000000000,"on_expire":[{"counter":"{a}stock","amount":1}]}
{"key":"{a}seat","value":7}
`
	output := c.runExecutable(1, "import", "--input", writeInput(t, lines))
	c.runExecutable(0, "import", "--input", writeInput(t, buildLines("7", "{a}seat")))
	c.expectReply("[0 7]", "MGET", "{a}stock", "{a}seat")
	requireContains(t, output, `key "{a}seat": it has a refund`)
}

func TestImportOmitsHoldThatUnidentifiedLineMayReplace(t *testing.T) {
	runInParallel(t)
	shared := startCluster(t, 1)
	for tag, invalidLine := range map[string]string{
		"field":     `{"kye":"{field}hold0","value":"sold"}`,
		"syntax":    `{"value":sold,"key":"{syntax}hold0"}`,
		"joined":    `{"key":"other","value":""}{"key":"{joined}hold0","value":"sold"}`,
		"truncated": `{"key":"other","val{"key":"{truncated}hold0","value":"sold"}`,
		"checksum":  `{"key":"{checksum}hole0","value":"sold","crc32c":"00000000"}`,
		"length":    `{"key":"{length}hold0","value":"` + strings.Repeat("v", maxLineBytes) + `"}`,
	} {
		shared.runSubtest(tag, func(t *testing.T, c *testCluster) {
			hold, name := buildHoldLines(tag, 1, time.Now().Add(-time.Hour)), "{"+tag+"}hold0"
			output := c.runExecutable(1, "import", "--input", writeInput(t, "{\n"+hold+invalidLine+"\n"+buildStockLine(tag)))
			c.runExecutable(0, "import", "--input", writeInput(t, buildLines("sold", name)))
			c.expectReply("[0 sold]", "MGET", "{"+tag+"}stock", name)
			requireContains(t, output, `key "`+name+`": it has a refund`)
		})
	}
}

func TestImportOmitsHoldWhoseCounterUnidentifiedLineMayReplace(t *testing.T) {
	runInParallel(t)
	c, hold := startCluster(t, 1), buildHoldLines("a", 1, time.Now().Add(-time.Hour))
	output := c.runExecutable(1, "import", "--input", writeInput(t, buildStockLine("a")+`{"kye":"{a}stock","value":"7"}`+"\n"+hold))
	c.expectFinalStock("a", "0")
	requireContains(t, output, `its counter "{a}stock"`)
	c.runExecutable(0, "import", "--input", writeInput(t, buildLines("7", "{a}stock")+hold), "--overwrite")
	c.expectFinalStock("a", "8")
}
