package history

import (
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/testing/workload"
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
	record               *Record
	callTime, returnTime time.Duration
	isEnd                bool // follows every answered operation; optional writes after it never took effect
	group                int  // index in interchangeableEffects, or -1
}

const (
	groupObservesAbsence = iota
	groupObservesPresence
)

// interchangeableEffects lists the effects that occur many times in one history. Transitions with
// the same effect can be linearized in call order, which turns their 2^n subsets into n prefixes.
var interchangeableEffects = [...]effect{
	groupObservesAbsence:  {condition: conditionEqual, operand: ValueAbsent},
	groupObservesPresence: {condition: conditionNotEqual, operand: ValueAbsent},
	{isOptional: true, isWrite: true, written: valueAnonymous},
	{isOptional: true, isWrite: true, written: valueAnonymous, condition: conditionEqual, operand: ValueAbsent},
	{isOptional: true, isWrite: true, written: ValueAbsent, condition: conditionNotEqual, operand: ValueAbsent},
}

// listTransitions omits the refused writes.
func listTransitions(records []Record) []transition {
	transitions := make([]transition, 0, len(records))
	for index := range records {
		if records[index].Outcome != OutcomeRefused {
			transitions = append(transitions, newTransition(&records[index]))
		}
	}
	return transitions
}

func newTransition(record *Record) transition {
	result := transition{record: record, callTime: record.Call, returnTime: record.Return}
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
	value         ValueID
	observerCount int32 // transitions that still require value
	hasEnded      bool
	latestCall    time.Duration // of the transitions so far
	// Directly after an optional write, isTentative is set and previousValue is what it overwrote.
	isTentative    bool
	previousValue  ValueID
	groupSequences [len(interchangeableEffects)]int32
}

// registerModel is the sequential specification of a register, restricted to one canonical order
// among those linearizations of a history that differ in nothing observable.
type registerModel struct {
	observerCounts map[ValueID]int32 // transitions that require each value
	groups         [len(interchangeableEffects)][]*transition
}

func newRegisterModel(transitions []transition) *registerModel {
	model := &registerModel{observerCounts: make(map[ValueID]int32)}
	for index := range transitions {
		current := &transitions[index]
		if current.requiresValue() {
			model.observerCounts[current.operand]++
		}
		if current.group = slices.Index(interchangeableEffects[:], current.effect); current.group >= 0 {
			model.groups[current.group] = append(model.groups[current.group], current)
		}
	}
	return model
}

// findNextInGroup returns the first transition of group that state has not applied, or nil.
func (m *registerModel) findNextInGroup(state *registerState, group int) *transition {
	if sequence := int(state.groupSequences[group]); sequence < len(m.groups[group]) {
		return m.groups[group][sequence]
	}
	return nil
}

// canOverwrite requires every observation of the current value to precede the write that replaces it:
// a written value never returns, and observing presence or absence early excludes nothing.
func (m *registerModel) canOverwrite(state *registerState) bool {
	group := groupObservesPresence
	if state.value == ValueAbsent {
		group = groupObservesAbsence
	}
	next := m.findNextInGroup(state, group)
	return state.observerCount == 0 && (next == nil || next.callTime > state.latestCall)
}

func (m *registerModel) applyTransition(state registerState, input *transition) (registerState, bool) {
	if input.isEnd || state.hasEnded {
		return registerState{hasEnded: true}, true
	}
	// An optional write can be postponed or omitted unless the next transition depends on it.
	if !input.acceptsValue(state.value) || state.isTentative && input.acceptsValue(state.previousValue) {
		return state, false
	}
	if state.isTentative, state.previousValue = input.isOptional, ValueAbsent; input.isOptional {
		state.previousValue = state.value
	}
	if input.group >= 0 {
		if m.findNextInGroup(&state, input.group) != input {
			return state, false
		}
		state.groupSequences[input.group]++
	}
	if input.requiresValue() {
		state.observerCount--
	}
	state.latestCall = max(state.latestCall, input.callTime)
	if input.isWrite {
		if !m.canOverwrite(&state) {
			return state, false
		}
		state.value, state.observerCount = input.written, m.observerCounts[input.written]
	}
	return state, true
}
