package promises

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// expiryLimit is the time allowed for expiry to be on time again, and for the sweep to refund an expired hold.
	expiryLimit = 2 * time.Second
	// earlyExpiryTolerance covers the millisecond resolution of deadlines, and a clock rate error of 0.05% over the longest hold.
	earlyExpiryTolerance = 12 * time.Millisecond
)

// holdState is what the history shows of one booking. A booking is first absent, then held, then either sold or absent for good.
type holdState struct {
	*booking
	tokenWrite
	earliestDeadline, latestDeadline time.Duration
	// confirmationSent and releaseSent belong to the first such operation that can have taken effect, or are infiniteTime.
	confirmationSent, releaseSent time.Duration
	// lastHeld is the last sent of the operations that found it held. firstSold and firstEnded are the first
	// answered of those that found or left it sold, and without one of its seats after its placement.
	lastHeld, firstSold, firstEnded *operation
	// firstRemoved found or left it without any seat. Each seat expires by itself, so that can follow firstEnded.
	firstRemoved *operation
}

func selectFirstAnswered(first, o *operation) *operation {
	if first == nil || o.received < first.received {
		return o
	}
	return first
}

// getEarliestEnd returns the time before which the booking, once placed, must occupy its seats.
func (s *holdState) getEarliestEnd() time.Duration {
	if s.firstSold != nil {
		return infiniteTime
	}
	end := min(s.earliestDeadline, s.releaseSent)
	if s.lastHeld != nil {
		return max(end, s.lastHeld.sent)
	}
	return end
}

func (s *holdState) mustOccupySeats(sent, received time.Duration) bool {
	return s.received < sent && received < s.getEarliestEnd()
}

func (s *holdState) canOccupySeats(o *operation) bool {
	return s.canBeCommitted() && s.sent <= o.received && (s.firstRemoved == nil || o.sent <= s.firstRemoved.received)
}

func (s *holdState) mustBeSold(sent time.Duration) bool {
	return s.firstSold != nil && s.firstSold.received < sent
}

func (s *holdState) canBeSold(o *operation) bool {
	return s.confirmationSent <= o.received && s.firstEnded == nil
}

// isOverdue reports whether o, if it names a seat of the booking, must find the deadline passed.
func (s *holdState) isOverdue(h *history, o *operation) bool {
	return o.sent > s.latestDeadline+clockTolerance && containsOperation(h.timelyExpiries, o, 0)
}

// getLatestDeadline bounds the deadline that o sets if it takes effect before received. Until a majority of right
// clocks is reachable, a clock that is ahead can be the right one, so only a deadline by that clock is never early.
// The sweep then corrects it, to at most the lifetime from that moment.
func (c *saleChecker) getLatestDeadline(o *operation, received time.Duration) time.Duration {
	var lead time.Duration
	if !o.isSuccess() || !containsOperation(c.timelyExpiries, o, 0) {
		for _, skew := range c.clockSkews {
			if skew.start <= received && o.sent <= skew.end {
				lead = max(lead, skew.offset)
			}
		}
	}
	received = min(received, infiniteTime/2)
	start := received + lead
	for _, period := range c.timelyRefunds {
		if corrected := max(period.start, received) + c.refundLimit; corrected <= period.end {
			start = min(start, corrected)
		}
	}
	return start + o.lifetime
}

// getFailedCheck returns the CHECK command that a reply of -CHECKFAILED names, or nil.
func (o *operation) getFailedCheck() []string {
	if o.getErrorCode() != "CHECKFAILED" {
		return nil
	}
	index, _ := strconv.Atoi(strings.Fields(string(o.reply.(errorReply)))[1])
	return o.commands[1+index]
}

// countVisibleSeats returns the number of seats that read found held by b or sold to it.
func (b *booking) countVisibleSeats(read *operation) (seatCount int) {
	for _, index := range b.seatIndexes {
		if value := read.getValue(index); value == b.getHeldValue() || value == b.getSoldValue() {
			seatCount++
		}
	}
	return seatCount
}

// getObservedValue returns the value of b that o, a read or an update of b, found in all its seats, or "".
func (b *booking) getObservedValue(o *operation) string {
	switch {
	case o.booking == nil && b.countVisibleSeats(o) < len(b.seatIndexes):
	case o.booking == nil:
		return o.getValue(b.seatIndexes[0])
	case o.isSuccess():
		return b.getHeldValue()
	case o.getFailedCheck()[2] == "NE":
		return b.getSoldValue()
	}
	return ""
}

// addUpdates derives the bounds of the deadline, and checks that at most one confirmation or release succeeded.
func (s *holdState) addUpdates(c *saleChecker, updates []*operation) {
	s.earliestDeadline = s.sent + s.attempts[0].lifetime - earlyExpiryTolerance
	for _, o := range s.attempts {
		if o.sent <= s.received {
			s.latestDeadline = max(s.latestDeadline, c.getLatestDeadline(o, s.received))
		}
	}
	var endings []*operation
	for _, o := range updates {
		switch {
		case !o.canTakeEffect():
		case o.kind == kindConfirmation:
			s.confirmationSent = min(s.confirmationSent, o.sent)
		case o.kind == kindSeatRelease:
			s.releaseSent = min(s.releaseSent, o.sent)
		case o.isSuccess():
			s.earliestDeadline = max(s.earliestDeadline, o.sent+o.lifetime-earlyExpiryTolerance)
			s.latestDeadline = max(s.latestDeadline, c.getLatestDeadline(o, o.received))
		default:
			s.latestDeadline = c.getLatestDeadline(o, infiniteTime)
		}
		if o.isSuccess() && o.kind != kindExtension {
			endings = append(endings, o)
		}
	}
	if len(endings) > 1 {
		c.addViolation("a hold ends once", "%v", endings)
	}
}

