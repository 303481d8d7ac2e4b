//go:build linux

package nodesim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/upgrade"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startClusterBeforeFinalization leaves a ready cluster at formats.MinCluster, whose binaries support formats.MaxCluster.
func (p procedure) startClusterBeforeFinalization() {
	p.t.Helper()
	p.bootstrapWithVersion(formats.MinCluster)
	testutil.RequireNoError(p.t, p.replaceBinaries(p.t.Context(), formats.MaxCluster, p.ListMachines()...))
	time.Sleep(settlingDuration)
	p.requireActiveVersion(formats.MinCluster, true, p.ListMachines()...)
}

// requireActiveVersion checks what the compiler of each of machines is given.
func (p procedure) requireActiveVersion(expected formats.Cluster, isKnown bool, machines ...*Machine) {
	p.t.Helper()
	for _, m := range machines {
		if active := m.process.clusterVersion; active.Get() != expected || active.IsKnown() != isKnown {
			p.t.Fatalf("%s has cluster version %d, and IsKnown is %t; expected %d and %t", m.Name, active.Get(), active.IsKnown(), expected, isKnown)
		}
	}
}

// finalizeWithoutLastSite lets the last of three nodes receive nothing once it has stored its promise. Its answer still
// reaches the coordinator.
func (p procedure) finalizeWithoutLastSite() (isolated *Machine) {
	const isolatedSite = 2
	coordinator, isolated := p.Sites[0][0], p.Sites[isolatedSite][0]
	results := p.startFinalization(coordinator)
	for deadline := time.Now().Add(readinessTimeout); ; time.Sleep(time.Millisecond) {
		if _, err := isolated.disk.Stat("/data/version-promise"); err == nil {
			break
		} else if time.Now().After(deadline) {
			p.t.Fatalf("%s has stored no promise within %v: %v", isolated.Name, readinessTimeout, err)
		}
	}
	p.ChangeLinks(func(_, toSite int) bool { return toSite == isolatedSite }, func(condition *simnet.Condition) { condition.IsCut = true })
	testutil.RequireNoError(p.t, <-results)
	p.requireActiveVersion(formats.MaxCluster, true, coordinator)
	return isolated
}

func TestNodeThatMissesAFinalizationDoesNotTrustItsClusterVersion(t *testing.T) {
	runProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		p.startClusterBeforeFinalization()
		isolated := p.finalizeWithoutLastSite()
		p.requireActiveVersion(formats.MinCluster, false, isolated)
		p.ChangeLinks(func(int, int) bool { return true }, func(condition *simnet.Condition) { condition.IsCut = false })
		time.Sleep(4 * settlingDuration)
		p.requireActiveVersion(formats.MaxCluster, true, isolated)
	})
}

// The only peer that the node reaches has a promise, and lacks the finalized membership too.
func TestNodeWithAnEarlierDiskDoesNotTrustItsClusterVersion(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.startClusterBeforeFinalization()
		coordinator, m := p.Sites[0][0], p.Sites[1][0]
		image, err := m.disk.cloneAfterCrash(100, m.random)
		testutil.RequireNoError(t, err)
		isolated := p.finalizeWithoutLastSite()
		coordinator.PowerOff()
		m.PowerOff()
		time.Sleep(settlingDuration)
		m.disk = image
		p.startAndSettle(m)
		p.requireActiveVersion(formats.MinCluster, false, m)
		p.ChangeLinks(func(int, int) bool { return true }, func(condition *simnet.Condition) { condition.IsCut = false })
		time.Sleep(4 * settlingDuration)
		p.requireActiveVersion(formats.MinCluster, false, m, isolated)
		coordinator.Start()
		time.Sleep(4 * settlingDuration)
		p.requireActiveVersion(formats.MaxCluster, true, m, isolated)
	})
}

// A finalization spreads within a round trip, unless a node stalls. Here it takes the whole load: each half of the nodes
// has a majority of one partition and a minority of the other, and a restart returns a node to its stored version.
func TestNodesAtDifferentClusterVersionsAgree(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		load := keepFirstSites(newBookingLoad(t, 40*time.Second), 3)
		load.WritesPerSecond, load.ReadsPerSecond = 200, 100
		injectFaults := func(ctx context.Context, c *Cluster) error {
			if err := c.replaceBinaries(ctx, formats.MaxCluster, c.ListMachines()...); err != nil {
				return err
			}
			for site, machines := range c.Sites {
				machines[site%2].process.clusterVersion.Raise(formats.MaxCluster)
			}
			_, cartErr := c.measureLatencies(ctx, 200, 20*time.Millisecond, buildHotCart)
			restarted := c.Sites[seed%3][seed%2]
			restarted.Kill()
			restarted.Start()
			return errors.Join(cartErr, WaitUntilReady(ctx, restarted))
		}
		result := runScenario(t, Scenario{
			Seed: seed, Workload: load, NodesPerSite: 2, DrainDelay: 200 * time.Millisecond, ClusterVersions: buildRange(formats.MinCluster), InjectFaults: injectFaults,
		})
		result.requireServiceFrom(35 * time.Second)
	})
}

func TestClusterOfVersion1ContinuesAtVersion2OnceAMajorityIsUpgraded(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.bootstrapWithVersion(formats.FirstCluster)
		first, second, last := p.Sites[0][0], p.Sites[1][0], p.Sites[2][0]
		isFenced := func(m *Machine) bool {
			_, err := diskfile.Read(m.disk, "/data/layout", formats.New("layout file of release 0.4.0", 2, 3), func(c *codec.Coder) { codec.String(c, new(string)) })
			return errors.Is(err, diskfile.ErrVersion)
		}
		upgradeNode := func(m *Machine) {
			m.Kill()
			m.ClusterVersions = buildRange(formats.MaxCluster)
			p.startAndSettle(m)
		}
		upgradeNode(first)
		p.waitForReply(last, "1", "INCR", "sold")
		if p.requireError(first.GetAdminClient().CheckReadiness(t.Context()), upgrade.ErrNotJoined.Error()); isFenced(first) {
			t.Fatal("a single upgraded node has converted its data directory")
		}
		upgradeNode(second)
		p.waitForReply(first, "2", "INCR", "sold")
		if p.requireActiveVersion(formats.MinCluster, true, first, second); !isFenced(first) || !isFenced(second) {
			t.Fatal("release 0.4.0 can open a data directory that has formats of cluster version 2")
		}
		upgradeNode(last)
		added := p.AddMachine(2)
		added.ClusterVersions = buildRange(formats.MaxCluster)
		added.Start()
		if testutil.RequireNoError(t, p.Reconfigure(t.Context())); !isFenced(added) {
			t.Fatal("release 0.4.0 can open the data directory of a node that was added after the conversion")
		}
		testutil.RequireNoError(t, <-p.startFinalization(last))
		p.requireClusterVersion(formats.MaxCluster, first, second, last)
		p.waitForReply(last, "2", "GET", "sold")
	})
}
