package backup

import (
	"context"
	"io"
	"os"
	"regexp"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// interruptImport leaves an import of keys with the value "stored" unfinished, after it has written all of them.
func (c *testCluster) interruptImport(names ...string) (path string) {
	c.t.Helper()
	path, client := writeInput(c.t, buildLines("stored", names...)), c.connectClient()
	c.interruptTransfer(func() bool {
		var keyCount int64
		waitUntil(c.t, func() (err error) {
			keyCount, err = client.Exists(c.t.Context(), names...).Result()
			return err
		})
		return keyCount == int64(len(names))
	}, bindImport(path))
	return path
}

// findContinuedID returns the argument of --continues that a refused import has suggested.
func findContinuedID(t *testing.T, output string) string {
	t.Helper()
	requireContains(t, output, "--continues ")
	return regexp.MustCompile(`--continues (\w+)`).FindStringSubmatch(output)[1]
}

func TestImportDeletesOnlyWhatItsSourceStored(t *testing.T) {
	runInParallel(t)
	shared := startCluster(t, 1)

	shared.runSubtest("another source shares one key", func(t *testing.T, c *testCluster) {
		c.interruptImport("{a}schema", "{a}order1", "{a}order2")
		c.runExecutable(0, "import", "--input", writeInput(t, buildLines("new", "{a}schema", "{a}price")), "--stale-keys", "delete", "--overwrite")
		requireEqualLines(t, c.exportLines("{a}order"), []string{buildLines("stored", "{a}order1"), buildLines("stored", "{a}order2")})
	})

	shared.runSubtest("another location shares most keys", func(t *testing.T, c *testCluster) {
		c.interruptImport("{b}1", "{b}2", "{b}lost")
		arguments := []string{"import", "--input", writeInput(t, buildLines("new", "{b}1", "{b}2")), "--stale-keys", "delete"}
		id := findContinuedID(t, c.runExecutable(1, arguments...))
		c.expectReply("[stored stored]", "MGET", "{b}1", "{b}lost")
		requireContains(t, c.runExecutable(1, append(arguments, "--continues", "unknown")...), `no import "unknown"`)
		c.runExecutable(0, append(arguments, "--continues", id)...)
		c.expectReply("[new <nil>]", "MGET", "{b}1", "{b}lost")
	})

	shared.runSubtest("a second interrupted import had another value for the lost key", func(t *testing.T, c *testCluster) {
		path := c.interruptImport("{d}kept", "{d}lost")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(buildLines("new", "{d}kept", "{d}lost")), 0o600))
		c.cancelBefore(recordedRequest.isChunk, bindImport(path))
		testutil.RequireNoError(t, os.WriteFile(path, []byte(buildLines("new", "{d}kept")), 0o600))
		source, err := OpenFileSource(path)
		testutil.RequireNoError(t, err)
		defer func() { _ = source.Close() }()
		_, err = Import(t.Context(), ImportOptions{Options: c.getOptions(0), StaleKeys: StaleKeysDelete, Rejections: io.Discard}, source)
		testutil.RequireNoError(t, err)
		requireEqualLines(t, c.exportLines("{d}"), []string{buildLines("new", "{d}kept")})
	})

	shared.runSubtest("a second interrupted import kept stale keys", func(t *testing.T, c *testCluster) {
		path := c.interruptImport("{e}kept", "{e}lost:first", "{e}lost:second")
		importKeys := func(ctx context.Context, options Options, policy StaleKeyPolicy, names ...string) error {
			testutil.RequireNoError(t, os.WriteFile(path, []byte(buildLines("new", names...)), 0o600))
			source, err := OpenFileSource(path)
			testutil.RequireNoError(t, err)
			defer func() { _ = source.Close() }()
			_, err = Import(ctx, ImportOptions{Options: options, StaleKeys: policy, Rejections: io.Discard}, source)
			return err
		}
		c.cancelBefore(recordedRequest.isChunk, func(ctx context.Context, options Options) error {
			return importKeys(ctx, options, StaleKeysKeep, "{e}kept", "{e}lost:second")
		})
		testutil.RequireNoError(t, importKeys(t.Context(), c.getOptions(0), StaleKeysDelete, "{e}kept"))
		requireEqualLines(t, c.exportLines("{e}"), []string{buildLines("new", "{e}kept"), buildLines("stored", "{e}lost:first")})
	})

	shared.runSubtest("clients write lost keys before and after the check", func(t *testing.T, c *testCluster) {
		path := c.interruptImport("{c}kept", "{c}lost:before", "{c}lost:later", "{c}lost:unchanged")
		c.runCommands([]any{"SET", "{c}lost:before", "client"})
		testutil.RequireNoError(t, os.WriteFile(path, []byte(buildLines("new", "{c}kept")), 0o600))
		source, err := OpenFileSource(path)
		testutil.RequireNoError(t, err)
		defer func() { _ = source.Close() }()
		isDeletion := func(r recordedRequest) bool { return r.hasMode(command.RowModeDeleteEqual) }
		options := c.suspendBefore(isDeletion, func() { c.runCommands([]any{"SET", "{c}lost:later", "client"}) })
		_, err = Import(t.Context(), ImportOptions{Options: options, StaleKeys: StaleKeysDelete, Rejections: io.Discard}, source)
		testutil.RequireNoError(t, err)
		requireEqualLines(t, c.exportLines("{c}lost"), []string{buildLines("client", "{c}lost:before"), buildLines("client", "{c}lost:later")})
	})
}

