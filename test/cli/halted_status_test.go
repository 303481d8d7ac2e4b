package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// waitForDifferingSites waits until the status at the node with index shows a serving partition that differs at the expected sites.
func (d *deployment) waitForDifferingSites(index int, expected []string) {
	d.t.Helper()
	d.waitUntil(func(ctx context.Context) error {
		status, err := d.getAdmin(index).GetStatus(ctx)
		if err == nil && (!status.Partitions[0].IsServing || !slices.Equal(status.Partitions[0].Comparison.DifferingSites, expected)) {
			err = fmt.Errorf("the status is %+v, expected a serving partition that differs at %v", status.Partitions[0], expected)
		}
		return err
	})
}

func TestStatusNamesHaltedReplicaUntilItIsRebuilt(t *testing.T) {
	d := startDeployment(t)
	d.storeSeat(1)
	d.stopNodes(1)
	d.replaceStoredValue("milan")
	d.startNodes(1)
	d.waitUntilReady(1)
	for _, expected := range []string{"replicas differ", "milan has halted"} {
		d.expectOutput(1, expected, "verify", "--address", d.getAdminAddress(0))
		for index := range siteNames {
			d.waitForDifferingSites(index, []string{"milan"})
		}
	}
	d.expectOutput(1, "THE DATA DIFFERS at milan", "status", "--address", d.getAdminAddress(1))

	d.stopNodes(1)
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(d.directory, "milan")))
	d.startNodes(1)
	d.expectSeat(1)
	d.waitForDifferingSites(0, nil)
}
