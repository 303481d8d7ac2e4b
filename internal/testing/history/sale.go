package history

import (
	"fmt"
	"iter"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// HoldID identifies a hold within its sale. No hold has the ID 0.
type HoldID uint32

// SeatValue is the content of a seat's key: a HoldID and whether the seat is sold, or 0 for a free seat.
type SeatValue uint32

// NewSeatValue returns the value of a seat that belongs to hold.
func NewSeatValue(hold HoldID, isSold bool) SeatValue {
	if isSold {
		return SeatValue(hold<<1 | 1)
	}
	return SeatValue(hold << 1)
}

func (v SeatValue) getHold() HoldID { return HoldID(v >> 1) }
func (v SeatValue) isSold() bool    { return v&1 == 1 }

// Answer is the result of a call of the booking flow, after all of its retries.
type Answer uint8

// The answers. The refusals of a hold are in the order of its checks.
const (
	// AnswerGranted is a write that this call applied, or an answered read.
	AnswerGranted Answer = iota
	// AnswerInEffect is a write whose postcondition holds, through this call or otherwise. It has no counter values.
	AnswerInEffect
	// AnswerUnknown is a write that may take effect at any time after its call, or never.
	AnswerUnknown
	// AnswerAborted is a write that must never take effect, and says nothing about the sale.
	AnswerAborted
	AnswerSoldOut
	AnswerSeatTaken
	AnswerCustomerLimit
	AnswerQuotaHeld
	AnswerHoldEnded
	AnswerAlreadySold
	AnswerOutOfStock
	AnswerCount
)

// String returns the name of the answer.
func (a Answer) String() string {
	return [AnswerCount]string{
		"granted", "in_effect", "unknown", "aborted", "sold_out", "seat_taken", "customer_limit", "quota_held", "hold_ended", "already_sold", "out_of_stock",
	}[a]
}

func (a Answer) isSuccess() bool     { return a <= AnswerInEffect }
func (a Answer) mayHaveEffect() bool { return a <= AnswerUnknown }

// SaleRecord is one call on a sale, from its first attempt to its last reply.
type SaleRecord struct {
	Call, Return time.Duration
	Hold         HoldID
	Seat         uint32 // the first of Amount adjacent seats
	Customer     uint32
	// Value is a SeatValue or a counter: `available` after a hold or release, `unsold` after a confirmation.
	Value int32
	// CustomerValue is the customer's counter after a hold or release.
	CustomerValue int8
	Kind          workload.Kind
	Answer        Answer
	Site          knowledge.Site
	Amount        uint8
}

func (r *SaleRecord) mayPlaceHold() bool {
	return r.Kind == workload.KindHold && r.Answer.mayHaveEffect()
}

// String describes the call for the report of a violation.
func (r SaleRecord) String() string {
	text := fmt.Sprintf("[%.3f s, %.3f s] site %d: %v", r.Call.Seconds(), r.Return.Seconds(), r.Site, r.Kind)
	switch r.Kind {
	case workload.KindGetSeat, workload.KindGetSeatMap:
		return fmt.Sprintf("%s %d -> hold %d, sold %t", text, r.Seat, SeatValue(r.Value).getHold(), SeatValue(r.Value).isSold())
	case workload.KindGetCustomer:
		return fmt.Sprintf("%s %d -> %d", text, r.Customer, r.Value)
	case workload.KindHold, workload.KindExtend, workload.KindConfirm, workload.KindRelease:
		return fmt.Sprintf("%s %d of %d seats from %d for customer %d -> %v, counters %d and %d", text, r.Hold, r.Amount, r.Seat, r.Customer, r.Answer, r.Value, r.CustomerValue)
	}
	return fmt.Sprintf("%s -> %d", text, r.Value)
}

// SeatMap is an answered STALEGET of adjacent seats, from Seat on.
type SeatMap struct {
	SaleRecord
	Values []SeatValue
}

// Audit is an atomic read of a sale's counters, after every call of its generator has ended.
type Audit struct {
	Call, Return             time.Duration
	Unsold, Available, Stock int32
	Site                     knowledge.Site
}

// SaleHistory holds the calls on one sale.
type SaleHistory struct {
	workload.Sale
	Records  []SaleRecord
	SeatMaps []SeatMap
	Audits   []Audit
	// IsPartial means that other generators used the same quota and stock, with other seats and customers.
	IsPartial bool
	// HasOutage suspends RefundTimeout, since the sweep needs an available cluster. The audits still need every refund.
	HasOutage bool
}

// AddHistory adds the calls of another generator, whose clock may differ by uncertainty. See WidenIntervals.
func (h *SaleHistory) AddHistory(other *SaleHistory, uncertainty time.Duration) error {
	h.HasOutage = h.HasOutage || other.HasOutage
	for _, record := range other.Records {
		if int(record.Seat)+max(int(record.Amount), 1) > h.SeatCount || int(record.Customer) >= h.CustomerCount {
			return fmt.Errorf("%v is outside the %d seats and %d customers of its sale", record, h.SeatCount, h.CustomerCount)
		}
		record.Return += uncertainty
		h.Records = append(h.Records, record)
	}
	for _, seatMap := range other.SeatMaps {
		if int(seatMap.Seat)+len(seatMap.Values) > h.SeatCount {
			return fmt.Errorf("%v is outside the %d seats of its sale", seatMap.SaleRecord, h.SeatCount)
		}
		seatMap.Return += uncertainty
		h.SeatMaps = append(h.SeatMaps, seatMap)
	}
	for _, audit := range other.Audits {
		audit.Return += uncertainty
		h.Audits = append(h.Audits, audit)
	}
	return nil
}

// listSeatReads yields each read of a seat, valid during its visit. A seat map counts as reads that were
// called MaxStaleness earlier.
func (h *SaleHistory) listSeatReads() iter.Seq[*SaleRecord] {
	return func(yield func(*SaleRecord) bool) {
		for index := range h.Records {
			if record := &h.Records[index]; record.Kind == workload.KindGetSeat && !yield(record) {
				return
			}
		}
		for _, seatMap := range h.SeatMaps {
			read := seatMap.SaleRecord
			read.Call -= h.MaxStaleness
			for _, value := range seatMap.Values {
				if read.Value = int32(value); !yield(&read) {
					return
				}
				read.Seat++
			}
		}
	}
}

// saleChecker bounds the time of each event of each hold, and then compares every answer with those bounds.
type saleChecker struct {
	*SaleHistory
	holds       []hold // holds[0] is unused, so that the index 0 ends a list
	holdIndexes map[HoldID]int32
	// seatHeads and customerHeads start the linked lists of holds.
	seatHeads, customerHeads []int32
	findings                 []Finding
}

// CheckSale returns a finding for each answer that no order of the sale's calls explains. It checks
// necessary conditions and makes no search, so it reports no violation for a linearizable history.
func CheckSale(sale *SaleHistory) []Finding {
	holdCount := 0
	for index := range sale.Records {
		if sale.Records[index].mayPlaceHold() {
			holdCount++
		}
	}
	c := &saleChecker{
		SaleHistory: sale, holds: make([]hold, 1, 1+holdCount), holdIndexes: make(map[HoldID]int32, holdCount),
		seatHeads: make([]int32, sale.SeatCount), customerHeads: make([]int32, sale.CustomerCount),
	}
	c.buildHolds()
	c.checkSeats()
	c.checkCounters()
	c.checkChains()
	return c.findings
}

func (c *saleChecker) addViolation(format string, arguments ...any) {
	c.findings = append(c.findings, newViolation(format, arguments...))
}
