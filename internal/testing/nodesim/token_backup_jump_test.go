//go:build linux

package nodesim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// saveSnapshot returns the directory of a new backup.
func (p procedure) saveSnapshot() string {
	directory := p.t.TempDir()
	_, err := backup.CreateBackup(p.t.Context(), getBackupOptions(p.Sites[0][0]), directory)
	testutil.RequireNoError(p.t, err)
	return directory
}

// saveSalvage returns the directory of a new salvage at m.
func (p procedure) saveSalvage(m *Machine) string {
	directory, _, err := p.runSalvage(m, false)
	testutil.RequireNoError(p.t, err)
	return directory
}

// saveChanges returns the directory of a new backup with a change log.
func (p procedure) saveChanges() string {
	ctx, cancel := context.WithCancel(p.t.Context())
	defer cancel()
	directory := p.t.TempDir()
	_, err := backup.FollowBackup(ctx, getBackupOptions(p.Sites[0][0]), directory, func(*backup.Manifest) { time.AfterFunc(stepSettlingDuration, cancel) })
	testutil.RequireNoError(p.t, err)
	return directory
}

func TestRestoreKeepsTokenOfBackupTakenAfterAJump(t *testing.T) {
	t.Parallel()
	const retention = 2 * time.Minute
	for name, test := range map[string]struct {
		jump       time.Duration
		saveBackup func(procedure) string
	}{
		"snapshot":                 {clockStep, procedure.saveSnapshot},
		"change log":               {clockStep, procedure.saveChanges},
		"salvage":                  {clockStep, func(p procedure) string { return p.saveSalvage(p.Sites[0][0]) }},
		"jump below the retention": {retention * 3 / 4, procedure.saveSnapshot},
	} {
		t.Run(name, func(t *testing.T) {
			runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
				p.scenario.TokenRetention = retention
				testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
				destination := p.startDestination(retention, test.jump)
				time.Sleep(retention) // The destination's token clock then follows its lower end.
				m, payment := destination.Sites[0][0], []any{"ONCE", "payment", "DECRBY", "wallet", 2}
				writeTime := time.Now()
				p.requireFirstReply(p.Sites[0][0], "-2", payment...)
				rebootWithSkew(test.jump, p.ListMachines()...)
				destination.restoreBackup(test.saveBackup(p))
				time.Sleep(time.Until(writeTime.Add(retention * 3 / 4)))
				destination.requireFirstReply(m, "[committed -2]", "RESOLVE", "wallet", "payment", int(time.Since(writeTime).Seconds())+1)
				destination.requireFirstReply(m, "-2", payment...)
				destination.requireFirstReply(m, "[aborted]", "RESOLVE", "wallet", "unused", int(time.Since(writeTime).Seconds())+1)
				time.Sleep(retention)
				destination.requireFirstReply(m, "-4", payment...)
			})
		})
	}
}

// startDestination returns a second cluster that waits for a restore, and whose clocks have skew.
func (p procedure) startDestination(retention, skew time.Duration) procedure {
	scenario := p.scenario
	scenario.TokenRetention = retention
	destination := procedure{newCluster(scenario, p.reportFailure), p.t}
	p.t.Cleanup(destination.killAll)
	for _, m := range destination.ListMachines() {
		m.SetClockSkew(skew)
		m.Start()
	}
	destination.waitForSuccess(destination.Sites[0][0].GetAdminClient().InitializeForRestore)
	return destination
}

func (p procedure) restoreBackup(directory string) {
	_, err := backup.RestoreBackup(p.t.Context(), getBackupOptions(p.Sites[0][0]), directory)
	testutil.RequireNoError(p.t, err)
}

// The destination starts before the write, so neither its start nor a jump of its own time makes RESOLVE reply "forgotten".
func TestResolveAbortsNoDroppedTokenOfBackupTakenAfterAJump(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.scenario.TokenRetention = 4 * stepSettlingDuration
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		destination := p.startDestination(time.Hour, clockStep)
		time.Sleep(time.Minute)
		writeTime := p.dropFirstToken()
		rebootWithSkew(clockStep, p.ListMachines()...)
		directory := p.saveSnapshot()
		restoreTime := time.Now()
		destination.restoreBackup(directory)
		destination.requireResolution("[forgotten]", "token0", writeTime)
		destination.requireResolution("[aborted]", "unused", restoreTime.Add(-2*stepSettlingDuration))
	})
}

