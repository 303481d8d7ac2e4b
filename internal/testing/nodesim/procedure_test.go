//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/platform/fiber"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// procedure is a cluster without a load, for tests of an operator's commands.
type procedure struct {
	*Cluster
	t *testing.T
}

// runProcedure runs body for each seed, on machines that are not started. It fails the test if a node fails.
func runProcedure(t *testing.T, siteCount, nodesPerSite int, body func(*testing.T, procedure)) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		fiber.SetSimulator(getCurrentThread)
		t.Cleanup(func() { time.Sleep(time.Hour) }) // A bubble must not end before its last timeouts.
		scenario := Scenario{Seed: seed, Workload: keepFirstSites(newBookingLoad(t, time.Minute), siteCount), NodesPerSite: nodesPerSite, Log: t.Output()}
		c := newCluster(scenario, func(err error) { t.Error(err) })
		defer c.killAll()
		body(t, procedure{c, t})
	})
}

// runBootstrappedProcedure is runProcedure on a ready cluster that has the keys of requireStoredKeys.
func runBootstrappedProcedure(t *testing.T, siteCount, nodesPerSite int, body func(*testing.T, procedure)) {
	runProcedure(t, siteCount, nodesPerSite, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		for _, key := range storedKeys {
			p.waitForReply(p.Sites[0][0], "OK", "SET", key, "sold")
		}
		body(t, p)
	})
}

// storedKeys has one key for each of two partitions, in their order.
var storedKeys = []string{"b", "a"}

func (p procedure) requireStoredKeys(m *Machine) {
	p.t.Helper()
	for _, key := range storedKeys {
		p.waitForReply(m, "sold", "GET", key)
	}
}

// runCommand returns the text of the reply, or of the error.
func (p procedure) runCommand(m *Machine, arguments ...any) string {
	client := redis.NewClient(&redis.Options{Addr: m.ClientAddress, Dialer: p.clients.DialContext, Protocol: 2, MaxRetries: -1, ReadTimeout: ReplyLimit})
	defer func() { _ = client.Close() }()
	reply, err := client.Do(p.t.Context(), arguments...).Result()
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(reply)
}

// waitForReply repeats a command until its reply starts with expected.
func (p procedure) waitForReply(m *Machine, expected string, arguments ...any) {
	p.t.Helper()
	p.waitForSuccess(func(context.Context) error {
		if reply := p.runCommand(m, arguments...); !strings.HasPrefix(reply, expected) {
			return fmt.Errorf("%v at %s replies %q, expected %q", arguments, m.Name, reply, expected)
		}
		return nil
	})
}

func (p procedure) waitForSuccess(request func(context.Context) error) {
	p.t.Helper()
	testutil.RequireNoError(p.t, retryUntilSuccess(p.t.Context(), request))
}

func (p procedure) requireError(err error, expected string) {
	p.t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		p.t.Fatalf("the error is %v, expected %q", err, expected)
	}
}

// restartEmpty empties all of machines before it starts any.
func restartEmpty(machines ...*Machine) {
	for _, m := range machines {
		m.Wipe()
	}
	for _, m := range machines {
		m.Start()
	}
}

// buildChange returns 'onetrip reconfigure' with a file that lists every machine except removed.
func (p procedure) buildChange(removed ...*Machine) *admin.Reconfiguration {
	file := p.GetConfiguration()
	for _, m := range removed {
		file.Nodes = slices.DeleteFunc(file.Nodes, func(node config.Node) bool { return node.Name == m.Name })
	}
	return &admin.Reconfiguration{
		ReconfigurationRequest: admin.ReconfigurationRequest{Target: *membership.NewTarget(file)},
		Client:                 admin.Client{Credentials: p.getCredentials()}, Timeout: readinessTimeout, OnProgress: admin.NewProgressPrinter(p.t.Output()),
	}
}

// runThroughStep runs change at its first node, and interrupts it after the step whose description starts with prefix.
func (p procedure) runThroughStep(change *admin.Reconfiguration, prefix string) {
	p.t.Helper()
	client := admin.Client{Address: change.Target.Nodes[0].Addresses.Admin, Credentials: p.getCredentials()}
	p.waitForSuccess(func(ctx context.Context) error {
		var progress admin.ReconfigurationProgress
		err := client.Call(ctx, http.MethodPost, "/reconfigure", change.ReconfigurationRequest, &progress)
		if err == nil && (len(progress.Steps) == 0 || progress.WaitReason != "" || !strings.HasPrefix(progress.Steps[0], prefix)) {
			err = fmt.Errorf("the progress is %+v, expected the completed step %q", progress, prefix)
		}
		return err
	})
}
