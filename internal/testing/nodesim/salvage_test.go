//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// requireSalvage requires that a salvage reads all slots and the stored keys from source.
func (p procedure) requireSalvage(source *Machine) {
	p.t.Helper()
	client := source.GetAdminClient()
	survivors, err := client.FindSurvivors(p.t.Context())
	if testutil.RequireNoError(p.t, err); survivors[0].Node != source.Name || survivors[0].Slots.CountSlots() != slotmap.SlotCount {
		p.t.Fatalf("the survivors are %+v, expected %s with all slots", survivors, source.Name)
	}
	stream, err := client.ReadRows(p.t.Context(), admin.RowRead{SlotRange: rowstream.AllSlots, Survivor: &survivors[0].ReplicaName, IsKeysOnly: true, Speed: 1})
	testutil.RequireNoError(p.t, err)
	defer func() { _ = stream.Close() }()
	var keys []string
	_, err = rowstream.Read(stream, func(row rowformat.Row) error {
		keys = append(keys, string(row.GetKeyName()))
		return nil
	})
	if testutil.RequireNoError(p.t, err); !slices.Equal(keys, storedKeys) {
		p.t.Fatalf("the salvaged keys are %q, expected %q", keys, storedKeys)
	}
}

func TestSalvageReadsStoreOfMovingReplica(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		time.Sleep(storeFlushDuration)
		old, _ := p.beginReplacement("start")
		restartEmpty(p.ListMachines(0, 1)...)
		time.Sleep(settlingDuration)
		p.requireSalvage(old)
		old.Stop()
		old.Start()
		p.waitForSuccess(old.GetAdminClient().CheckHealth)
		p.requireSalvage(old)
	})
}

func TestMoveIsUndoneAfterSalvageOfItsStore(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, successor := p.beginReplacement("drain and stop")
		time.Sleep(settlingDuration)
		for _, m := range p.ListMachines(0, 1) {
			m.Kill()
		}
		p.requireSalvage(old)
		for _, m := range p.ListMachines(0, 1) {
			m.Start()
		}
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), p.ListMachines(0, 1)...))
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), successor))
		p.requireStoredKeys(old)
	})
}

func TestSalvageDatesSurvivorByTheTrueTime(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-time.Hour, 0, time.Hour} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("skew=%v,isRestarted=%t", skew, isRestarted), func(t *testing.T) {
				runProcedure(t, 5, 1, func(t *testing.T, p procedure) {
					// The first majority starts the protocol clock at its median wall clock.
					for _, m := range p.ListMachines(0, 1) {
						m.SetClockSkew(skew)
					}
					for _, m := range p.ListMachines(0, 1, 2) {
						m.Start()
					}
					time.Sleep(settlingDuration)
					for _, m := range p.ListMachines(3, 4) {
						m.Start()
					}
					testutil.RequireNoError(t, p.initializeCluster())
					for _, m := range p.ListMachines(0, 1) {
						m.SetClockSkew(0)
					}
					if time.Sleep(settlingDuration); isRestarted { // That starts the protocol clock again.
						for _, m := range p.ListMachines() {
							m.Kill()
						}
						for _, m := range p.ListMachines() {
							m.Start()
						}
						time.Sleep(settlingDuration)
					}
					survivor, writeTime := p.Sites[4][0], time.Now()
					p.waitForReply(survivor, "OK", "SET", "seat", "sold")
					time.Sleep(settlingDuration)
					survivor.Stop()
					stopTime := time.Now()
					time.Sleep(time.Minute)
					restartEmpty(p.ListMachines(0, 1, 2, 3)...)
					survivor.Start()
					time.Sleep(settlingDuration)

					survivors, err := survivor.GetAdminClient().FindSurvivors(t.Context())
					testutil.RequireNoError(t, err)
					if actual := survivors[0].CompleteTime; actual.Before(writeTime) || actual.After(stopTime) {
						t.Errorf("the survivor is complete up to %v, expected a time from %v to %v", actual, writeTime, stopTime)
					}
				})
			})
		}
	}
}

// killWithSkewedProtocolClock bootstraps three sites whose protocol clock is an hour behind, and then kills all nodes.
func (p procedure) killWithSkewedProtocolClock() {
	p.Sites[0][0].SetClockSkew(-time.Hour)
	for _, m := range p.ListMachines(0, 1) {
		m.Start()
	}
	time.Sleep(settlingDuration)
	p.Sites[2][0].Start()
	testutil.RequireNoError(p.t, p.initializeCluster())
	p.Sites[0][0].SetClockSkew(0)
	time.Sleep(settlingDuration)
	for _, m := range p.ListMachines() {
		m.Kill()
	}
}