// requireVersion1TokenForgotten restores the result of saveBackup with clocks ahead and a longer retention.
// A horizon of cluster version 1 has no LastExpiry, so only the age of the backup moves it.
func requireVersion1TokenForgotten(t *testing.T, saveBackup func(procedure) string) {
	runProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		p.scenario.TokenRetention = stepSettlingDuration
		p.bootstrapWithVersion(formats.FirstCluster)
		destination := p.startDestination(time.Hour, clockStep) // Its start precedes the write, so RESOLVE depends on the horizon.
		time.Sleep(time.Minute)
		writeTime := p.dropFirstToken()
		destination.restoreBackup(saveBackup(p))
		destination.requireResolution("[forgotten]", "token0", writeTime)
	})
}

func TestRestoreWithClocksAheadAbortsNoDroppedTokenOfClusterVersion1(t *testing.T) {
	requireVersion1TokenForgotten(t, procedure.saveSnapshot)
}

// notifyingWriter calls its function at each write.
type notifyingWriter func()

func (notify notifyingWriter) Write(output []byte) (int, error) {
	notify()
	return len(output), nil
}

// resumeRestoreWithSkew interrupts a restore of the cluster's own backup, and resumes it after a reboot with skew.
func (p procedure) resumeRestoreWithSkew(skew time.Duration) {
	m, directory := p.Sites[0][0], p.saveSnapshot()
	restartEmpty(p.ListMachines()...)
	p.waitForSuccess(m.GetAdminClient().InitializeForRestore)
	directory = p.interruptRestore(directory)
	rebootWithSkew(skew, p.ListMachines()...)
	p.restoreBackup(directory)
}

// interruptRestore ends a restore of directory before its first row, and returns the new path of the backup.
func (p procedure) interruptRestore(directory string) (movedDirectory string) {
	movedDirectory = filepath.Join(p.t.TempDir(), "moved")
	options := getBackupOptions(p.Sites[0][0])
	// The first output ends the check of the files. The run then stores its job, and cannot read a row.
	options.Progress = notifyingWriter(sync.OnceFunc(func() { testutil.RequireNoError(p.t, os.Rename(directory, movedDirectory)) }))
	if _, err := backup.RestoreBackup(p.t.Context(), options, directory); !errors.Is(err, os.ErrNotExist) {
		p.t.Fatalf("the first run returned %v; expected %v", err, os.ErrNotExist)
	}
	return movedDirectory
}

func TestRestoreThatResumesAfterAJumpKeepsToken(t *testing.T) {
	t.Parallel()
	requireTokenSurvives(t, procedure.resumeRestoreWithSkew)
}

func TestResumedRestoreKeepsTokenAfterAcceptTimeAtAStandby(t *testing.T) {
	t.Parallel()
	const retention = 2 * time.Minute
	payment := []any{"ONCE", "payment", "DECRBY", "wallet", 2}
	for name, skew := range map[string]time.Duration{"right clocks": 0, "clocks ahead": clockStep} {
		t.Run(name, func(t *testing.T) {
			runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
				p.scenario.TokenRetention = retention
				testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
				destination := p.startDestination(retention, 0)
				time.Sleep(retention) // The destination's token clock then follows its lower end.
				m := destination.Sites[0][0]
				p.requireFirstReply(p.Sites[0][0], "-2", payment...)
				directory := destination.interruptRestore(p.saveSnapshot())
				stepClocks(skew, destination.ListMachines()...)
				if skew != 0 {
					_, err := m.GetAdminClient().AcceptTime(t.Context())
					testutil.RequireNoError(t, err)
				}
				destination.restoreBackup(directory)
				time.Sleep(2 * stepSettlingDuration) // The sweep runs.
				destination.waitForReply(m, "-2", "GET", "wallet")
				p.requireFirstReply(p.Sites[0][0], "-2", payment...)
				if skew == 0 {
					destination.requireFirstReply(m, "-2", payment...)
					return
				}
				knownissue.ExpectFailure(t, func() error { return destination.checkReply("-2", "-4", payment...) })
			})
		})
	}
}

// The node that dates the restore hears only one other clock, so a late clock opens its interval.
func TestResolveAbortsNoDroppedTokenRestoredAtNodeWithLateClock(t *testing.T) {
	t.Parallel()
	for name, isLate := range map[string]bool{"right clock": false, "late clock": true} {
		t.Run(name, func(t *testing.T) {
			runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
				p.scenario.TokenRetention = stepSettlingDuration
				testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
				destination := p.startDestination(time.Hour, clockStep)
				time.Sleep(stepSettlingDuration)
				m, stopTime := destination.Sites[0][0], time.Now()
				m.PowerOff()
				time.Sleep(time.Minute)
				writeTime := p.dropFirstToken()
				rebootWithSkew(clockStep, p.ListMachines()...)
				directory := p.saveSnapshot()
				destination.setFirstSiteLinkCut(2, true)
				if isLate { // The stored time bound does not refute a clock that is after stopTime.
					m.SetClockSkew(clockStep + stepSettlingDuration - time.Since(stopTime))
				}
				startMachines(m)
				destination.restoreBackup(directory)
				resolver := destination.Sites[1][0]
				destination.waitForReply(resolver, "sold", "GET", "seat")
				reply := destination.runCommand(resolver, "RESOLVE", "seat", "token0", int(time.Since(writeTime).Seconds())+1)
				var violation error
				if reply != "[forgotten]" {
					violation = fmt.Errorf("RESOLVE of a committed write replies %q; expected [forgotten]", reply)
				}
				if !isLate || violation != nil && reply != "[aborted]" {
					testutil.RequireNoError(t, violation)
					return
				}
				knownissue.ExpectFailure(t, func() error { return violation })
			})
		})
	}
}

