package promises

import (
	"time"

	"github.com/anishathalye/porcupine"
)

const searchTimeout = time.Minute

// registerModel takes an *operation as input. Its output is the previous value, or nil if that was not returned.
var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		o := input.(*operation)
		if output != nil && output != state {
			return false, state
		}
		if o.kind == kindRegisterRead || o.condition != nil && *o.condition != state {
			return true, state
		}
		return true, o.id
	},
}

// checkRegisters searches for a linearization of each key that is overwritten and deleted.
func checkRegisters(h *history, v violations) {
	operations := h.selectOperations(kindRegisterRead, kindRegisterWrite)
	isObserved := map[string]bool{"": true}
	for _, o := range operations {
		for index := range o.keys {
			if o.isSuccess() {
				isObserved[o.getValue(index)] = true
			}
			if o.condition != nil {
				isObserved[*o.condition] = true
			}
		}
	}
	histories := map[string][]porcupine.Operation{}
	for _, o := range operations {
		for index, key := range o.keys {
			entry := porcupine.Operation{Input: o, Call: int64(o.sent), Return: int64(o.received)}
			switch {
			case o.isSuccess() && o.commands[0][0] == "MSET":
			case o.isSuccess():
				entry.Output = o.getValue(index)
			case o.kind == kindRegisterWrite && o.canTakeEffect() && isObserved[o.id]:
				entry.Return = int64(infiniteTime)
			default:
				continue // Omitting a write can only remove linearizations, so it hides no violation.
			}
			histories[key] = append(histories[key], entry)
		}
	}
	for key, entries := range histories {
		if result := porcupine.CheckOperationsTimeout(registerModel, entries, searchTimeout); result != porcupine.Ok {
			v.addViolation("linearizability", "the search over the %d operations on %s returned %s", len(entries), key, result)
		}
	}
}
