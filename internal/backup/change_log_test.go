package backup

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup/changelog"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestBackupWithIncompleteChangeLogIsRefused(t *testing.T) {
	runInParallel(t)
	source := startCluster(t, 1)
	source.runCommands([]any{"SET", "seat", "free"})
	follower := startFollowerProcess(source)
	path := filepath.Join(follower.directory, changelog.FileName)
	running, err := openSnapshot(follower.directory)
	if testutil.RequireNoError(t, err); *running.ChangeByteCount == 0 {
		t.Error("the manifest of a backup that covers a time requires no change")
	}
	source.runCommands([]any{"SET", "seat", "sold"})
	testutil.RequireNoError(t, follower.Process.Signal(syscall.SIGINT))
	follower.waitForExit(0)
	if stopped, err := openSnapshot(follower.directory); err != nil || stopped.Checksum != running.Checksum {
		t.Errorf("the stop has changed the ID under which a restore resumes, or the error is %v", err)
	}
	testutil.RequireNoError(t, source.Stop())
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)

	for _, test := range []struct {
		content  []byte
		expected string
	}{{nil, "is truncated at byte 0"}, {make([]byte, len(content)), "is damaged at byte 0"}, {content[:len(content)-1], "is truncated"}} {
		testutil.RequireNoError(t, os.WriteFile(path, test.content, 0o600))
		_, err := CheckBackup(t.Context(), follower.directory, io.Discard)
		testutil.RequireError(t, err, test.expected)
	}
	testutil.RequireNoError(t, os.Remove(path))
	target := startCluster(t, 1)
	requireContains(t, target.runExecutable(1, "restore", "--input", follower.directory), changelog.FileName, "--without-changes")
	target.runExecutable(0, "restore", "--input", follower.directory, "--without-changes")
	target.expectReply("free", "GET", "seat")
}

func TestRestoreAppliesNotificationSettingToRunningSubscriber(t *testing.T) {
	runInParallel(t)
	source, snapshotDirectory := startCluster(t, 1), t.TempDir()
	source.runCommands([]any{"CONFIG", "SET", "notify-keyspace-events", "Kh"})
	follower := startFollowerProcess(source)
	source.runCommands([]any{"CONFIG", "SET", "notify-keyspace-events", "K$"})
	testutil.RequireNoError(t, follower.Process.Signal(syscall.SIGINT))
	follower.waitForExit(0)
	source.runExecutable(0, "backup", "--output", snapshotDirectory)
	testutil.RequireNoError(t, source.Stop())

	for origin, directory := range map[string]string{"snapshot": snapshotDirectory, "change log": follower.directory} {
		t.Run(origin, func(t *testing.T) { requireRestoredNotifications(t, directory) })
	}
}

// requireRestoredNotifications restores directory into a new cluster, and expects a running subscriber to get the event of a SET.
func requireRestoredNotifications(t *testing.T, directory string) {
	target := startCluster(t, 1)
	for range 3 { // The target's revision is then above the backup's.
		target.runCommands([]any{"CONFIG", "SET", "notify-keyspace-events", "Kg"})
	}
	subscriber := target.connectClient().Subscribe(t.Context(), "__keyspace@0__:seat")
	defer func() { _ = subscriber.Close() }()
	_, err := subscriber.Receive(t.Context())
	testutil.RequireNoError(t, err)
	target.runExecutable(0, "restore", "--input", directory)
	target.runCommands([]any{"SET", "seat", "sold"})
	if _, err := subscriber.ReceiveTimeout(t.Context(), 10*time.Second); err != nil {
		t.Fatalf("the subscriber got no event of the restored setting: %v", err)
	}
}
