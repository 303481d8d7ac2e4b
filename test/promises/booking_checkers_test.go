package promises

import (
	"fmt"
	"testing"
	"time"
)

// TestBookingCheckersReportEachViolation gives the checkers of the booking flow correct histories, and minimal counterexamples.
func TestBookingCheckersReportEachViolation(t *testing.T) {
	const show, lifetime, skewStart, untimelyStart, isolationStart = sale(0), 10 * time.Second, 100, 200, 300
	unknown, refused, success := errorReply("UNKNOWN"), errorReply("NOQUORUM"), []any{"OK"}
	ann, bob := &booking{show, "ann", firstCustomerIndex, []int{firstSeatIndex, firstSeatIndex + 1}}, &booking{show, "bob", firstCustomerIndex + 1, []int{firstSeatIndex}}
	annAgain := &booking{show, "again", firstCustomerIndex, []int{firstSeatIndex + 2, firstSeatIndex + 3, firstSeatIndex + 4}}
	failCheck := func(index int) errorReply { return errorReply(fmt.Sprint("CHECKFAILED ", index, " key")) }
	newHold := func(sent int, b *booking, reply any) *operation { return setResult(b.newHold(lifetime), sent, reply) }
	newUpdate := func(sent int, kind operationKind, reply any) *operation {
		return setResult(ann.newUpdate(kind, lifetime), sent, reply)
	}
	newVerdict := func(sent int, reply ...any) *operation {
		return setResult(newSaleResolve(ann.newHold(0), 0), sent, reply)
	}
	newTake := func(sent int, id string, remaining, added int64) *operation {
		return setResult(show.newStockTake(id, 2), sent, []any{remaining, added})
	}
	// newSnapshot returns a balanced read in which ann's seats have value.
	newSnapshot := func(sent int, kind operationKind, value string) *operation {
		o, seatCount := show.newRead(kind), min(len(value), len(ann.seatIndexes))
		values := make([]any, len(show.listKeys()))
		values[unsoldIndex], values[availableIndex] = fmt.Sprint(show.getQuota()), fmt.Sprint(show.getQuota()-seatCount)
		values[stockIndex], values[ann.customerIndex], values[firstSeatIndex], values[firstSeatIndex+1] = fmt.Sprint(saleStock), fmt.Sprint(seatCount), value, value
		if value == ann.getSoldValue() {
			values[unsoldIndex] = values[availableIndex]
		}
		return setResult(o, sent, values[:len(o.keys)])
	}
	setValue := func(o *operation, index int, value any) *operation { o.reply.([]any)[index] = value; return o }
	held, sold, placed := ann.getHeldValue(), ann.getSoldValue(), newHold(0, ann, success)
	newHalfHold := func(sent int) *operation {
		o := setValue(newSnapshot(sent, kindSaleRead, held), firstSeatIndex+1, nil)
		return setValue(setValue(o, ann.customerIndex, "1"), availableIndex, fmt.Sprint(show.getQuota()-1))
	}
	for index, test := range []struct {
		promise    string
		operations []*operation
	}{
		{"", []*operation{newHold(0, ann, unknown), newSnapshot(1, kindSaleRead, ""), newVerdict(2, "committed", success), newHold(3, bob, failCheck(2)),
			newUpdate(4, kindConfirmation, unknown), newSnapshot(5, kindSaleRead, held), newUpdate(6, kindSeatRelease, failCheck(0)),
			newSnapshot(7, kindSeatMap, ""), newSnapshot(20, kindSaleRead, sold), newSnapshot(20, kindCounterRead, sold), newSnapshot(20, kindSeatMap, sold)}},
		{"", []*operation{placed, newSnapshot(11, kindCounterRead, held), newUpdate(12, kindConfirmation, failCheck(1)), newHold(13, bob, success), newHold(14, ann, success)}},
		{"", []*operation{placed, newUpdate(1, kindSeatRelease, unknown), newSnapshot(2, kindSaleRead, ""), newHold(3, bob, success)}},
		{"", []*operation{placed, newUpdate(5, kindExtension, success), newSnapshot(12, kindSeatMap, ""), newUpdate(14, kindConfirmation, success)}},
		{"", []*operation{placed, newSnapshot(untimelyStart, kindSaleRead, held)}},
		{"", []*operation{newHold(skewStart, ann, success), newSnapshot(skewStart+32, kindSaleRead, held)}},
		{"", []*operation{newTake(0, "a", saleStock-2, -2), newTake(1, "b", saleStock-4, -2), newTake(2, "a", saleStock-2, -2)}},
		{"a sale is never lost", []*operation{placed, newUpdate(1, kindConfirmation, success), newSnapshot(20, kindSaleRead, "")}},
		{"a sale is never lost", []*operation{placed, newUpdate(1, kindConfirmation, success), newSnapshot(2, kindSaleRead, held)}},
		{"a sale is never lost", []*operation{placed, newUpdate(1, kindConfirmation, unknown), newSnapshot(2, kindSeatMap, sold), newSnapshot(20, kindSaleRead, "")}},
		{"no seat is granted twice", []*operation{placed, newHold(9, bob, success)}},
		{"no seat is granted twice", []*operation{placed, newUpdate(1, kindConfirmation, success), newHold(20, bob, success)}},
		{"a hold ends once", []*operation{placed, newUpdate(1, kindSeatRelease, success), newUpdate(1, kindSeatRelease, success)}},
		{"no hold ends early", []*operation{placed, newUpdate(9, kindConfirmation, failCheck(1))}},
		{"no hold ends early", []*operation{placed, newUpdate(1, kindSeatRelease, refused), newSnapshot(2, kindSaleRead, "")}},
		{"no hold ends early", []*operation{placed, newUpdate(5, kindExtension, success), newSnapshot(14, kindSaleRead, "")}},
		{"no late expiry", []*operation{placed, newUpdate(11, kindConfirmation, success)}},
		{"no late expiry", []*operation{placed, newSnapshot(11, kindSeatMap, held)}},
		{"no late expiry", []*operation{newHold(skewStart, ann, success), newSnapshot(skewStart+33, kindSaleRead, held)}},
		{"no late expiry", []*operation{newHold(skewStart+20, ann, success), newSnapshot(skewStart+31, kindSaleRead, held)}},
		{"expiry is final", []*operation{placed, newSnapshot(11, kindSaleRead, ""), newSnapshot(untimelyStart, kindSaleRead, held)}},
		{"refund without a reader", []*operation{placed, newSnapshot(13, kindCounterRead, held)}},
		{"counters balance", []*operation{placed, newSnapshot(9, kindCounterRead, "")}},
		{"counters balance", []*operation{placed, setValue(newSnapshot(11, kindCounterRead, ""), ann.customerIndex, "-2")}},
		{"counters balance", []*operation{placed, setValue(newSnapshot(11, kindSaleRead, ""), ann.customerIndex, "2")}},
		{"", []*operation{placed, newUpdate(1, kindConfirmation, []any{"OK", "OK", "OK", int64(show.getQuota() - 2)})}},
		{"counters balance", []*operation{placed, newUpdate(1, kindConfirmation, []any{"OK", "OK", "OK", int64(show.getQuota() - 1)})}},
		{"counters balance", []*operation{placed, newUpdate(1, kindSeatRelease, []any{"OK", "OK", "OK", int64(show.getQuota()), int64(1)})}},
		{"atomicity", []*operation{placed, newHalfHold(1)}},
		{"atomicity", []*operation{placed, newHalfHold(10), newUpdate(11, kindConfirmation, failCheck(2))}},
		{"atomicity", []*operation{placed, newHalfHold(11)}},
		{"atomicity", []*operation{placed, newUpdate(1, kindSeatRelease, success), newHalfHold(10)}},
		{"quota and customer limit", []*operation{placed, newHold(1, annAgain, success)}},
		{"a failed check is true", []*operation{setResult(show.newOpening(), 0, int64(1)), newHold(1, bob, failCheck(0))}},
		{"a failed check is true", []*operation{placed, newHold(1, bob, failCheck(1))}},
		{"a failed check is true", []*operation{placed, newHold(11, bob, failCheck(2))}},
		{"a failed check is true", []*operation{placed, newHold(1, bob, failCheck(3))}},
		{"a failed check is true", []*operation{placed, newHold(1, bob, failCheck(4))}},
		{"refusals have no effect", []*operation{newHold(0, ann, refused), newSnapshot(1, kindSeatMap, held)}},
		{"refusals have no effect", []*operation{newHold(0, ann, refused), newVerdict(1, "committed", success)}},
		{"refusals have no effect", []*operation{newHold(0, ann, unknown), newVerdict(1, "aborted"), newSnapshot(2, kindSaleRead, held)}},
		{"refusals have no effect", []*operation{placed, newUpdate(1, kindConfirmation, refused), newSnapshot(2, kindSaleRead, sold)}},
		{"RESOLVE is final", []*operation{placed, newVerdict(1, "aborted")}},
		{"RESOLVE is final", []*operation{newHold(0, ann, errorReply("ABORTED"))}},
		{"no token expires early", []*operation{placed, newVerdict(1, "forgotten")}},
		{"", []*operation{placed, newHold(1, bob, unknown), newHold(20, bob, failCheck(2)), newHold(21, bob, failCheck(2))}},
		{"a failed check is true", []*operation{placed, newHold(1, bob, refused), newHold(20, bob, failCheck(2))}},
		{"the reply of the first execution", []*operation{placed, newHold(1, bob, failCheck(2)), newHold(20, bob, success)}},
		{"the reply of the first execution", []*operation{placed, newHold(1, bob, failCheck(2)), newHold(2, bob, failCheck(3))}},
		{"the reply of the first execution", []*operation{placed, newHold(1, ann, failCheck(2))}},
		{"the reply of the first execution", []*operation{newTake(0, "a", saleStock-2, -2), newTake(1, "a", saleStock-4, -2)}},
		{"stock is taken exactly once", []*operation{newTake(0, "a", saleStock-2, -2), newTake(0, "b", saleStock-2, -2)}},
		{"stock is taken exactly once", []*operation{newTake(0, "a", saleStock-4, -2)}},
		{"stock is taken exactly once", []*operation{newTake(0, "a", saleStock, 0)}},
		{"stock is taken exactly once", []*operation{setValue(newSnapshot(0, kindCounterRead, ""), stockIndex, "1")}},
		{"linearizability", []*operation{newTake(0, "a", saleStock-2, -2), newSnapshot(1, kindCounterRead, "")}},
		{"durability", []*operation{setResult(show.newOpening(), 0, int64(1)), setResult(show.newOpening(), 0, int64(1))}},
		{"durability", []*operation{setResult(show.newOpening(), 0, int64(1)), setValue(newSnapshot(1, kindSaleRead, ""), unsoldIndex, nil)}},
		{"STALEGET staleness", []*operation{placed, newSnapshot(7, kindSeatMap, "")}},
		{"STALEGET staleness", []*operation{placed, newUpdate(1, kindConfirmation, success), newSnapshot(8, kindSeatMap, held)}},
		{"no commit without a majority", []*operation{newHold(isolationStart, ann, failCheck(0))}},
		{"no read without a majority", []*operation{newSnapshot(isolationStart, kindSaleRead, "")}},
	} {
		timely := []interval{{0, 0, skewStart * time.Second}, {0, (skewStart + 20) * time.Second, untimelyStart * time.Second}}
		checkViolation(t, fmt.Sprint("history ", index), test.promise, &history{operations: test.operations, timelyExpiries: timely, timelyRefunds: timely,
			clockSkews: []clockSkew{{skewStart * time.Second, untimelyStart * time.Second, 30 * time.Second}},
			isolations: []interval{{0, isolationStart * time.Second, infiniteTime}}})
	}
}
