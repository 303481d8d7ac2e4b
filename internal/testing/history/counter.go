package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/testing/workload"
)

// link places an answered operation in the chain of a monotonic key. Its bounds count the units that
// were applied before and after the operation, so they are equal for a read or a refusal.
type link struct {
	before, after int64
	record        *Record
}

// CheckCounter checks the history of a key that starts absent and is only incremented.
func CheckCounter(records []Record) Finding {
	return checkChain(records, func(value int64) int64 { return value }, checkGaps)
}

// CheckStock checks the history of a key that starts at initialStock and is only decremented.
func CheckStock(records []Record, initialStock int64) Finding {
	return checkStock(records, initialStock, checkGaps)
}

// gapChecker decides whether unknownWrites account for the gaps of a chain.
type gapChecker func(gaps []gap, unknownWrites []*Record) Finding

func checkStock(records []Record, initialStock int64, explainGaps gapChecker) Finding {
	for _, record := range records {
		if record.Outcome < OutcomeUnknown && record.Result < 0 {
			return newViolation("stock is negative: %v", record)
		}
		if record.Kind == workload.KindTakeStock && record.Outcome == OutcomeObserved && record.Result >= int64(record.Amount) {
			return newViolation("false sold out: %v", record)
		}
	}
	return checkChain(records, func(value int64) int64 { return initialStock - value }, explainGaps)
}

// checkChain sorts the answered operations by value, which is their only possible linearization.
// That order must not overlap or contradict real time, and writes with an unknown outcome must
// account for every gap in it.
func checkChain(records []Record, countUnits func(value int64) int64, explainGaps gapChecker) Finding {
	chain := make([]link, 0, len(records))
	var unknownWrites []*Record
	for index := range records {
		record := &records[index]
		units := countUnits(record.Result)
		switch record.Outcome {
		case OutcomeApplied:
			chain = append(chain, link{units - int64(record.Amount), units, record})
		case OutcomeObserved:
			chain = append(chain, link{units, units, record})
		case OutcomeUnknown:
			unknownWrites = append(unknownWrites, record)
		}
	}
	// Observations of one value commute. Ordering them by call never contradicts real time.
	slices.SortFunc(chain, func(a, b link) int {
		return cmp.Or(cmp.Compare(a.before, b.before), cmp.Compare(a.after, b.after), cmp.Compare(a.record.Call, b.record.Call))
	})
	var gaps []gap
	var firstReturned *Record // among the links from index on
	for index, current := range slices.Backward(chain) {
		if firstReturned != nil && firstReturned.Return < current.record.Call {
			return newViolation("stale value or lost write: %v started after %v", current.record, firstReturned)
		}
		if firstReturned == nil || current.record.Return < firstReturned.Return {
			firstReturned = current.record
		}
		var previous link
		if index > 0 {
			previous = chain[index-1]
		}
		switch size := current.before - previous.after; {
		case size > 0:
			gaps = append(gaps, gap{size: size, deadline: firstReturned.Return, successor: current.record})
		case size < 0 && index == 0:
			return newViolation("value is beyond the initial value: %v", current.record)
		case size < 0:
			return newViolation("units were applied twice: %v overlaps %v", current.record, previous.record)
		}
	}
	slices.Reverse(gaps)
	return explainGaps(gaps, unknownWrites)
}

// gap is a run of units that no acknowledged write applied.
type gap struct {
	size      int64
	deadline  time.Duration // the writes that fill the gap were called no later
	successor *Record
	supply    amountCounts // unknown writes called between the previous gap's deadline and this one
	reserve   amountCounts // writes that later gaps of exactly their amount are short of
}
