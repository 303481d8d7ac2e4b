package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

type imageRow struct{ writes, read, expected string }

// imageScript holds, for each kind of stored row, the commands that write it, and a command and its reply that
// prove it is there. An image has each under two prefixes: "flushed" in its stores, and "logged" in its logs.
var imageScript = []imageRow{
	{"SET {%s}plain alice", "GET {%s}plain", "alice"},
	{"SET {%s}deleted bob; DEL {%s}deleted", "EXISTS {%s}deleted", "0"},
	{"INCRBY {%s}counter 40; INCRBY {%s}counter 2", "GET {%s}counter", "42"},
	{"SET {%s}expiring carol EXAT 7000000000", "EXPIRETIME {%s}expiring", "7000000000"},
	{"MULTI; TOKEN {%s}once first EX 2000000000; INCR {%s}once; EXEC", "MULTI; TOKEN {%s}once first EX 2000000000; INCR {%s}once; EXEC", "[OK 1]"},
	{"SET {%s}hold dave EXAT 7000000000; ONEXPIRE {%s}hold {%s}stock 3", "PEXPIRE {%s}hold 1; GET {%s}stock", "3"},
}

// typedImageScript extends imageScript from the fourth release on. Its large collections have pages.
var typedImageScript = []imageRow{
	{"HSET {%s}hash a 1 b 2", "HMGET {%s}hash a b", "[1 2]"},
	{"HSET {%s}largehash " + formatMembers("field%[1]d %[1]d"), "HMGET {%s}largehash field0 field999 field1999", "[0 999 1999]"},
	{"SADD {%s}set " + formatMembers("member%d"), "MULTI; SCARD {%s}set; SISMEMBER {%s}set member1500; EXEC", "[2000 1]"},
	{"ZADD {%s}ranks " + formatMembers("%[1]d member%[1]d"), "ZRANGE {%s}ranks 1200 1201", "[member1200 member1201]"},
	{"RPUSH {%s}list " + formatMembers("job%d") + "; LPOP {%s}list 5", "LRANGE {%s}list 1993 -1", "[job1998 job1999]"},
	{"SADD {%s}freed " + formatMembers("member%d") + "; DEL {%s}freed", "SCARD {%s}freed", "0"},
	{"SADD {%s}old " + formatMembers("member%d") + "; RENAME {%s}old {%s}renamed", "SCARD {%s}renamed", "2000"},
	{"SETBIT {%s}bitmap 800000 1", "BITPOS {%s}bitmap 1", "800000"},
	{
		"XADD {%s}stream 1-1 seat 12; XADD {%s}stream 2-1 seat 13; XGROUP CREATE {%s}stream mail 0; XREADGROUP GROUP mail ann COUNT 1 STREAMS {%s}stream >",
		"MULTI; XRANGE {%s}stream - +; XPENDING {%s}stream mail; EXEC", "[[[1-1 [seat 12]] [2-1 [seat 13]]] [1 1-1 1-1 [[ann 1]]]]",
	},
	{"EVAL return(redis.call('SET',KEYS[1],cjson.encode(ARGV))) 1 {%s}scripted x", "GET {%s}scripted", `["x"]`},
	{"MSET %s:first 1 %s:second 2", "MGET %s:first %s:second", "[1 2]"},
}

// version2ImageScript extends those from the fifth release on: a collection with an absolute deadline, and a change that
// keeps the tail of a long value.
var version2ImageScript = []imageRow{
	{"HSET {%s}dated a 1; EXPIREAT {%s}dated 7000000000", "MULTI; HGET {%s}dated a; EXPIRETIME {%s}dated; EXEC", "[1 7000000000]"},
	{
		"SET {%s}patched " + strings.Repeat("0123456789", 1000) + "; SETRANGE {%s}patched 5000 seat",
		"MULTI; GETRANGE {%s}patched 4998 5005; GETRANGE {%s}patched 9997 -1; EXEC", "[89seat45 789]",
	},
}

