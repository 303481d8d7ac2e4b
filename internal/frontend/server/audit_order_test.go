package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/admin/audit"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// logAuditToFile returns a function that counts substring in the records that have been written.
func logAuditToFile(t *testing.T, options *Options) (countText func(substring string) int) {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, file.Close()) })
	options.Audit = audit.New(slog.New(slog.NewTextHandler(file, nil)))
	return func(substring string) int {
		content, err := os.ReadFile(file.Name())
		if err != nil {
			t.Error(err)
		}
		return strings.Count(string(content), substring)
	}
}

func TestReplicatedSettingIsAuditedBeforeItsProposal(t *testing.T) {
	options, recordCounts := newTestOptions(), make(chan int, 1)
	countText := logAuditToFile(t, &options)
	options.Backend = backendFunc(func(_ command.Operation, done func([]byte)) {
		recordCounts <- countText(`action=config|set outcome=started count=1 detail="notify-keyspace-events KEA"`)
		done(operation.ReplyNoQuorum.Data)
	})
	startServer(t, options).connectClient().runScript("CONFIG SET notify-keyspace-events KEA => NOQUORUM...")
	if count := testutil.ReceiveValue(t, recordCounts); count != 1 {
		t.Errorf("the log had %d records of CONFIG SET at its proposal, expected 1", count)
	}
}

func TestRepeatedFailedLoginIsAuditedBeforeItsReply(t *testing.T) {
	options, _ := newLoginOptions(t)
	countText := logAuditToFile(t, &options)
	client := startServer(t, options).connectClient()
	for loginCount := 1; loginCount <= 2; loginCount++ {
		if client.runScript("AUTH root wrong => WRONGPASS..."); countText("event=failed_login") != loginCount {
			t.Errorf("the log has %d of %d failed logins", countText("event=failed_login"), loginCount)
		}
	}
}