// checkSalvageTime kills all nodes, and returns an error unless a salvage dates the third site's replica within a minute of that.
func (p procedure) checkSalvageTime() error {
	survivor, stopTime := p.Sites[2][0], time.Now()
	for _, m := range p.ListMachines() {
		if m.IsRunning() {
			m.Kill()
		}
	}
	survivor.Start()
	time.Sleep(settlingDuration)
	survivors, err := survivor.GetAdminClient().FindSurvivors(p.t.Context())
	testutil.RequireNoError(p.t, err)
	if actual := survivors[0].CompleteTime; actual.Sub(stopTime).Abs() > time.Minute {
		return fmt.Errorf("the survivor is complete up to %v, expected a time within a minute of %v", actual, stopTime)
	}
	return nil
}

func TestSalvageTimeFollowsRestartUnderOpenInterval(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.killWithSkewedProtocolClock()
		p.Sites[2][0].SetClockSkew(5 * time.Second)
		for _, m := range p.ListMachines(1, 2) {
			m.memory = &diskproof.Memory{} // As after a reboot, it has no holdover.
			m.Start()
		}
		time.Sleep(settlingDuration)
		for _, m := range p.ListMachines(1, 2) {
			p.waitForSuccess(m.GetAdminClient().TrustDisk)
		}
		p.waitForReply(p.Sites[2][0], "OK", "SET", "seat", "sold")
		time.Sleep(settlingDuration)
		testutil.RequireNoError(t, p.checkSalvageTime())
	})
}

func TestSalvageTimeFollowsRestartAtOnce(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.killWithSkewedProtocolClock()
		for _, m := range p.ListMachines() {
			m.Start()
		}
		for range 3 { // A later write makes the execution of the first one durable.
			p.waitForReply(p.Sites[2][0], "OK", "SET", "seat", "sold")
		}
		testutil.RequireNoError(t, p.checkSalvageTime())
	})
}

func TestSalvageWaitsForOpeningSurvivor(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		time.Sleep(storeFlushDuration)
		opening := p.Sites[1][0]
		opening.Kill()
		opening.SetStoreOpenDuration(longOpenDuration)
		opening.Start()
		time.Sleep(settlingDuration)
		_, err := p.Sites[0][0].GetAdminClient().FindSurvivors(t.Context())
		p.requireError(err, opening.Name+" is opening its data")
		for _, m := range p.ListMachines(0, 2) {
			m.Kill()
		}
		time.Sleep(longOpenDuration)
		p.requireSalvage(opening)
	})
}

// stopReplicaAfterRestore returns the only running node. It crashed crashDelay after a restore, and a move stopped its replica before the replay.
func (p procedure) stopReplicaAfterRestore(crashDelay time.Duration) (old *Machine, restoringTime time.Time) {
	old, _ = p.beginReplacement("add node")
	raisePhase := func(phase slotmap.RestorePhase) {
		p.waitForSuccess(func(ctx context.Context) error {
			_, err := old.GetAdminClient().RaiseRestorePhase(ctx, phase)
			return err
		})
	}
	raisePhase(1)
	time.Sleep(storeFlushDuration)
	restoringTime = time.Now()
	raisePhase(2)
	p.requireStoredKeys(old)
	time.Sleep(crashDelay)
	old.Kill()
	old.SetStoreOpenDuration(longOpenDuration)
	old.Start()
	p.runThroughStep(p.buildChange(old), "drain and stop")
	time.Sleep(longOpenDuration + settlingDuration)
	for _, m := range p.ListMachines() {
		if m != old {
			m.Kill()
		}
	}
	return old, restoringTime
}

func TestSalvageReadsStoppedStoreWithEndOfRestore(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		old, _ := p.stopReplicaAfterRestore(storeFlushDuration)
		p.requireSalvage(old)
	})
}

func TestSalvageOmitsStoppedStoreWithoutEndOfRestore(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, restoringTime := p.stopReplicaAfterRestore(0)
		survivors, err := old.GetAdminClient().FindSurvivors(t.Context())
		testutil.RequireNoError(t, err)
		isRestoring := int64(survivors[0].Position.Timestamp) <= restoringTime.UnixNano() // With a few seeds, a flush just precedes the crash.
		if survivors[0].Node != old.Name || isRestoring && len(survivors[0].Slots) > 0 {
			t.Errorf("the survivors are %+v, expected %s without slots", survivors, old.Name)
		}
	})
}
