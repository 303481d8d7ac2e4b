package history

import (
	"math"
	"time"

	"github.com/vurelia/onetrip/internal/workload"
)

// valueAnonymous replaces every value that no operation of the history mentions after its write.
const valueAnonymous = ValueID(math.MaxUint32)

// condition is what a transition requires of the current value.
type condition uint8

const (
	conditionNone condition = iota
	conditionEqual
	conditionNotEqual
)

// effect is what a transition requires and does. Absence is equality to ValueAbsent.
type effect struct {
	condition  condition
	operand    ValueID
	isWrite    bool
	written    ValueID
	isOptional bool // the outcome is unknown
}

// transition is the input of one Porcupine operation.
type transition struct {
	effect
	callTime, returnTime time.Duration
	isEnd                bool  // follows every answered operation; optional writes after it never took effect
	group                int   // index in interchangeableEffects, or -1
	sequence             int32 // order inside the group
}

// interchangeableEffects lists the effects that occur many times in one history. Transitions with
// the same effect can be linearized in call order, which turns their 2^n subsets into n prefixes.
var interchangeableEffects = [...]effect{
	{condition: conditionEqual, operand: ValueAbsent},
	{condition: conditionNotEqual, operand: ValueAbsent},
	{isOptional: true, isWrite: true, written: valueAnonymous},
	{isOptional: true, isWrite: true, written: valueAnonymous, condition: conditionEqual, operand: ValueAbsent},
	{isOptional: true, isWrite: true, written: ValueAbsent, condition: conditionNotEqual, operand: ValueAbsent},
}

func newTransition(record *Record) transition {
	result := transition{callTime: record.Call, returnTime: record.Return}
	result.isWrite, result.written = true, record.Written
	switch record.Kind {
	case workload.KindGet:
		result.effect = effect{condition: conditionEqual, operand: ValueID(record.Result)}
		return result
	case workload.KindSetIfAbsent:
		result.condition = conditionEqual
	case workload.KindDelete:
		result.condition = conditionNotEqual
	case workload.KindSetIfEqual, workload.KindDeleteIfEqual:
		result.condition, result.operand = conditionEqual, record.Expected
	}
	switch record.Outcome {
	case OutcomeObserved:
		result.effect = effect{condition: conditionEqual + conditionNotEqual - result.condition, operand: result.operand}
	case OutcomeUnknown:
		result.isOptional, result.returnTime = true, never
	}
	return result
}

// requiresValue reports whether the transition proves that the register held its operand, a value
// that is stored at most once.
func (t *transition) requiresValue() bool {
	return t.condition == conditionEqual && t.operand != ValueAbsent && !t.isOptional
}

func (t *transition) acceptsValue(value ValueID) bool {
	return t.condition == conditionNone || (t.condition == conditionEqual) == (value == t.operand)
}

// registerState is Porcupine's state. Only value is the register's; the other fields prune the search.
type registerState struct {
	value          ValueID
	observerCount  int32 // transitions that still require value
	hasEnded       bool
	groupSequences [len(interchangeableEffects)]int32
}

// applyTransition is the sequential specification. observerCounts holds the number of transitions
// that require each value: a value never returns, so it may not be overwritten before all of them ran.
func applyTransition(state registerState, input *transition, observerCounts map[ValueID]int32) (registerState, bool) {
	if input.isEnd || state.hasEnded {
		return registerState{hasEnded: true}, true
	}
	if !input.acceptsValue(state.value) {
		return state, false
	}
	if input.group >= 0 {
		if state.groupSequences[input.group] != input.sequence {
			return state, false
		}
		state.groupSequences[input.group]++
	}
	if input.requiresValue() {
		state.observerCount--
	}
	if input.isWrite {
		if state.observerCount > 0 {
			return state, false
		}
		state.value, state.observerCount = input.written, observerCounts[input.written]
	}
	return state, true
}
