package backup

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func buildSetLine(name, memberPrefix string, memberCount int) string {
	members := make([]collection.Member, memberCount)
	for index := range members {
		members[index].Name = fmt.Append(nil, memberPrefix, index)
	}
	return string(appendLine(nil, rowformat.Key{Name: []byte(name), Type: rowformat.TypeSet, Value: collection.EncodeMembers(rowformat.TypeSet, members)}))
}

var invalidCollectionLines = map[string]string{
	`"type":"tree","members":[{"member":"a"}]`:               "expected string, list",
	`"type":"set","members":[]`:                              "at least one element",
	`"value":"a","members":[{"member":"a"}]`:                 `a collection needs "type"`,
	`"type":"set","members":["a"]`:                           "members must be an array of objects",
	`"type":"set","members":[{"member":"a","value":"b"}]`:    "only a member of a hash",
	`"type":"hash","members":[{"member":"a"}]`:               `members[0]: the line needs exactly one of "value"`,
	`"type":"zset","members":[{"member":"a"}]`:               `needs "score"`,
	`"type":"zset","members":[{"member":"a","score":"nan"}]`: "not a number",
}

func TestInvalidCollectionLineNamesItsCause(t *testing.T) {
	for fields, expected := range invalidCollectionLines {
		_, err := parseLine([]byte(`{"key":"a",` + fields + "}"))
		testutil.RequireError(t, err, expected)
	}
}

func FuzzCollectionLine(f *testing.F) {
	for fields := range invalidCollectionLines {
		f.Add(`{"key":"a",` + fields + "}")
	}
	f.Add(`{"key":"a","type":"zset","members":[{"member":"b","score":-0},{"member_base64":"/w==","score":"inf"},{"member":"b","score":1e300}]}`)
	f.Add(`{"key":"a","type":"hash","members":[{"member":"","value":""}]}`)
	f.Fuzz(func(t *testing.T, line string) {
		if key, err := parseLine([]byte(line)); err == nil {
			if parsed, err := parseLine(appendLine(nil, key)); err != nil || fmt.Sprint(parsed) != fmt.Sprint(key) {
				t.Fatalf("the line of %v gave %v, %v", key, parsed, err)
			}
		}
	})
}

func TestCollectionImport(t *testing.T) {
	runInParallel(t)
	shared := startCluster(t, 1)

	shared.runSubtest("compares members", func(t *testing.T, c *testCluster) {
		lines := []string{buildSetLine("{a}long", strings.Repeat("m", maxLineBytes/9), 10), buildSetLine("{a}paged", "member", pagedMemberCount)}
		c.runExecutable(0, "import", "--speed", "8", "--input", writeInput(t, strings.Join(lines, "")))
		c.runExecutable(0, "import", "--input", writeInput(t, lines[1]))
		requireEqualLines(t, c.exportLines("{a}"), lines)
		c.runCommands([]any{"DEL", "{a}long"})
		changed := buildSetLine("{a}paged", "other", pagedMemberCount)
		requireContains(t, c.runExecutable(1, "import", "--input", writeInput(t, changed)), "it exists with another value")
		c.runExecutable(0, "import", "--input", writeInput(t, changed), "--overwrite")
		c.waitForPageSweep()
		requireEqualLines(t, c.exportLines("{a}"), []string{changed})
	})

	shared.runSubtest("deletes stale collections", func(t *testing.T, c *testCluster) {
		line, client := buildSetLine("{b}kept", "member", pagedMemberCount), c.connectClient()
		path := writeInput(t, line+buildSetLine("{b}lost", "member", pagedMemberCount))
		c.interruptTransfer(func() bool { return client.Exists(t.Context(), "{b}lost").Val() == 1 }, bindImport(path))
		testutil.RequireNoError(t, os.WriteFile(path, []byte(line), 0o600))
		c.runExecutable(0, "import", "--input", path, "--stale-keys", "delete")
		c.waitForPageSweep()
		requireEqualLines(t, c.exportLines("{b}"), []string{line})
	})

	shared.runSubtest("resumes without writing a page again", func(t *testing.T, c *testCluster) {
		path, client := writeInput(t, buildSetLine("{d}set", "member", pagedMemberCount)), c.connectClient()
		c.interruptTransfer(func() bool { return client.Exists(t.Context(), "{d}set").Val() == 1 }, bindImport(path))
		c.runCommands([]any{"DEL", "{d}set"})
		c.waitForPageSweep()
		requireContains(t, c.runExecutable(1, "import", "--input", path), "resuming the import", "were changed or deleted")
		c.waitForPageSweep()
		c.expectReply("0", "EXISTS", "{d}set")
	})

	shared.runSubtest("streams", checkStreamImport)

	shared.runSubtest("from Redis", func(t *testing.T, c *testCluster) {
		server := startRedis(t, prepareRedis(t))
		for command := range slices.Values(buildCollectionCommands("{c}")) {
			server.runCommand(command...)
		}
		_, err := importRedis(t.Context(), c.getOptions(0), server.Options().Addr, io.Discard)
		testutil.RequireNoError(t, err)
		imported := c.exportLines("{c}")
		c.runCommands([]any{"DEL", "{c}zset", "{c}hash", "{c}set", "{c}small"})
		c.runCommands(buildCollectionCommands("{c}")...)
		requireEqualLines(t, imported, c.exportLines("{c}"))

		server.runCommand("HEXPIRE", "{c}hash", 3600, "FIELDS", 1, "1")
		server.runCommand("RPUSH", "{c}list", make([]byte, rowformat.MaxValueBytes+1))
		var rejections strings.Builder
		_, err = importRedis(t.Context(), c.getOptions(0), server.Options().Addr, &rejections)
		testutil.RequireNoError(t, err)
		requireContains(t, rejections.String(), `"{c}hash": a field of this hash has its own expiry`, `"{c}list": a member or value exceeds`)
	})
}
