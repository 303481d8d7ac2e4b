package backup

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestImportReplacesKeysOnlyWithOverwrite(t *testing.T) {
	runInParallel(t)
	shared := startCluster(t, 1)

	shared.runSubtest("differing keys are listed before any write", func(t *testing.T, c *testCluster) {
		c.runCommands([]any{"MSET", "{a}equal", "source", "{a}value", "client", "{a}persisted", "source", "{a}expired", "source"})
		path := writeInput(t, buildLines("source", "{a}equal", "{a}value", "{a}absent")+
			fmt.Sprintf(`{"key":"{a}persisted","value":"source","expires_at_ms":%d}`+"\n", time.Now().Add(time.Hour).UnixMilli())+
			`{"key":"{a}expired","value":"source","expires_at_ms":1000000000000}`)
		initialLines := c.exportLines("{a}")
		output := c.runExecutable(1, "import", "--input", path)
		requireContains(t, output, `key "{a}value"`, `key "{a}persisted"`, `key "{a}expired"`, "the 3 listed keys", "--overwrite")
		requireEqualLines(t, c.exportLines("{a}"), initialLines)
		c.runExecutable(0, "import", "--input", path, "--overwrite")
		c.expectReply("[source source <nil>]", "MGET", "{a}value", "{a}absent", "{a}expired")
		c.runExecutable(0, "import", "--input", path)
	})

	shared.runSubtest("the source is a pipe", func(t *testing.T, c *testCluster) {
		c.runCommands([]any{"SET", "{b}seat", "sold"})
		for _, test := range []struct {
			flag, expectedValue string
			expectedStatus      int
		}{{"--overwrite=false", "sold", 1}, {"--overwrite", "free", 0}} {
			process := exec.CommandContext(t.Context(), c.executable, "import", "--address", c.getOptions(0).Client.Address, "--input", "-", test.flag)
			process.Stdin = strings.NewReader(buildLines("free", "{b}seat"))
			if output, err := process.CombinedOutput(); process.ProcessState.ExitCode() != test.expectedStatus {
				t.Fatalf("import %s: %v, expected status %d\n%s", test.flag, err, test.expectedStatus, output)
			}
			c.expectReply(test.expectedValue, "GET", "{b}seat")
		}
	})

	shared.runSubtest("a counter appears after the check", func(t *testing.T, c *testCluster) {
		path := writeInput(t, buildStockLine("c")+buildHoldLines("c", 1, time.Now().Add(time.Hour)))
		var listed strings.Builder
		_, err := importFile(t.Context(), c.suspendBefore(recordedRequest.isChunk, func() { c.runCommands([]any{"SET", "{c}stock", 5}) }), path, &listed)
		testutil.RequireError(t, err, "1 keys were written by clients")
		requireContains(t, listed.String(), `key "{c}stock"`)
		requireEqualLines(t, c.exportLines("{c}"), []string{buildLines("5", "{c}stock")})
		c.runExecutable(0, "import", "--input", path, "--overwrite")
		c.expectReply("[0 held]", "MGET", "{c}stock", "{c}hold0")
	})

	shared.runSubtest("a resumed import replaces the keys of its predecessor", func(t *testing.T, c *testCluster) {
		path := c.interruptImport("{d}1", "{d}2")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(buildLines("new", "{d}1", "{d}2")), 0o600))
		c.cancelBefore(recordedRequest.isChunk, bindImport(path))
		requireContains(t, c.runExecutable(0, "import", "--input", path), "resuming")
		c.expectReply("[new new]", "MGET", "{d}1", "{d}2")
	})

	shared.runSubtest("a key of an unfinished import changes after the check", func(t *testing.T, c *testCluster) {
		path := c.interruptImport("{e}1", "{e}2")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(buildLines("new", "{e}1", "{e}2")), 0o600))
		err := bindImport(path)(t.Context(), c.suspendBefore(recordedRequest.isChunk, func() { c.runCommands([]any{"SET", "{e}2", "client"}) }))
		testutil.RequireError(t, err, "1 keys were written by clients")
		c.expectReply("[new client]", "MGET", "{e}1", "{e}2")
	})

	shared.runSubtest("a key appears before the import resumes", func(t *testing.T, c *testCluster) {
		path := writeInput(t, buildLines("source", "{f}1", "{f}2")+buildHoldLines("f", 1, time.Now().Add(time.Hour)))
		c.cancelBefore(recordedRequest.isChunk, bindImport(path))
		c.runCommands([]any{"SET", "{f}2", "client"})
		requireContains(t, c.runExecutable(1, "import", "--input", path), "resuming", `key "{f}2"`)
		requireEqualLines(t, c.exportLines("{f}"), []string{buildLines("client", "{f}2")})
		requireContains(t, c.runExecutable(0, "import", "--input", path, "--overwrite"), "resuming")
		c.expectReply("[source source held]", "MGET", "{f}1", "{f}2", "{f}hold0")
	})

	shared.runSubtest("an imported hold refunds before the import resumes", func(t *testing.T, c *testCluster) {
		path := writeInput(t, buildStockLine("g")+buildHoldLines("g", 1, time.Now().Add(-time.Hour)))
		c.replayRequest(c.cancelBefore(selectChunkWith("{g}hold0"), bindImport(path)))
		c.expectFinalStock("g", "1")
		requireContains(t, c.runExecutable(0, "import", "--input", path), "resuming")
		c.expectFinalStock("g", "1")
	})
}

func TestRedisImportReplacesKeysOnlyWithOverwrite(t *testing.T) {
	runInParallel(t)
	server := startRedis(t, prepareRedis(t))
	c := startCluster(t, 1)
	c.sourcePassword = redisPassword
	testutil.RequireNoError(t, server.MSet(t.Context(), "seat", "free", "price", "10").Err())
	c.runCommands([]any{"SET", "seat", "sold"})
	requireContains(t, c.runExecutable(1, "import", "--from-redis", server.Options().Addr), `key "seat"`)
	requireEqualLines(t, c.exportLines(""), []string{buildLines("sold", "seat")})
	c.runExecutable(0, "import", "--from-redis", server.Options().Addr, "--overwrite")
	c.expectReply("[free 10]", "MGET", "seat", "price")
}
