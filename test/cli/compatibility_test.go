package cli

import (
	"archive/zip"
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var imagePath = flag.String("write-image", "", "create this archive of data directories; an existing file is never replaced")

// imageScript holds, for each kind of stored row, the commands that write it, and a command and its reply that
// prove it is there. An image has each under two prefixes: "flushed" in its stores, and "logged" in its logs.
var imageScript = []struct{ writes, read, expected string }{
	{"SET {%s}plain alice", "GET {%s}plain", "alice"},
	{"SET {%s}deleted bob; DEL {%s}deleted", "EXISTS {%s}deleted", "0"},
	{"INCRBY {%s}counter 40; INCRBY {%s}counter 2", "GET {%s}counter", "42"},
	{"SET {%s}expiring carol EXAT 7000000000", "EXPIRETIME {%s}expiring", "7000000000"},
	{"MULTI; TOKEN {%s}once first EX 2000000000; INCR {%s}once; EXEC", "MULTI; TOKEN {%s}once first EX 2000000000; INCR {%s}once; EXEC", "[OK 1]"},
	{"SET {%s}hold dave EXAT 7000000000; ONEXPIRE {%s}hold {%s}stock 3", "PEXPIRE {%s}hold 1; GET {%s}stock", "3"},
}

// replayScript has commands whose rows depend on the payload version, and the start of each last reply or error. In an image,
// one site has their rows in its store. The others replay them, so verify compares two releases' results.
var replayScript = []struct{ commands, expected string }{
	{"MULTI; TOKEN {%s} failed EX 2000000000; CHECK {%s}absent EXISTS; INCR {%s}absent; EXEC", "CHECKFAILED"},
	{"SET {%s}hold ann EXAT 7000000000; ONEXPIRE {%s}hold {%s}missing 3", "OK"},
	{"SET {%s}ended 6; SET {%s}late bob; ONEXPIRE {%s}late {%s}ended 4; EXPIRE {%s}ended 0; EXPIRE {%s}late 0", "1"},
	{"MULTI; SET {%s}expired 6 PX 1; SET {%s}later eve PX 2; ONEXPIRE {%s}later {%s}expired 4; EXEC", "[OK OK OK]"},
}

// runCommands sends commands that are separated by semicolons, and returns the last reply.
func runCommands(ctx context.Context, client *redis.Client, commands, prefix string) (string, error) {
	var last *redis.Cmd
	_, err := client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
		for line := range strings.SplitSeq(strings.ReplaceAll(commands, "%s", prefix), "; ") {
			var arguments []any
			for word := range strings.FieldsSeq(line) {
				arguments = append(arguments, word)
			}
			last = pipeline.Do(ctx, arguments...)
		}
		return nil
	})
	return fmt.Sprint(last.Val()), err
}

