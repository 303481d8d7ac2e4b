package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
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

	knownissue.ExpectFailure(t, func() error {
		if actionError != nil { // An action that is refused or unanswered needs no record.
			t.Logf("SLOWLOG RESET returned %v", actionError)
			return nil
		}
		return checkRecord(log)
	})
}
