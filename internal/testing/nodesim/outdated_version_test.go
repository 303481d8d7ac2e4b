//go:build linux

package nodesim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startClusterBeforeFinalization leaves a ready cluster at cluster version 1, whose binaries support version 2.
func (p procedure) startClusterBeforeFinalization() {
	p.t.Helper()
	testutil.SetClusterVersion(p.t, 0)
	for _, m := range p.ListMachines() {
		m.ClusterVersions = buildRange(1)
	}
	testutil.RequireNoError(p.t, p.bootstrapCluster(p.t.Context()))
	testutil.RequireNoError(p.t, p.replaceBinaries(p.t.Context(), 2, p.ListMachines()...))
	p.requireClusterVersion(1, p.ListMachines()...)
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
		p.requireClusterVersion(2, coordinator)
		status, err := isolated.GetAdminClient().GetStatus(t.Context())
		testutil.RequireNoError(t, err)
		knownissue.ExpectFailure(t, func() error {
			if finalizationErr == nil && status.ClusterVersion != 2 {
				return fmt.Errorf("the finalization succeeded while %s has cluster version %d, expected 2 or an error", isolated.Name, status.ClusterVersion)
			}
			return nil
		})
	})
}

// The simulated nodes share one active cluster version, so the others stay down while one starts on its earlier disk.
// They have no users, so the test compiles the RESOLVE itself, under the version that this node has activated.
func TestRolledBackNodeAppliesNoRuleOfClusterVersion1(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.startClusterBeforeFinalization()
		m := p.Sites[0][0]
		image, err := m.disk.cloneAfterCrash(100, m.random)
		testutil.RequireNoError(t, errors.Join(err, <-p.startFinalization(m)))
		checkRules := func() (violation error) {
			options := command.Options{Permissions: command.NewKeyPermissions("carts", []string{"cart:*"})}
			if _, err := command.Compile(commandtest.SplitArguments("RESOLVE cart:1 orders:1 0"), options); err == nil {
				violation = errors.New("a user with the pattern cart:* may resolve the token orders:1, expected NOPERM or NOQUORUM")
			}
			if reply := p.runCommand(m, "MEMORY", "USAGE", "cart:1"); strings.HasPrefix(reply, "ERR") {
				violation = errors.Join(violation, fmt.Errorf("MEMORY USAGE replies %q, expected a result or NOQUORUM", reply))
			}
			return violation
		}
		testutil.RequireNoError(t, checkRules())

		for _, machine := range p.ListMachines() {
			machine.PowerOff()
		}
		time.Sleep(settlingDuration)
		testutil.SetClusterVersion(t, 0)
		m.disk = image
		m.Start()
		time.Sleep(settlingDuration)
		p.requireClusterVersion(1, m)
		knownissue.ExpectFailure(t, checkRules)
	})
}
