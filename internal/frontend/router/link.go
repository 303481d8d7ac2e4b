package router

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

const (
	// suspicionMargin is how late a heartbeat may be before new requests avoid its sender.
	suspicionMargin = 150 * time.Millisecond
	// leaseMargin is how late it may be before outstanding requests are abandoned. It is longer,
	// because a false suspicion costs a fallback route, and a false expiry costs unknown outcomes.
	leaseMargin = 700 * time.Millisecond
	// unmeasuredRoundTrip is assumed until the monitor has measured a link.
	unmeasuredRoundTrip = 500 * time.Millisecond
)

// link is the state of the exchange with one peer, over a transport that is ordered but may lose
// messages.
//
// Each end has a token, and entries count only if they name the receiver's current token. After a
// gap in the sequence, a disconnection or an expired lease, an end draws a new token. That voids
// all entries in flight to it, and both ends abandon their outstanding requests. So no request is
// accepted after an earlier one was lost.
//
// Each end also grants a lease, by its own clock, after which it accepts no request and its replicas propose none. The
// other end abandons its requests to a silent peer only once that lease is over. So a paused node
// does not, on resuming, run requests that their sender has already abandoned. For other failures see lostWrite.
type link struct {
	peer config.NodeID
	site knowledge.Site
	// isPeer is not set for a node that only the transport, or an earlier placement, has as a peer. Such a
	// link gets no new flows, and advertises no partitions.
	isPeer     bool
	isRemote   bool // the peer is at another site
	isOnDemand bool
	roundTrip  time.Duration
	// hosted has the partitions that the placement puts on a peer at another site.
	hosted partitionSet

	demand       demand
	isUsedByPeer bool
	// heartbeatDueTime is when the last message promised the next.
	heartbeatDueTime time.Duration

	ownToken, peerToken           token
	sendSequence, receiveSequence uint64

	isConnected bool
	// isReceiving is set while the peer's heartbeats arrive, and isReachable while it also gets ours.
	isReceiving, isReachable bool
	advertisement
	receiveTime   time.Duration // of the peer's latest message
	suspicionTime time.Duration
	congestion    congestion
	// waitingFlows has the flows whose awaitedLink this is or was, in order of service.
	waitingFlows []flowKey
	// activeUntil ends the period of frequent heartbeats that follows a request from the peer.
	activeUntil time.Duration

	grantedLeaseExpiry time.Duration
	lease              *requestLease // nil until the peer has named ownToken
	// peerLeaseExpiry is by the peer's clock. By this node's, that lease is over at abandonTime.
	peerLeaseExpiry time.Duration
	abandonTime     time.Duration
	// clockOffset is this node's clock at the receipt of the peer's fastest message, minus the peer's at its sending.
	// It includes that message's delay, so it converts a deadline to a time of the peer's clock that is not later.
	clockOffset time.Duration
	// offsetHistory ascends by startTime. It is empty if isRemote.
	offsetHistory []offsetSample
	// peerSendTime is the peer's clock at the sending of its latest message.
	peerSendTime time.Duration

	outstanding                   outstandingRequests
	nextNumber, firstUnsentNumber requestNumber

	outbox         []batch
	spareBuffer    []byte
	isDirty        bool
	needsHeartbeat bool
	needsKeyCounts bool
	// needsAdvertisement attaches it to the next message. A busy link has no heartbeats that would renew its delays.
	needsAdvertisement bool
}

func newLink(peer config.NodeID) *link {
	return &link{
		peer:      peer,
		isRemote:  true,
		roundTrip: unmeasuredRoundTrip,
		ownToken:  token(rand.Uint64()),
	}
}

func (c *core) changeConnection(peer config.NodeID, isConnected bool) {
	l := c.getLink(peer)
	l.isConnected = isConnected
	if isConnected {
		c.scheduleHeartbeat(l)
	} else {
		l.isReceiving = false
		c.resetLink(l)
		c.abandonOpening(l)
	}
}

func (c *core) checkSilence(l *link) {
	if c.now >= l.suspicionTime {
		l.isReceiving, l.isReachable = false, false
	}
	if c.now >= l.abandonTime && !l.outstanding.isEmpty() {
		c.resetLink(l)
	}
}

// SuspectPeer makes new requests avoid peer until its next message, unless one has arrived within suspicionMargin.
// A replica notices a silence before the router's heartbeats show it. SuspectPeer runs no callback.
func (r *Router) SuspectPeer(peer config.NodeID) {
	r.lockCore().suspectPeer(peer)
	r.mutex.Unlock()
}

func (c *core) suspectPeer(peer config.NodeID) {
	if l := c.getLink(peer); c.now-l.receiveTime >= suspicionMargin {
		l.isReachable = false
	}
}

// resetLink starts a new incarnation of this end of a link.
func (c *core) resetLink(l *link) {
	l.ownToken, l.sendSequence = token(rand.Uint64()), 0
	c.abandonEntries(l)
}

