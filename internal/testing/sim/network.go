package sim

import (
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// maxReorderDelay bounds the extra delay of a reordered or duplicated message.
const maxReorderDelay = 300 * time.Millisecond

// Link is one direction between two sites. Its fields may be changed at any time, and apply to the
// messages sent from then on. It delivers in order, apart from ReorderRate and DuplicationRate.
type Link struct {
	// A message takes Delay and a uniform extra of up to Jitter.
	Delay, Jitter time.Duration
	// The probabilities that a message is lost, is delivered twice, and is overtaken by later ones.
	LossRate, DuplicationRate, ReorderRate float64
	// RetransmissionRate is the probability that a message takes a further round trip, and delays later ones, as in TCP.
	RetransmissionRate float64
	// IsCut drops every message.
	IsCut bool
	// BytesPerSecond, unless zero, makes a message wait for its own transmission and that of the earlier ones.
	BytesPerSecond int

	busyUntil    time.Duration
	stalledUntil time.Duration
	lastArrival  time.Duration
	// slowArrivalEnd is when the last slow message that has begun to arrive is complete, or zero.
	slowArrivalEnd time.Duration
}

// These model the transport.
const (
	// targetQueueDelay is the transmission time that the send budget of a limited link covers.
	targetQueueDelay = 40 * time.Millisecond
	// slowMessageDuration is the transmission time after which a receiver notices a partial message.
	slowMessageDuration = 50 * time.Millisecond
)

func (l *Link) hasSlowMessage(now, period time.Duration) bool {
	return l.slowArrivalEnd != 0 && now < l.slowArrivalEnd+period
}

func (l *Link) getSendBudget(now time.Duration) int {
	queueDelay := max(l.busyUntil-now, 0)
	switch {
	case l.BytesPerSecond == 0:
		return math.MaxInt
	case queueDelay > targetQueueDelay/2:
		return 0
	}
	return int((targetQueueDelay - queueDelay).Seconds() * float64(l.BytesPerSecond))
}

// GetLink returns the link from one site to another.
func (c *Cluster) GetLink(from, to knowledge.Site) *Link { return &c.links[from][to] }

// SetCut cuts or restores each link from one of senders to one of receivers.
func (c *Cluster) SetCut(senders, receivers knowledge.SiteSet, isCut bool) {
	c.tracef("cut from %09b to %09b: %t", senders, receivers, isCut)
	for from := range senders.All() {
		for to := range receivers.All() {
			c.links[from][to].IsCut = isCut
		}
	}
}

// SetBandwidth sets BytesPerSecond of each link from one of senders to one of receivers.
func (c *Cluster) SetBandwidth(senders, receivers knowledge.SiteSet, bytesPerSecond int) {
	c.tracef("bandwidth from %09b to %09b: %d bytes/s", senders, receivers, bytesPerSecond)
	for from := range senders.All() {
		for to := range receivers.All() {
			c.links[from][to].BytesPerSecond = bytesPerSecond
		}
	}
}

// SetPartition cuts or restores both directions between side and all other sites.
func (c *Cluster) SetPartition(side knowledge.SiteSet, isCut bool) {
	c.SetCut(side, c.GetSites()&^side, isCut)
	c.SetCut(c.GetSites()&^side, side, isCut)
}

// StallLink holds the messages of the next duration until it ends. They arrive even if their sender
// has restarted by then, and after the messages of its new run.
func (c *Cluster) StallLink(from, to knowledge.Site, duration time.Duration) {
	c.recordEvent("StalledLinks", from, to)
	c.links[from][to].stalledUntil = c.now + duration
}

// resetConnections lets the new run of site bypass the queues of its earlier one.
func (c *Cluster) resetConnections(site knowledge.Site) {
	for to := range c.nodes {
		c.links[site][to].stalledUntil, c.links[site][to].lastArrival = 0, 0
	}
}

// sendMessage transmits a copy of encoded. image is the sender's disk image that the message
// postdates, or nil.
func (c *Cluster) sendMessage(from, to knowledge.Site, encoded []byte) {
	c.counts["Messages"]++
	link := &c.links[from][to]
	if link.IsCut || c.schedule.applyToMessage(from, to) {
		return
	}
	if c.drawBool(link.LossRate) {
		c.counts["LostMessages"]++
		return
	}
	encoded = slices.Clone(encoded)
	deliver := func() { c.getLinkedNode(to, from).receiveMessage(from, encoded) }
	delay := link.Delay + c.drawDuration(link.Jitter)
	if link.BytesPerSecond > 0 {
		start := max(link.busyUntil, c.now)
		link.busyUntil = start + time.Duration(len(encoded))*time.Second/time.Duration(link.BytesPerSecond)
		if end := link.busyUntil + delay; link.busyUntil-start > slowMessageDuration {
			c.events.push(start+delay+slowMessageDuration, func() { link.slowArrivalEnd = end })
		}
		delay += link.busyUntil - c.now
	}
	if c.drawBool(link.RetransmissionRate) {
		delay += 2 * link.Delay
	}
	arrival := max(max(c.now, link.stalledUntil)+delay, link.lastArrival)
	if c.drawBool(link.DuplicationRate) {
		c.counts["DuplicatedMessages"]++
		c.events.push(arrival+c.drawDuration(maxReorderDelay), deliver)
	}
	if c.drawBool(link.ReorderRate) {
		c.counts["ReorderedMessages"]++
		arrival += c.drawDuration(maxReorderDelay)
	} else {
		link.lastArrival = arrival
	}
	c.events.push(arrival, deliver)
}

func (n *Node) receiveMessage(from knowledge.Site, encoded []byte) {
	n.deliverInput(func() {
		if err := n.replica.Receive(n.getClock(), from, encoded); err != nil {
			n.cluster.failf("site %d cannot decode a message of site %d: %w", n.site, from, err)
		}
	})
}
