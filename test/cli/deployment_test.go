package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	commandTimeout = time.Minute
	seatKey        = "seat"
	seatValue      = "alice"
)

var siteNames = []string{"tokyo", "milan", "oregon"}

// deploymentSlots bounds the deployments that run at the same time.
var deploymentSlots = make(chan struct{}, 4)

// deployment is a configuration file for three sites of one node, and the processes that run it.
type deployment struct {
	t                     *testing.T
	executable, directory string
	basePort              int
	processes             [3]*exec.Cmd
}

// newDeployment makes the test parallel.
func newDeployment(t *testing.T) *deployment {
	t.Parallel()
	deploymentSlots <- struct{}{}
	t.Cleanup(func() { <-deploymentSlots })
	d := &deployment{t: t, executable: clustertest.BuildExecutable(t), directory: t.TempDir(), basePort: clustertest.ReservePorts(t, 9)}
	d.writeConfiguration(`name = "shop"`)
	t.Cleanup(func() {
		d.stopNodes(0, 1, 2)
		testutil.RequireNoError(t, diskproof.RemoveDirectory(d.getRuntimeDirectory()))
		for index, site := range siteNames {
			if content, err := os.ReadFile(d.getLogPath(index)); err == nil && t.Failed() {
				t.Logf("log of %s:\n%s", site, content)
			}
		}
	})
	return d
}

// startDeployment returns an initialized deployment whose nodes serve.
func startDeployment(t *testing.T) *deployment {
	d := newDeployment(t)
	d.bootstrapCluster()
	return d
}

func (d *deployment) bootstrapCluster() {
	d.startNodes(0, 1, 2)
	d.expectOutput(0, "initialized cluster shop", "init", "--config", "cluster.toml")
	d.waitUntilReady(0, 1, 2)
}

func (d *deployment) getAddress(offset int) string {
	return fmt.Sprint("127.0.0.1:", d.basePort+offset)
}
func (d *deployment) getAdminAddress(index int) string { return d.getAddress(6 + index) }

func (d *deployment) getAdmin(index int) admin.Client {
	return admin.Client{Address: d.getAdminAddress(index)}
}

// getLogPath returns the file with the output of a node's processes.
func (d *deployment) getLogPath(index int) string {
	return filepath.Join(d.directory, siteNames[index]+".log")
}

func (d *deployment) writeConfiguration(settings string) {
	text := settings + "\n"
	for index, site := range siteNames {
		text += fmt.Sprintf(`
[[site]]
name = %[1]q

[[node]]
name = "%[1]s-0"
site = %[1]q
client_address = %[2]q
peer_address = %[3]q
admin_address = %[4]q
data_directory = %[1]q
`, site, d.getAddress(index), d.getAddress(3+index), d.getAdminAddress(index))
	}
	testutil.RequireNoError(d.t, os.WriteFile(filepath.Join(d.directory, "cluster.toml"), []byte(text), 0o600))
}

func (d *deployment) buildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, d.executable, arguments...)
	command.Dir, command.SysProcAttr = d.directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = append(os.Environ(), diskproof.DirectoryVariable+"="+d.getRuntimeDirectory())
	return command
}

// getRuntimeDirectory separates the proofs of deployments that are copies of one archive, and so the same cluster.
func (d *deployment) getRuntimeDirectory() string { return filepath.Join(d.directory, "runtime") }

func getServeArguments(index int) []string {
	return []string{"serve", "--config", "cluster.toml", "--node", siteNames[index] + "-0"}
}

func (d *deployment) startNodes(indexes ...int) {
	d.t.Helper()
	for _, index := range indexes {
		command := d.buildCommand(context.Background(), getServeArguments(index)...)
		log, err := os.OpenFile(d.getLogPath(index), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		testutil.RequireNoError(d.t, err)
		command.Stderr = log
		testutil.RequireNoError(d.t, errors.Join(command.Start(), log.Close()))
		d.processes[index] = command
		d.waitUntil(d.getAdmin(index).CheckHealth)
	}
}

// stopNodes sends SIGTERM, and expects each running node to exit with status 0.
func (d *deployment) stopNodes(indexes ...int) {
	d.t.Helper()
	var stops sync.WaitGroup
	defer stops.Wait()
	for _, index := range indexes {
		if command := d.processes[index]; command != nil {
			d.processes[index] = nil
			stops.Go(func() {
				defer time.AfterFunc(commandTimeout, func() { _ = command.Process.Kill() }).Stop()
				if err := errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()); err != nil {
					d.t.Errorf("stop the node at %s: %v", siteNames[index], err)
				}
			})
		}
	}
}

func (d *deployment) waitUntil(attempt func(context.Context) error) {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.t.Context(), commandTimeout)
	defer cancel()
	for err := attempt(ctx); err != nil; err = attempt(ctx) {
		if time.Sleep(20 * time.Millisecond); ctx.Err() != nil {
			d.t.Fatalf("timeout of %v: %v", commandTimeout, err)
		}
	}
}

func (d *deployment) waitUntilReady(indexes ...int) {
	d.t.Helper()
	for _, index := range indexes {
		d.waitUntil(d.getAdmin(index).CheckReadiness)
	}
}

// expectOutput runs the binary, and checks its exit status and that its output contains expected.
func (d *deployment) expectOutput(expectedStatus int, expected string, arguments ...string) string {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.t.Context(), commandTimeout)
	defer cancel()
	command := d.buildCommand(ctx, arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedStatus || !strings.Contains(string(output), expected) {
		d.t.Fatalf("onetrip %q returned %v; expected status %d and %q in:\n%s", arguments, err, expectedStatus, expected, output)
	}
	return string(output)
}

func (d *deployment) connectClient(index int) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: d.getAddress(index), ReadTimeout: commandTimeout})
	d.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (d *deployment) storeSeat(index int) {
	d.t.Helper()
	client := d.connectClient(index)
	d.waitUntil(func(ctx context.Context) error { return client.Set(ctx, seatKey, seatValue, 0).Err() })
}

func (d *deployment) expectSeat(index int) {
	d.t.Helper()
	client := d.connectClient(index)
	d.waitUntil(func(ctx context.Context) error {
		values, err := client.MGet(ctx, seatKey).Result()
		if err == nil && values[0] != seatValue {
			d.t.Fatalf("%s is %v at %s, expected %q", seatKey, values[0], siteNames[index], seatValue)
		}
		return err
	})
}
