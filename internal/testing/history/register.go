package history

import (
	"fmt"
	"sort"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// windowSize is the most transitions in one search. Porcupine's memory is quadratic in it, so a
	// longer history is checked in windows that overlap by a quarter.
	windowSize = 2048
	// maxSearchSteps bounds the time and memory of one search. Reaching it is inconclusive.
	maxSearchSteps = 1 << 20
	// excerptRadius is how many operations a violation shows on each side of the search's furthest progress.
	excerptRadius = 8
)

// CheckRegister checks the history of one register, which starts with one of initialValues.
// The records must be sorted by call time.
func CheckRegister(records []Record, initialValues []ValueID) Finding {
	transitions := listTransitions(records)
	for _, initialValue := range initialValues {
		if replayTransitions(transitions, initialValue) {
			return Finding{}
		}
	}
	if finding := FindRegisterAnomaly(records, initialValues); finding.Verdict != VerdictPassed {
		return finding
	}
	transitions = reduceTransitions(transitions)
	for start := 0; ; start += windowSize * 3 / 4 {
		end := min(start+windowSize, len(transitions))
		window, candidates := selectWindow(transitions, start, end), initialValues
		if start > 0 {
			candidates = listInheritedValues(window, transitions[start].callTime)
		}
		switch verdict, progress := searchWindow(window, candidates); verdict {
		case VerdictFailed:
			return newViolation("not linearizable near:%s", formatExcerpt(records, progress))
		case VerdictInconclusive:
			return Finding{verdict, fmt.Sprintf("the search reached its limit of %d steps at %.3f s", maxSearchSteps, progress.Seconds())}
		}
		if end == len(transitions) {
			return Finding{}
		}
	}
}

// replayTransitions reports whether call order, without the optional writes, is a linearization.
// It always agrees with real time, and it settles every key without concurrent operations.
func replayTransitions(transitions []transition, value ValueID) bool {
	for index := range transitions {
		current := &transitions[index]
		if current.isOptional {
			continue
		}
		if !current.acceptsValue(value) {
			return false
		}
		if current.isWrite {
			value = current.written
		}
	}
	return true
}

// selectWindow returns what the history implies about the time from the call of transitions[start] to
// the call of transitions[end]. A write that crosses either bound becomes optional, and an observation
// that does is dropped, so the window of a linearizable history is linearizable.
func selectWindow(transitions []transition, start, end int) []transition {
	if start == 0 && end == len(transitions) {
		return transitions
	}
	endTime := never
	if end < len(transitions) {
		endTime = transitions[end].callTime
	}
	var window []transition
	for index, current := range transitions[:end] {
		if index < start || current.returnTime >= endTime {
			if !current.isWrite || current.returnTime < transitions[start].callTime {
				continue
			}
			current.isOptional, current.returnTime = true, never
		}
		window = append(window, current)
	}
	return reduceTransitions(window)
}

// listInheritedValues returns the values that the register may hold at startTime, as far as window
// can tell them apart.
func listInheritedValues(window []transition, startTime time.Duration) []ValueID {
	isExcluded := map[ValueID]bool{ValueAbsent: true}
	for _, current := range window {
		isExcluded[current.written] = isExcluded[current.written] || current.callTime > startTime
	}
	var values []ValueID
	for _, current := range window {
		if current.condition == conditionEqual && !isExcluded[current.operand] {
			values, isExcluded[current.operand] = append(values, current.operand), true
		}
	}
	return append(values, valueAnonymous, ValueAbsent)
}

// searchWindow returns the best verdict over initialValues, and the latest call that was linearized.
func searchWindow(window []transition, initialValues []ValueID) (verdict Verdict, progress time.Duration) {
	specification := newRegisterModel(window)
	operations := make([]porcupine.Operation, 0, len(window)+1)
	for index := range window {
		current := &window[index]
		operations = append(operations, porcupine.Operation{Input: current, Call: int64(current.callTime), Return: int64(current.returnTime)})
	}
	operations = append(operations, porcupine.Operation{Input: &transition{isEnd: true}, Call: int64(never - 1), Return: int64(never - 1)})
	verdict = VerdictFailed
	for _, initialValue := range initialValues {
		stepCount := 0
		model := porcupine.Model{
			Init: func() any {
				return registerState{value: initialValue, observerCount: specification.observerCounts[initialValue]}
			},
			Hash: func(state any) uint64 { return uint64(state.(registerState).value) },
			Step: func(state, input, _ any) (bool, any) {
				next, isLegal := specification.applyTransition(state.(registerState), input.(*transition))
				if !isLegal || stepCount == maxSearchSteps {
					return false, state
				}
				stepCount++
				progress = max(progress, input.(*transition).callTime)
				return true, next
			},
		}
		if porcupine.CheckOperations(model, operations) {
			return VerdictPassed, progress
		}
		if stepCount == maxSearchSteps {
			verdict = VerdictInconclusive
		}
	}
	return verdict, progress
}

func formatExcerpt(records []Record, progress time.Duration) string {
	center := sort.Search(len(records), func(index int) bool { return records[index].Call >= progress })
	var excerpt strings.Builder
	for _, record := range records[max(center-excerptRadius, 0):min(center+excerptRadius, len(records))] {
		fmt.Fprintf(&excerpt, "\n    %v", record)
	}
	return excerpt.String()
}
