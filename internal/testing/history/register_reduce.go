package history

import (
	"cmp"
	"slices"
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
	for index := range transitions {
		current := &transitions[index]
		if !isMentioned[current.written] {
			current.written = valueAnonymous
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
	overwrites := newOverwriteIndex(transitions)
	writeReturns := make(map[ValueID]time.Duration) // 0 for an initial value
	for _, current := range transitions {
		writeReturns[current.written] = current.returnTime
	}
	return slices.DeleteFunc(slices.Clone(transitions), func(current transition) bool {
		if current.condition != conditionNotEqual || current.operand == ValueAbsent {
			return false
		}
		overwrite := overwrites.findFirstAfter(writeReturns[current.operand])
		return overwrite != nil && overwrite.returnTime < current.returnTime
	})
}
