package localcluster_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestStartWritesClusterFileAndStopEndsNodes(t *testing.T) {
	options := newOptions(t)
	cluster := clustertest.Start(t, options)
	file, err := clusterfile.Load(filepath.Join(options.DataDirectory, "cluster.json"))
	testutil.RequireNoError(t, err)
	expected := clusterfile.Node{
		Name: "site1-1", Site: "site1", DataDirectory: filepath.Join(options.DataDirectory, "nodes", "site1-1"),
		ClientAddress: fmt.Sprint("127.0.0.1:", options.BasePort+3), AdminAddress: fmt.Sprint("127.0.0.1:", options.BasePort+15),
		ShardAddress: fmt.Sprint("127.0.0.1:", options.BasePort+22),
	}
	if len(file.Nodes) != 6 || file.Nodes[3] != expected {
		t.Fatalf("nodes %+v, expected 6 with %+v at index 3", file.Nodes, expected)
	}
	cluster.ApplyFault("pause", "site0")
	testutil.RequireNoError(t, cluster.Stop())
	if slices.ContainsFunc(file.Nodes, isListening) {
		t.Error("a node is listening after Stop")
	}
	testutil.RequireError(t, localcluster.ApplyFault(t.Context(), options.DataDirectory, "heal", nil), "no local cluster is running")
}

func TestStartDefaultsToRing7(t *testing.T) {
	options := newOptions(t)
	options.Topology, options.NodesPerSite, options.BasePort = nil, 0, clustertest.ReservePorts(t, localcluster.GetPortCount(7))
	testutil.RequireNoError(t, startAndStop(t.Context(), options))
	cluster, err := config.Load(filepath.Join(options.DataDirectory, "cluster.toml"))
	testutil.RequireNoError(t, err)
	if len(cluster.Nodes) != 7 || cluster.Nodes[0].Name != "tokyo-0" || cluster.Scheme != "auto" || cluster.PartitionCount != 1 {
		t.Errorf("configuration %+v, expected ring7 with one node a site, one partition and the scheme auto", cluster)
	}
}

func TestResumeKeepsSettingsAndDoesNotFoundAgain(t *testing.T) {
	options := newOptions(t)
	options.Scheme, options.PartitionCount, options.StatusInterval = "leader", 5, 7*time.Millisecond
	directory := options.DataDirectory
	testutil.RequireNoError(t, startAndStop(t.Context(), options))
	expected, err := config.Load(filepath.Join(directory, "cluster.toml"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, initRecord)))

	resume := localcluster.Options{DataDirectory: directory, Executable: options.Executable}
	testutil.RequireNoError(t, startAndStop(t.Context(), resume))
	if actual, err := config.Load(filepath.Join(directory, "cluster.toml")); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("resumed with %+v, %v; expected %+v", actual, err, expected)
	}
	if hasFile(directory, initRecord) || hasFile(directory, schemeRecord) {
		t.Error("resuming without options sent POST /init or POST /scheme")
	}

	resume.Scheme, resume.BasePort = "witness", clustertest.ReservePorts(t, localcluster.GetPortCount(6))
	testutil.RequireNoError(t, startAndStop(t.Context(), resume))
	if name, err := os.ReadFile(filepath.Join(directory, schemeRecord)); string(name) != "witness" {
		t.Errorf("POST /scheme had the name %q (%v), expected witness", name, err)
	}
}

func TestStartRejectsInvalidOptions(t *testing.T) {
	original := newOptions(t)
	testutil.RequireNoError(t, startAndStop(t.Context(), original))
	foreignDirectory := t.TempDir()
	createFile(t, foreignDirectory, "cluster.toml")
	for expected, modify := range map[string]func(*localcluster.Options){
		"--nodes-per-site is 3, but the existing cluster has 2": func(o *localcluster.Options) { o.NodesPerSite = 3 },
		"--partitions is 1, but the existing cluster has 2":     func(o *localcluster.Options) { o.PartitionCount = 1 },
		"--topology has the sites":                              func(o *localcluster.Options) { o.Topology = clustertest.NewTopology(5, 0) },
		"--base-port is 65530":                                  func(o *localcluster.Options) { o.BasePort = 65530 },
		`"raft" is not one of`:                                  func(o *localcluster.Options) { o.Scheme = "raft" },
		"--nodes-per-site is -1":                                func(o *localcluster.Options) { o.DataDirectory, o.NodesPerSite = t.TempDir(), -1 },
		"contains cluster.toml but no local.json":               func(o *localcluster.Options) { o.DataDirectory = foreignDirectory },
	} {
		options := original
		modify(&options)
		testutil.RequireError(t, startAndStop(t.Context(), options), expected)
	}
	testutil.RequireNoError(t, startAndStop(t.Context(), localcluster.Options{DataDirectory: original.DataDirectory, Executable: original.Executable}))
}

