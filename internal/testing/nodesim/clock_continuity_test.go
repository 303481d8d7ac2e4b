//go:build linux

package nodesim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// In each test of this file, a site that has missed a clock step or its acceptance must not advance the cluster time.

func TestLateAcceptanceEndsNoHold(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		requireOrders := p.placeOrders("before")
		p.Sites[2][0].Kill()
		stepClocks(-clockStep, p.ListMachines()...)
		p.acceptTime(-clockStep)
		p.Sites[1][0].PowerOff()
		stepClocks(0, p.ListMachines()...)
		startMachines(p.ListMachines(1, 2)...)
		for _, m := range p.ListMachines() {
			requireOrders(m)
		}
		p.acceptTime(clockStep)
		requireOrders(p.Sites[2][0])
		p.requireUnixTime(p.Sites[2][0], 0)
	})
}

func TestSiteWithARightClockEndsNoHoldAfterMostClocksWereReset(t *testing.T) {
	t.Parallel()
	const holdDuration = time.Minute
	for _, isRebooted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRebooted=", isRebooted), func(t *testing.T) {
			runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
				first, second, third := p.Sites[0][0], p.Sites[1][0], p.Sites[2][0]
				p.SetPartitioned(true, 2)
				first.PowerOff()
				second.PowerOff()
				if isRebooted {
					rebootWithSkew(0, third)
				}
				time.Sleep(2 * holdDuration)
				stepClocks(-clockStep, first, second)
				startMachines(first, second)
				for _, m := range p.ListMachines() {
					p.waitForSuccess(m.GetAdminClient().TrustDisk)
				}
				p.waitForReply(first, "OK", "SET", "hold", "held", "EX", holdDuration.Seconds())
				second.Kill()
				p.SetPartitioned(false, 2)
				p.requireStoredKeys(third)
				time.Sleep(stepSettlingDuration)
				p.requireFirstReply(third, "held", "GET", "hold")
			})
		})
	}
}

func TestRunningSiteKeepsTheTimeWhileMostClocksAreReset(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		requireOrders := p.placeOrders("before")
		rebootWithSkew(-clockStep, p.ListMachines(0, 1)...)
		for _, m := range p.ListMachines() {
			requireOrders(m)
		}
	})
}

func TestOneWitnessOfAPendingStepInformsRebootedSites(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		requireOrders := p.placeOrders("before")
		p.Sites[2][0].PowerOff()
		stepClocks(clockStep, p.ListMachines()...)
		p.Sites[1][0].PowerOff()
		startMachines(p.Sites[2][0])
		p.waitForSuccess(p.Sites[2][0].GetAdminClient().TrustDisk)
		p.requireStoredKeys(p.Sites[2][0])
		p.Sites[1][0].disk = newDisk(vfs.NewCrashableMem())
		startMachines(p.Sites[1][0])
		for _, m := range p.ListMachines() {
			requireOrders(m)
		}
	})
}

func TestClocksThatAreResetToDifferentTimesDateNoHoldBeforeTheStoredBounds(t *testing.T) {
	runBootstrappedProcedure(t, siteCount, 1, func(_ *testing.T, p procedure) {
		machines := p.ListMachines()
		for index, m := range machines {
			m.PowerOff()
			m.SetClockSkew(time.Duration(index)*5*time.Second - clockStep)
		}
		startMachines(machines[:siteCount-1]...)
		p.requireStoredKeys(machines[0])
		requireOrders := p.placeOrders("after")
		stepClocks(0, machines...)
		startMachines(machines[siteCount-1])
		requireOrders(machines[0])
	})
}

// The new nodes agree on the stepped time before they join.
func TestReplacementOfMostNodesDuringAPendingStepEndsNoHold(t *testing.T) {
	t.Parallel()
	forEachClockStep(t, 1, func(t *testing.T, p procedure, step time.Duration) {
		requireOrders, removed := p.placeOrders("before"), p.ListMachines()[1:]
		for site := 1; site < len(p.Sites); site++ {
			m := p.AddMachine(site)
			m.SetClockSkew(step)
			m.Start()
		}
		stepClocks(step, p.ListMachines()...)
		_, err := p.buildChange(removed...).Run(t.Context())
		testutil.RequireNoError(t, err)
		requireOrders(p.Sites[1][1])
	})
}

func TestNodesThatStartAfterAnAcceptanceTakeItsClusterTime(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		requireOrders := p.placeOrders("before")
		stepClocks(clockStep, p.ListMachines()...)
		p.acceptTime(clockStep)
		members := p.ListMachines()
		added := []*Machine{p.AddMachine(0), p.AddMachine(1), p.AddMachine(2)}
		stepClocks(clockStep, added...)
		for _, m := range members { // The new nodes run for a while before they learn the acceptance.
			m.SetPaused(true)
		}
		startMachines(added...)
		for _, m := range members {
			m.SetPaused(false)
		}
		time.Sleep(stepSettlingDuration)
		change := p.buildChange()
		change.Target.PartitionCount = 2
		_, err := change.Run(t.Context())
		testutil.RequireNoError(t, err)
		requireOrders(added[1])
		p.requireUnixTime(added[1], clockStep)
	})
}
