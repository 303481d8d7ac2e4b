package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/testing/workload"
)

// countBounds bounds a number of seats or stock units.
type countBounds struct{ minimum, maximum int }

func (b countBounds) hasValue(value int) bool { return b.minimum <= value && value <= b.maximum }

// eventSeries sums the seats of the events before a time.
type eventSeries []seriesEntry

type seriesEntry struct {
	time      time.Duration
	seatCount int // of this event and all earlier ones
}

func (c *saleChecker) buildSeries(getTime func(*hold) time.Duration) (series eventSeries) {
	for index := 1; index < len(c.holds); index++ {
		if h := &c.holds[index]; getTime(h) != never {
			series = append(series, seriesEntry{getTime(h), int(h.record.Amount)})
		}
	}
	slices.SortFunc(series, func(a, b seriesEntry) int { return cmp.Compare(a.time, b.time) })
	for index := 1; index < len(series); index++ {
		series[index].seatCount += series[index-1].seatCount
	}
	return series
}

func (s eventSeries) sumBefore(limit time.Duration) int {
	if count := sort.Search(len(s), func(index int) bool { return s[index].time >= limit }); count > 0 {
		return s[count-1].seatCount
	}
	return 0
}

// buildEventCounter returns a function that bounds the seats whose event has happened when a call takes effect.
func (c *saleChecker) buildEventCounter(getEvent func(*hold) eventBounds) func(*SaleRecord) countBounds {
	certain := c.buildSeries(func(h *hold) time.Duration { return getEvent(h).latest })
	possible := c.buildSeries(func(h *hold) time.Duration { return getEvent(h).earliest })
	return func(record *SaleRecord) countBounds {
		return countBounds{certain.sumBefore(record.Call), possible.sumBefore(record.Return + 1)}
	}
}

// boundCustomerSeats bounds the counter of the customer of record during its call.
func (c *saleChecker) boundCustomerSeats(record *SaleRecord) (bounds countBounds) {
	for index := c.customerHeads[record.Customer]; index != 0; index = c.holds[index].nextOfCustomer {
		h := &c.holds[index]
		if h.placement.latest < record.Call && record.Return < h.refund.earliest {
			bounds.minimum += int(h.record.Amount)
		}
		if h.placement.earliest <= record.Return && record.Call <= h.refund.latest {
			bounds.maximum += int(h.record.Amount)
		}
	}
	bounds.maximum = min(bounds.maximum, c.CustomerLimit)
	return bounds
}

// limitToQuota bounds a part of the quota. The holds that a partial history lacks may have used all of it.
func (c *saleChecker) limitToQuota(bounds countBounds) countBounds {
	if c.IsPartial {
		bounds.maximum = math.MaxInt
	}
	return countBounds{max(bounds.minimum, 0), min(bounds.maximum, c.Quota)}
}

func (c *saleChecker) checkCounters() {
	boundPlaced := c.buildEventCounter(func(h *hold) eventBounds { return h.placement })
	boundRefunded := c.buildEventCounter(func(h *hold) eventBounds { return h.refund })
	boundSold := c.buildEventCounter(func(h *hold) eventBounds { return h.sale })
	boundTaken := func(record *SaleRecord) countBounds {
		placed, refunded := boundPlaced(record), boundRefunded(record)
		return c.limitToQuota(countBounds{placed.minimum - refunded.maximum, placed.maximum - refunded.minimum})
	}
	lastUnsold := c.findLastUnsoldTimes()
	for index := range c.Records {
		record := &c.Records[index]
		switch kind, amount := record.Kind, int(record.Amount); {
		case record.Answer == AnswerSoldOut && (c.limitToQuota(boundSold(record)).maximum+amount <= c.Quota || record.Return < lastUnsold[amount]):
			c.addViolation("false sold out: %v", record)
		case record.Answer == AnswerCustomerLimit && c.boundCustomerSeats(record).maximum+amount <= c.CustomerLimit,
			record.Answer == AnswerQuotaHeld && boundTaken(record).maximum+amount <= c.Quota:
			c.addViolation("false refusal or late refund: %v", record)
		case kind == workload.KindHold && record.Answer.isSuccess():
			taken, customer := boundTaken(record), c.boundCustomerSeats(record)
			taken.minimum, customer.minimum = taken.minimum+amount, customer.minimum+amount
			if taken.minimum > c.Quota || customer.minimum > c.CustomerLimit {
				c.addViolation("hold exceeds the quota or the customer limit: %v", record)
			} else if record.Answer == AnswerGranted {
				c.checkHoldCounters(record, taken, customer)
			}
		case kind == workload.KindRelease && record.Answer == AnswerGranted:
			c.checkHoldCounters(record, boundTaken(record), c.boundCustomerSeats(record))
		case kind == workload.KindGetAvailable:
			c.checkRemainder(record, "available", boundTaken(record))
		case kind == workload.KindGetUnsold, kind == workload.KindConfirm && record.Answer == AnswerGranted:
			c.checkRemainder(record, "unsold", c.limitToQuota(boundSold(record)))
		case kind == workload.KindGetCustomer:
			c.checkCounter(record, "customer", int(record.Value), c.boundCustomerSeats(record))
		}
	}
	for _, audit := range c.Audits {
		record := &SaleRecord{Call: audit.Call, Return: audit.Return, Site: audit.Site, Kind: workload.KindGetUnsold, Value: audit.Unsold}
		c.checkRemainder(record, "unsold", c.limitToQuota(boundSold(record)))
		if audit.Available != audit.Unsold {
			c.addViolation("counters do not balance: available is %d after every hold has ended, at %v", audit.Available, record)
		}
	}
}

