//go:build linux

package nodesim

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestFollowerOutlivesItsNodesAndEndsWithItsCluster(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		options := backup.Options{Client: p.Sites[0][0].GetAdminClient(), Speed: 1, Progress: io.Discard}
		directory, following, ended := t.TempDir(), make(chan struct{}), make(chan error, 1)
		var manifest *backup.Manifest
		go func() {
			var err error
			manifest, err = backup.FollowBackup(ctx, options, directory, func(*backup.Manifest) { close(following) })
			ended <- err
		}()
		<-following
		for site := range p.Sites {
			old := p.Sites[site][0]
			p.AddMachine(site).Start()
			testutil.RequireNoError(t, p.Reconfigure(t.Context(), old))
			time.Sleep(settlingDuration)
			if old.IsRunning() {
				old.Kill()
			}
		}
		replacementTime := time.Now()
		time.Sleep(2 * settlingDuration)
		for _, m := range p.ListMachines() {
			if m.IsRunning() {
				m.Kill()
			}
		}
		select {
		case err := <-ended:
			p.requireError(err, "no node of the cluster has answered")
		case <-time.After(10 * time.Minute):
			t.Fatal("the follower still waits for a cluster that is gone")
		}
		if manifest.Coverage.End.Before(replacementTime) {
			t.Errorf("the backup covers %v; expected a time after the last replacement at %v", manifest.Coverage, replacementTime)
		}
	})
}

func TestNodeIsNotReadyDuringARestore(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		client := p.Sites[0][0].GetAdminClient()
		_, err := client.RaiseRestorePhase(t.Context(), 1)
		testutil.RequireNoError(t, err)
		time.Sleep(settlingDuration)
		p.requireError(client.CheckReadiness(t.Context()), "until the restore has finished")
		testutil.RequireNoError(t, client.Call(t.Context(), http.MethodGet, "/readyz?exclude=restore", nil, nil))
		_, err = client.RaiseRestorePhase(t.Context(), 2)
		testutil.RequireNoError(t, err)
		p.waitForSuccess(client.CheckReadiness)
	})
}
