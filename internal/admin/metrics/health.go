package metrics

import (
	"slices"

	"github.com/vurelia/onetrip/internal/admin/health"
)

// collectHealth exports the health of the node's own partitions.
func collectHealth(s scrape, cluster health.Cluster) {
	s.addGauge("onetrip_isolated", "1 while this node reaches no other site.", convertBool(cluster.IsIsolated))
	var liveCounts, margins []int
	for _, partition := range cluster.Partitions {
		if partition.Epoch > 0 {
			liveCounts, margins = append(liveCounts, len(partition.LiveSites)), append(margins, partition.Margin)
		}
	}
	if len(liveCounts) > 0 {
		s.addGauge("onetrip_live_sites", "Fewest voting sites in the latest epoch of a replica.", float64(slices.Min(liveCounts)))
		s.addGauge("onetrip_survivable_site_failures", "Further site failures that every partition of this node survives, or -1 if a replica does not serve.", float64(slices.Min(margins)))
	}
	for _, site := range cluster.Sites {
		if site.Name != s.site {
			isDegraded := slices.ContainsFunc(cluster.Links, func(link health.Link) bool {
				return !link.IsCut && slices.Contains(link.Sites[:], s.site) && slices.Contains(link.Sites[:], site.Name)
			})
			s.addGauge("onetrip_link_degraded", "1 while a slow round trip to a site is far above its baseline.", convertBool(isDegraded), "peer_site", site.Name)
		}
	}
}
