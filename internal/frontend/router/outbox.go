package router

import (
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

const (
	// batchSize is the size from which further entries start a new message.
	batchSize = 256 << 10
)

// batch holds the encoded entries of one message.
type batch struct {
	encoded    []byte
	entryCount uint32
	// endNumber is above the number of every request in this batch and in earlier ones.
	endNumber requestNumber
	// minClockOffset is the highest link.clockOffset by which the deadline of a write that is passed on was corrected.
	minClockOffset time.Duration
}

// outgoingMessage is a message from buildMessage to finishMessage.
type outgoingMessage struct {
	payload []byte

	batch               batch
	ownToken, peerToken token
	firstUnsentNumber   requestNumber
}

func (c *core) forwardRequest(l *link, r *request) {
	r.number = l.nextNumber
	l.nextNumber++
	l.outstanding.addRequest(r)
	c.forwarded.countRequest(l, r)
	isLastHop := !l.isRemote || l.hosted.hasPartition(r.flow.key.partition)
	correction, _ := l.computeDeadlineCorrection(r) // canUseRoute has checked it.
	c.appendEntry(l, &entry{
		number: r.number, session: r.flow.key.session, operation: r.operation, deadline: r.getNextHopDeadline() - correction, isLastHop: isLastHop,
	})
	if last := &l.outbox[len(l.outbox)-1]; r.isPassedOnWrite() {
		last.minClockOffset = max(last.minClockOffset, l.clockOffset)
	}
}

// forwardReply drops a reply whose requester has restarted or given the request up.
func (c *core) forwardReply(to requester, reply operation.Reply) {
	if l := to.link; l.isConnected && l.peerToken == to.peerToken && c.outboxBytes < 2*c.maxHeldBytes {
		c.appendEntry(l, &entry{isReply: true, number: to.number, reply: reply})
	}
}

func (c *core) appendEntry(l *link, appended *entry) {
	if len(l.outbox) == 0 || len(l.outbox[len(l.outbox)-1].encoded) >= batchSize {
		l.outbox = append(l.outbox, batch{encoded: l.spareBuffer, minClockOffset: math.MinInt64})
		l.spareBuffer = nil
	}
	last := &l.outbox[len(l.outbox)-1]
	encoder := codec.NewEncoder(last.encoded)
	serializeEntry(encoder, appended)
	entryBytes := len(encoder.GetBytes()) - len(last.encoded)
	c.outboxBytes += entryBytes
	l.congestion.chargeEntry(entryBytes)
	last.encoded, last.endNumber = encoder.GetBytes(), l.nextNumber
	last.entryCount++
	c.markDirty(l)
}

func (c *core) clearOutbox(l *link) {
	for _, dropped := range l.outbox {
		c.outboxBytes -= len(dropped.encoded)
	}
	l.outbox = nil
}

func (c *core) scheduleHeartbeat(l *link) {
	if l.isConnected {
		l.needsHeartbeat = true
		c.markDirty(l)
	}
}

func (c *core) markDirty(l *link) {
	if !l.isDirty {
		l.isDirty = true
		c.needsFlush = c.needsFlush || len(c.dirtyLinks) == 0
		c.dirtyLinks = append(c.dirtyLinks, l)
	}
}

// takeDirtyLinks returns the links that have a message to send, and keeps emptyBuffer for the next ones.
func (c *core) takeDirtyLinks(emptyBuffer []*link) []*link {
	links := c.dirtyLinks
	c.dirtyLinks = emptyBuffer
	for _, l := range links {
		l.isDirty = false
	}
	return links
}

// buildMessage fills message with a link's next batch, or with a heartbeat. Its requests count as
// sent from here on, unless finishMessage learns otherwise.
func (c *core) buildMessage(l *link, message *outgoingMessage) {
	*message = outgoingMessage{
		payload: message.payload[:0], ownToken: l.ownToken, peerToken: l.peerToken, firstUnsentNumber: l.firstUnsentNumber,
	}
	if len(l.outbox) > 0 {
		message.batch = l.outbox[0]
		l.outbox = slices.Delete(l.outbox, 0, 1)
		l.firstUnsentNumber = message.batch.endNumber
		c.outboxBytes -= len(message.batch.encoded)
	}
	encoder := codec.NewEncoder(message.payload)
	built := c.buildHeader(l)
	if built.entryCount = message.batch.entryCount; built.entryCount > 0 {
		built.clockOffset = max(built.clockOffset, message.batch.minClockOffset)
	}
	serializeHeader(encoder, c.clusterVersion.Get(), &built)
	message.payload = append(encoder.GetBytes(), message.batch.encoded...)
}

func (c *core) buildHeader(l *link) header {
	heartbeatInterval := c.getHeartbeatInterval(l)
	l.heartbeatDueTime = c.now + heartbeatInterval
	l.grantedLeaseExpiry = max(l.grantedLeaseExpiry, c.now+heartbeatInterval+leaseMargin+l.roundTrip)
	built := header{
		senderToken: l.ownToken, receiverToken: l.peerToken, sequence: l.sendSequence,
		isReceiving: l.isReceiving, isInUse: c.isInUse(l), heartbeatInterval: heartbeatInterval,
		leaseExpiry: l.grantedLeaseExpiry, leaseDuration: l.grantedLeaseExpiry - c.now, echoedLeaseExpiry: l.peerLeaseExpiry,
		echoedSendTime: l.peerSendTime, clockOffset: l.clockOffset,
	}
	l.sendSequence++
	if l.needsHeartbeat || l.needsAdvertisement {
		l.needsHeartbeat, l.needsAdvertisement = false, false
		built.advertisement = c.getAdvertisement(l)
	}
	if l.needsKeyCounts {
		l.needsKeyCounts, built.keyCounts = false, c.localKeyCounts
	}
	if l.isRemote {
		built.requested = c.requestedPartitions
	}
	return built
}

// finishMessage records whether the transport took a message, and reports whether another should
// follow at once. A batch that was not taken is offered again at the next flush.
func (c *core) finishMessage(l *link, message *outgoingMessage, wasSent bool) (hasMore bool) {
	if wasSent {
		if buffer := message.batch.encoded; buffer != nil && cap(buffer) <= batchSize {
			l.spareBuffer = buffer[:0]
		}
		return len(l.outbox) > 0
	}
	l.needsHeartbeat, l.heartbeatDueTime = true, c.now // The message may have held an advertisement.
	if l.ownToken != message.ownToken {
		return false
	}
	l.sendSequence--
	if l.peerToken == message.peerToken && message.batch.entryCount > 0 {
		l.outbox = slices.Insert(l.outbox, 0, message.batch)
		l.firstUnsentNumber = message.firstUnsentNumber
		c.outboxBytes += len(message.batch.encoded)
		c.markDirty(l)
	}
	return false
}
