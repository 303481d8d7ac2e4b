package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The pipe is full from the node's start until its exit, so the result does not depend on when SIGKILL arrives.
func TestAcknowledgedActionHasAuditRecordAfterCrashWithFullStandardError(t *testing.T) {
	const expectedRecord = "action=slowlog|reset outcome=ok"
	d := newDeployment(t)
	resetSlowLog := func() error { return d.connectClient(0).Do(t.Context(), "SLOWLOG", "RESET").Err() }
	checkRecord := func(log []byte) error {
		if !strings.Contains(string(log), expectedRecord) {
			return fmt.Errorf("SLOWLOG RESET was acknowledged, but standard error has no record with %q", expectedRecord)
		}
		return nil
	}

	// Control: the same command writes expectedRecord to a regular file.
	d.bootstrapCluster()
	testutil.RequireNoError(t, resetSlowLog())
	d.waitUntil(func(context.Context) error {
		log, err := os.ReadFile(d.getLogPath(0))
		testutil.RequireNoError(t, err)
		return checkRecord(log)
	})

	d.stopNodes(0)
	reader, writer := openFullPipe(t)
	process := d.buildCommand(t.Context(), getServeArguments(0)...)
	process.Stderr = writer
	testutil.RequireNoError(t, process.Start())
	testutil.RequireNoError(t, writer.Close())
	d.waitUntilReady(0)
	actionError := resetSlowLog()
	testutil.RequireNoError(t, process.Process.Kill())
	_ = process.Wait() // The error reports SIGKILL.
	log, err := io.ReadAll(reader)
	testutil.RequireNoError(t, err)

	if actionError == nil { // An action that is refused needs no record.
		testutil.RequireNoError(t, checkRecord(log))
	}
}

func TestActionsAreRefusedUntilStandardErrorIsDrained(t *testing.T) {
	d := startDeployment(t)
	reader, writer := openFullPipe(t)
	d.restartFirstNode(func(command *exec.Cmd) { command.Stderr = writer })
	client, adminClient := d.connectClient(0), d.getAdmin(0)
	getSettings := func() map[string]string {
		settings, err := client.ConfigGet(t.Context(), "*").Result()
		testutil.RequireNoError(t, err)
		return settings
	}
	initialSettings := getSettings()
	for _, arguments := range [][]any{
		{"CONFIG", "SET", "notify-keyspace-events", "KEA"}, {"CONFIG", "SET", "slowlog-max-len", 1}, {"SLOWLOG", "RESET"}, {"SCRIPT", "FLUSH"},
		{"CLIENT", "KILL", "ID", 1 << 40}, {"CLIENT", "KILL", "127.0.0.1:1"},
	} {
		if err := client.Do(t.Context(), arguments...).Err(); !redis.HasErrorPrefix(err, "OVERLOADED the audit log") {
			t.Errorf("%v returned %v, expected a refusal", arguments, err)
		}
	}
	if settings := getSettings(); !maps.Equal(settings, initialSettings) {
		t.Errorf("the refused commands changed the settings from %v to %v", initialSettings, settings)
	}
	if err := adminClient.SetScheme(t.Context(), "auto"); !errors.Is(err, admin.ErrUnavailable) || !strings.Contains(err.Error(), "audit log") {
		t.Errorf("POST /scheme returned %v, expected a refusal", err)
	}
	d.storeSeat(0)

	go func() { _, _ = io.Copy(io.Discard, reader) }() // It ends when the pipe is closed.
	d.waitUntil(func(ctx context.Context) error { return client.Do(ctx, "SLOWLOG", "RESET").Err() })
}
