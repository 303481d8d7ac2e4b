package history

import (
	"slices"
	"sort"
	"time"
)

// FindRegisterAnomaly is the part of CheckRegister that needs no search, however busy the register is.
// It finds stale values, lost writes and refused writes that took effect, but not every violation.
func FindRegisterAnomaly(records []Record, initialValues []ValueID) Finding {
	if finding := checkProvenance(records, initialValues); finding.Verdict != VerdictPassed {
		return finding
	}
	return checkFreshness(listTransitions(records))
}

// checkProvenance requires every observed value to come from a write that may have taken effect.
func checkProvenance(records []Record, initialValues []ValueID) Finding {
	writers := make(map[ValueID]*Record)
	for index := range records {
		writers[records[index].Written] = &records[index]
	}
	for _, record := range records {
		current := newTransition(&record)
		if record.Outcome == OutcomeRefused || !current.requiresValue() || slices.Contains(initialValues, current.operand) {
			continue
		}
		switch writer := writers[current.operand]; {
		case writer == nil:
			return newViolation("value was never written: %v", record)
		case writer.Outcome == OutcomeRefused || writer.Outcome == OutcomeObserved:
			return newViolation("a refused write took effect: %v saw %v", record, writer)
		}
	}
	return Finding{}
}

// checkFreshness finds a value, or an absence, that was observed after it was certainly overwritten.
func checkFreshness(transitions []transition) Finding {
	overwrites := newOverwriteIndex(transitions)
	writers := make(map[ValueID]*transition)
	for index := range transitions {
		writers[transitions[index].written] = &transitions[index]
	}
	// lastDeleteReturns[i] is the latest return of a delete among the first i transitions.
	lastDeleteReturns := make([]time.Duration, len(transitions)+1)
	for index, current := range transitions {
		if lastDeleteReturns[index+1] = lastDeleteReturns[index]; current.isWrite && current.written == ValueAbsent {
			lastDeleteReturns[index+1] = max(lastDeleteReturns[index], current.returnTime)
		}
	}
	for _, current := range transitions {
		if current.condition != conditionEqual || current.isOptional {
			continue
		}
		var storedBy time.Duration // 0 for an initial value
		if current.operand == ValueAbsent {
			storedBy = lastDeleteReturns[countCallsUntil(transitions, current.returnTime)]
		} else if writer := writers[current.operand]; writer != nil {
			storedBy = writer.returnTime
		}
		if overwrite := overwrites.findFirstAfter(storedBy); overwrite != nil && overwrite.returnTime < current.callTime {
			return newViolation("stale value or lost write: %v started after %v", current.record, overwrite.record)
		}
	}
	return Finding{}
}

// overwriteIndex finds acknowledged writes in transitions that are sorted by call time.
type overwriteIndex struct {
	transitions []transition
	firstWrites []*transition // the first to return among the writes from each index on
}

func newOverwriteIndex(transitions []transition) overwriteIndex {
	firstWrites := make([]*transition, len(transitions)+1)
	for index, current := range slices.Backward(transitions) {
		first := firstWrites[index+1]
		if current.isWrite && !current.isOptional && (first == nil || current.returnTime < first.returnTime) {
			first = &transitions[index]
		}
		firstWrites[index] = first
	}
	return overwriteIndex{transitions, firstWrites}
}

// findFirstAfter returns the first write to return of those called after instant, or nil.
func (o overwriteIndex) findFirstAfter(instant time.Duration) *transition {
	return o.firstWrites[countCallsUntil(o.transitions, instant)]
}

func countCallsUntil(transitions []transition, instant time.Duration) int {
	return sort.Search(len(transitions), func(index int) bool { return transitions[index].callTime > instant })
}
