package faults

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

var (
	upgradeScale    = flag.Float64("upgrade-scale", 0, "run TestRollingUpgradeOf35Nodes at this scale of the booking workload")
	upgradeDuration = flag.Duration("upgrade-duration", 6*time.Minute, "duration of the load of TestRollingUpgradeOf35Nodes")
)

const nextClusterVersion = formats.MaxCluster + 1

func loadShortBookings(t *testing.T, scale float64) *workload.Workload {
	load := loadWorkload(t, "booking")
	testutil.RequireNoError(t, load.Scale(scale))
	load.KeyCount, load.Booking.SaleSeconds, load.Booking.HoldSeconds = 2000, 5, 2
	return load
}

func TestRollingUpgradeWithRollback(t *testing.T) {
	nextBinary, load := clustertest.BuildNextExecutable(t), loadShortBookings(t, 0.001)
	acquireClusterSlot(t)
	load.Topology = clustertest.NewTopology(3, 10*time.Millisecond)
	load.Hot.SiteWeights = load.Topology.Weights
	c := startWorkloadCluster(t, load, localcluster.Options{NodesPerSite: 2})
	c.runRollingUpgrade(nextBinary, 18*time.Second, 0)

	// The earlier binary refuses the cluster with its data and without. The next one then copies the new rows.
	for _, fault := range []string{"stop", "wipe"} {
		c.ApplyFault(fault, "site2/0")
		err := localcluster.ApplyFault(t.Context(), c.GetDataDirectory(), "upgrade", []string{clustertest.BuildExecutable(t), "site2/0"})
		if expected := fmt.Sprint("is finalized at cluster version ", nextClusterVersion); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("the rollback after %q returned %v, expected %q", fault, err, expected)
		}
	}
	c.ApplyFault("kill", c.sites...)
	c.ApplyFault("upgrade", append([]string{nextBinary}, c.sites...)...)
	c.checkWrites(c.sites...)
	c.checkDigests(c.sites...)
}

func TestRollingUpgradeOf35Nodes(t *testing.T) {
	if *upgradeScale == 0 {
		t.Skip("needs -upgrade-scale")
	}
	nextBinary := clustertest.BuildNextExecutable(t)
	c := startWorkloadCluster(t, loadShortBookings(t, *upgradeScale), localcluster.Options{NodesPerSite: 5, DrainDelay: time.Second})
	for _, report := range c.runRollingUpgrade(nextBinary, *upgradeDuration, 2) {
		t.Log(report.FormatText(true))
		if counts, slowest := report.Overall.Errors, report.Overall.SlowestWriteMilliseconds; counts.Disconnected+counts.NotSent > 0 || slowest > 400 {
			t.Errorf("the errors are %+v and the slowest write took %.0f ms, expected no failed command and at most 400 ms", counts, slowest)
		}
	}
}

// runRollingUpgrade upgrades all nodes, returns half of them, upgrades those again and finalizes. It returns the reports of
// one load during the restarts, and of another during the finalization.
func (c *testCluster) runRollingUpgrade(nextBinary string, loadDuration time.Duration, minMargin int) []*bench.Report {
	var targets, halfTargets []string
	for index, node := range c.GetFile().Nodes {
		if targets = append(targets, strings.Replace(node.Name, "-", "/", 1)); index%2 == index/2%2 {
			halfTargets = append(halfTargets, targets[index])
		}
	}
	currentBinary, options := clustertest.BuildExecutable(c.t), bench.Options{ShouldPreload: true, ShouldFollowReadiness: true}
	restartReport := c.runBenchmark(options, time.Second, loadDuration, func() {
		start := time.Now()
		c.replaceBinaries(nextBinary, targets, minMargin)
		c.checkNextVersion(targets[:2], false)
		c.replaceBinaries(currentBinary, halfTargets, minMargin)
		c.checkNextVersion(targets[:2], false)
		c.checkDigests(c.sites...)
		_, err := c.getAdmin(targets[1]).FinalizeUpgrade(c.t.Context())
		for _, target := range targets {
			if isNamed := strings.Contains(fmt.Sprint(err), c.getNode(target).Name); isNamed != slices.Contains(halfTargets, target) {
				c.t.Fatalf("the finalization returned %v, expected an error that names exactly %q", err, halfTargets)
			}
		}
		c.replaceBinaries(nextBinary, halfTargets, minMargin)
		c.t.Logf("%d restarts took %v, beside a load of %v", len(targets)+2*len(halfTargets), time.Since(start), loadDuration)
	})
	finalizationReport := c.runBenchmark(options, time.Second, max(loadDuration/20, 3*time.Second), func() {
		start := time.Now()
		if result, err := c.getAdmin(targets[1]).FinalizeUpgrade(c.t.Context()); err != nil || result.ClusterVersion != nextClusterVersion {
			c.t.Fatalf("the finalization returned %+v and %v, expected cluster version %d", result, err, nextClusterVersion)
		}
		c.t.Logf("the finalization took %v", time.Since(start))
		c.checkNextVersion(targets, true)
	})
	c.checkNoErrorReplies(restartReport)
	c.checkNoErrorReplies(finalizationReport)
	return []*bench.Report{restartReport, finalizationReport}
}

func (c *testCluster) replaceBinaries(binary string, targets []string, minMargin int) {
	for _, target := range targets {
		c.waitUntilSafeToStop(target, minMargin)
		c.ApplyFault("upgrade", binary, target)
	}
}

// checkNextVersion checks whether the command, the row format and the message field of the next version are in use.
func (c *testCluster) checkNextVersion(targets []string, isEnabled bool) {
	c.t.Helper()
	for _, target := range targets {
		client, key := c.connectClient(target), "revised:"+target
		if info := client.Info(c.t.Context(), "server").Val(); strings.Contains(info, fmt.Sprint("onetrip_cluster_version:", nextClusterVersion)) != isEnabled {
			c.t.Fatalf("INFO at %s is %q; the next version is enabled: %v", target, info, isEnabled)
		}
		testutil.RequireNoError(c.t, client.Incr(c.t.Context(), key).Err())
		for index, arguments := range [][]any{{"REVISE", key}, {"EVAL", "return redis.call('REVISE', KEYS[1])", 1, key}} {
			revision, err := client.Do(c.t.Context(), arguments...).Int()
			if isEnabled && revision != index+2 || !isEnabled && !strings.Contains(strings.ToLower(fmt.Sprint(err)), "err unknown") {
				c.t.Fatalf("%v at %s returned %d and %v; the next version is enabled: %v", arguments, target, revision, err, isEnabled)
			}
		}
		c.waitUntil("the expected log of "+target, func(context.Context) error {
			log, err := os.ReadFile(localcluster.GetLogPath(c.GetDataDirectory(), c.getNode(target).Name))
			if hasField := strings.Contains(string(log), clustertest.NextFieldMessage); hasField != isEnabled || strings.Contains(string(log), "this binary reads") {
				return fmt.Errorf("it has received an unknown format, or the new field: %v, expected %v", hasField, isEnabled)
			}
			return err
		})
	}
}
