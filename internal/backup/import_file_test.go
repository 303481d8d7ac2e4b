package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestFileImportChecksTheFile(t *testing.T) {
	runInParallel(t)
	shared := startCluster(t, 1)

	shared.runSubtest("CSV gets a short error", func(t *testing.T, c *testCluster) {
		output := c.runExecutable(1, "import", "--input", writeInput(t, "key,value\r\n"+strings.Repeat("seat,alice\r\n", 50000)))
		if requireContains(t, output, "line 1: invalid JSON", "none of the 50001 lines", "convert CSV"); len(output) > 4096 {
			t.Fatalf("the output has %d bytes, expected at most 4096", len(output))
		}
	})

	shared.runSubtest("JSON Lines get every invalid line listed in order", func(t *testing.T, c *testCluster) {
		const lineCount = 3 * maxLeadingRejections
		var actual, expected strings.Builder
		for index := range lineCount {
			fmt.Fprintf(&expected, "line %d: the line is not a JSON object\n", index+1)
		}
		_, err := importFile(t.Context(), c.getOptions(0), writeInput(t, strings.Repeat("1\n", lineCount)+buildStockLine("listed")), &actual)
		if err != nil || actual.String() != expected.String() {
			t.Fatalf("the import returned %v, and listed %q; expected %q", err, actual.String(), expected.String())
		}
	})

	shared.runSubtest("it is the output of a failed export", func(t *testing.T, c *testCluster) {
		c.runCommands(buildSetCommands("exported", 1000)...)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 2 { // The second export fails before its first line.
			var output strings.Builder
			_, err := Export(ctx, c.getOptions(0), []byte("exported"), io.MultiWriter(&output, callbackWriter(cancel)))
			testutil.RequireError(t, err, "canceled")
			requireContains(t, c.runExecutable(1, "import", "--input", writeInput(t, output.String())), "unexpected EOF")
		}
	})

	shared.runSubtest("it is the output of an export that was killed before its first line", func(t *testing.T, c *testCluster) {
		_, err := importFile(t.Context(), c.getOptions(0), writeInput(t, ""), io.Discard)
		testutil.RequireError(t, err, "is empty")
		requireContains(t, c.runExecutable(1, "import", "--input", "-"), "is empty")
		requireContains(t, c.runExecutable(0, "import", "--input", writeInput(t, "\n")), "imported 0 keys")
	})

	shared.runSubtest("it is modified during a run", func(t *testing.T, c *testCluster) {
		path := writeInput(t, "invalid\n"+buildStockLine("modified"))
		replaceContent := func(content string) { testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600)) }
		_, err := importFile(t.Context(), c.getOptions(0), path, callbackWriter(func() { replaceContent(buildStockLine("modified")) }))
		testutil.RequireError(t, err, "no key was imported: "+path+" was modified")
		truncateFile := sync.OnceFunc(func() { replaceContent("") })
		_, err = importFile(t.Context(), c.interceptResponses("/data/write", func(*http.Response) { truncateFile() }), path, io.Discard)
		testutil.RequireError(t, err, path+" was modified")
	})

	shared.runSubtest("it is modified between runs, and keeps its size and time", func(t *testing.T, c *testCluster) {
		path, client := writeInput(t, `{"key":"edited","value":"old"}`), c.connectClient()
		info, err := os.Stat(path)
		testutil.RequireNoError(t, err)
		c.interruptTransfer(func() bool { return client.Exists(t.Context(), "edited").Val() == 1 }, func(ctx context.Context, options Options) error {
			_, err := importFile(ctx, options, path, io.Discard)
			return err
		})
		testutil.RequireNoError(t, os.WriteFile(path, []byte(`{"key":"edited","value":"new"}`), 0o600))
		testutil.RequireNoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
		_, err = importFile(t.Context(), c.getOptions(0), path, io.Discard)
		testutil.RequireNoError(t, err)
		requireContains(t, strings.Join(c.exportLines("edited"), ""), `"value":"new"`)
	})
}

// writeRecorder keeps the argument of each Write.
type writeRecorder []string

func (r *writeRecorder) Write(data []byte) (int, error) {
	*r = append(*r, string(data))
	return len(data), nil
}

// A process that is killed while it waits for a full pipe has written a prefix of its atomic writes.
func TestExportIsInvalidAfterEachAtomicWrite(t *testing.T) {
	for valueSize := range 64 {
		var writes writeRecorder
		e := &export{output: &writes}
		lines := strings.Repeat(`{"key":"k","value":"`+strings.Repeat("v", valueSize)+"\"}\n", 500)
		testutil.RequireNoError(t, e.writeLines([]byte(lines)))
		testutil.RequireNoError(t, e.writeLines([]byte(lines)))
		output := ""
		for _, written := range writes {
			output += written
			lastLine := output[strings.LastIndexByte(output, '\n')+1:]
			if _, err := parseLine([]byte(lastLine)); err == nil || lastLine == "" || len(written) > 4096 {
				t.Fatalf("a write of %d bytes ends in the line %q, expected at most 4096 bytes and an invalid line", len(written), lastLine)
			}
		}
		if output+string(e.withheld) != lines+lines {
			t.Fatalf("valueSize %d: the output differs from the lines", valueSize)
		}
	}
}

func TestFileOnStandardInputIsCheckedForChanges(t *testing.T) {
	path, original := writeInput(t, buildStockLine("a")), os.Stdin
	file, err := os.Open(path)
	testutil.RequireNoError(t, err)
	os.Stdin = file
	source, err := OpenFileSource("-")
	os.Stdin = original
	testutil.RequireNoError(t, err)
	defer func() { _ = source.Close() }()
	_, err = io.Copy(io.Discard, file)
	testutil.RequireNoError(t, errors.Join(err, source.checkUnchanged(t.Context(), nil, nil), os.WriteFile(path, nil, 0o600)))
	testutil.RequireError(t, source.checkUnchanged(t.Context(), nil, nil), "was modified")
}
