package faults

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

// The nodes of partition 0 start their protocol clock from the median of two wall clocks, one of which is wrong.
func TestVerifyComparesPartitionsWhoseProtocolClocksDiffer(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 2})
	sites := c.getOtherSites()
	c.ApplyFault("kill", sites...)
	c.ApplyFault("skew-clock", "-60000", sites[0]+"/0")
	c.ApplyFault("start", sites[:2]...)
	c.waitUntilReady(sites[:2]...)
	c.ApplyFault("skew-clock", "0", sites[0]+"/0")
	c.ApplyFault("start", sites[2])
	for range 2 { // The first comparison makes the idle partitions write a checkpoint.
		c.checkDigests(sites...)
	}
}
