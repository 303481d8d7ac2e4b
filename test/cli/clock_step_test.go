package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestDocumentedClockStepRunbookRunsAsWritten(t *testing.T) {
	t.Parallel()
	deploymentSlots <- struct{}{}
	defer func() { <-deploymentSlots }()
	const step, holdDuration = 2 * time.Hour, 30 * time.Minute
	cluster := clustertest.Start(t, localcluster.Options{Topology: clustertest.NewTopology(3, 10*time.Millisecond)})
	node := cluster.GetFile().Nodes[0]
	client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, ReadTimeout: commandTimeout})
	defer func() { _ = client.Close() }()
	blocks := readShellBlocks(t, "operations.md", "Clock steps")
	runBlock := func(index int) string {
		ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
		defer cancel()
		script := fmt.Sprintf("set -eu\nADMIN=%s\nonetrip() { %q \"$@\"; }\n%s", node.AdminAddress, clustertest.BuildExecutable(t), blocks[index])
		output, err := exec.CommandContext(ctx, "bash", "-c", script).CombinedOutput()
		if err != nil {
			t.Fatalf("block %d returned %v with the output:\n%s", index, err, output)
		}
		return string(output)
	}
	expectText := func(actual any, expected string) {
		t.Helper()
		if !strings.Contains(fmt.Sprint(actual), expected) {
			t.Fatalf("expected %q in:\n%v", expected, actual)
		}
	}
	waitForLogs := func(expected string) {
		for _, node := range cluster.GetFile().Nodes {
			testutil.WaitUntil(t, node.Name+" logs "+expected, func() bool {
				log, err := os.ReadFile(localcluster.GetLogPath(cluster.GetDataDirectory(), node.Name))
				return err == nil && strings.Contains(string(log), expected)
			})
		}
	}
	expectOrder := func() {
		t.Helper()
		expectText(client.Do(t.Context(), "ONCE", "order", "DECRBY", "stock", 2), ": -2")
		if remaining, err := client.TTL(t.Context(), "seat").Result(); (remaining - holdDuration).Abs() > time.Minute {
			t.Fatalf("the TTL is %v, %v; expected about %v", remaining, err, holdDuration)
		}
	}
	testutil.RequireNoError(t, client.Set(t.Context(), "seat", "held", holdDuration).Err())
	expectOrder()

	cluster.ApplyFault("skew-clock", fmt.Sprint(step.Milliseconds()), "site0", "site1", "site2")
	waitForLogs("most wall clocks have stepped")
	expectText(runBlock(0), "Most wall clocks have stepped 2h0m0s ahead")
	metrics, err := admin.Client{Address: node.AdminAddress}.GetMetrics(t.Context())
	testutil.RequireNoError(t, err)
	expectText(metrics["onetrip_clock_pending_step_seconds"], "7200")
	expectText(client.ExpireAt(t.Context(), "seat", time.Now()), "NOQUORUM most wall clocks have stepped")
	expectOrder()

	expectText(runBlock(1), "accepted a step of 2h0m0s ahead")
	waitForLogs("an operator has accepted a step")
	expectOrder()
	expectText(client.ExpireAt(t.Context(), "seat", time.Now().Add(step+holdDuration)), "true")
	expectText(runBlock(1), "no step is pending")
	expectOrder()
	if status := runBlock(0); strings.Contains(status, "stepped") {
		t.Errorf("the status still shows a step:\n%s", status)
	}
}
