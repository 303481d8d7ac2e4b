//go:build linux

package nodesim

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/upgrade"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const nextClusterVersion = formats.MaxCluster + 1

func buildRange(clusterVersion formats.Cluster) version.Range {
	return version.Range{Min: max(clusterVersion-1, formats.FirstCluster), Max: clusterVersion}
}

// startBinary starts a node that is down with the binary of clusterVersion. The result receives the error with which it exits.
func startBinary(m *Machine, clusterVersion formats.Cluster) <-chan error {
	exitErrors := make(chan error, 1)
	m.ClusterVersions = buildRange(clusterVersion)
	m.startProcess(func(err error) { exitErrors <- err })
	return exitErrors
}

// replaceBinaries follows the runbook for each of machines.
func (c *Cluster) replaceBinaries(ctx context.Context, clusterVersion formats.Cluster, machines ...*Machine) error {
	for _, m := range machines {
		err := retryUntilSuccess(ctx, func(ctx context.Context) error {
			check, err := m.GetAdminClient().CheckStop(ctx)
			return errors.Join(err, check.Check((len(c.Sites)-3)/2))
		})
		if err != nil {
			return err
		}
		m.Stop()
		m.ClusterVersions = buildRange(clusterVersion)
		m.Start()
		if err := WaitUntilReady(ctx, m); err != nil {
			return err
		}
	}
	return nil
}

// startFinalization returns a channel that receives the result of 'onetrip upgrade finalize' at m.
func (p procedure) startFinalization(m *Machine) <-chan error {
	results, client := make(chan error, 1), m.GetAdminClient()
	go func() {
		_, err := client.FinalizeUpgrade(p.t.Context())
		results <- err
	}()
	return results
}

// requireRefusal takes the result of startBinary, and leaves m down.
func (p procedure) requireRefusal(m *Machine, exitErrors <-chan error, expected string) {
	p.t.Helper()
	select {
	case err := <-exitErrors:
		p.requireError(err, expected)
		m.Kill()
	case <-time.After(readinessTimeout):
		p.t.Fatalf("%s still runs, expected an exit with %q", m.Name, expected)
	}
}

func (p procedure) requireClusterVersion(expected formats.Cluster, machines ...*Machine) {
	p.t.Helper()
	for _, m := range machines {
		if status, err := m.GetAdminClient().GetStatus(p.t.Context()); status.ClusterVersion != expected {
			p.t.Fatalf("%s has cluster version %d and the error %v, expected %d", m.Name, status.ClusterVersion, err, expected)
		}
	}
}

func TestRollingUpgradeFailsNoCommand(t *testing.T) {
	const loadDuration = 100 * time.Second
	forEachSeed(t, func(t *testing.T, seed uint64) {
		load := keepFirstSites(newBookingLoad(t, loadDuration), 5)
		load.WritesPerSecond, load.ReadsPerSecond = 100, 50
		result := runScenario(t, Scenario{Seed: seed, Workload: load, NodesPerSite: 2, ClusterVersions: buildRange(formats.MinCluster), DrainDelay: 200 * time.Millisecond, InjectFaults: func(ctx context.Context, c *Cluster) error {
			var half []*Machine
			for site, machines := range c.Sites {
				half = append(half, machines[site%2])
			}
			all := c.ListMachines()
			err := errors.Join(c.replaceBinaries(ctx, formats.MaxCluster, all...), c.replaceBinaries(ctx, formats.MinCluster, half...), c.replaceBinaries(ctx, formats.MaxCluster, half...))
			finalization, finalizationErr := all[0].GetAdminClient().FinalizeUpgrade(ctx)
			if t.Log("finalized after", c.GetOffset()); finalization.ClusterVersion != formats.MaxCluster || c.GetOffset() > loadDuration {
				t.Errorf("the result is %+v, expected cluster version %d within %v", finalization, formats.MaxCluster, loadDuration)
			}
			return errors.Join(err, finalizationErr)
		}})
		result.requireServiceFrom(0)
		result.requireWritesWithin(400*time.Millisecond, 0)
	})
}

func TestFinalizationNeedsEveryNode(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		machines := p.ListMachines()
		last, others := machines[5], machines[:5]
		testutil.RequireNoError(t, <-p.startFinalization(last))
		testutil.RequireNoError(t, p.replaceBinaries(t.Context(), nextClusterVersion, others...))
		p.requireError(<-p.startFinalization(last), last.Name+" runs onetrip")
		testutil.RequireNoError(t, p.replaceBinaries(t.Context(), nextClusterVersion, last))
		last.Stop()
		p.requireError(<-p.startFinalization(others[0]), last.Name+" failed")
		p.requireClusterVersion(formats.MaxCluster, others...)
		last.Start()
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), last))

		concurrent := p.startFinalization(last)
		if firstErr, secondErr := <-p.startFinalization(others[0]), <-concurrent; firstErr != nil && secondErr != nil {
			t.Fatalf("two concurrent finalizations returned %v and %v, expected one success", firstErr, secondErr)
		}
		testutil.RequireNoError(t, <-p.startFinalization(last))
		p.requireClusterVersion(nextClusterVersion, machines...)
		last.PowerOff()
		p.requireRefusal(last, startBinary(last, formats.MaxCluster), "install the newer binary")
		p.requireRefusal(last, startBinary(last, nextClusterVersion+2), "one cluster version at a time")
		startBinary(last, nextClusterVersion)
		p.requireStoredKeys(last)
	})
}

