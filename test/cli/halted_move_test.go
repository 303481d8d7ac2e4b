package cli

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// beginReplacement starts oregon-1, and has it replace oregon-0 through the step whose description starts with prefix.
func (d *deployment) beginReplacement(prefix string) {
	replacements, basePort := []string{"oregon-0", "oregon-1", `data_directory = "oregon"`, `data_directory = "successor"`}, clustertest.ReservePorts(d.t, 3)
	for index := range 3 {
		replacements = append(replacements, d.getAddress(3*index+2), fmt.Sprint("127.0.0.1:", basePort+index))
	}
	d.editConfiguration(replacements...)
	successor := d.buildCommand(d.t.Context(), "serve", "--config", "cluster.toml", "--node", "oregon-1")
	testutil.RequireNoError(d.t, successor.Start())
	d.t.Cleanup(func() { _ = successor.Wait() }) // The end of its context kills it.
	cluster, err := config.Load(filepath.Join(d.directory, "cluster.toml"))
	testutil.RequireNoError(d.t, err)
	d.waitUntil(func(ctx context.Context) error {
		var progress admin.ReconfigurationProgress
		err := d.getAdmin(0).Call(ctx, http.MethodPost, "/reconfigure", admin.ReconfigurationRequest{Target: *membership.NewTarget(cluster)}, &progress)
		if err == nil && (len(progress.Steps) == 0 || progress.WaitReason != "" || !strings.HasPrefix(progress.Steps[0], prefix)) {
			err = fmt.Errorf("the progress is %+v, expected the completed step %q", progress, prefix)
		}
		return err
	})
}

func TestUndoneMoveOfHaltedReplicaServesNoWrongRow(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"fence", "start"} {
		t.Run(step, func(t *testing.T) {
			d := startDeployment(t)
			d.storeSeat(2)
			d.stopNodes(2)
			d.replaceStoredValue("oregon")
			d.startNodes(2)
			d.waitUntilReady(2)
			d.expectOutput(1, "differ", "verify", "--address", d.getAdminAddress(0))
			d.waitForMetric("onetrip_halted_partitions")

			d.beginReplacement(step)
			d.writeConfiguration(`name = "shop"`)
			d.expectReconfiguration(0, "may be stopped: oregon-1")
			d.expectSeat(2)
			d.expectOutput(0, "", "verify", "--address", d.getAdminAddress(0))
		})
	}
}
