package history

import (
	"time"

	"github.com/vurelia/onetrip/internal/testing/workload"
)

// findSeatHold returns a hold that names one of seatCount seats from firstSeat on and satisfies predicate, or nil.
func (c *saleChecker) findSeatHold(firstSeat uint32, seatCount uint8, predicate func(h *hold, seat uint32) bool) *hold {
	for seat := firstSeat; seat < firstSeat+uint32(seatCount); seat++ {
		for index := c.seatHeads[seat]; index != 0; {
			h := &c.holds[index]
			if predicate(h, seat) {
				return h
			}
			index = h.nextOnSeat[seat-h.record.Seat]
		}
	}
	return nil
}

// getEarliestFreeTime returns the time before which the hold, once placed, certainly has seat.
func (h *hold) getEarliestFreeTime(seat uint32) time.Duration {
	return max(h.removal.earliest, h.lastSeen[seat-h.record.Seat])
}

// findOccupant returns a hold that had one of seatCount seats throughout the call of record, or nil.
func (c *saleChecker) findOccupant(record *SaleRecord, seatCount uint8) *hold {
	return c.findSeatHold(record.Seat, seatCount, func(h *hold, seat uint32) bool {
		if record.Kind == workload.KindGetSeatMap {
			// A replica that lacks an extension or a confirmation hides the seat at its first deadline.
			isHidden := h.sale.latest >= record.Call && record.Return >= h.record.Call+c.HoldDuration-c.EarlyExpiry
			return !isHidden && h.placement.latest < record.Call && record.Return < h.removal.earliest
		}
		return h.placement.latest < record.Call && record.Return < h.getEarliestFreeTime(seat)
	})
}

func (c *saleChecker) checkSeats() {
	for index := 1; index < len(c.holds); index++ {
		h := &c.holds[index]
		if other := c.findSeatHold(h.record.Seat, h.record.Amount, func(other *hold, seat uint32) bool {
			return other.record.Hold < h.record.Hold && h.placement.latest < other.getEarliestFreeTime(seat) && other.placement.latest < h.getEarliestFreeTime(seat)
		}); other != nil {
			c.addViolation("seat granted twice: %v and %v", other.record, h.record)
		}
	}
	for index := range c.Records {
		if record := &c.Records[index]; record.Kind == workload.KindHold {
			c.checkSeatCondition(record)
		} else if record.Kind.IsHoldUpdate() {
			c.checkUpdate(record)
		}
	}
	for read := range c.listSeatReads() {
		if value := SeatValue(read.Value); value == 0 {
			if h := c.findOccupant(read, 1); h != nil {
				c.addViolation("stale read, lost hold or early expiry: %v after %v", read, h.record)
			}
		} else if h := c.findHold(value.getHold()); h != nil && !value.isSold() && read.Call > c.getLatestHeldTime(h) {
			c.addViolation("stale read or late expiry: %v after the end of %v", read, h.record)
		}
	}
}

// checkSeatCondition checks what the refusal of a hold says about its seats.
func (c *saleChecker) checkSeatCondition(record *SaleRecord) {
	switch record.Answer {
	case AnswerSeatTaken:
		if c.findSeatHold(record.Seat, record.Amount, func(h *hold, _ uint32) bool {
			return h.record.Hold != record.Hold && h.placement.earliest <= record.Return && record.Call <= h.removal.latest
		}) == nil {
			c.addViolation("false refusal, the seats were free: %v", record)
		}
	case AnswerCustomerLimit, AnswerQuotaHeld:
		if h := c.findOccupant(record, record.Amount); h != nil {
			c.addViolation("a taken seat passed its check: %v after %v", record, h.record)
		}
	}
}
