// Package clustertest runs a local cluster of real onetrip processes for the duration of a test.
package clustertest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	startTimeout     = 2 * time.Minute
	logTailLineCount = 40
)

// Cluster is a running local cluster that stops when its test ends.
type Cluster struct {
	*localcluster.Cluster
	t       testing.TB
	options localcluster.Options
}

// NewTopology returns the sites "site0", "site1", ... with equal weights and roundTrip between any two.
func NewTopology(siteCount int, roundTrip time.Duration) *topology.Topology {
	result := &topology.Topology{}
	for site := range siteCount {
		row := make([]time.Duration, siteCount)
		for other := range row {
			if other != site {
				row[other] = roundTrip
			}
		}
		result.Sites = append(result.Sites, fmt.Sprintf("site%d", site))
		result.Weights = append(result.Weights, 1)
		result.RoundTrips = append(result.RoundTrips, row)
	}
	return result
}

// Start starts a cluster and returns once it is ready. Zero fields of options default to a temporary
// directory, reserved ports, the binary of BuildExecutable and three sites 10 ms apart.
// If the test fails, the end of each node's log is printed.
func Start(t testing.TB, options localcluster.Options) *Cluster {
	t.Helper()
	options.Topology = cmp.Or(options.Topology, NewTopology(3, 10*time.Millisecond))
	options.Progress = cmp.Or(options.Progress, t.Output())
	if options.Executable == "" {
		options.Executable = BuildExecutable(t)
	}
	if options.DataDirectory == "" {
		options.DataDirectory = t.TempDir()
	}
	if options.BasePort == 0 {
		options.BasePort = ReservePorts(t, localcluster.GetPortCount(len(options.Topology.Sites)*max(1, options.NodesPerSite)))
	}
	c := &Cluster{t: t, options: options}
	t.Cleanup(func() {
		c.stopCluster()
		if t.Failed() {
			c.printLogs()
		}
		if c.Cluster != nil {
			testutil.RequireNoError(t, c.RemoveRuntimeDirectories())
		}
	})
	c.startCluster()
	return c
}

// Restart stops the cluster and resumes it on the same directory and ports, without link faults.
// To restart after a crash, first apply the fault "kill" to every site.
func (c *Cluster) Restart() {
	c.t.Helper()
	c.stopCluster()
	// Keep the scheme and the nodes in force.
	c.options.Scheme, c.options.Topology, c.options.NodesPerSite = "", nil, 0
	c.startCluster()
}

// ApplyFault injects a fault as 'onetrip fault' does, and fails the test on an error.
func (c *Cluster) ApplyFault(action string, arguments ...string) {
	c.t.Helper()
	if err := localcluster.ApplyFault(c.t.Context(), c.GetDataDirectory(), action, arguments); err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) startCluster() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, c.options)
	if err != nil {
		c.t.Fatalf("start the cluster: %v", err)
	}
	c.Cluster = cluster
}

func (c *Cluster) stopCluster() {
	if c.Cluster == nil {
		return
	}
	if err := c.Stop(); err != nil {
		c.t.Errorf("stop the cluster: %v", err)
	}
}

func (c *Cluster) printLogs() {
	paths, _ := filepath.Glob(localcluster.GetLogPath(c.options.DataDirectory, "*")) // An invalid pattern matches nothing.
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			c.t.Log(err)
			continue
		}
		lines := strings.SplitAfter(string(content), "\n")
		c.t.Logf("end of %s:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-logTailLineCount):], ""))
	}
}
