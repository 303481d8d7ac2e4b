//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkReply returns an error unless the command's reply is expected. A reply other than expected and knownWrongReply fails the test.
func (p procedure) checkReply(expected, knownWrongReply string, arguments ...any) error {
	p.t.Helper()
	reply := p.runCommand(p.Sites[0][0], arguments...)
	if reply == expected {
		return nil
	}
	err := fmt.Errorf("%v replies %q, expected %q", arguments, reply, expected)
	if reply != knownWrongReply {
		p.t.Fatal(err)
	}
	return err
}

// requireTokenSurvives repeats a write with a token after applyFault, once with right clocks and once with clocks that are ahead.
func requireTokenSurvives(t *testing.T, applyFault func(p procedure, skew time.Duration)) {
	payment := []any{"ONCE", "payment", "DECRBY", "wallet", 2}
	for name, skew := range map[string]time.Duration{"right clocks": 0, "clocks ahead": clockStep} {
		t.Run(name, func(t *testing.T) {
			runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
				p.requireFirstReply(p.Sites[0][0], "-2", payment...)
				applyFault(p, skew)
				p.requireStoredKeys(p.Sites[0][0])
				testutil.RequireNoError(t, p.checkReply("-2", "-4", payment...))
			})
		})
	}
}

func TestRestoreWithClocksAheadRepeatsNoToken(t *testing.T) {
	t.Parallel()
	requireTokenSurvives(t, func(p procedure, skew time.Duration) {
		m, directory := p.Sites[0][0], p.t.TempDir()
		_, err := backup.CreateBackup(p.t.Context(), getBackupOptions(m), directory)
		testutil.RequireNoError(p.t, err)
		rebootWithSkew(skew, p.ListMachines()...)
		restartEmpty(p.ListMachines()...)
		p.waitForSuccess(func(ctx context.Context) error { return m.GetAdminClient().InitializeForRestore(ctx) })
		_, err = backup.RestoreBackup(p.t.Context(), getBackupOptions(m), directory)
		testutil.RequireNoError(p.t, err)
	})
}

func TestRebootWithClocksAheadKeepsTokenOfLongerRetention(t *testing.T) {
	t.Parallel()
	requireTokenSurvives(t, func(p procedure, skew time.Duration) {
		p.scenario.TokenRetention = stepSettlingDuration
		rebootWithSkew(skew, p.ListMachines()...)
		time.Sleep(2 * stepSettlingDuration)
	})
}

func TestAcceptTimeKeepsUnixTimeOfImportedDeadline(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		const step = time.Hour
		m, deadline, path := p.Sites[0][0], time.Now().Add(2*step).Unix(), filepath.Join(t.TempDir(), "keys.jsonl")
		testutil.RequireNoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"key":"imported","value":"1","expires_at_ms":%d}`+"\n", deadline*1000), 0o600))
		source, err := backup.OpenFileSource(path)
		testutil.RequireNoError(t, err)
		defer func() { _ = source.Close() }()
		_, err = backup.Import(t.Context(), backup.ImportOptions{Options: getBackupOptions(m), Rejections: io.Discard}, source)
		testutil.RequireNoError(t, err)
		p.requireFirstReply(m, "OK", "SET", "written", 1, "EXAT", deadline)
		expected := fmt.Sprint(deadline)
		p.requireFirstReply(m, expected, "EXPIRETIME", "imported")
		stepClocks(step, p.ListMachines()...)
		p.acceptTime(step)
		p.waitForReply(m, expected, "EXPIRETIME", "written")
		testutil.RequireNoError(t, p.checkReply(expected, fmt.Sprint(deadline+int64(step.Seconds())), "EXPIRETIME", "imported"))
	})
}
