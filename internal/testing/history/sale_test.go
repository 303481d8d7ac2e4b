package history

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

var testSale = workload.Sale{
	SeatCount: 32, CustomerCount: 4, Quota: 7, CustomerLimit: 6, Stock: 5, HoldDuration: 10 * time.Second,
	EarlyExpiry: 300 * time.Millisecond, LateExpiry: 300 * time.Millisecond, RefundTimeout: 2 * time.Second, MaxStaleness: 3 * time.Second,
}

// newSaleCall returns a call on hold 1, which has the seats 0 to 3 for customer 0.
func newSaleCall(second time.Duration, kind workload.Kind, answer Answer, value int32) SaleRecord {
	return SaleRecord{Call: second * time.Second, Return: second*time.Second + 100*time.Millisecond, Kind: kind, Answer: answer, Hold: 1, Amount: 4, Value: value}
}

func newSecondHold(second time.Duration, answer Answer, customer, seat uint32, amount uint8) SaleRecord {
	record := newSaleCall(second, workload.KindHold, answer, 0)
	record.Hold, record.Customer, record.Seat, record.Amount = 2, customer, seat, amount
	return record
}

func newSaleRead[Value ~int | ~uint32](second time.Duration, kind workload.Kind, value Value) SaleRecord {
	record := newSaleCall(second, kind, AnswerGranted, int32(value))
	record.Hold, record.Amount = 0, 0
	return record
}

// newSaleHistory starts with hold 1, which lasts from second 0 to second 10.
func newSaleHistory(records ...SaleRecord) *SaleHistory {
	sale := &SaleHistory{Sale: testSale, Records: []SaleRecord{newSaleCall(0, workload.KindHold, AnswerInEffect, 0)}}
	for _, record := range records {
		if record.Kind == workload.KindGetSeatMap {
			sale.SeatMaps = append(sale.SeatMaps, SeatMap{record, []SeatValue{SeatValue(record.Value)}})
		} else {
			sale.Records = append(sale.Records, record)
		}
	}
	return sale
}

func (h *SaleHistory) addAudit(unsold, available, stock int32) *SaleHistory {
	h.Audits = append(h.Audits, Audit{Call: 30 * time.Second, Return: 31 * time.Second, Unsold: unsold, Available: available, Stock: stock})
	return h
}

func (h *SaleHistory) setFlags(isPartial, hasOutage bool) *SaleHistory {
	h.IsPartial, h.HasOutage = isPartial, hasOutage
	return h
}

