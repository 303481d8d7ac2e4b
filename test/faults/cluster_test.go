package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const (
	// progressTimeout bounds every wait for an outcome. It is far above any recovery time.
	progressTimeout = 45 * time.Second
	pollInterval    = 20 * time.Millisecond
	adminTimeout    = 15 * time.Second
	coresPerCluster = 4
)

// acquireClusterSlot makes the test parallel, and bounds the clusters that run at the same time.
// A test builds its binaries before this call, while no cluster runs, since the compiler takes every core.
var acquireClusterSlot = clustertest.NewParallelLimit(coresPerCluster).RunInParallel

// testCluster is a local cluster, its workload and the record of the test's own writes.
// A target is a site, which stands for its first node, or SITE/INDEX.
type testCluster struct {
	*clustertest.Cluster
	t        testing.TB
	workload *workload.Workload
	sites    []string
	writes   writeRecord
}

func loadWorkload(t testing.TB, name string) *workload.Workload {
	t.Helper()
	loaded, err := workload.Load("../../workloads/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

// startCluster starts the first siteCount sites of the short-delays workload, and makes the test parallel.
func startCluster(t *testing.T, siteCount int, options localcluster.Options) *testCluster {
	t.Helper()
	acquireClusterSlot(t)
	load := loadWorkload(t, "faults/short-delays")
	layout := load.Topology
	layout.Sites, layout.Weights, layout.RoundTrips = layout.Sites[:siteCount], layout.Weights[:siteCount], layout.RoundTrips[:siteCount]
	for site, row := range layout.RoundTrips {
		layout.RoundTrips[site] = row[:siteCount]
	}
	load.Hot.SiteWeights = layout.Weights
	return startWorkloadCluster(t, load, options)
}

func startWorkloadCluster(t testing.TB, load *workload.Workload, options localcluster.Options) *testCluster {
	t.Helper()
	options.Topology = load.Topology
	return &testCluster{Cluster: clustertest.Start(t, options), t: t, workload: load, sites: load.Topology.Sites}
}

func (c *testCluster) getNodeIndex(target string) int {
	if !strings.Contains(target, "/") {
		target += "/0"
	}
	name := strings.Replace(target, "/", "-", 1)
	return slices.IndexFunc(c.GetFile().Nodes, func(node clusterfile.Node) bool { return node.Name == name })
}

func (c *testCluster) getNode(target string) clusterfile.Node {
	return c.GetFile().Nodes[c.getNodeIndex(target)]
}

func (c *testCluster) getAdmin(target string) admin.Client {
	return admin.Client{Address: c.getNode(target).AdminAddress}
}

func (c *testCluster) getOtherSites(excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(c.sites), func(site string) bool { return slices.Contains(excluded, site) })
}

// pollUntil calls attempt until it returns nil, and returns its last error after progressTimeout.
func pollUntil(ctx context.Context, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(progressTimeout); ; time.Sleep(pollInterval) {
		attemptContext, cancel := context.WithTimeout(ctx, adminTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (c *testCluster) waitUntil(description string, attempt func(context.Context) error) {
	c.t.Helper()
	if err := pollUntil(c.t.Context(), attempt); err != nil {
		c.t.Fatalf("timeout of %v waiting for %s: %v", progressTimeout, description, err)
	}
}

// waitUntilReady waits until targets serve, which means that they have caught up and vote.
func (c *testCluster) waitUntilReady(targets ...string) {
	c.t.Helper()
	for _, target := range targets {
		c.waitUntil("the readiness of "+target, c.getAdmin(target).CheckReadiness)
	}
}

func (c *testCluster) getMetric(target, name string) (value float64) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("metric %s of %s", name, target), func(ctx context.Context) error {
		metrics, err := c.getAdmin(target).GetMetrics(ctx)
		var exists bool
		if value, exists = metrics[name]; err == nil && !exists {
			c.t.Fatalf("%s has no metric %s", target, name)
		}
		return err
	})
	return value
}

// getStatus returns the status of the first partition.
func (c *testCluster) getStatus(target string) (partition admin.PartitionStatus) {
	c.t.Helper()
	c.waitUntil("the status of "+target, func(ctx context.Context) error {
		status, err := c.getAdmin(target).GetStatus(ctx)
		if err == nil {
			partition = status.Partitions[0]
		}
		return err
	})
	return partition
}

// checkDigests waits for a comparison in which all of sites take part. Any difference fails the test at once.
func (c *testCluster) checkDigests(sites ...string) {
	c.t.Helper()
	c.waitUntil("a digest from each of "+strings.Join(sites, ", "), func(ctx context.Context) error {
		verification, err := c.getAdmin(sites[0]).Verify(ctx)
		for _, partition := range verification.Partitions {
			digests := map[string]bool{}
			for _, replica := range partition.Replicas {
				if replica.Error == "" {
					digests[replica.Digest] = true
				} else if slices.Contains(sites, replica.Site) {
					err = errors.Join(err, errors.New(replica.Error))
				}
			}
			if len(digests) > 1 {
				c.t.Fatalf("replicas differ: %+v", partition)
			}
		}
		return errors.Join(err, verification.Check())
	})
}
