package cli

import (
	"bufio"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var (
	imagePath     = flag.String("write-image", "", "create this archive of data directories; an existing file is never replaced")
	transfersPath = flag.String("write-transfers", "", "create this archive of a backup and an export; an existing file is never replaced")
)

// replayScript has commands whose rows depend on the payload version, and the start of each last reply or error. In an image,
// one site has their rows in its store. The others replay them, so verify compares two releases' results.
var replayScript = []struct{ commands, expected string }{
	{"MULTI; TOKEN {%s} failed EX 2000000000; CHECK {%s}absent EXISTS; INCR {%s}absent; EXEC", "CHECKFAILED"},
	{"SET {%s}hold ann EXAT 7000000000; ONEXPIRE {%s}hold {%s}missing 3", "OK"},
	{"SET {%s}ended 6; SET {%s}late bob; ONEXPIRE {%s}late {%s}ended 4; EXPIRE {%s}ended 0; EXPIRE {%s}late 0", "1"},
	{"MULTI; SET {%s}expired 6 PX 1; SET {%s}later eve PX 2; ONEXPIRE {%s}later {%s}expired 4; EXEC", "[OK OK OK]"},
}

func (d *deployment) writeImageRows(prefix string) {
	for _, row := range d.listImageRows() {
		_, err := runCommands(d.t.Context(), d.connectClient(0), row.writes, prefix)
		testutil.RequireNoError(d.t, err)
	}
}

func TestWriteImage(t *testing.T) {
	if *imagePath == "" {
		t.Skip("needs -write-image")
	}
	d := startDeployment(t)
	d.writeImageRows("flushed")
	d.expectOutput(0, "every partition runs witness", "scheme", "set", "witness", "--address", d.getAdminAddress(0))
	d.stopNodes(0, 1, 2)
	d.startNodes(0, 1, 2)
	d.waitUntilReady(0, 1, 2)
	d.writeImageRows("logged")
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
	testutil.WriteArchive(t, *imagePath, image)
}

func TestWriteTransfers(t *testing.T) {
	if *transfersPath == "" {
		t.Skip("needs -write-transfers")
	}
	d, image := startDeployment(t), t.TempDir()
	d.writeImageRows("copied")
	follower := d.buildCommand(t.Context(), "backup", "--follow", "--output", filepath.Join(image, "backup"), "--address", d.getAdminAddress(0))
	output, err := follower.StdoutPipe()
	follower.Stderr = follower.Stdout
	testutil.RequireNoError(t, errors.Join(err, follower.Start()))
	for lines := bufio.NewScanner(output); !strings.HasPrefix(lines.Text(), "following"); {
		if !lines.Scan() {
			t.Fatalf("the backup ended before it followed the changes: %v", follower.Wait())
		}
	}
	d.writeImageRows("followed")
	time.Sleep(3 * time.Second) // A change is saved within about a second. TestBackupOfEveryReleaseRestoresWhole checks the result.
	testutil.RequireNoError(t, errors.Join(follower.Process.Signal(syscall.SIGTERM), follower.Wait()))
	export, err := d.buildCommand(t.Context(), "export", "--address", d.getAdminAddress(0)).Output()
	testutil.RequireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(image, "export.jsonl"), export, 0o600)))
	testutil.WriteArchive(t, *transfersPath, image)
}
