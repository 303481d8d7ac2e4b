package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A replica that catches up receives faster than it executes, and a pending proposal takes several times the memory of
// an archived one. So it delays its acknowledgements, and the backlog stays in its peers' archives. A voter never does,
// since commits wait for its votes. None of this affects safety. See journal/design/catch-up-memory.md.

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
	w, latest := &p.receiveWindow, r.epochs.getLatest()
	if isNewBoot || latest != nil && r.isVoter(latest) {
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
	if w.byteCount <= r.limits.WindowBytes/2 || r.now.Monotonic >= w.busyUntil {
		w.acknowledged = p.header.number
	}
	return w.acknowledged
}