// A node returns to the earlier binary later in each finalization, until it has made its promise.
func TestEitherRollbackOrFinalizationSucceeds(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		coordinator, returning := p.Sites[0][0], p.Sites[2][0]
		testutil.RequireNoError(t, p.replaceBinaries(t.Context(), nextClusterVersion, p.ListMachines()...))
		for delay := time.Duration(0); ; delay += 150 * time.Millisecond {
			results := p.startFinalization(coordinator)
			time.Sleep(delay)
			returning.PowerOff()
			exitErrors := startBinary(returning, formats.MaxCluster)
			err := <-results
			if err == nil {
				p.requireRefusal(returning, exitErrors, "may be finalized")
				return
			}
			if p.requireError(err, returning.Name); len(exitErrors) > 0 { // Only the answer to its promise was lost.
				p.requireRefusal(returning, exitErrors, "may be finalized")
				startBinary(returning, nextClusterVersion)
			}
			testutil.RequireNoError(t, p.replaceBinaries(t.Context(), formats.MaxCluster, coordinator))
			testutil.RequireNoError(t, p.replaceBinaries(t.Context(), nextClusterVersion, coordinator, returning))
		}
	})
}

func TestInterruptedFinalizationCanBeRepeated(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		coordinator, target := p.Sites[0][0], nextClusterVersion
		for delay, isFinished := time.Duration(0), false; !isFinished; delay, target = delay+300*time.Millisecond, target+1 {
			testutil.RequireNoError(t, p.replaceBinaries(t.Context(), target, p.ListMachines()...))
			results := p.startFinalization(coordinator)
			time.Sleep(delay)
			coordinator.Kill()
			isFinished = <-results == nil
			coordinator.Start()
			testutil.RequireNoError(t, WaitUntilReady(t.Context(), coordinator))
			testutil.RequireNoError(t, <-p.startFinalization(p.Sites[1][0]))
			p.requireClusterVersion(target, p.ListMachines()...)
		}
		p.requireStoredKeys(coordinator)
	})
}

// A reconfiguration adds a node that is down, earlier in each finalization, until that refuses.
func TestFinalizationCoversConcurrentlyAddedNode(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		getMembership := func() (current membership.Membership) {
			testutil.RequireNoError(t, p.Sites[0][0].GetAdminClient().Call(t.Context(), http.MethodGet, "/membership", nil, &current))
			return current
		}
		for delay, target := 3*time.Second, nextClusterVersion; ; delay, target = delay-time.Second, target+1 {
			members, previous := p.ListMachines(), getMembership()
			testutil.RequireNoError(t, p.replaceBinaries(t.Context(), target, members...))
			added, results := p.AddMachine(2), p.startFinalization(members[1])
			time.Sleep(delay)
			p.runThroughStep(p.buildChange(), "add node")
			if err := <-results; err != nil && target > nextClusterVersion {
				p.requireError(err, added.Name+" failed")
				p.requireClusterVersion(target-1, members...)
				return
			}
			if current := getMembership(); current.ClusterVersion != target || current.FindNode(added.Name).JoinVersion != previous.Version+2 || delay < 0 {
				t.Fatalf("after a delay of %v the membership is %+v, expected cluster version %d from before the added node", delay, current, target)
			}
			startBinary(added, target)
			testutil.RequireNoError(t, WaitUntilReady(t.Context(), added))
		}
	})
}

func TestNewClusterHasHighestCommonVersion(t *testing.T) {
	runProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		for _, lowest := range []formats.Cluster{formats.MaxCluster, nextClusterVersion} {
			for site, clusterVersion := range []formats.Cluster{nextClusterVersion, nextClusterVersion, lowest} {
				startBinary(p.Sites[site][0], clusterVersion)
			}
			p.waitForSuccess(p.Sites[0][0].GetAdminClient().Initialize)
			p.requireClusterVersion(lowest, p.ListMachines()...)
			for _, m := range p.ListMachines() {
				m.Wipe()
			}
		}
	})
}

func TestEarlierReleaseIsFencedOnlyWithMajority(t *testing.T) {
	const layoutPath = "/data/layout"
	releasedLayout := formats.New("layout file of 482090b", 2, 2)
	runBootstrappedProcedure(t, 5, 1, func(t *testing.T, p procedure) {
		var description string
		serializeLayout := func(c *codec.Coder) { codec.String(c, &description) }
		machines := p.ListMachines()
		for _, m := range machines {
			m.Kill()
			_, err := diskfile.Read(m.disk, layoutPath, formats.LayoutFile, serializeLayout)
			testutil.RequireNoError(t, errors.Join(err, diskfile.Write(m.disk, layoutPath, releasedLayout, serializeLayout)))
		}
		countFenced := func() int {
			return len(slices.DeleteFunc(p.ListMachines(), func(m *Machine) bool {
				_, err := diskfile.Read(m.disk, layoutPath, releasedLayout, serializeLayout)
				return err == nil
			}))
		}
		machines[0].Start()
		machines[1].Start()
		time.Sleep(10 * time.Second)
		p.requireError(machines[0].GetAdminClient().CheckReadiness(t.Context()), upgrade.ErrNotJoined.Error())
		minorityCount := countFenced()
		machines[2].Start()
		if p.requireStoredKeys(machines[0]); minorityCount != 0 || countFenced() != 3 {
			t.Fatalf("%d of 2 and %d of 3 started nodes are fenced, expected 0 and 3", minorityCount, countFenced())
		}
	})
}
