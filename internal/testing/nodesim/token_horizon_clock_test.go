//go:build linux

package nodesim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// runAfterDroppedToken calls body once the token "token0" of the key "seat" is dropped. Nodes that start later have a retention of one hour.
func runAfterDroppedToken(t *testing.T, body func(t *testing.T, p procedure, writeTime time.Time)) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.scenario.TokenRetention = stepSettlingDuration
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		writeTime := time.Now()
		for index := range 12 {
			p.waitForReply(p.Sites[0][0], "OK", "ONCE", fmt.Sprint("token", index), "SET", "seat", "sold")
			time.Sleep(stepSettlingDuration / 2)
		}
		p.scenario.TokenRetention = time.Hour
		body(t, p, writeTime)
	})
}

func TestResolveSettlesNewTokenAfterRestoreAcrossAStepBack(t *testing.T) {
	runAfterDroppedToken(t, func(t *testing.T, p procedure, _ time.Time) {
		directory := t.TempDir()
		_, err := backup.CreateBackup(t.Context(), getBackupOptions(p.Sites[0][0]), directory)
		testutil.RequireNoError(t, err)
		for _, m := range p.ListMachines() {
			m.PowerOff()
			m.SetClockSkew(-clockStep)
			m.disk = newDisk(vfs.NewCrashableMem())
		}
		p.restoreIntoEmptiedCluster(directory, nil)
		time.Sleep(time.Minute)
		p.waitForReply(p.Sites[0][0], "sold", "GET", "seat")
		knownissue.ExpectFailure(t, func() error { return p.checkReply("[aborted]", "[forgotten]", "RESOLVE", "seat", "unused", 1) })
	})
}

func TestResolveAbortsNoDroppedTokenAfterRebootWithClocksAheadAndLongerRetention(t *testing.T) {
	runAfterDroppedToken(t, func(t *testing.T, p procedure, writeTime time.Time) {
		rebootWithSkew(clockStep, p.ListMachines()...)
		p.waitForReply(p.Sites[0][0], "sold", "GET", "seat")
		ageSeconds := int(time.Since(writeTime).Seconds()) + 1
		knownissue.ExpectFailure(t, func() error { return p.checkReply("[forgotten]", "[aborted]", "RESOLVE", "seat", "token0", ageSeconds) })
	})
}
