//go:build linux

package nodesim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// runAfterDroppedToken calls body once the token "token0" of the key "seat" is dropped. Nodes that start later have a retention of one hour.
func runAfterDroppedToken(t *testing.T, body func(t *testing.T, p procedure, writeTime time.Time)) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.scenario.TokenRetention = stepSettlingDuration
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		body(t, p, p.dropFirstToken())
	})
}

func (p procedure) dropFirstToken() (writeTime time.Time) {
	writeTime = time.Now()
	for index := range 12 {
		p.waitForReply(p.Sites[0][0], "OK", "ONCE", fmt.Sprint("token", index), "SET", "seat", "sold")
		time.Sleep(stepSettlingDuration / 2)
	}
	p.scenario.TokenRetention = time.Hour
	return writeTime
}

func TestResolveAbortsNoDroppedTokenUnderClusterVersion1(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.scenario.TokenRetention = stepSettlingDuration
		p.bootstrapWithVersion(formats.FirstCluster)
		writeTime := p.dropFirstToken()
		rebootWithSkew(clockStep, p.ListMachines()...)
		p.waitForReply(p.Sites[0][0], "sold", "GET", "seat")
		knownissue.ExpectFailure(t, func() error {
			if reply := p.runCommand(p.Sites[0][0], "RESOLVE", "seat", "token0", int(time.Since(writeTime).Seconds())+1); reply != "[forgotten]" {
				return fmt.Errorf("RESOLVE of a committed write replies %q; expected [forgotten]", reply)
			}
			return nil
		})
	})
}

func TestResolveSettlesNewTokenAfterRestoreAcrossAStepBack(t *testing.T) {
	runAfterDroppedToken(t, func(_ *testing.T, p procedure, _ time.Time) {
		p.restoreFromBackup(-clockStep)
		time.Sleep(time.Minute)
		p.waitForReply(p.Sites[0][0], "sold", "GET", "seat")
		p.requireFirstReply(p.Sites[0][0], "[aborted]", "RESOLVE", "seat", "unused", 1)
	})
}

// restoreFromBackup replaces the cluster by a restore of its own backup, with clocks that have skew.
func (p procedure) restoreFromBackup(skew time.Duration) {
	directory := p.t.TempDir()
	_, err := backup.CreateBackup(p.t.Context(), getBackupOptions(p.Sites[0][0]), directory)
	testutil.RequireNoError(p.t, err)
	for _, m := range p.ListMachines() {
		m.PowerOff()
		m.SetClockSkew(skew)
		m.disk = newDisk(vfs.NewCrashableMem())
	}
	p.restoreIntoEmptiedCluster(directory, nil)
}

// requireResolution requires the reply of RESOLVE for a token of the key "seat" that was first sent at sendTime.
func (p procedure) requireResolution(expected, token string, sendTime time.Time) {
	p.t.Helper()
	p.waitForReply(p.Sites[0][0], "sold", "GET", "seat")
	p.requireFirstReply(p.Sites[0][0], expected, "RESOLVE", "seat", token, int(time.Since(sendTime).Seconds())+1)
}

func TestResolveAbortsNoDroppedTokenAfterRebootWithClocksAheadAndLongerRetention(t *testing.T) {
	t.Parallel()
	for name, prepareReboot := range map[string]func(p procedure){
		"at once":                            func(procedure) {},
		"after a restore":                    func(p procedure) { p.restoreFromBackup(0) },
		"after a restore with clocks behind": func(p procedure) { p.restoreFromBackup(-clockStep) },
		"after a restart":                    func(p procedure) { rebootWithSkew(0, p.ListMachines()...) },
		"after a jump under the shorter retention": func(p procedure) {
			p.scenario.TokenRetention = stepSettlingDuration
			rebootWithSkew(clockStep, p.ListMachines()...)
			p.scenario.TokenRetention = time.Hour
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAfterDroppedToken(t, func(_ *testing.T, p procedure, writeTime time.Time) {
				prepareReboot(p)
				rebootWithSkew(clockStep, p.ListMachines()...)
				p.requireResolution("[forgotten]", "token0", writeTime)
				time.Sleep(time.Minute)
				p.requireResolution("[forgotten]", "token0", writeTime)
				p.requireResolution("[aborted]", "unused", time.Now().Add(-4*stepSettlingDuration))
			})
		})
	}
}

func TestResolveAbortsNoDroppedTokenOfAMovedSlotAfterRebootWithClocksAhead(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, moveDelay := range map[string]time.Duration{"with its last tokens": 0, "with only its horizon": time.Minute} {
		t.Run(name, func(t *testing.T) {
			runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
				p.scenario.TokenRetention = stepSettlingDuration
				testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
				m, writeTime := p.Sites[0][0], time.Now()
				key := "seat{" + storedKeys[1] + "}"
				for index := range 20 {
					p.waitForReply(m, "OK", "ONCE", fmt.Sprint("token", index), "SET", key, "sold")
					time.Sleep(stepSettlingDuration / 2)
				}
				time.Sleep(moveDelay)
				change := p.buildChange()
				change.Target.PartitionCount = 1
				_, err := change.Run(t.Context())
				testutil.RequireNoError(t, err)
				p.scenario.TokenRetention = time.Hour
				rebootWithSkew(clockStep, slices.DeleteFunc(p.ListMachines(), func(m *Machine) bool { return !m.IsRunning() })...)
				p.waitForReply(m, "sold", "GET", key)
				p.requireFirstReply(m, "[forgotten]", "RESOLVE", key, "token0", int(time.Since(writeTime).Seconds())+1)
			})
		})
	}
}

// A write that is in flight at a crash is the usual purpose of RESOLVE.
func TestResolveSettlesWriteFromBeforeARestartUnderAConstantRetention(t *testing.T) {
	const retention = 2 * time.Minute
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.scenario.TokenRetention = retention
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		for index := range 20 {
			p.waitForReply(p.Sites[0][0], "OK", "ONCE", fmt.Sprint("token", index), "SET", "seat", "sold")
			time.Sleep(retention / 10)
		}
		for stage := range 2 {
			if stage == 1 {
				p.restoreFromBackup(0)
				time.Sleep(time.Minute)
			}
			for _, machines := range [][]*Machine{p.Sites[0], p.ListMachines()} {
				sendTime := time.Now().Add(-retention / 2)
				rebootWithSkew(0, machines...)
				p.requireResolution("[aborted]", fmt.Sprint("unused", stage, len(machines)), sendTime)
			}
		}
	})
}