func formatMembers(format string) string {
	var words []string
	for index := range 2000 {
		words = append(words, fmt.Sprintf(format, index))
	}
	return strings.Join(words, " ")
}

// isFromFirstThreeReleases reports whether the test of forEachArchive has an archive without a cluster version.
func (d *deployment) isFromFirstThreeReleases() bool {
	return slices.Contains([]string{"release-1.zip", "release-2.zip", "release-3.zip"}, filepath.Base(d.t.Name()))
}

// listImageRows returns the rows that the release of the test's archive has written.
func (d *deployment) listImageRows() []imageRow {
	if d.isFromFirstThreeReleases() {
		return imageScript
	}
	if filepath.Base(d.t.Name()) == "release-4.zip" {
		return slices.Concat(imageScript, typedImageScript)
	}
	return slices.Concat(imageScript, typedImageScript, version2ImageScript)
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

// Each release that changes a disk format adds an image, and keeps the earlier ones.
func TestDataOfEveryReleaseOpensWhole(t *testing.T) {
	forEachArchive(t, "testdata/*.zip", func(d *deployment) {
		for _, site := range siteNames { // That is the documented step for resuming with a copy.
			testutil.RequireNoError(d.t, os.RemoveAll(filepath.Join(d.directory, site, "wal", "IDENTITY")))
		}
		// With one node missing, neither of the others can be repaired from its peers.
		d.startNodes(0, 1)
		for index := range 2 { // They are a bare majority without proofs.
			d.waitUntil(d.getAdmin(index).TrustDisk)
		}
		d.waitUntilReady(0, 1)
		for _, prefix := range []string{"flushed", "logged"} {
			for _, row := range d.listImageRows() {
				d.expectReply(1, row.read, prefix, row.expected)
			}
		}
		d.startNodes(2)
		d.waitUntilReady(2)
		d.expectOutput(0, "tokyo, milan, oregon", "verify", "--address", d.getAdminAddress(2))
		d.expectOutput(0, `"policy": "witness"`, "status", "--json", "--address", d.getAdminAddress(2))
		d.expectNothingQuarantined()
		d.waitUntil(func(ctx context.Context) error {
			_, err := d.getAdmin(0).FinalizeUpgrade(ctx)
			return err
		})
		d.expectOutput(0, fmt.Sprint("Cluster version ", formats.MaxCluster), "upgrade", "status", "--address", d.getAdminAddress(0))
		for _, row := range d.listImageRows() {
			d.expectReply(2, row.read, "logged", row.expected)
		}
	})
}

func TestBackupOfEveryReleaseRestoresWhole(t *testing.T) {
	forEachArchive(t, "testdata/transfers/*.zip", func(d *deployment) { d.expectCopiedRows("restore", "backup", true) })
}

func TestExportOfEveryReleaseImportsWhole(t *testing.T) {
	forEachArchive(t, "testdata/transfers/*.zip", func(d *deployment) { d.expectCopiedRows("import", "export.jsonl", false) })
}

// expectCopiedRows loads input, which has the image's rows under the prefix "copied", into a new cluster. From the
// fourth release on it also has them under "followed", which a backup has in its change log.
func (d *deployment) expectCopiedRows(subcommand, input string, hasTokens bool) {
	d.bootstrapCluster()
	d.expectOutput(0, "", subcommand, "--input", input, "--address", d.getAdminAddress(0))
	for _, row := range d.listImageRows() {
		if strings.Contains(row.read, "TOKEN") && !hasTokens {
			row.read, row.expected = "GET {%s}once", "1"
		}
		d.expectReply(1, row.read, "copied", row.expected)
		if !d.isFromFirstThreeReleases() {
			d.expectReply(1, row.read, "followed", row.expected)
		}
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
			testutil.ExtractArchive(t, path, d.directory)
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
