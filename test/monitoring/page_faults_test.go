package monitoring

import (
	"path/filepath"
	"testing"

	"github.com/vurelia/onetrip/internal/storage/store/storetest"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func (c *secureCluster) waitForGauge(name, labelValue string, expected float64) {
	c.t.Helper()
	c.waitForMetrics(name+" has the expected value", func(f families) bool { return f[name] != nil && f.sumSeries(name, labelValue) == expected })
}

// startContendedCluster returns five sites, of which three write one key.
func startContendedCluster(t *testing.T) *secureCluster {
	t.Helper()
	c := startCluster(t, localcluster.Options{Topology: clustertest.NewTopology(5, roundTrip)})
	for nodeIndex := range 3 {
		c.startLoad(nodeIndex, "counter", "counter")
	}
	return c
}

func TestPageShowsNetworkFaults(t *testing.T) {
	c := startContendedCluster(t)
	c.checkPage("contended")
	c.waitForGauge("onetrip_link_degraded", "", 0)
	c.ApplyFault("loss", "20", "site1")
	c.checkPage("loss")
	c.waitForGauge("onetrip_link_degraded", "site1", 1)
	c.ApplyFault("loss", "0", "site1")
	c.ApplyFault("cut", "site1", "site2")
	c.checkPage("cut-link")
	c.waitForGauge("onetrip_isolated", "", 0)
	c.ApplyFault("partition", "site0")
	c.checkPage("isolated")
	c.waitForGauge("onetrip_isolated", "", 1)
}

func TestPageCountsSurvivableFailures(t *testing.T) {
	c := startContendedCluster(t)
	for _, step := range []struct {
		site, scenario string
		expectedMargin int
	}{{"site4", "site-down", 1}, {"site3", "no-margin", 0}, {"site2", "no-majority", -1}} {
		c.ApplyFault("kill", step.site)
		c.checkPage(step.scenario, "site2, site3 and site4")
		c.waitForGauge("onetrip_survivable_site_failures", "", float64(step.expectedMargin))
		status, err := c.getAdmin().GetStatusWithHealth(t.Context())
		testutil.RequireNoError(t, err)
		check, err := c.getAdmin().CheckStop(t.Context(), step.site+"-0")
		testutil.RequireNoError(t, err)
		if stopMargin := max(-1, check.Partitions[0].Margin); status.Health.Margin != step.expectedMargin || stopMargin != step.expectedMargin {
			t.Errorf("without %s, status has a margin of %d and safe-to-stop of %d; expected %d", step.site, status.Health.Margin, stopMargin, step.expectedMargin)
		}
	}
}

func TestPageShowsDifferingReplica(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	testutil.RequireNoError(t, c.newClient(1).Set(t.Context(), "seat", "alice", 0).Err())
	c.ApplyFault("stop", "site1")
	c.waitForGauge("onetrip_live_sites", "", 2)
	storetest.ReplaceValue(t, filepath.Join(c.GetFile().Nodes[1].DataDirectory, "partition-0"), "alice", "carol")
	c.ApplyFault("start", "site1")
	c.waitForGauge("onetrip_live_sites", "", 3)
	_, err := c.getAdmin().Verify(t.Context())
	testutil.RequireNoError(t, err)
	c.checkPage("differing")
}

func TestPageOfSitesThatArePolledInTurns(t *testing.T) {
	c := startCluster(t, localcluster.Options{Topology: clustertest.NewTopology(5, roundTrip), NodesPerSite: 6})
	c.ApplyFault("kill", "site1/5")
	c.checkPage("large-site")
	c.ApplyFault("kill", "site1", "site2", "site3")
	c.checkPage("no-majority", "site1, site2 and site3")
}
