package localcluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/linkfault"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func requireLinkState(t *testing.T, cluster *clustertest.Cluster, expected linkfault.State) {
	t.Helper()
	for _, node := range cluster.GetFile().Nodes {
		if actual := getStatus(t, node).Links; !reflect.DeepEqual(actual, expected) {
			t.Fatalf("node %s has the link state %+v, expected %+v", node.Name, actual, expected)
		}
	}
}

func TestKillWipeAndStart(t *testing.T) {
	cluster := clustertest.Start(t, newOptions(t))
	nodes := cluster.GetFile().Nodes
	originalProcessID := getStatus(t, nodes[0]).ProcessID
	for _, node := range nodes {
		createFile(t, node.DataDirectory, "data")
	}
	cluster.ApplyFault("kill", "site0/1", "site1", "site1/0")
	cluster.ApplyFault("wipe", "site1/1", "site2/0")
	for index, node := range nodes {
		if expected := index == 0 || index == 5; isListening(node) != expected {
			t.Errorf("node %s: listening is %t, expected %t", node.Name, !expected, expected)
		}
		if expected := index != 3 && index != 4; hasFile(node.DataDirectory, "data") != expected {
			t.Errorf("node %s: presence of data is %t, expected %t", node.Name, !expected, expected)
		}
	}
	testutil.RequireError(t, localcluster.ApplyFault(t.Context(), cluster.GetDataDirectory(), "pause", []string{"site1"}), "none of the targets is running")
	cluster.ApplyFault("start", "site0", "site1", "site2")
	for index, node := range nodes {
		if processID := getStatus(t, node).ProcessID; (processID == originalProcessID) != (index == 0) {
			t.Errorf("node %s has process ID %d; only node 0 must keep %d", node.Name, processID, originalProcessID)
		}
	}
}

func TestStartActionReportsFailedNode(t *testing.T) {
	cluster := clustertest.Start(t, newOptions(t))
	cluster.ApplyFault("kill", "site0/0")
	createFile(t, cluster.GetDataDirectory(), crashMarker+"site0-0")
	testutil.RequireError(t, localcluster.ApplyFault(t.Context(), cluster.GetDataDirectory(), "start", []string{"site0"}), "simulated start-up failure")
}

func TestPauseStopsEveryThread(t *testing.T) {
	cluster := clustertest.Start(t, newOptions(t))
	node := cluster.GetFile().Nodes[1]
	processID := getStatus(t, node).ProcessID
	for range 10 {
		cluster.ApplyFault("pause", "site0/1")
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", processID))
		if len(paths) == 0 {
			t.Fatalf("process %d has no threads: %v", processID, err)
		}
		for _, path := range paths {
			if status, err := os.ReadFile(path); !strings.Contains(string(status), "T (stopped)") {
				t.Fatalf("%s does not show a stopped thread: %s%v", path, status, err)
			}
		}
		cluster.ApplyFault("resume", "site0")
		if actual := getStatus(t, node).ProcessID; actual != processID {
			t.Fatalf("process ID %d after resume, expected %d", actual, processID)
		}
	}
}

func TestLinkFaultsReachRunningPausedAndRestartedNodes(t *testing.T) {
	options := newOptions(t)
	cluster := clustertest.Start(t, options)
	cluster.ApplyFault("pause", "site0/0")
	cluster.ApplyFault("kill", "site1/0")
	cluster.ApplyFault("partition", "site0")
	cluster.ApplyFault("cut", "site2", "site1")
	cluster.ApplyFault("scale-rtt", "2.5", "site0", "site1")
	cluster.ApplyFault("jitter", "10", "site1")
	cluster.ApplyFault("loss", "0.01", "site2")
	cluster.ApplyFault("skew-clock", "-3600000", "site0", "site2/1")
	cluster.ApplyFault("resume", "site0/0")
	cluster.ApplyFault("start", "site1/0")
	expected := linkfault.NewState(options.Topology.RoundTrips)
	expected.PartitionSites(0)
	expected.CutLink(2, 1)
	expected.ScaleFactors = map[knowledge.Site]float64{0: 2.5, 1: 2.5}
	expected.JitterMilliseconds = map[knowledge.Site]float64{1: 10}
	expected.LossPercents = map[knowledge.Site]float64{2: 0.01}
	expected.ClockSkewMilliseconds = map[string]float64{"site0-0": -3600000, "site0-1": -3600000, "site2-1": -3600000}
	requireLinkState(t, cluster, expected)

	cluster.ApplyFault("heal")
	cluster.ApplyFault("jitter", "0", "site1")
	expected.Cuts, expected.JitterMilliseconds = nil, nil
	requireLinkState(t, cluster, expected)

	cluster.Restart()
	requireLinkState(t, cluster, linkfault.NewState(options.Topology.RoundTrips))
}

func TestInvalidFaultsChangeNothing(t *testing.T) {
	options := newOptions(t)
	cluster := clustertest.Start(t, options)
	for command, expected := range map[string]string{
		"explode site0":               `unknown action "explode"`,
		"kill":                        "usage: kill TARGET...",
		"kill site0 paris":            `unknown site "paris"`,
		"wipe site0/2":                "from 0 to 1",
		"pause site0/-1":              "from 0 to 1",
		"heal site0":                  "usage: heal",
		"cut site0":                   "usage: cut SITE SITE",
		"cut site0 site0":             "two different sites",
		"partition site0/0":           `unknown site "site0/0"`,
		"partition site0 site1 site2": "all 3 sites are on one side",
		"scale-rtt site0 2":           `"site0" is not a number`,
		"scale-rtt NaN site0":         "scale factor is NaN",
		"jitter -1 site0":             "jitter in ms is -1",
		"loss 101 site0":              "loss in percent is 101",
		"skew-clock 1e30 site0":       "clock skew in ms is",
	} {
		fields := strings.Fields(command)
		testutil.RequireError(t, localcluster.ApplyFault(t.Context(), options.DataDirectory, fields[0], fields[1:]), expected)
	}
	cluster.ApplyFault("heal")
	requireLinkState(t, cluster, linkfault.NewState(options.Topology.RoundTrips))
}

func TestStaleControlFileDoesNotReachAnotherCluster(t *testing.T) {
	options := newOptions(t)
	cluster := clustertest.Start(t, options)
	content, err := os.ReadFile(filepath.Join(options.DataDirectory, "control.json"))
	testutil.RequireNoError(t, err)
	staleDirectory := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(staleDirectory, "control.json"), content, 0o600))
	cluster.Restart()
	testutil.RequireError(t, localcluster.ApplyFault(t.Context(), staleDirectory, "kill", []string{"site0"}), "no local cluster is running")
	if !isListening(cluster.GetFile().Nodes[0]) {
		t.Error("a request with a stale token killed a node")
	}
}