func TestCheckSale(t *testing.T) {
	held, sold := NewSeatValue(1, false), NewSeatValue(1, true)
	confirmed, released := newSaleCall(1, workload.KindConfirm, AnswerGranted, 3), newSaleCall(1, workload.KindRelease, AnswerGranted, 7)
	extended, taken := newSaleCall(5, workload.KindExtend, AnswerGranted, 0), newSaleCall(1, workload.KindTakeStock, AnswerGranted, 1)
	for name, test := range map[string]struct {
		sale      *SaleHistory
		violation string // empty for a correct history
	}{
		"seat granted twice":                   {newSaleHistory(newSecondHold(5, AnswerInEffect, 1, 3, 1)), "seat granted twice"},
		"seat granted twice concurrently":      {newSaleHistory(newSecondHold(0, AnswerInEffect, 1, 3, 1)), "seat granted twice"},
		"seat granted after expiry":            {newSaleHistory(newSecondHold(11, AnswerInEffect, 1, 3, 1)), ""},
		"seat granted after release":           {newSaleHistory(released, newSecondHold(1, AnswerInEffect, 1, 3, 1)), ""},
		"sold seat granted":                    {newSaleHistory(confirmed, newSecondHold(11, AnswerInEffect, 1, 3, 1)), "seat granted twice"},
		"extended seat granted":                {newSaleHistory(extended, newSecondHold(11, AnswerInEffect, 1, 3, 1)), "seat granted twice"},
		"quota exceeded":                       {newSaleHistory(newSecondHold(5, AnswerInEffect, 1, 4, 4)), "exceeds the quota"},
		"customer limit exceeded":              {newSaleHistory(newSecondHold(5, AnswerInEffect, 0, 4, 3)), "exceeds the quota"},
		"hold replies with wrong counters":     {newSaleHistory(newSecondHold(5, AnswerGranted, 1, 4, 1)), "counter available is 0"},
		"sold out by a hold":                   {newSaleHistory(newSecondHold(5, AnswerSoldOut, 1, 4, 4)), "false sold out"},
		"sold out by a sale":                   {newSaleHistory(confirmed, newSecondHold(5, AnswerSoldOut, 1, 4, 4)), ""},
		"sold out by other generators":         {newSaleHistory(newSecondHold(5, AnswerSoldOut, 1, 4, 4)).setFlags(true, false).addAudit(3, 3, 0), ""},
		"sold out and later unsold":            {newSaleHistory(newSecondHold(5, AnswerSoldOut, 1, 4, 4)).setFlags(true, false).addAudit(4, 4, 0), "false sold out"},
		"held seat taken":                      {newSaleHistory(newSecondHold(10, AnswerSeatTaken, 1, 3, 2)), ""},
		"expired seat taken":                   {newSaleHistory(newSecondHold(11, AnswerSeatTaken, 1, 3, 1)), "the seats were free"},
		"held seat passes its check":           {newSaleHistory(newSecondHold(5, AnswerQuotaHeld, 1, 3, 4)), "passed its check"},
		"quota held before refund":             {newSaleHistory(newSecondHold(11, AnswerQuotaHeld, 1, 4, 4)), ""},
		"quota held after refund":              {newSaleHistory(newSecondHold(13, AnswerQuotaHeld, 1, 4, 4)), "late refund"},
		"quota held after an outage":           {newSaleHistory(newSecondHold(13, AnswerQuotaHeld, 1, 4, 4)).setFlags(false, true), ""},
		"customer unrefunded after an outage":  {newSaleHistory(newSaleRead(32, workload.KindGetCustomer, 4)).setFlags(false, true).addAudit(7, 7, 5), "counter customer"},
		"limit counts released hold":           {newSaleHistory(released, newSecondHold(5, AnswerCustomerLimit, 0, 4, 3)), "false refusal"},
		"valid hold ended":                     {newSaleHistory(newSaleCall(9, workload.KindConfirm, AnswerHoldEnded, 0)), "before its deadline"},
		"hold ended at its deadline":           {newSaleHistory(newSaleCall(10, workload.KindConfirm, AnswerHoldEnded, 0)), ""},
		"confirmed after expiry":               {newSaleHistory(newSaleCall(11, workload.KindConfirm, AnswerGranted, 3)), "after the end of its hold"},
		"retried confirmation after expiry":    {newSaleHistory(newSaleCall(11, workload.KindConfirm, AnswerInEffect, 0)), "after the end of its hold"},
		"confirmed after an extension":         {newSaleHistory(extended, newSaleCall(15, workload.KindConfirm, AnswerGranted, 3)), ""},
		"confirmed after an unknown extension": {newSaleHistory(newSaleCall(1, workload.KindExtend, AnswerUnknown, 0), newSaleCall(19, workload.KindConfirm, AnswerGranted, 3)), ""},
		"confirmed twice":                      {newSaleHistory(confirmed, confirmed), "ended twice"},
		"sold and released":                    {newSaleHistory(confirmed, newSaleCall(1, workload.KindRelease, AnswerInEffect, 0)), "ended twice"},
		"sold by nobody":                       {newSaleHistory(newSaleCall(1, workload.KindRelease, AnswerAlreadySold, 0)), "without a confirmation"},
		"read of a sale by nobody":             {newSaleHistory(newSaleRead(1, workload.KindGetSeat, sold)), "without a confirmation"},
		"read of a refused hold":               {newSaleHistory(newSecondHold(11, AnswerAborted, 1, 0, 1), newSaleRead(12, workload.KindGetSeat, NewSeatValue(2, false))), "never granted"},
		"read of an unknown hold":              {newSaleHistory(newSecondHold(11, AnswerUnknown, 1, 0, 1), newSaleRead(12, workload.KindGetSeat, 0), newSaleRead(13, workload.KindGetSeat, NewSeatValue(2, false))), ""},
		"unknown hold disappears":              {newSaleHistory(newSecondHold(11, AnswerUnknown, 1, 0, 1), newSaleRead(13, workload.KindGetSeat, 0), newSaleRead(12, workload.KindGetSeat, NewSeatValue(2, false))), "stale read"},
		"read misses a hold":                   {newSaleHistory(newSaleRead(1, workload.KindGetSeat, 0)), "stale read"},
		"read misses a sale":                   {newSaleHistory(confirmed, newSaleRead(2, workload.KindGetSeat, held)), "stale read"},
		"read of an expired hold":              {newSaleHistory(newSaleRead(11, workload.KindGetSeat, held)), "late expiry"},
		"seat map lacks a new hold":            {newSaleHistory(newSaleRead(3, workload.KindGetSeatMap, 0)), ""},
		"seat map lacks an old hold":           {newSaleHistory(newSaleRead(4, workload.KindGetSeatMap, 0)), "stale read"},
		"seat map hides a seat sold late":      {newSaleHistory(newSaleCall(9, workload.KindConfirm, AnswerGranted, 3), newSaleRead(11, workload.KindGetSeatMap, 0)), ""},
		"seat map lacks an old sale":           {newSaleHistory(confirmed, newSaleRead(5, workload.KindGetSeatMap, held)), "stale read"},
		"stale unsold":                         {newSaleHistory(confirmed, newSaleRead(2, workload.KindGetUnsold, 7)), "counter unsold"},
		"stale available":                      {newSaleHistory(newSaleRead(2, workload.KindGetAvailable, 7)), "counter available"},
		"balanced audit":                       {newSaleHistory(confirmed, taken).addAudit(3, 3, 1), ""},
		"second site lacks a refund":           {newSaleHistory().addAudit(7, 7, 5).addAudit(7, 6, 5), "do not balance"},
		"audit lacks a sale":                   {newSaleHistory(confirmed).addAudit(7, 7, 5), "counter unsold"},
		"stock taken twice":                    {newSaleHistory(taken).addAudit(7, 7, 0), "stock: units are not conserved"},
	} {
		findings := CheckSale(test.sale)
		if len(findings) > 0 != (test.violation != "") || !strings.Contains(fmt.Sprint(findings), test.violation) {
			t.Errorf("%s: got %v, expected the violation %q", name, findings, test.violation)
		}
	}
}

