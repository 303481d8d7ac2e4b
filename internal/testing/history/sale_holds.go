package history

import (
	"time"

	"github.com/vurelia/onetrip/internal/testing/workload"
)

// eventBounds bounds the time of an event. earliest is never if the event cannot have happened, and
// latest is never unless it certainly has.
type eventBounds struct{ earliest, latest time.Duration }

func (b eventBounds) isPossible() bool { return b.earliest != never }
func (b eventBounds) isCertain() bool  { return b.latest != never }

// addCall accounts for one of the calls that may have caused the event.
func (b *eventBounds) addCall(record *SaleRecord) {
	if record.Answer.mayHaveEffect() {
		b.earliest = min(b.earliest, record.Call)
	}
	if record.Answer.isSuccess() {
		b.latest = min(b.latest, record.Return)
	}
}

// hold is what a history implies about a hold that may have been placed.
type hold struct {
	record                           *SaleRecord
	placement, sale, release, expiry eventBounds
	// removal frees the seats, by release or expiry. refund returns them to the counters.
	removal, refund eventBounds
	// lastSeen is the latest call of a read that found the hold on each seat. Seats expire separately.
	lastSeen       [workload.MaxAmount]time.Duration
	nextOnSeat     [workload.MaxAmount]int32
	nextOfCustomer int32
	// endCount counts the granted confirmations and releases.
	endCount, unknownExtensionCount int32
}

func (c *saleChecker) findHold(id HoldID) *hold {
	if index := c.holdIndexes[id]; index != 0 {
		return &c.holds[index]
	}
	return nil
}

func (c *saleChecker) buildHolds() {
	for index := range c.Records {
		if record := &c.Records[index]; record.mayPlaceHold() {
			c.addHold(record)
		}
	}
	for index := range c.Records {
		if record := &c.Records[index]; record.Kind.IsHoldUpdate() {
			c.addUpdate(record)
		}
	}
	for read := range c.listSeatReads() {
		if read.Value != 0 {
			c.addSeatRead(read)
		}
	}
	for index := 1; index < len(c.holds); index++ {
		c.boundRemoval(&c.holds[index])
	}
}

func (c *saleChecker) addHold(record *SaleRecord) {
	impossible, index := eventBounds{never, never}, int32(len(c.holds))
	h := hold{record: record, placement: impossible, sale: impossible, release: impossible, removal: impossible}
	h.placement.addCall(record)
	h.expiry = eventBounds{record.Call + c.HoldDuration - c.EarlyExpiry, never}
	if h.placement.isCertain() {
		h.expiry.latest = record.Return + c.HoldDuration + c.LateExpiry
	}
	for offset := range uint32(record.Amount) {
		h.nextOnSeat[offset], c.seatHeads[record.Seat+offset] = c.seatHeads[record.Seat+offset], index
	}
	h.nextOfCustomer, c.customerHeads[record.Customer] = c.customerHeads[record.Customer], index
	c.holds, c.holdIndexes[record.Hold] = append(c.holds, h), index
}

func (c *saleChecker) addUpdate(record *SaleRecord) {
	h := c.findHold(record.Hold)
	if h == nil {
		c.addViolation("update of a hold that was never granted: %v", record)
		return
	}
	switch {
	case record.Kind == workload.KindConfirm:
		h.sale.addCall(record)
	case record.Kind == workload.KindRelease:
		h.release.addCall(record)
	case record.Answer == AnswerUnknown:
		h.unknownExtensionCount++
	case record.Answer.isSuccess():
		h.expiry.earliest = max(h.expiry.earliest, record.Call+c.HoldDuration-c.EarlyExpiry)
		h.expiry.latest = max(h.expiry.latest, record.Return+c.HoldDuration+c.LateExpiry)
	}
	if record.Answer == AnswerHoldEnded {
		h.removal.latest = min(h.removal.latest, record.Return)
	}
	if record.Answer == AnswerGranted && record.Kind != workload.KindExtend {
		h.endCount++
	}
}

// addSeatRead narrows the bounds of the hold that read found, so that later reads must find it too.
func (c *saleChecker) addSeatRead(read *SaleRecord) {
	value := SeatValue(read.Value)
	switch h := c.findHold(value.getHold()); {
	case h == nil || read.Seat-h.record.Seat >= uint32(h.record.Amount) || read.Return < h.placement.earliest:
		c.addViolation("read of a hold that was never granted this seat: %v", read)
	case value.isSold() && read.Return < h.sale.earliest:
		c.addViolation("seat is sold without a confirmation: %v", read)
	default:
		h.placement.latest = min(h.placement.latest, read.Return)
		h.lastSeen[read.Seat-h.record.Seat] = max(h.lastSeen[read.Seat-h.record.Seat], read.Call)
		if value.isSold() {
			h.sale.latest = min(h.sale.latest, read.Return)
		}
	}
}

func (c *saleChecker) boundRemoval(h *hold) {
	h.removal = eventBounds{min(h.expiry.earliest, h.release.earliest), min(h.removal.latest, h.release.latest)}
	if h.endCount > 1 || h.sale.isCertain() && h.removal.isCertain() {
		c.addViolation("hold ended twice, by confirmation, release or expiry: %v", h.record)
	}
	switch {
	case h.sale.isCertain():
		h.removal = eventBounds{never, never}
	case h.removal.isCertain():
		h.sale.earliest = never
	}
	if h.refund = h.removal; h.sale.isPossible() || !h.expiry.isCertain() {
		return
	}
	h.removal.latest = min(h.removal.latest, c.getLatestExpiry(h))
	if !c.HasOutage {
		h.refund.latest = min(h.refund.latest, h.removal.latest+c.RefundTimeout)
	}
	for _, audit := range c.Audits {
		if audit.Available == audit.Unsold && h.placement.latest < audit.Call {
			h.refund.latest = min(h.refund.latest, max(audit.Return, h.refund.earliest))
		}
	}
}

// getLatestExpiry allows each extension with an unknown outcome to take effect just before the expiry.
func (c *saleChecker) getLatestExpiry(h *hold) time.Duration {
	if !h.expiry.isCertain() {
		return never
	}
	return h.expiry.latest + time.Duration(h.unknownExtensionCount)*(c.HoldDuration+c.LateExpiry)
}

// getLatestHeldTime returns the time after which the hold is certainly sold, released or expired.
func (c *saleChecker) getLatestHeldTime(h *hold) time.Duration {
	return min(h.sale.latest, h.removal.latest, c.getLatestExpiry(h))
}

func (c *saleChecker) checkUpdate(record *SaleRecord) {
	switch h := c.findHold(record.Hold); {
	case h == nil: // addUpdate has reported it.
	case record.Answer == AnswerHoldEnded && !h.sale.isCertain() && record.Return < h.removal.earliest:
		c.addViolation("hold ended before its deadline: %v after %v", record, h.record)
	case record.Answer == AnswerAlreadySold && record.Return < h.sale.earliest:
		c.addViolation("seat is sold without a confirmation: %v", record)
	case record.Answer == AnswerGranted && record.Call > c.getLatestHeldTime(h),
		record.Answer == AnswerInEffect && record.Kind == workload.KindConfirm && h.sale.earliest > c.getLatestExpiry(h):
		c.addViolation("update succeeded after the end of its hold: %v after %v", record, h.record)
	}
}
