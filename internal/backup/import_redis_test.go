package backup

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRedisImport(t *testing.T) {
	runInParallel(t)
	directory := prepareRedis(t)
	c := startCluster(t, 1)

	t.Run("standalone with TLS and a password", func(t *testing.T) {
		server := startRedis(t, directory)
		expected := storeStrings(t, server.Client, "single", 5000)
		testutil.RequireNoError(t, server.Do(t.Context(), "ARSET", "profile\n", 0, "alice").Err())
		testutil.RequireNoError(t, server.Set(t.Context(), "large", make([]byte, rowformat.MaxValueBytes+1), 0).Err())
		testutil.RequireNoError(t, server.Copy(t.Context(), "single1", "elsewhere", 3, false).Err())
		arguments := []string{"import", "--from-redis", fmt.Sprint("127.0.0.1:", server.port+2),
			"--redis-ca", security.GetAuthorityPath(directory), "--redis-certificate", security.GetNodePath(directory, "redis")}
		requireContains(t, c.runExecutable(1, arguments...), "NOAUTH")
		requireContains(t, c.runExecutable(1, "import", "--from-redis", fmt.Sprint("rediss://127.0.0.1:", server.port+2)), "certificate")
		requireContains(t, c.runExecutable(1, append(arguments, "--redis-password-file", writeInput(t, redisPassword+"\r\n"))...),
			`key "profile\n": its type is array`, `key "large": the value has 1048577 bytes`, "database 3: ", "imported 5000 keys; 0 had expired; 3 entries were rejected")
		requireEqualLines(t, c.exportLines("single"), expected)

		c.sourcePassword = redisPassword
		requireContains(t, c.runExecutable(0, "import", "--from-redis", fmt.Sprintf("redis://127.0.0.1:%d/3", server.port)), "imported 1 keys")
	})

	t.Run("cluster, interrupted and resumed", func(t *testing.T) {
		const keyCount = 20000
		servers, clusterClient := startRedisCluster(t, directory, 0)
		expected := storeStrings(t, clusterClient, "sharded", keyCount)

		var counts ImportCounts
		runImport := func(ctx context.Context, options Options) (err error) {
			options.runCost = keyCount / 10 * chunkRowCost
			counts, err = importRedis(ctx, options, servers[1].Options().Addr, io.Discard)
			return err
		}
		client := c.connectClient()
		initialCount, err := readReply(t, client, "DBSIZE").Int64()
		testutil.RequireNoError(t, err)
		c.interruptTransfer(func() bool { return client.DBSize(t.Context()).Val() > initialCount+keyCount*2/3 }, runImport)
		// The resumed import must not write this key again.
		deletedLine := c.exportLines("sharded")[0]
		deleted, err := parseLine([]byte(deletedLine))
		testutil.RequireNoError(t, err)
		c.runCommands([]any{"DEL", deleted.Name})
		var notices strings.Builder
		options := c.getOptions(1)
		options.Progress = &notices
		testutil.RequireError(t, runImport(t.Context(), options), "1 keys, such as the listed ones, were changed or deleted")
		requireContains(t, notices.String(), "resuming the import")
		requireEqualLines(t, slices.Sorted(slices.Values(append(c.exportLines("sharded"), deletedLine))), expected)
		if err := runImport(t.Context(), options); err != nil || counts.ImportedCount != keyCount {
			t.Fatalf("the next import returned %+v, %v, with the notices %q", counts, err, notices.String())
		}
		requireEqualLines(t, c.exportLines("sharded"), expected)
	})
}