func TestCheckBalances(t *testing.T) {
	other := newSaleHistory(newSaleCall(9, workload.KindConfirm, AnswerInEffect, 0), newSaleCall(9, workload.KindConfirm, AnswerGranted, 3), newSaleCall(9, workload.KindTakeStock, AnswerGranted, 1))
	for _, test := range []struct {
		unsold, stock  int32
		uncertainty    time.Duration
		violationCount int
	}{{3, 1, 0, 0}, {2, 1, 0, 1}, {7, 1, 0, 1}, {3, 0, 0, 1}, {3, 5, 0, 1}, {7, 5, time.Minute, 0}} {
		balances := []Balance{other.ComputeBalance(), newSaleHistory().addAudit(test.unsold, test.unsold, test.stock).ComputeBalance()}
		if findings := CheckBalances(testSale, balances, test.uncertainty); len(findings) != test.violationCount {
			t.Errorf("%+v: got %v", test, findings)
		}
	}
}

func TestSaleHistoryEncoding(t *testing.T) {
	original := newSaleHistory(newSecondHold(5, AnswerSoldOut, 3, 28, 4), newSaleRead(3, workload.KindGetSeatMap, 2)).setFlags(false, true).addAudit(3, 2, 1)
	encoder, decoded := codec.NewEncoder(nil), &SaleHistory{}
	SerializeSaleHistory(encoder, original)
	decoder := codec.NewDecoder(encoder.GetBytes())
	SerializeSaleHistory(decoder, decoded)
	testutil.RequireNoError(t, decoder.Finish())
	merged := &SaleHistory{Sale: testSale}
	testutil.RequireNoError(t, merged.AddHistory(decoded, 0))
	if !reflect.DeepEqual(merged, original) {
		t.Errorf("got %+v, expected %+v", merged, original)
	}
	merged.SeatCount--
	testutil.RequireError(t, merged.AddHistory(decoded, 0), "outside the 31 seats")
}
