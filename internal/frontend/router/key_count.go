package router

import (
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// partitionKeyCount is the number of keys in a serving replica. The nodes of a site exchange these in their headers.
type partitionKeyCount struct {
	partition placement.PartitionID
	keyCount  int64
}

func serializeKeyCount(c *codec.Coder, count *partitionKeyCount) {
	codec.Unsigned(c, &count.partition)
	codec.Signed(c, &count.keyCount, 0)
}

// CountKeys returns the sum of the last key counts of this site's replicas. It never blocks, so a link that it opens
// on demand contributes only to later calls. isKnown is false unless each replica has reported, and is not known to have stopped serving.
func (r *Router) CountKeys() (keyCount int64, isKnown bool) {
	defer r.unlockCore()
	return r.lockCore().countKeys()
}

func (c *core) countKeys() (keyCount int64, isKnown bool) {
	isKnown = true
	for index, ownSite := range c.ownSiteRoutes {
		if partition := placement.PartitionID(index); c.placement.HasPartition(partition) {
			c.useLink(ownSite.link)
			count, hasCount := c.keyCounts[partition]
			keyCount += count
			isKnown = isKnown && hasCount && (ownSite.isServing(partition) || c.isOpening(ownSite.link))
		}
	}
	return keyCount, isKnown
}

// updateKeyCounts reads the counts of the local replicas, and attaches them to the next message of each link inside the site.
func (c *core) updateKeyCounts() {
	c.localKeyCounts = c.localKeyCounts[:0]
	for index, ownSite := range c.ownSiteRoutes {
		if local := ownSite.local; local != nil && local.IsServing() {
			c.localKeyCounts = append(c.localKeyCounts, partitionKeyCount{placement.PartitionID(index), local.GetKeyCount()})
		}
	}
	c.recordKeyCounts(c.localKeyCounts)
	for _, l := range c.links {
		l.needsKeyCounts = !l.isRemote
	}
}

func (c *core) recordKeyCounts(counts []partitionKeyCount) {
	for _, count := range counts {
		c.keyCounts[count.partition] = count.keyCount
	}
}