func TestTokenRestoredAtNodeWithClockAheadExpires(t *testing.T) {
	t.Parallel()
	const retention = 4 * stepSettlingDuration
	payment := []any{"ONCE", "payment", "DECRBY", "wallet", 2}
	for name, skew := range map[string]time.Duration{"right clock": 0, "clock ahead": clockStep} {
		t.Run(name, func(t *testing.T) {
			runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
				p.scenario.TokenRetention = retention
				testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
				destination := p.startDestination(retention, 0)
				m := destination.Sites[0][0]
				p.requireFirstReply(p.Sites[0][0], "-2", payment...)
				directory := p.saveSnapshot()
				destination.setFirstSiteLinkCut(2, true)
				rebootWithSkew(skew, m)
				destination.restoreBackup(directory)
				destination.waitForReply(m, "-2", "GET", "wallet")
				destination.requireFirstReply(m, "-2", payment...)
				destination.setFirstSiteLinkCut(2, false)
				rebootWithSkew(0, m)
				time.Sleep(4 * retention)
				if skew == 0 {
					destination.requireFirstReply(m, "-4", payment...)
					return
				}
				knownissue.ExpectFailure(t, func() error { return destination.checkReply("-4", "-2", payment...) })
			})
		})
	}
}

// listPartitionMachines returns the machine with index at each site.
func (p procedure) listPartitionMachines(index int) (machines []*Machine) {
	for _, site := range p.Sites {
		machines = append(machines, site[index])
	}
	return machines
}

// writeShortTokens writes key with the tokens "token0" to "token19", for ten times stepSettlingDuration.
func (p procedure) writeShortTokens(m *Machine, key string) {
	for index := range 20 {
		p.waitForReply(m, "OK", "ONCE", fmt.Sprint("token", index), "SET", key, "sold")
		time.Sleep(stepSettlingDuration / 2)
	}
}

// The nodes of the destination start before the write, and their time does not jump.
func TestResolveAbortsNoDroppedTokenOfASlotMovedAfterAJump(t *testing.T) {
	testutil.SkipIfShort(t)
	runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		p.scenario.TokenRetention = stepSettlingDuration
		stepClocks(-clockStep, p.listPartitionMachines(1)...)
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		p.scenario.TokenRetention = time.Hour
		rebootWithSkew(0, p.listPartitionMachines(0)...)
		time.Sleep(time.Minute)
		m, key, writeTime := p.Sites[0][0], "seat{"+storedKeys[1]+"}", time.Now()
		p.writeShortTokens(p.Sites[0][1], key)
		rebootWithSkew(0, p.listPartitionMachines(1)...)
		change := p.buildChange()
		change.Target.PartitionCount = 1
		_, err := change.Run(t.Context())
		testutil.RequireNoError(t, err)
		p.waitForReply(m, "sold", "GET", key)
		p.requireFirstReply(m, "[forgotten]", "RESOLVE", key, "token0", int(time.Since(writeTime).Seconds())+1)
		p.requireFirstReply(m, "[aborted]", "RESOLVE", key, "unused", 1)
	})
}

func TestResolveSettlesNewTokenAfterAcceptTimeMovesAPartitionBack(t *testing.T) {
	testutil.SkipIfShort(t)
	runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		p.scenario.TokenRetention = stepSettlingDuration
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		m, key := p.Sites[0][1], "seat{"+storedKeys[1]+"}"
		rebootWithSkew(clockStep, p.listPartitionMachines(1)...)
		p.writeShortTokens(m, key)
		stepClocks(0, p.listPartitionMachines(1)...)
		_, err := p.Sites[0][0].GetAdminClient().AcceptTime(t.Context())
		testutil.RequireNoError(t, err)
		time.Sleep(time.Minute)
		p.waitForReply(m, "sold", "GET", key)
		knownissue.ExpectFailure(t, func() error { return p.checkReply("[aborted]", "[forgotten]", "RESOLVE", key, "unused", 1) })
	})
}
