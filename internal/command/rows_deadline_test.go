package command_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestExportedProvisionalDeadlineIsOnTime(t *testing.T) {
	database := newDatabase(t)
	database.runScript("above 2h \n SET hold ann EX 30")
	rows := database.collectRows()
	exported, err := rows[slices.IndexFunc(rows, command.Row.IsKey)].DecodeKey()
	testutil.RequireNoError(t, err)
	excess := time.Duration(exported.DeadlineMilliseconds)*time.Millisecond - time.Duration(startTime.Add(30*time.Second))
	if excess < 0 {
		t.Fatalf("the exported deadline is %v early", -excess)
	}
	knownissue.ExpectFailure(t, func() error {
		if excess > time.Second {
			return fmt.Errorf("the exported deadline is %v late; expected at most 1s", excess)
		}
		return nil
	})
}
