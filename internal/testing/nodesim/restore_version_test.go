//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRestoreRefusesLaterClusterVersionBeforeItWrites(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		m, directory := p.Sites[0][0], t.TempDir()
		options := backup.Options{Client: m.GetAdminClient(), Speed: 1, Progress: t.Output()}
		p.waitForReply(m, "OK", "SET", "seat", "sold", "EXAT", time.Now().Add(time.Hour).Unix())
		_, err := backup.CreateBackup(t.Context(), options, directory)
		testutil.RequireNoError(t, err)
		for _, wiped := range p.ListMachines() {
			wiped.Wipe()
		}
		time.Sleep(settlingDuration) // The killed processes share the active cluster version until they exit.
		p.bootstrapWithVersion(formats.FirstCluster)
		_, err = backup.RestoreBackup(t.Context(), options, directory)
		p.requireError(err, "the backup needs cluster version 2, and the cluster has 1; upgrade every node")
		p.waitForSuccess(options.Client.CheckReadiness)
		p.waitForReply(m, "0", "DBSIZE")
	})
}
