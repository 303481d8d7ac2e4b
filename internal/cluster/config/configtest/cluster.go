// Package configtest builds configurations for tests.
package configtest

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

// NewCluster returns three sites with one node each, temporary data directories and no addresses.
func NewCluster(t *testing.T) *config.Cluster {
	cluster := &config.Cluster{Name: "shop", PartitionCount: 1, CacheBytes: 8 << 20}
	for _, site := range []string{"tokyo", "milan", "oregon"} {
		cluster.Sites = append(cluster.Sites, config.Site{Name: site, Weight: 1})
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: site + "-0", Site: site, DataDirectory: t.TempDir()})
	}
	return cluster
}
