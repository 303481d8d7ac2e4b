//go:build linux

package nodesim

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startClusterBeforeFinalization leaves a ready cluster at formats.MinCluster, whose binaries support formats.MaxCluster.
func (p procedure) startClusterBeforeFinalization() {
	p.t.Helper()
	for _, m := range p.ListMachines() {
		m.ClusterVersions = buildRange(formats.MinCluster)
	}
	testutil.RequireNoError(p.t, p.bootstrapCluster(p.t.Context()))
	testutil.RequireNoError(p.t, p.replaceBinaries(p.t.Context(), formats.MaxCluster, p.ListMachines()...))
	p.requireClusterVersion(formats.MinCluster, p.ListMachines()...)
}

// A node receives nothing from its peers once it has stored its promise. Its answer still reaches the coordinator.
func TestSuccessfulFinalizationHasReachedEveryNode(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.startClusterBeforeFinalization()
		const isolatedSite = 2
		coordinator, isolated := p.Sites[0][0], p.Sites[isolatedSite][0]
		results := p.startFinalization(coordinator)
		for deadline := time.Now().Add(readinessTimeout); ; time.Sleep(time.Millisecond) {
			if _, err := isolated.disk.Stat("/data/version-promise"); err == nil {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("%s has stored no promise within %v: %v", isolated.Name, readinessTimeout, err)
			}
		}
		p.ChangeLinks(func(_, toSite int) bool { return toSite == isolatedSite }, func(condition *simnet.Condition) { condition.IsCut = true })
		finalizationErr := <-results
		p.requireClusterVersion(formats.MaxCluster, coordinator)
		status, err := isolated.GetAdminClient().GetStatus(t.Context())
		testutil.RequireNoError(t, err)
		knownissue.ExpectFailure(t, func() error {
			if finalizationErr == nil && status.ClusterVersion != formats.MaxCluster {
				return fmt.Errorf("the finalization succeeded while %s has cluster version %d, expected %d or an error", isolated.Name, status.ClusterVersion, formats.MaxCluster)
			}
			return nil
		})
	})
}
