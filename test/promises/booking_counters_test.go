package promises

import (
	"slices"
	"time"
)

// saleChecker checks the counters and the failed checks of one sale against its bookings.
type saleChecker struct {
	*history
	violations
	sale   sale
	states []*holdState
	// opened is the time of the first acknowledged opening, or infiniteTime.
	opened time.Duration
	// refundLimit is the time that the sweep has for an expired hold.
	refundLimit time.Duration
}

// checkSales checks the operations of the booking flow, one sale at a time.
func checkSales(h *history, v violations, hasTimeLimits bool) {
	operations := map[sale][]*operation{}
	for _, o := range h.selectOperations(slices.Concat(bookingWriteKinds, bookingReadKinds, []operationKind{kindSeatMap})...) {
		operations[o.sale] = append(operations[o.sale], o)
	}
	for current, saleOperations := range operations {
		c := &saleChecker{history: new(*h), violations: v, sale: current, opened: infiniteTime, refundLimit: refundTimeout}
		if c.operations = saleOperations; hasTimeLimits {
			c.refundLimit = expiryLimit
		}
		c.checkSale(hasTimeLimits)
	}
}

func (c *saleChecker) checkSale(hasTimeLimits bool) {
	c.checkOpenings()
	checkStock(c.history, c.violations)
	holds := groupByToken(c.history, kindSeatHold)
	for _, operations := range holds {
		if s := c.checkBooking(operations); len(s.attempts) > 0 {
			c.states = append(c.states, s)
		}
	}
	checkSeatExclusion(c.states, c.violations)
	for _, s := range c.states {
		c.checkLimits(s)
	}
	for _, operations := range holds {
		if failure := findFailure(operations); failure != nil {
			c.checkFailedHold(failure)
		}
	}
	for _, o := range c.operations {
		switch {
		case !o.isSuccess():
		case o.booking != nil:
			c.checkCounterReplies(o)
		case o.kind == kindSeatMap && hasTimeLimits:
			checkSeatMap(c.history, o, c.states, c.violations)
		case !slices.Contains(bookingReadKinds, o.kind):
		case o.getValue(unsoldIndex) != "":
			c.checkCounters(o)
		case o.sent > c.opened:
			c.addViolation("durability", "the sale was opened at %v: %v", c.opened, o)
		}
	}
}

func (c *saleChecker) checkOpenings() {
	var effective []*operation
	for _, o := range c.selectOperations(kindOpening) {
		if o.isSuccess() {
			c.opened = min(c.opened, o.received)
		}
		if o.isSuccess() && o.reply == int64(1) {
			effective = append(effective, o)
		}
	}
	if len(effective) > 1 || len(effective) == 1 && effective[0].sent > c.opened {
		c.addViolation("durability", "the sale was open at %v, and was opened by %v", c.opened, effective)
	}
}

func (b *booking) isCountedBy(counterIndex int) bool {
	return counterIndex < firstCustomerIndex || counterIndex == b.customerIndex
}

// countSeats sums the seats of the selected bookings that the counter at counterIndex covers.
func (c *saleChecker) countSeats(counterIndex int, isSelected func(*holdState) bool) (seatCount int) {
	for _, s := range c.states {
		if s.isCountedBy(counterIndex) && isSelected(s) {
			seatCount += len(s.seatIndexes)
		}
	}
	return seatCount
}

func (s *holdState) mustBeCounted(o *operation, counterIndex int) bool {
	return s.mustBeSold(o.sent) || counterIndex != unsoldIndex && s.mustOccupySeats(o.sent, o.received)
}

func (s *holdState) canBeCounted(o *operation, counterIndex int) bool {
	return s.canOccupySeats(o) && (counterIndex != unsoldIndex || s.canBeSold(o))
}

// getMaxSeatCount bounds the seats that o can find in the counter at counterIndex, without and with the sweep's time limit.
func (c *saleChecker) getMaxSeatCount(o *operation, counterIndex int) (maxCount, maxTimelyCount int) {
	canCount := func(s *holdState) bool { return s.canBeCounted(o, counterIndex) }
	isSweepDue := containsOperation(c.timelyRefunds, o, c.refundLimit)
	return c.countSeats(counterIndex, canCount), c.countSeats(counterIndex, func(s *holdState) bool {
		return canCount(s) && (s.canBeSold(o) || !isSweepDue || o.sent <= s.latestDeadline+c.refundLimit)
	})
}

