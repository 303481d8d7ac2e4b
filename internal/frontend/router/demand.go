package router

import (
	"maps"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
)

// Inside a large site a link is opened on demand: it is connected, and carries heartbeats, only while
// either end uses it. A node therefore advertises to other sites only the partitions behind its open
// links, and a node that needs a fallback route requests the partition, which makes its peers open that link.

const (
	// linkIdleTimeout is how long a link stays in use, and a partition requested, after the last need.
	linkIdleTimeout = 10 * time.Second
	// openTimeout is how long requests wait for a link to open, and then for the other sites to open
	// theirs.
	openTimeout = startupGrace / 2

	// A heartbeat is sent when a link has carried nothing for one of these intervals. The first applies
	// to a permanent link whose peer has sent requests lately.
	activeHeartbeatInterval   = tickInterval
	ownSiteHeartbeatInterval  = 2 * tickInterval
	onDemandHeartbeatInterval = 3 * tickInterval
	remoteHeartbeatInterval   = 5 * tickInterval
	// idleHeartbeatInterval applies once the whole node has had no request for linkIdleTimeout.
	idleHeartbeatInterval = 7 * tickInterval
	// tickJitter is how early a tick may be and still send the heartbeat that falls due on it.
	tickJitter = tickInterval / 10
)

// demand is a period during which a link or a partition is needed.
type demand struct {
	startTime, endTime time.Duration
}

// extendDemand reports whether a new period starts.
func (d *demand) extendDemand(now time.Duration) (isNew bool) {
	if isNew = now >= d.endTime; isNew {
		d.startTime = now
	}
	d.endTime = now + linkIdleTimeout
	return isNew
}

func (d *demand) isRecent(now time.Duration) bool { return now < d.startTime+openTimeout }

// useLink records that requests need a link, which may be nil.
func (c *core) useLink(l *link) {
	if l != nil && l.demand.extendDemand(c.now) && l.isOnDemand {
		c.maintainLink(l)
		c.scheduleHeartbeat(l)
	}
}

// isInUse reports whether this end needs the peer's heartbeats.
func (c *core) isInUse(l *link) bool {
	return l.isPeer && !l.isOnDemand || c.now < l.demand.endTime || !l.outstanding.isEmpty()
}

func (c *core) isOpening(l *link) bool {
	return l != nil && l.isOnDemand && !l.isReachable && l.demand.isRecent(c.now)
}

// abandonOpening ends the wait for a link whose peer is down.
func (c *core) abandonOpening(l *link) {
	if c.isOpening(l) {
		l.demand.startTime -= openTimeout
		c.advanceFlows()
	}
}

// maintainLink connects a link that is in use, and keeps the heartbeats of one that either end uses.
func (c *core) maintainLink(l *link) {
	switch isInUse := c.isInUse(l); {
	case !l.isConnected:
		if isInUse && l.isOnDemand {
			c.connect(l.peer)
		}
	case isInUse || l.isUsedByPeer && l.isReceiving:
		if c.now+tickInterval-tickJitter >= l.heartbeatDueTime {
			c.scheduleHeartbeat(l)
		}
	}
}

func (c *core) getHeartbeatInterval(l *link) time.Duration {
	switch {
	case l.isOnDemand:
		return onDemandHeartbeatInterval
	case c.now < l.activeUntil:
		return activeHeartbeatInterval
	case c.now-c.lastRequestTime > linkIdleTimeout:
		return idleHeartbeatInterval
	case l.isRemote:
		return remoteHeartbeatInterval
	}
	return ownSiteHeartbeatInterval
}

// requestPartition asks the other sites for a route to a partition, and reports whether it is worth
// waiting for their answer.
func (c *core) requestPartition(partition placement.PartitionID) (isPending bool) {
	requested := c.partitionDemands[partition]
	isNew := requested.extendDemand(c.now)
	c.partitionDemands[partition] = requested
	if isNew {
		c.updateRequestedPartitions()
		for _, l := range c.remoteLinks {
			c.scheduleHeartbeat(l)
		}
	}
	return c.hasOnDemandLinks && requested.isRecent(c.now)
}

func (c *core) expirePartitionRequests() {
	maps.DeleteFunc(c.partitionDemands, func(_ placement.PartitionID, requested demand) bool { return c.now >= requested.endTime })
	c.updateRequestedPartitions()
}

func (c *core) updateRequestedPartitions() {
	c.requestedPartitions = nil
	for partition := range c.partitionDemands {
		c.requestedPartitions.addPartition(partition)
	}
}

// openRequestedLinks opens the links behind which another site needs partitions.
func (c *core) openRequestedLinks(requested partitionSet) {
	for partition := range placement.PartitionID(min(8*len(requested), len(c.ownSiteRoutes))) {
		if requested.hasPartition(partition) {
			c.useLink(c.ownSiteRoutes[partition].link)
		}
	}
}