func TestStartReportsPortInUse(t *testing.T) {
	options := newOptions(t)
	address := fmt.Sprint("127.0.0.1:", options.BasePort+7)
	listener, err := net.Listen("tcp", address)
	testutil.RequireNoError(t, err)
	testutil.RequireError(t, startAndStop(t.Context(), options), address+": bind: address already in use")
	testutil.RequireNoError(t, listener.Close())
	if hasFile(options.DataDirectory, "local.json") {
		t.Error("the failed start saved its settings")
	}
}

func TestStartQuotesLogOfFailedNode(t *testing.T) {
	options := newOptions(t)
	createFile(t, options.DataDirectory, crashMarker+"site2-1")
	err := startAndStop(t.Context(), options)
	testutil.RequireError(t, err, "node site2-1 exited during start-up (exit status 3)")
	testutil.RequireError(t, err, "simulated start-up failure")
	file, err := clusterfile.Load(filepath.Join(options.DataDirectory, "cluster.json"))
	testutil.RequireNoError(t, err)
	if slices.ContainsFunc(file.Nodes, isListening) {
		t.Error("a node is listening after the failed start")
	}
}

func TestSecondSupervisorIsRefused(t *testing.T) {
	options := newOptions(t)
	cluster := clustertest.Start(t, options)
	cluster.ApplyFault("cut", "site0", "site1")
	testutil.RequireError(t, startAndStop(t.Context(), options), "in use by another 'onetrip local'")
	cluster.ApplyFault("cut", "site0", "site2")
	if cuts := getStatus(t, cluster.GetFile().Nodes[0]).Links.Cuts; len(cuts) != 2 {
		t.Errorf("cuts %v, expected both", cuts)
	}
}

func TestInterruptedFirstStartResumes(t *testing.T) {
	for name, marker := range map[string]string{"before founding": noInitMarker, "after founding": unreadyMarker} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(t)
			markerPath := createFile(t, options.DataDirectory, marker)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() {
				for ctx.Err() == nil && !hasFile(options.DataDirectory, initRecord) {
					time.Sleep(time.Millisecond)
				}
				cancel()
			}()
			if err := startAndStop(ctx, options); !errors.Is(err, context.Canceled) {
				t.Fatalf("error %v, expected cancellation", err)
			}
			testutil.RequireNoError(t, os.Remove(markerPath))
			clustertest.Start(t, options)
		})
	}
}

func TestResumeAfterSupervisorIsKilled(t *testing.T) {
	options := newOptions(t)
	options.NodesPerSite = 1
	supervisor := exec.CommandContext(t.Context(), options.Executable, "supervise", options.DataDirectory, strconv.Itoa(options.BasePort))
	supervisor.Stderr = t.Output()
	_, err := supervisor.StdinPipe()
	testutil.RequireNoError(t, err)
	output, err := supervisor.StdoutPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, supervisor.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, localcluster.ApplyFault(t.Context(), options.DataDirectory, "pause", []string{"site1"}))
	testutil.RequireNoError(t, supervisor.Process.Kill())
	testutil.RequireError(t, supervisor.Wait(), "killed")
	testutil.RequireError(t, localcluster.ApplyFault(t.Context(), options.DataDirectory, "heal", nil), "no local cluster is running")
	testutil.RequireNoError(t, os.Remove(filepath.Join(options.DataDirectory, initRecord)))

	// This start needs the lock and the ports, which the old nodes hold until they exit.
	clustertest.Start(t, options)
	if hasFile(options.DataDirectory, initRecord) {
		t.Error("the cluster was founded again")
	}
}
