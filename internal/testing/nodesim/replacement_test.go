//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// storeFlushDuration lets every store be flushed, so that the logs no longer have the stored keys.
const storeFlushDuration = 20 * time.Second

// beginReplacement starts to replace the node of the last of three sites, through the step whose description starts with prefix.
func (p procedure) beginReplacement(prefix string) (old, successor *Machine) {
	p.t.Helper()
	testutil.RequireNoError(p.t, WaitUntilReady(p.t.Context(), p.ListMachines()...))
	old, successor = p.Sites[2][0], p.AddMachine(2)
	successor.Start()
	p.runThroughStep(p.buildChange(old), prefix)
	return old, successor
}

func TestReplacementSurvivesDiskLossAfterEachStep(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		time.Sleep(storeFlushDuration)
		for _, step := range []string{"drain and stop", "fence", "start"} {
			for _, isUndone := range []bool{false, true} {
				removed, kept := p.beginReplacement(step)
				if isUndone {
					removed, kept = kept, removed
				}
				p.waitForReply(p.Sites[0][0], "OK", "SET", "latest", kept.Name+step)
				restartEmpty(p.Sites[1][0])
				testutil.RequireNoError(t, p.Reconfigure(t.Context(), removed))
				p.requireStoredKeys(kept)
				p.waitForReply(kept, kept.Name+step, "GET", "latest")
				if names, err := removed.disk.List("/data"); err != nil || strings.Contains(fmt.Sprint(names), "partition-") {
					t.Errorf("the removed node has the files %q with error %v, expected none of a partition", names, err)
				}
			}
		}
		testutil.RequireNoError(t, p.verifyReplicas(t.Context()))
	})
}

func TestStoppedLogSurvivesCrashes(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, successor := p.beginReplacement("fence")
		old.Kill()
		old.Start()
		testutil.RequireNoError(t, retryUntilSuccess(t.Context(), old.GetAdminClient().CheckHealth))
		p.runThroughStep(p.buildChange(old), "start")
		successor.Kill()
		restartEmpty(p.Sites[1][0])
		successor.Start()
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), old))
		p.requireStoredKeys(successor)
	})
}

func TestReplacementSurvivesLossOfAnotherNode(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, successor := p.beginReplacement("drain and stop")
		lost := p.Sites[1][0]
		lost.PowerOff()
		p.AddMachine(1).Start()
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), old, lost))
		p.requireStoredKeys(successor)
		testutil.RequireNoError(t, p.verifyReplicas(t.Context()))
	})
}

func TestUndoneMoveDoesNotBlockRepair(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, successor := p.beginReplacement("start")
		lost := p.Sites[1][0]
		lost.PowerOff()
		p.AddMachine(1).Start()
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), successor, lost))
		p.requireStoredKeys(old)
		testutil.RequireNoError(t, p.verifyReplicas(t.Context()))
	})
}

// forgetChosenMembership has the first two of three sites add a node without the third. The second then returns with its
// earlier disk and no reboot, while the first is cut off. The result is another change at the third site.
func (p procedure) forgetChosenMembership() (runChange func(areDisksTrusted bool) error) {
	p.t.Helper()
	first, second, third := p.Sites[0][0], p.Sites[1][0], p.Sites[2][0]
	image, err := second.disk.cloneAfterCrash(100, second.random)
	testutil.RequireNoError(p.t, err)
	p.AddMachine(2)
	p.SetPartitioned(true, 2)
	p.runThroughStep(p.buildChange(third), "add node")
	p.Sites[2] = slices.Delete(p.Sites[2], 1, 2)

	second.Kill()
	second.disk = image
	p.SetPartitioned(false, 2)
	p.SetPartitioned(true, 0)
	second.Start()
	time.Sleep(settlingDuration)
	p.AddMachine(0)
	return func(areDisksTrusted bool) error {
		change := p.buildChange(first)
		change.Client.Address, change.AreDisksTrusted, change.Timeout = third.AdminAddress, areDisksTrusted, time.Second
		_, err := change.Run(p.t.Context())
		return err
	}
}

func TestRolledBackAcceptorCompletesNoBareMajority(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		p.requireError(p.forgetChosenMembership()(false), `a lost vote at ["mumbai"] cannot be ruled out`)
	})
}

func TestForkAfterWrongTrustIsDetected(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		runChange := p.forgetChosenMembership()
		p.requireError(runChange(true), "waiting for node")
		p.SetPartitioned(false, 0)
		p.requireError(runChange(false), "different memberships")

		p.Sites[0] = p.Sites[0][:1]
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), p.ListMachines()...))
		restartEmpty(p.Sites[0][0])
		p.waitForSuccess(func(ctx context.Context) error { return p.Reconfigure(ctx) })
		p.requireStoredKeys(p.Sites[0][0])
	})
}

