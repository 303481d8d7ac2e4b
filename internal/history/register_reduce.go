package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// reduceTransitions removes the transitions that others imply and merges indistinguishable values.
// The result is linearizable exactly if the input is. Both are sorted by call time.
func reduceTransitions(transitions []transition) []transition {
	transitions = removeImpliedObservations(removeImpliedMismatches(transitions))
	isMentioned := map[ValueID]bool{ValueAbsent: true}
	for _, current := range transitions {
		isMentioned[current.operand] = true
	}
	var groupSizes [len(interchangeableEffects)]int32
	for index := range transitions {
		current := &transitions[index]
		if !isMentioned[current.written] {
			current.written = valueAnonymous
		}
		if current.group = slices.Index(interchangeableEffects[:], current.effect); current.group >= 0 {
			current.sequence = groupSizes[current.group]
			groupSizes[current.group]++
		}
	}
	return transitions
}

// removeImpliedObservations drops an observation whose interval contains that of an equal one: it can
// be linearized at the same instant. Of the reads of a value that is stored once, only the first to
// return and the last to be called remain, because they bound the lifetime of the value.
func removeImpliedObservations(transitions []transition) []transition {
	kept := make([]transition, 0, len(transitions))
	type group struct{ count, firstIndex int } // firstIndex is the index in kept of the first to return
	groups := make(map[effect]group)
	for _, current := range slices.Backward(transitions) {
		if !current.isWrite {
			existing := groups[current.effect]
			if existing.count > 0 && kept[existing.firstIndex].returnTime <= current.returnTime {
				continue
			}
			if existing.count == 2 && current.requiresValue() {
				kept[existing.firstIndex] = current
				continue
			}
			groups[current.effect] = group{existing.count + 1, len(kept)}
		}
		kept = append(kept, current)
	}
	slices.Reverse(kept)
	slices.SortStableFunc(kept, func(a, b transition) int { return cmp.Compare(a.callTime, b.callTime) })
	return kept
}

// removeImpliedMismatches drops a failed IFEQ if its operand was certainly overwritten before the
// IFEQ returned: some acknowledged write lies entirely between the operand's write and that return.
func removeImpliedMismatches(transitions []transition) []transition {
	writeReturns := make(map[ValueID]time.Duration)
	earliestWriteReturns := make([]time.Duration, len(transitions)+1) // among the writes from each index on
	earliestWriteReturns[len(transitions)] = never
	for index, current := range slices.Backward(transitions) {
		earliestWriteReturns[index] = earliestWriteReturns[index+1]
		if current.isWrite {
			writeReturns[current.written] = current.returnTime
			earliestWriteReturns[index] = min(earliestWriteReturns[index], current.returnTime)
		}
	}
	kept := make([]transition, 0, len(transitions))
	for _, current := range transitions {
		if current.condition == conditionNotEqual && current.operand != ValueAbsent {
			// An operand that no transition writes can only be the initial value, which precedes them all.
			index := 0
			if writeReturn, isWritten := writeReturns[current.operand]; isWritten {
				index = sort.Search(len(transitions), func(index int) bool { return transitions[index].callTime > writeReturn })
			}
			if earliestWriteReturns[index] < current.returnTime {
				continue
			}
		}
		kept = append(kept, current)
	}
	return kept
}