// addObservation records the state in which o, a linearizable read or an answered update, found and left the booking.
func (s *holdState) addObservation(h *history, o *operation, v violations) {
	value := s.getObservedValue(o)
	if value == s.getHeldValue() {
		if s.lastHeld == nil || o.sent > s.lastHeld.sent {
			s.lastHeld = o
		}
		if s.isOverdue(h, o) {
			v.addViolation("no late expiry", "%v after the deadline of %v: %v", o.sent-s.latestDeadline, s.attempts[0], o)
		}
	}
	switch {
	case value == s.getSoldValue() || o.kind == kindConfirmation && o.isSuccess():
		s.firstSold = selectFirstAnswered(s.firstSold, o)
	case value != s.getHeldValue() && o.sent > s.received || o.kind == kindSeatRelease && o.isSuccess():
		s.firstEnded = selectFirstAnswered(s.firstEnded, o)
		if o.isSuccess() && (o.kind == kindSeatRelease || s.countVisibleSeats(o) == 0) {
			s.firstRemoved = selectFirstAnswered(s.firstRemoved, o)
		}
	}
}

// checkBooking checks the life cycle of the booking whose token tokenOperations share.
func (c *saleChecker) checkBooking(tokenOperations []*operation) *holdState {
	h, v := c.history, c.violations
	s := &holdState{booking: tokenOperations[0].booking, tokenWrite: checkToken(tokenOperations, v), confirmationSent: infiniteTime, releaseSent: infiniteTime}
	updates := slices.DeleteFunc(h.selectOperations(kindExtension, kindConfirmation, kindSeatRelease), func(o *operation) bool { return o.id != s.id })
	observations := slices.DeleteFunc(append(h.selectOperations(kindSaleRead, kindSeatMap), updates...), func(o *operation) bool { return !o.isAnswered() })
	for _, o := range observations {
		if s.getObservedValue(o) != "" {
			if s.received = min(s.received, o.received); !s.canBeCommitted() || o.received < s.sent {
				v.addViolation("refusals have no effect", "%v is visible to %v", tokenOperations, o)
			}
		}
	}
	if len(s.attempts) == 0 {
		return s
	}
	s.addUpdates(c, updates)
	for _, o := range observations {
		if o.kind != kindSeatMap || s.getObservedValue(o) == s.getSoldValue() {
			s.addObservation(h, o, v)
		}
	}
	switch hold := s.attempts[0]; {
	case s.firstSold != nil && s.firstEnded != nil:
		v.addViolation("a sale is never lost", "%s was sold at %v, and absent at %v", s.id, s.firstSold, s.firstEnded)
	case s.firstSold != nil && s.firstSold.received < s.confirmationSent:
		v.addViolation("refusals have no effect", "%s was sold at %v after the updates %v", s.id, s.firstSold, updates)
	case s.lastHeld != nil && s.mustBeSold(s.lastHeld.sent):
		v.addViolation("a sale is never lost", "%s was sold at %v, then held at %v", s.id, s.firstSold, s.lastHeld)
	case s.firstEnded == nil:
	case s.firstEnded.received < min(s.earliestDeadline, s.releaseSent):
		v.addViolation("no hold ends early", "%v before the deadline of %v: %v", s.earliestDeadline-s.firstEnded.received, hold, s.firstEnded)
	case s.lastHeld != nil && s.firstEnded.received < s.lastHeld.sent:
		v.addViolation("expiry is final", "%v was absent at %v, then held at %v", hold, s.firstEnded, s.lastHeld)
	}
	return s
}

// checkSeatExclusion checks that of two placed bookings with a common seat, one can have ended before the other.
func checkSeatExclusion(states []*holdState, v violations) {
	for index, a := range states {
		for _, b := range states[:index] {
			hasCommonSeat := slices.ContainsFunc(a.seatIndexes, func(seatIndex int) bool { return slices.Contains(b.seatIndexes, seatIndex) })
			if hasCommonSeat && a.received < b.getEarliestEnd() && b.received < a.getEarliestEnd() {
				v.addViolation("no seat is granted twice", "%v, sold at %v, and %v, sold at %v", a.attempts, a.firstSold, b.attempts, b.firstSold)
			}
		}
	}
}

// checkSeatMap checks that a STALEGET shows what has been true for maxStaleness, and no overdue hold.
func checkSeatMap(h *history, o *operation, states []*holdState, v violations) {
	for _, s := range states {
		value := s.getObservedValue(o)
		if value == s.getHeldValue() && s.isOverdue(h, o) {
			v.addViolation("no late expiry", "%v after the deadline of %v: %v", o.sent-s.latestDeadline, s.attempts, o)
		}
		// A stale replica can lack an extension or a confirmation, and then hides the seat at its first deadline.
		isHidden := len(s.attempts) > 0 && s.received < o.sent-maxStaleness && value != s.getHeldValue() &&
			o.received < min(s.sent+s.attempts[0].lifetime-earlyExpiryTolerance, s.releaseSent)
		if value != s.getSoldValue() && (isHidden || s.mustBeSold(o.sent-maxStaleness)) {
			v.addViolation("STALEGET staleness", "%v lacks %v, sold at %v", o, s.attempts, s.firstSold)
		}
	}
}