func TestResumedImportReportsKeysThatChangedMeanwhile(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	path := c.interruptImport("{a}changed", "{a}deleted", "{a}intact")
	c.runCommands([]any{"DEL", "{a}deleted"})
	requireContains(t, c.runExecutable(1, "import", "--input", path), "1 keys, such as the listed ones", `key "{a}deleted"`)
	c.expectReply("0", "EXISTS", "{a}deleted")

	path = c.interruptImport("{a}changed", "{a}deleted", "{a}intact")
	c.runCommands([]any{"SET", "{a}changed", "client"}, []any{"DEL", "{a}deleted"})
	requireContains(t, c.runExecutable(1, "import", "--input", path), "the 1 listed keys exist", `key "{a}changed"`)
	c.expectReply("[client <nil>]", "MGET", "{a}changed", "{a}deleted")
	c.runExecutable(0, "import", "--input", path, "--overwrite")
	c.expectReply("[stored stored]", "MGET", "{a}changed", "{a}deleted")
}

func TestAdvisedContinuationsEndAfterTwoUnfinishedImports(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	c.interruptImport("{a}1", "{a}2", "{a}lost:first")
	c.interruptImport("{a}3", "{a}4", "{a}lost:second")
	arguments := []string{"import", "--input", writeInput(t, buildLines("new", "{a}1", "{a}2", "{a}3", "{a}4")), "--stale-keys", "delete", "--overwrite"}
	firstID := findContinuedID(t, c.runExecutable(1, arguments...))
	secondID := findContinuedID(t, c.runExecutable(1, append(arguments, "--continues", firstID)...))
	c.runExecutable(0, append(arguments, "--continues", secondID)...)
	c.expectReply("[new new <nil> <nil>]", "MGET", "{a}1", "{a}3", "{a}lost:first", "{a}lost:second")
}

func TestDeletionOfStaleKeysIsRefusedAfterFinishedImport(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	path := writeInput(t, buildLines("sold", "{a}stock", "{b}seat"))
	c.runExecutable(0, "import", "--input", path)
	expectRefusal := func(path string) {
		t.Helper()
		output := c.runExecutable(1, "import", "--input", path, "--overwrite", "--stale-keys", "delete")
		requireContains(t, output, "no key was imported", `key "{b}seat": the source lacks it`, "--stale-keys keep")
	}
	restocked := buildLines("restocked", "{a}stock")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(restocked), 0o600))
	expectRefusal(path)
	expectRefusal(writeInput(t, restocked))
	c.cancelBefore(recordedRequest.isChunk, func(ctx context.Context, options Options) error {
		source, err := OpenFileSource(path)
		testutil.RequireNoError(t, err)
		defer func() { _ = source.Close() }()
		_, err = Import(ctx, ImportOptions{Options: options, Overwrites: true, Rejections: io.Discard}, source)
		return err
	})
	expectRefusal(path)
	c.expectReply("[sold sold]", "MGET", "{a}stock", "{b}seat")

	c.runCommands([]any{"DEL", "{b}seat"})
	c.runExecutable(0, "import", "--input", path, "--overwrite", "--stale-keys", "delete")
	c.expectReply("[restocked <nil>]", "MGET", "{a}stock", "{b}seat")
}
