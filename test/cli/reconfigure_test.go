package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// editConfiguration replaces text in the configuration file. replacements alternates old and new text.
func (d *deployment) editConfiguration(replacements ...string) {
	path := filepath.Join(d.directory, "cluster.toml")
	content, err := os.ReadFile(path)
	testutil.RequireNoError(d.t, err)
	testutil.RequireNoError(d.t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(content))), 0o600))
}

func (d *deployment) expectReconfiguration(expectedStatus int, expected string, flags ...string) {
	d.t.Helper()
	d.expectOutput(expectedStatus, expected, append([]string{"reconfigure", "--config", "cluster.toml"}, flags...)...)
}

func TestReconfigureRefusesMistakesAndUndoesAnUnfinishedChange(t *testing.T) {
	d := newDeployment(t)
	d.startNodes(0, 1, 2)
	d.expectReconfiguration(1, "not a member of an initialized cluster")
	d.expectOutput(0, "initialized cluster shop", "init", "--config", "cluster.toml")
	d.waitUntilReady(0, 1, 2)
	d.storeSeat(0)
	d.editConfiguration(`"shop"`, `"other"`)
	d.expectReconfiguration(1, `the nodes belong to cluster "shop"`)
	d.editConfiguration(`"other"`, `"shop"`, "oregon-0", "oregon-1")
	d.expectReconfiguration(1, `has the peer address `+d.getAddress(5)+` of node "oregon-0"`)

	// The new node is never started.
	d.editConfiguration(d.getAddress(5), fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1)))
	d.expectReconfiguration(0, "1. add node oregon-1\n2. drain and stop partition 0 on node oregon-0\n", "--dry-run")
	if current, err := d.getAdmin(0).GetMembership(t.Context()); err != nil || current.Version != 1 {
		t.Fatalf("the membership is %+v, %v; expected version 1", current, err)
	}
	d.expectReconfiguration(1, "waiting for node oregon-1", "--timeout", "1s")
	d.expectOutput(1, "already initialized", "init", "--config", "cluster.toml")
	d.writeConfiguration(`name = "shop"`)
	d.expectReconfiguration(0, "may be stopped: oregon-1")
	d.waitUntil(func(ctx context.Context) error {
		current, err := d.getAdmin(0).GetMembership(ctx)
		if err == nil && len(current.Nodes) != 3 {
			err = fmt.Errorf("the nodes are %+v, expected oregon-1 to be forgotten", current.Nodes)
		}
		return err
	})
	d.waitUntilReady(0, 1, 2)
	d.expectSeat(2)
}

func TestReconfigureSpreadsANewPeerAddress(t *testing.T) {
	d := startDeployment(t)
	d.storeSeat(0)
	d.stopNodes(0)
	d.editConfiguration(d.getAddress(3), fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1)))
	d.startNodes(0)
	d.expectReconfiguration(0, "change the addresses of node tokyo-0")
	d.waitUntilReady(0)
	d.expectSeat(0)
}

func TestRemovedNodeRestartsWithNewFile(t *testing.T) {
	d := startDeployment(t)
	d.storeSeat(0)
	d.beginReplacement("add node")
	d.stopNodes(2)
	d.expectOutput(0, "valid: cluster shop", "check", "--config", "cluster.toml", "--node", "oregon-0") // The systemd unit runs this first.
	d.startNodes(2)
	d.waitUntilReady(2)
	d.expectReconfiguration(0, "may be stopped: oregon-0")
	d.expectSeat(2)
}

func TestConcurrentReconfigurationsAgree(t *testing.T) {
	const settings = "name = \"shop\"\npartition_count = %d"
	d := newDeployment(t)
	d.writeConfiguration(fmt.Sprintf(settings, 15)) // Few slots move between 15 and 16 partitions.
	d.bootstrapCluster()
	d.storeSeat(0)
	for _, partitionCount := range []int{16, 15} {
		d.writeConfiguration(fmt.Sprintf(settings, partitionCount))
		var commands sync.WaitGroup
		for index := range siteNames {
			commands.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 2*commandTimeout)
				defer cancel()
				output, err := d.buildCommand(ctx, "reconfigure", "--config", "cluster.toml", "--address", d.getAdminAddress(index)).CombinedOutput()
				if err != nil {
					t.Errorf("reconfigure at %s: %v\n%s", siteNames[index], err, output)
				}
			})
		}
		commands.Wait()
		first, err := d.getAdmin(0).GetMembership(t.Context())
		testutil.RequireNoError(d.t, err)
		for index := range siteNames {
			if other, err := d.getAdmin(index).GetMembership(t.Context()); !reflect.DeepEqual(other, first) || len(other.Partitions) != partitionCount {
				t.Fatalf("%s has %+v, %v; expected %+v with %d partitions", siteNames[index], other, err, first, partitionCount)
			}
			d.expectSeat(index)
		}
	}
}
