//go:build linux

package nodesim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startSoleSurvivor stops every machine, and reboots only the third site's, with skew.
func (p procedure) startSoleSurvivor(skew time.Duration) *Machine {
	for _, m := range p.ListMachines(0, 1) {
		m.Kill()
	}
	rebootWithSkew(skew, p.Sites[2][0])
	return p.Sites[2][0]
}

func TestResolveSettlesNewTokenAfterSalvageAtClockThatIsBehind(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.scenario.TokenRetention = stepSettlingDuration
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		for index := range 12 { // Only the slot of a discarded token has a horizon.
			p.waitForReply(p.Sites[0][0], "OK", "ONCE", fmt.Sprint("token", index), "SET", "seat", "sold")
			time.Sleep(stepSettlingDuration / 2)
		}
		survivor := p.startSoleSurvivor(-clockStep)
		directory, _, err := p.runSalvage(survivor, false)
		testutil.RequireNoError(t, err)
		survivor.PowerOff()
		survivor.SetClockSkew(0)
		p.scenario.TokenRetention = time.Hour
		p.restoreIntoEmptiedCluster(directory, nil)
		time.Sleep(time.Minute)
		p.waitForReply(p.Sites[0][0], "sold", "GET", "seat")
		p.requireFirstReply(p.Sites[0][0], "[aborted", "RESOLVE", "seat", "unused", 1)
	})
}

func TestRestoreOfSalvageAtClockThatIsAheadRepeatsNoToken(t *testing.T) {
	t.Parallel()
	requireTokenSurvives(t, func(p procedure, skew time.Duration) {
		time.Sleep(storeFlushDuration)
		survivor := p.startSoleSurvivor(skew)
		directory, _, err := p.runSalvage(survivor, false)
		testutil.RequireNoError(p.t, err)
		startMachines(p.ListMachines(0, 1)...)
		rebootWithSkew(skew, p.ListMachines()...)
		p.restoreIntoEmptiedCluster(directory, nil)
	})
	t.Run("dropped token", func(t *testing.T) { // A client repeats a write that RESOLVE aborts.
		requireVersion1TokenForgotten(t, func(p procedure) string {
			time.Sleep(storeFlushDuration)
			directory := p.saveSalvage(p.startSoleSurvivor(clockStep))
			startMachines(p.ListMachines(0, 1)...)
			return directory
		})
	})
}

// missAcceptedStep stops the third site's machine. The others then accept step, and acknowledge a write at writeTime on their clocks.
func (p procedure) missAcceptedStep(step time.Duration) (survivor *Machine, writeTime time.Time) {
	survivor = p.Sites[2][0]
	time.Sleep(storeFlushDuration)
	survivor.Kill()
	stepClocks(step, p.ListMachines()...)
	p.acceptTime(step)
	p.waitForReply(p.Sites[0][0], "OK", "SET", "later", "sold")
	return survivor, time.Now().Add(step)
}

// checkPrintedTime returns an error if a salvage at survivor prints a time after writeTime.
func (p procedure) checkPrintedTime(survivor *Machine, writeTime time.Time) error {
	_, output, err := p.runSalvage(survivor, false)
	testutil.RequireNoError(p.t, err)
	if strings.Contains(output, "is complete up to an unknown time") {
		return nil
	}
	printed, err := time.Parse(time.RFC3339Nano, completeTimePattern.FindStringSubmatch(output)[2])
	if testutil.RequireNoError(p.t, err); printed.After(writeTime) {
		return fmt.Errorf("the salvage is complete up to %v, but lacks a write of %v", printed, writeTime)
	}
	return nil
}

func TestSalvagePrintsNoTimeFromBeforeAStepBack(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		step       time.Duration
		isRebooted bool
	}{
		"restart":                {step: -clockStep},
		"reboot":                 {step: -clockStep, isRebooted: true},
		"restart after the step": {step: -time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
				survivor, writeTime := p.missAcceptedStep(test.step)
				for _, m := range p.ListMachines(0, 1) {
					m.Kill()
				}
				time.Sleep(2 * time.Minute)
				if test.isRebooted {
					startMachines(survivor)
					survivor.PowerOff()
				}
				startMachines(survivor)
				testutil.RequireNoError(t, p.checkPrintedTime(survivor, writeTime))
			})
		})
	}
}

// The survivor's disk and clocks are those of a shorter outage without a step.
func TestSalvagePrintsNoTimeFromBeforeAStepBackThatElapsedBeforeAReboot(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		survivor, writeTime := p.missAcceptedStep(-time.Minute)
		for _, m := range p.ListMachines(0, 1) {
			m.Kill()
		}
		time.Sleep(2 * time.Minute)
		startMachines(survivor)
		rebootWithSkew(-time.Minute, survivor)
		knownissue.ExpectFailure(t, func() error { return p.checkPrintedTime(survivor, writeTime) })
	})
}

func TestSalvageOrdersBackupsAcrossAStep(t *testing.T) {
	t.Parallel()
	forEachClockStep(t, 1, func(t *testing.T, p procedure, step time.Duration) {
		createBackup := func() string {
			directory := t.TempDir()
			_, err := backup.CreateBackup(t.Context(), getBackupOptions(p.Sites[0][0]), directory)
			testutil.RequireNoError(t, err)
			return directory
		}
		earlier := createBackup()
		p.waitForReply(p.Sites[0][0], "OK", "SET", "earlier", "sold")
		survivor, _ := p.missAcceptedStep(step)
		later := createBackup()
		for _, m := range p.ListMachines(0, 1) {
			m.Kill()
		}
		startMachines(survivor)
		for directory, expected := range map[string]string{
			earlier:     survivor.Name + " has every write of the backup",
			later:       "the backup of --fill-from is later than " + survivor.Name,
			t.TempDir(): "cannot be compared",
		} {
			var output strings.Builder
			options := backup.SalvageOptions{Options: getBackupOptions(survivor), EarlierDirectory: directory}
			options.Progress = &output
			if _, err := backup.SalvageBackup(t.Context(), options, t.TempDir()); err != nil || !strings.Contains(output.String(), expected) {
				t.Errorf("the salvage printed %q and returned %v; expected %q", output.String(), err, expected)
			}
		}
	})
}
