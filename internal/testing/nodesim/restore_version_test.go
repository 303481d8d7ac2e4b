//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRestoreRefusesLaterClusterVersionBeforeItWrites(t *testing.T) {
	requireRestoreRefusal(t, func(p procedure, m *Machine) {
		p.waitForReply(m, "OK", "SET", "seat", "sold", "EXAT", time.Now().Add(time.Hour).Unix())
	})
}

func (p procedure) writeRefundToFraction(m *Machine) {
	p.waitForReply(m, "OK", "SET", "{w}wallet", "10.5")
	p.waitForReply(m, "OK", "SET", "{w}hold", 1, "EX", 3600)
	p.waitForReply(m, "OK", "ONEXPIRE", "{w}hold", "{w}wallet", 3)
}

func TestRestoreRefusesRefundToFractionUnderClusterVersion1(t *testing.T) {
	requireRestoreRefusal(t, procedure.writeRefundToFraction)
}

func TestBackupOfClusterVersion1WithRefundToFractionIsRestoredThere(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		m, directory := p.Sites[0][0], t.TempDir()
		p.bootstrapWithVersion(formats.FirstCluster)
		p.writeRefundToFraction(m)
		_, err := backup.CreateBackup(t.Context(), getBackupOptions(m), directory)
		testutil.RequireNoError(t, err)
		p.restoreIntoEmptiedCluster(directory, nil)
		p.waitForReply(m, "10.5", "GET", "{w}wallet")
	})
}

// A restore must know the later version even if the command is then killed.
func TestFollowingBackupRecordsAFinalization(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		m, directory := p.Sites[0][0], t.TempDir()
		p.bootstrapWithVersion(formats.MinCluster)
		for _, upgraded := range p.ListMachines() {
			upgraded.Kill()
			upgraded.ClusterVersions = buildRange(formats.MaxCluster)
			p.startAndSettle(upgraded)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var follower errgroup.Group
		follower.Go(func() error {
			_, err := backup.FollowBackup(ctx, getBackupOptions(m), directory, func(*backup.Manifest) {})
			return err
		})
		requireVersion := func(expected formats.Cluster) {
			time.Sleep(2 * settlingDuration)
			manifest, err := backup.CheckBackup(t.Context(), directory, t.Output())
			if testutil.RequireNoError(t, err); manifest.ClusterVersion != expected {
				t.Errorf("the manifest has the cluster version %d; expected %d", manifest.ClusterVersion, expected)
			}
		}
		requireVersion(formats.MinCluster)
		p.waitForSuccess(func(ctx context.Context) error {
			_, err := m.GetAdminClient().FinalizeUpgrade(ctx)
			return err
		})
		requireVersion(formats.MaxCluster)
		cancel()
		testutil.RequireNoError(t, follower.Wait())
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
		p.bootstrapWithVersion(formats.FirstCluster)
		_, err = backup.RestoreBackup(t.Context(), options, directory)
		p.requireError(err, "the backup needs cluster version 2, and the cluster has 1; upgrade every node")
		p.waitForSuccess(options.Client.CheckReadiness)
		p.waitForReply(m, "0", "DBSIZE")
	})
}
