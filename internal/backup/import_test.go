package backup

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func writeInput(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "keys.jsonl")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func importFile(ctx context.Context, options Options, path string, rejections io.Writer) (ImportCounts, error) {
	return importFileWithOptions(ctx, ImportOptions{Options: options, Rejections: rejections}, path)
}

func importFileWithOptions(ctx context.Context, options ImportOptions, path string) (ImportCounts, error) {
	source, err := OpenFileSource(path)
	if err != nil {
		return ImportCounts{}, err
	}
	defer func() { _ = source.Close() }()
	return Import(ctx, options, source)
}

func TestFileImport(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 2)

	t.Run("takes back an export", func(t *testing.T) {
		commands := append(buildSetCommands("a\xfe", 2000),
			[]any{"SET", "", ""}, []any{"SET", strings.Repeat("k", rowformat.MaxKeyBytes), strings.Repeat("\x00", rowformat.MaxValueBytes)},
			[]any{"SET", "{e}hold", "<\u2028\"é\n", "EX", 3600}, []any{"ONEXPIRE", "{e}hold", "{e}\xff", -3})
		c.runCommands(commands...)
		expected := c.exportLines("")
		requireContains(t, c.runExecutable(0, "export", "--prefix", "{e}"), `"on_expire":[{"counter_base64":"e2V9/w==","amount":-3,"bound":true}]`, "exported 2 keys")
		for index := range commands {
			commands[index] = []any{"DEL", commands[index][1]}
		}
		c.runCommands(append(commands, []any{"DEL", "{e}\xff"})...)
		requireContains(t, c.runExecutable(0, "import", "--input", writeInput(t, strings.Join(expected, ""))), "imported 2004 keys")
		requireEqualLines(t, c.exportLines(""), expected)
	})

	t.Run("reads any text encoding and line ending", func(t *testing.T) {
		const lines = "{\"value\": \"é\", \"key\": \"NAME1\"}\r\n\r\n {\"key\":\"NAME2\",\"value\":\"2\",\"expires_at_ms\":null}"
		utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(lines, "NAME", "utf16"))
		testutil.RequireNoError(t, err)
		for name, content := range map[string]string{"utf8": "\ufeff" + strings.ReplaceAll(lines, "NAME", "utf8"), "utf16": utf16} {
			c.runExecutable(0, "import", "--input", writeInput(t, content))
			c.expectReply("[é 2]", "MGET", name+"1", name+"2")
		}
	})

	t.Run("lists invalid lines and takes the rest", func(t *testing.T) {
		path := writeInput(t, strings.Join([]string{
			`{"key":"twice","value":"first"}`,
			`not JSON`,
			`{"key":"` + strings.Repeat("k", rowformat.MaxKeyBytes+1) + `","value":""}`,
			`{"key":"large","value":"` + strings.Repeat("v", rowformat.MaxValueBytes+1) + `"}`,
			strings.Repeat("x", 2*maxLineBytes+1),
			`{"key":"a","value":"","on_expire":[{"counter":"b","amount":1}]}`,
			`{"key":"gone","value":"","expires_at_ms":1000000000000}`,
			`{"key":"{f}hold","value":"","expires_at_ms":1000000000000,"on_expire":[{"counter":"{f}stock","amount":2}]}`,
			`{"key":"{f}stock","value":"5"}`,
			`{"key":"twice","value":"last"}`,
		}, "\n"))
		requireContains(t, c.runExecutable(1, "import", "--input", path), "line 2: invalid JSON", "line 3: the key has 4097 bytes",
			"line 4: the value has 1048577 bytes", "line 5: the line exceeds", `line 6: counter "b"`, "imported 4 keys; 1 had expired; 5 entries were rejected")
		c.expectReply("[last 7 <nil> <nil>]", "MGET", "twice", "{f}stock", "gone", "large")
	})

	t.Run("removes a key whose last entry has expired", func(t *testing.T) {
		c.runCommands([]any{"SET", "{x}stored", "old"})
		path := writeInput(t, strings.Join([]string{
			`{"key":"{x}earlier","value":"old"}`,
			`{"key":"{x}earlier","value":"","expires_at_ms":1000000000000}`,
			`{"key":"{x}stored","value":"","expires_at_ms":1000000000000}`,
			`{"key":"{x}later","value":"","expires_at_ms":1000000000000}`,
			`{"key":"{x}later","value":"new"}`,
		}, "\n"))
		requireContains(t, c.runExecutable(0, "import", "--input", path, "--overwrite"), "imported 2 keys; 3 had expired")
		c.expectReply("[<nil> <nil> new]", "MGET", "{x}earlier", "{x}stored", "{x}later")
	})

	t.Run("resumes without writing a key twice", func(t *testing.T) {
		const keyCount = 1000
		lines, names := []string{"invalid\n"}, []string{}
		for index := range keyCount {
			names = append(names, fmt.Sprint("resumed", index))
			key := rowformat.Key{Name: []byte(names[index]), DeadlineMilliseconds: time.Now().Add(time.Hour).UnixMilli()}
			if index == keyCount-1 { // A key with a refund is written after all others.
				key.Refunds = []rowformat.Refund{{Counter: fmt.Appendf(nil, "{%s}stock", key.Name), Amount: 1}}
			}
			lines = append(lines, string(appendLine(nil, key)))
		}
		path, client := writeInput(t, strings.Join(lines, "")), c.connectClient()
		const runCost = 100 * chunkRowCost
		c.interruptTransfer(func() bool { return client.Exists(t.Context(), names[0], names[keyCount/2]).Val() == 2 }, func(ctx context.Context, options Options) error {
			options.runCost = runCost
			_, err := importFile(ctx, options, path, io.Discard)
			return err
		})
		c.expectReply("0", "EXISTS", names[keyCount-1])
		c.runCommands([]any{"DEL", names[0]}, []any{"DEL", names[keyCount/2]})
		var rejections strings.Builder
		options := c.getOptions(1)
		options.runCost = runCost
		_, err := importFile(t.Context(), options, path, &rejections)
		testutil.RequireError(t, err, "2 keys, such as the listed ones, were changed or deleted")
		requireContains(t, rejections.String(), "line 1: ", formatKeyLocation(names[0]), formatKeyLocation(names[keyCount/2]))
		requireEqualLines(t, c.exportLines("resumed"), slices.Sorted(slices.Values(slices.Concat(lines[2:keyCount/2+1], lines[keyCount/2+2:]))))

		c.runCommands([]any{"DEL", names[keyCount-1]})
		counts, err := importFile(t.Context(), options, path, io.Discard) // A finished import starts from the beginning.
		if expected := (ImportCounts{ImportedCount: keyCount, RejectedCount: 1}); err != nil || counts != expected {
			t.Fatalf("the next import returned %+v, %v; expected %+v", counts, err, expected)
		}
		c.expectReply("2", "EXISTS", names[0], names[keyCount/2])
	})
}
