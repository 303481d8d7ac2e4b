//go:build linux

package nodesim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// runLeasedProcedure is runProcedure on a ready cluster in which every node reads locally.
func runLeasedProcedure(t *testing.T, siteCount int, body func(*testing.T, procedure)) {
	runProcedure(t, siteCount, 1, func(t *testing.T, p procedure) {
		p.scenario.MaxClockError = time.Millisecond
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		p.waitForLocalReads()
		body(t, p)
	})
}

func (p procedure) waitForLocalReads() {
	p.t.Helper()
	for _, m := range p.ListMachines() {
		p.waitForSuccess(func(ctx context.Context) error {
			status, err := m.GetAdminClient().GetStatus(ctx)
			if err == nil && !status.Partitions[0].HasLocalReads {
				return errors.New(m.Name + " has no local reads")
			}
			return err
		})
	}
}

func TestSalvageAfterRestartHasWritesBeyondLeasedEpoch(t *testing.T) {
	runLeasedProcedure(t, 3, func(_ *testing.T, p procedure) {
		survivor := p.Sites[0][0]
		time.Sleep(time.Second)
		p.Sites[1][0].Kill()
		time.Sleep(time.Second)
		for _, key := range storedKeys {
			p.waitForReply(survivor, "OK", "SET", key, "sold")
		}
		p.waitForReply(survivor, "0", "DEL", "absent") // A later write makes the execution of the others durable.
		p.Sites[2][0].Kill()
		survivor.Kill()
		survivor.Start()
		p.waitForSuccess(survivor.GetAdminClient().CheckHealth)
		p.requireSalvage(survivor)
	})
}