// abandonEntries drops what is queued for the peer, and settles the requests that are outstanding there.
func (c *core) abandonEntries(l *link) {
	l.isReachable = false
	l.revokeLease()
	c.clearOutbox(l)
	for !l.outstanding.isEmpty() {
		c.recoverFlow(l.outstanding.requests[0].flow, l.firstUnsentNumber) // removes all of the flow's requests
	}
	c.scheduleHeartbeat(l)
}

// handleFrame is the handler of transport.ChannelRouter.
func (r *Router) handleFrame(from config.NodeID, payload []byte) {
	err := r.lockCore().receiveMessage(from, payload)
	r.unlockCore()
	if err != nil {
		r.transport.ReportInvalidFrame(from, err)
	}
}

// receiveMessage treats a malformed message as a lost one, and returns its error.
func (c *core) receiveMessage(from config.NodeID, payload []byte) error {
	l := c.getLink(from)
	received, entries, err := decodeMessage(payload, c.entryBuffer[:0])
	c.entryBuffer = entries
	defer clear(entries)
	if err != nil {
		c.resetLink(l)
		return err
	}
	// With a round trip above the lease, the peer would drop requests, and their outcomes would be unknown.
	hasLeaseExpired := c.now > received.echoedLeaseExpiry
	isReachable := received.isReceiving && (!hasLeaseExpired || !l.isRemote)
	hasNewRoutes := len(received.served) > 0 && !received.isEqual(&l.advertisement) || isReachable && !l.isReachable
	c.observeHeader(l, &received)
	if received.receiverToken != l.ownToken {
		return nil
	}
	if hasLeaseExpired && slices.ContainsFunc(entries, func(e entry) bool { return !e.isReply }) {
		c.resetLink(l)
		return nil
	}
	c.renewLease(l, &received)
	l.isReachable = isReachable
	for group := range slices.Chunk(entries, replyBatchSize) {
		l.prefetchAnsweredRequests(group)
		for index := range group {
			c.receiveEntry(l, &group[index], received.clockOffset, received.echoedSendTime)
		}
	}
	c.openRequestedLinks(received.requested)
	if hasNewRoutes {
		c.updateAdvertisements()
		c.advanceFlows()
	}
	return nil
}

func (l *link) prefetchAnsweredRequests(entries []entry) {
	answered := make([]*request, 0, replyBatchSize)
	for index := range entries {
		if r := l.outstanding.findRequest(entries[index].number); r != nil && entries[index].isReply {
			cacheline.Prefetch(r)
			answered = append(answered, r)
		}
	}
	for _, r := range answered {
		cacheline.Prefetch(r.flow)
		cacheline.Prefetch(r.next)
	}
}

func (c *core) observeHeader(l *link, received *header) {
	l.peerSendTime = received.leaseExpiry - received.leaseDuration
	clockOffset := c.now - l.peerSendTime
	if received.senderToken != l.peerToken {
		l.peerToken, l.receiveSequence, l.advertisement, l.clockOffset = received.senderToken, 0, advertisement{}, clockOffset
		l.offsetHistory = nil
		c.abandonEntries(l)
	}
	if received.sequence != l.receiveSequence {
		c.resetLink(l)
	}
	l.receiveSequence = received.sequence + 1
	if !l.isReceiving {
		l.isReceiving = true
		c.scheduleHeartbeat(l)
	}
	// The message was sent after the one that it echoes. That bound raises the offset after a suspend of the peer.
	l.clockOffset = min(max(l.clockOffset, received.echoedSendTime-l.peerSendTime), clockOffset)
	if !l.isRemote {
		l.recordClockOffset(c.now)
	}
	l.isUsedByPeer = received.isInUse
	l.receiveTime, l.suspicionTime = c.now, c.now+received.heartbeatInterval+suspicionMargin
	if received.isReceiving { // otherwise the lease runs out, as it should when only this end's messages are lost
		l.peerLeaseExpiry, l.abandonTime = received.leaseExpiry, c.now+received.leaseDuration
	}
	if len(received.served) > 0 {
		l.served, l.redirected = append(l.served[:0], received.served...), append(l.redirected[:0], received.redirected...)
		l.delays = received.delays
	}
	c.recordKeyCounts(received.keyCounts)
}

func (c *core) receiveEntry(l *link, received *entry, peerClockOffset, echoedSendTime time.Duration) {
	if received.isReply {
		if outstanding := l.outstanding.findRequest(received.number); outstanding != nil {
			c.receiveReply(outstanding, received.reply)
		}
		return
	}
	if c.now >= l.activeUntil {
		l.heartbeatDueTime = c.now // The next tick announces the shorter interval.
	}
	l.activeUntil = c.now + operation.RequestTimeout
	received.operation.Deadline = c.startTime.Add(received.deadline - peerClockOffset)
	received.operation.IsAbandoned = l.lease.hasExpired
	c.submitOperation(received.session, received.operation, requester{
		link: l, peerToken: l.peerToken, number: received.number, echoedSendTime: echoedSendTime, mayPassOn: !received.isLastHop,
	})
}