// checkCounters checks each counter of a read against the bookings, and against the seats if o has them.
func (c *saleChecker) checkCounters(o *operation) {
	for index := range firstSeatIndex {
		seatCount := o.getCounter(index)
		switch index {
		case stockIndex:
			continue
		case unsoldIndex, availableIndex:
			seatCount = c.sale.getQuota() - seatCount
		}
		minCount := c.countSeats(index, func(s *holdState) bool { return s.mustBeCounted(o, index) })
		maxCount, maxTimelyCount := c.getMaxSeatCount(o, index)
		if o.kind == kindSaleRead {
			minCount = 0
			for _, s := range c.states {
				if s.isCountedBy(index) && (index != unsoldIndex || s.getObservedValue(o) == s.getSoldValue()) {
					minCount += s.countVisibleSeats(o)
				}
			}
			maxCount = minCount
		}
		if maxCount = min(maxCount, c.getLimit(index)); seatCount < minCount || seatCount > maxCount {
			c.addViolation("counters balance", "%s counts %d seats, expected %d to %d: %v", o.keys[index], seatCount, minCount, maxCount, o)
		} else if o.kind == kindCounterRead && seatCount > maxTimelyCount {
			c.addViolation("refund without a reader", "%s counts %d seats, expected at most %d: %v", o.keys[index], seatCount, maxTimelyCount, o)
		}
	}
	if o.kind == kindSaleRead {
		c.checkSeatValues(o)
	}
}

// checkCounterReplies checks the values that a hold, a confirmation or a release returned for its counters.
func (c *saleChecker) checkCounterReplies(o *operation) {
	ownIndex := slices.IndexFunc(c.states, func(s *holdState) bool { return s.id == o.id })
	if ownIndex < 0 {
		return // checkBooking has reported it.
	}
	own, span := c.states[ownIndex], *o
	if o.kind == kindSeatHold {
		span.sent = min(o.sent, own.sent) // A repeat gets the first reply.
	}
	replies, _ := o.reply.([]any)
	for replyIndex, reply := range replies {
		command := o.commands[1+replyIndex]
		if command[0] != "INCRBY" && command[0] != "DECRBY" {
			continue
		}
		value, _ := reply.(int64)
		index, seatCount := slices.Index(c.sale.listKeys(), command[1]), int(value)
		if index < firstCustomerIndex {
			seatCount = c.sale.getQuota() - seatCount
		}
		if o.kind != kindSeatRelease {
			seatCount -= len(own.seatIndexes)
		}
		minCount := c.countSeats(index, func(s *holdState) bool { return s != own && s.mustBeCounted(&span, index) })
		maxCount := c.countSeats(index, func(s *holdState) bool { return s != own && s.canBeCounted(&span, index) })
		if seatCount < minCount || seatCount > maxCount {
			c.addViolation("counters balance", "%s counts %d other seats, expected %d to %d: %v", command[1], seatCount, minCount, maxCount, o)
		}
	}
}

// checkSeatValues checks that each seat of a read is part of a whole booking.
func (c *saleChecker) checkSeatValues(o *operation) {
	for index := firstSeatIndex; index < len(o.keys); index++ {
		value := o.getValue(index)
		if value != "" && !slices.ContainsFunc(c.states, func(s *holdState) bool {
			return slices.Contains(s.seatIndexes, index) && value == s.getObservedValue(o)
		}) {
			c.addViolation("atomicity", "%s is %q: %v", o.keys[index], value, o)
		}
	}
}

// getLimit returns the most seats that the counter at counterIndex may count.
func (c *saleChecker) getLimit(counterIndex int) int {
	if counterIndex >= firstCustomerIndex {
		return customerLimit
	}
	return c.sale.getQuota()
}

// checkLimits checks that placed, if it was placed, kept to the quota and to its customer's limit.
func (c *saleChecker) checkLimits(placed *holdState) {
	for _, index := range []int{availableIndex, placed.customerIndex} {
		seatCount := c.countSeats(index, func(s *holdState) bool { return s == placed || s.mustOccupySeats(placed.sent, placed.received) })
		if placed.isCommitted() && seatCount > c.getLimit(index) {
			c.addViolation("quota and customer limit", "%s counts %d seats after %v", c.sale.getKey(index), seatCount, placed.attempts)
		}
	}
}

// checkFailedHold checks that the CHECK which o reports can have been false.
func (c *saleChecker) checkFailedHold(o *operation) {
	check := o.getFailedCheck()
	var canBeFalse bool
	switch index := slices.Index(c.sale.listKeys(), check[1]); check[2] {
	case "EXISTS":
		canBeFalse = o.sent <= c.opened
	case "ABSENT":
		canBeFalse = slices.ContainsFunc(c.states, func(s *holdState) bool {
			return s.id != o.id && slices.Contains(s.seatIndexes, index) && s.canOccupySeats(o) && (s.canBeSold(o) || !s.isOverdue(c.history, o))
		})
	default:
		_, maxCount := c.getMaxSeatCount(o, index)
		canBeFalse = maxCount+len(o.booking.seatIndexes) > c.getLimit(index)
	}
	if !canBeFalse {
		c.addViolation("a failed check is true", "%v held: %v", check, o)
	}
}