func (c *saleChecker) checkHoldCounters(record *SaleRecord, taken, customer countBounds) {
	c.checkRemainder(record, "available", taken)
	c.checkCounter(record, "customer", int(record.CustomerValue), customer)
}

// checkRemainder checks that the Value of record is the quota less the used seats.
func (c *saleChecker) checkRemainder(record *SaleRecord, name string, used countBounds) {
	c.checkCounter(record, name, int(record.Value), countBounds{c.Quota - used.maximum, c.Quota - used.minimum})
}

func (c *saleChecker) checkCounter(record *SaleRecord, name string, value int, expected countBounds) {
	if !expected.hasValue(value) {
		c.addViolation("counter %s is %d, expected %d to %d: %v", name, value, expected.minimum, expected.maximum, record)
	}
}

// findLastUnsoldTimes returns, for each amount, the last call that found at least as many seats unsold.
// `unsold` never rises, so an earlier "sold out" is false whatever other generators did.
func (c *saleChecker) findLastUnsoldTimes() (times [workload.MaxAmount + 1]time.Duration) {
	addObservation := func(call time.Duration, unsold int32) {
		for amount := range min(unsold, workload.MaxAmount) {
			times[amount+1] = max(times[amount+1], call)
		}
	}
	for index := range c.Records {
		switch record := &c.Records[index]; {
		case record.Kind == workload.KindGetUnsold, record.Kind == workload.KindConfirm && record.Answer == AnswerGranted:
			addObservation(record.Call, record.Value+int32(record.Amount))
		case record.Kind == workload.KindHold && (record.Answer.isSuccess() || record.Answer > AnswerSoldOut):
			addObservation(record.Call, int32(record.Amount))
		}
	}
	for _, audit := range c.Audits {
		addObservation(audit.Call, audit.Unsold)
	}
	return times
}

// checkChains checks `unsold` and the stock, which only fall, for linearizability.
func (c *saleChecker) checkChains() {
	var unsold, stock []Record
	for index := range c.Records {
		switch record := &c.Records[index]; {
		case record.Kind == workload.KindGetUnsold, record.Kind == workload.KindConfirm && record.Answer.mayHaveEffect():
			unsold = append(unsold, record.convertToStockRecord())
		case record.Kind == workload.KindGetStock, record.Kind == workload.KindTakeStock && record.Answer != AnswerAborted:
			stock = append(stock, record.convertToStockRecord())
		}
	}
	for _, audit := range c.Audits {
		read := SaleRecord{Call: audit.Call, Return: audit.Return, Site: audit.Site, Kind: workload.KindGetStock, Value: audit.Unsold}
		unsold = append(unsold, read.convertToStockRecord())
		read.Value = audit.Stock
		stock = append(stock, read.convertToStockRecord())
	}
	c.checkChain("unsold", unsold, c.Quota)
	c.checkChain("stock", stock, c.Stock)
}

func (c *saleChecker) checkChain(name string, records []Record, initialValue int) {
	explainGaps := checkGaps
	if c.IsPartial {
		explainGaps = func([]gap, []*Record) Finding { return Finding{} } // CheckBalances accounts for the other generators.
	}
	if finding := checkStock(records, int64(initialValue), explainGaps); finding.Verdict != VerdictPassed {
		c.findings = append(c.findings, Finding{finding.Verdict, name + ": " + finding.Reason})
	}
}

func (r *SaleRecord) convertToStockRecord() Record {
	converted := Record{Call: r.Call, Return: r.Return, Result: int64(r.Value), Kind: workload.KindTakeStock, Outcome: OutcomeObserved, Site: r.Site, Amount: r.Amount}
	switch {
	case !r.Kind.IsWrite():
		converted.Kind = workload.KindGetStock
	case r.Answer == AnswerGranted:
		converted.Outcome = OutcomeApplied
	case r.Answer.mayHaveEffect():
		converted.Outcome = OutcomeUnknown
	}
	return converted
}
