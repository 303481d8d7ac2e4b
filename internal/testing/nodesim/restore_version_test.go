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
	requireRestoreRefusal(t, func(p procedure, m *Machine) {
		p.waitForReply(m, "OK", "SET", "seat", "sold", "EXAT", time.Now().Add(time.Hour).Unix())
	})
}

func TestRestoreRefusesRefundToFractionUnderClusterVersion1(t *testing.T) {
	requireRestoreRefusal(t, func(p procedure, m *Machine) {
		p.waitForReply(m, "OK", "SET", "{w}wallet", "10.5")
		p.waitForReply(m, "OK", "SET", "{w}hold", 1, "EX", 3600)
		p.waitForReply(m, "OK", "ONEXPIRE", "{w}hold", "{w}wallet", 3)
	})
}

// requireRestoreRefusal checks that cluster version 1 refuses a backup of the keys that writeKeys stores.
func requireRestoreRefusal(t *testing.T, writeKeys func(procedure, *Machine)) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		m, directory := p.Sites[0][0], t.TempDir()
		options := backup.Options{Client: m.GetAdminClient(), Speed: 1, Progress: t.Output()}
		writeKeys(p, m)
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