func TestWriteImage(t *testing.T) {
	if *imagePath == "" {
		t.Skip("needs -write-image")
	}
	d := startDeployment(t)
	writeRows := func(prefix string) {
		for _, row := range imageScript {
			_, err := runCommands(t.Context(), d.connectClient(0), row.writes, prefix)
			testutil.RequireNoError(d.t, err)
		}
	}
	writeRows("flushed")
	d.expectOutput(0, "every partition runs witness", "scheme", "set", "witness", "--address", d.getAdminAddress(0))
	d.stopNodes(0, 1, 2)
	d.startNodes(0, 1, 2)
	d.waitUntilReady(0, 1, 2)
	writeRows("logged")
	for _, row := range replayScript {
		reply, err := runCommands(t.Context(), d.connectClient(2), row.commands, "replayed")
		if reply != row.expected && !redis.HasErrorPrefix(err, row.expected) {
			t.Fatalf("%q returned %s and the error %v, expected %s", row.commands, reply, err, row.expected)
		}
	}
	d.expectReply(2, "EXISTS {%s}later", "replayed", "0")
	d.stopNodes(2)
	for index, command := range d.processes[:2] {
		testutil.RequireNoError(d.t, command.Process.Kill())
		_ = command.Wait() // It reports the signal.
		d.processes[index] = nil
	}
	image := t.TempDir()
	for _, site := range siteNames {
		testutil.RequireNoError(d.t, os.Rename(filepath.Join(d.directory, site), filepath.Join(image, site)))
	}
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	testutil.RequireNoError(d.t, writer.AddFS(os.DirFS(image)))
	testutil.RequireNoError(d.t, writer.Close())
	file, err := os.OpenFile(*imagePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	testutil.RequireNoError(d.t, err)
	_, err = archive.WriteTo(file)
	testutil.RequireNoError(d.t, err)
	testutil.RequireNoError(d.t, file.Close())
}

// Each release that changes a disk format adds an image, and keeps the earlier ones.
func TestDataOfEveryReleaseOpensWhole(t *testing.T) {
	forEachArchive(t, "testdata/*.zip", func(d *deployment) {
		// With one node missing, neither of the others can be repaired from its peers.
		d.startNodes(0, 1)
		for index := range 2 { // They are a bare majority without proofs.
			d.waitUntil(d.getAdmin(index).TrustDisk)
		}
		d.waitUntilReady(0, 1)
		for _, prefix := range []string{"flushed", "logged"} {
			for _, row := range imageScript {
				d.expectReply(1, row.read, prefix, row.expected)
			}
		}
		d.startNodes(2)
		d.waitUntilReady(2)
		d.expectOutput(0, "tokyo, milan, oregon", "verify", "--address", d.getAdminAddress(2))
		d.expectOutput(0, `"policy": "witness"`, "status", "--json", "--address", d.getAdminAddress(2))
		d.expectNothingQuarantined()
	})
}

func TestBackupOfEveryReleaseRestoresWhole(t *testing.T) {
	forEachArchive(t, "testdata/transfers/*.zip", func(d *deployment) { d.expectCopiedRows("restore", "backup", true) })
}

func TestExportOfEveryReleaseImportsWhole(t *testing.T) {
	forEachArchive(t, "testdata/transfers/*.zip", func(d *deployment) { d.expectCopiedRows("import", "export.jsonl", false) })
}

// expectCopiedRows loads input, which has imageScript under the prefix "copied", into a new cluster.
func (d *deployment) expectCopiedRows(subcommand, input string, hasTokens bool) {
	d.bootstrapCluster()
	d.expectOutput(0, "", subcommand, "--input", input, "--address", d.getAdminAddress(0))
	for _, row := range imageScript {
		if strings.Contains(row.read, "TOKEN") && !hasTokens {
			row.read, row.expected = "GET {%s}once", "1"
		}
		d.expectReply(1, row.read, "copied", row.expected)
	}
}

// forEachArchive runs body in a subtest for each file that matches pattern, with its content in the deployment's directory.
func forEachArchive(t *testing.T, pattern string, body func(*deployment)) {
	t.Parallel()
	paths, err := filepath.Glob(pattern)
	if len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", pattern, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			d := newDeployment(t)
			archive, err := zip.OpenReader(path)
			testutil.RequireNoError(d.t, err)
			defer func() { _ = archive.Close() }()
			testutil.RequireNoError(d.t, os.CopyFS(d.directory, archive))
			body(d)
		})
	}
}

// expectReply repeats commands until they give the expected reply, since a refund follows its key's deadline.
func (d *deployment) expectReply(index int, commands, prefix, expected string) {
	d.t.Helper()
	client := d.connectClient(index)
	d.waitUntil(func(ctx context.Context) error {
		reply, err := runCommands(ctx, client, commands, prefix)
		if reply != expected {
			return fmt.Errorf("%q with the prefix %q returned %s and the error %w, expected %s", commands, prefix, reply, err, expected)
		}
		return nil
	})
}
