package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A replica that catches up receives faster than it executes, and a pending proposal takes several times the memory of
// an archived one. So it delays its acknowledgements, and the backlog stays in its peers' archives. A voter never does,
// since commits wait for its votes, but becomes a learner once its backlog is too large. None of this affects safety. See journal/design/catch-up-memory.md.

// receiveWindow follows the proposals that one peer has sent until they are stable.
type receiveWindow struct {
	runs         []receivedRun
	byteCount    int
	acknowledged messageNumber
	// busyUntil is shortly after the last time that the replica had work left, and so needed no further data.
	busyUntil time.Duration
}

type receivedRun struct {
	lastPosition order.Position
	byteCount    int
}

// countReceivedProposals adds the proposals of a message from p to its window.
func (r *Replica) countReceivedProposals(p *peer, message *Message, isNewBoot bool) {
	w := &p.receiveWindow
	if isNewBoot {
		*w = receiveWindow{}
		return
	}
	for _, run := range message.proposalRuns {
		var received receivedRun
		for _, proposal := range run.proposals {
			received.lastPosition = order.Position{Epoch: run.first.epoch, Timestamp: proposal.timestamp}
			received.byteCount += getWireSize(proposal.keys, proposal.payload)
		}
		w.runs, w.byteCount = append(w.runs, received), w.byteCount+received.byteCount
	}
}

// chooseAcknowledgement returns the last message of p that no longer counts toward that peer's Limits.WindowBytes.
// An idle replica acknowledges everything, because the votes or relays that it waits for can follow any amount of data.
func (r *Replica) chooseAcknowledgement(p *peer) messageNumber {
	w := &p.receiveWindow
	for len(w.runs) > 0 && !r.positions.stable.IsBefore(w.runs[0].lastPosition) {
		w.runs, w.byteCount = w.runs[1:], w.byteCount-w.runs[0].byteCount
	}
	if len(w.runs) > 0 && (r.IsPaused() || r.hasQueuedMessages || r.isBelowTruncationPosition()) {
		w.busyUntil = r.now.Monotonic + r.roundTimeout
	}
	if w.byteCount <= r.limits.WindowBytes/2 || r.now.Monotonic >= w.busyUntil || r.isLatestVoter() {
		w.acknowledged = p.header.number
	}
	return w.acknowledged
}

// hasExecutionBacklog reports whether the processor has work left, and the peers' pending proposals exceed maxBytes.
func (r *Replica) hasExecutionBacklog(maxBytes int) bool {
	for site := range r.peers {
		maxBytes -= r.peers[site].receiveWindow.byteCount
	}
	return maxBytes < 0 && r.IsPaused()
}

// getMaxVoterBacklog returns the bytes of pending proposals beyond which a voter leaves. It returns at half of that.
func (r *Replica) getMaxVoterBacklog() int { return r.limits.RetainedBytes / 4 }