func TestBlockedReplicaIsNoRedundancyAndCanBeReplaced(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		blocked, needed := p.Sites[1][0], p.Sites[2][0]
		p.AddMachine(2).Start()
		p.runThroughStep(p.buildChange(needed), "add node")
		blocked.process.processor.setPaused(true) // It still answers calls.
		time.Sleep(settlingDuration)
		change := p.buildChange(needed)
		change.Timeout = time.Second
		_, err := change.Run(t.Context())
		p.requireError(err, blocked.Name+" is more than 2s behind")
		testutil.RequireNoError(t, needed.GetAdminClient().CheckReadiness(t.Context()))

		p.AddMachine(1).Start()
		p.runThroughStep(p.buildChange(blocked, p.Sites[2][1]), "drain and stop partition 0 on node "+blocked.Name)
	})
}

// reuseName gives the name of a failed machine to a new one, directly or after its replacement by a node of another name.
func (p procedure) reuseName(hasInterimNode bool) (failed, successor *Machine) {
	p.t.Helper()
	failed = p.Sites[1][0]
	failed.PowerOff()
	if hasInterimNode {
		p.AddMachine(1).Start()
		testutil.RequireNoError(p.t, p.Reconfigure(p.t.Context(), failed))
	}
	successor = p.AddMachine(1)
	successor.Name = failed.Name
	p.Sites[1] = slices.DeleteFunc(p.Sites[1], func(m *Machine) bool { return m == failed })
	successor.Start()
	testutil.RequireNoError(p.t, p.Reconfigure(p.t.Context(), slices.Clone(p.Sites[1][:len(p.Sites[1])-1])...))
	time.Sleep(settlingDuration)
	return failed, successor
}

func (p procedure) requireIgnoredAfterStart(failed, successor *Machine, expectedVersion membership.Version) {
	p.t.Helper()
	p.Sites[1] = []*Machine{failed} // It starts with its old file.
	failed.Start()
	p.Sites[1] = append(p.Sites[1], successor)
	for range 150 {
		time.Sleep(100 * time.Millisecond)
		testutil.RequireNoError(p.t, successor.GetAdminClient().CheckReadiness(p.t.Context()))
	}
	if current, err := failed.GetAdminClient().GetMembership(p.t.Context()); err != nil || current.Version != expectedVersion {
		p.t.Errorf("the replaced node has membership %d with error %v, expected %d", current.Version, err, expectedVersion)
	}
}

func TestReplacedNodeIsIgnoredAfterReuseOfItsName(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		failed, successor := p.reuseName(true)
		p.requireIgnoredAfterStart(failed, successor, 1)
	})
}

func TestReplacedNodeIsIgnoredAfterChangeOfAddresses(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		failed, successor := p.reuseName(false)
		p.requireIgnoredAfterStart(failed, successor, 1)
	})
}

func TestReplacedNodeIsIgnoredWithEmptyDisk(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		failed, successor := p.reuseName(true)
		failed.disk = newDisk(vfs.NewCrashableMem())
		p.requireIgnoredAfterStart(failed, successor, 0)
		p.Sites[1] = []*Machine{successor}
		restartEmpty(successor)
		p.Sites[1] = append(p.Sites[1], failed)
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), successor))
		p.requireStoredKeys(successor)
	})
}

func TestRemovedNodeForwardsAfterCutLinks(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		removed, _ := p.beginReplacement("remove node")
		checkIsMember := func(expected bool) func(context.Context) error {
			return func(ctx context.Context) error {
				current, err := p.Sites[0][0].GetAdminClient().GetMembership(ctx)
				if isMember := current.FindNode(removed.Name) != nil; err == nil && isMember != expected {
					err = fmt.Errorf("the members are %+v; expected the presence of %s to be %t", current.Nodes, removed.Name, expected)
				}
				return err
			}
		}
		p.ChangeLinks(func(from, to int) bool { return from+to == 3 }, func(link *simnet.Condition) { link.IsCut = true })
		for range 150 {
			time.Sleep(100 * time.Millisecond)
			testutil.RequireNoError(t, checkIsMember(true)(t.Context()))
		}

		p.SetPartitioned(true, 2)
		p.waitForSuccess(checkIsMember(false))
		time.Sleep(10 * time.Second) // Its connections are closed meanwhile.
		p.SetPartitioned(false, 2)
		p.waitForSuccess(checkIsMember(true))
		p.requireStoredKeys(removed)

		removed.Stop()
		p.waitForSuccess(checkIsMember(false))
	})
}

func TestNodeWithHungDiskIsReplaced(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.Sites[1][0].PowerOff()
		p.Sites[1][0].Start()
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), p.ListMachines()...))
		hung, successor := p.Sites[2][0], p.AddMachine(2)
		hung.disk.membershipWrites.Lock()
		defer hung.disk.membershipWrites.Unlock()
		successor.Start()
		change := p.buildChange(hung)
		change.AreDisksTrusted, change.Timeout = true, time.Minute
		_, err := change.Run(t.Context())
		testutil.RequireNoError(t, err)
		p.requireStoredKeys(successor)
	})
}
