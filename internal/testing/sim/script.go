package sim

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// getSlot returns the slot of key in a scenario with scripts. Such a scenario has no claims.
func getSlot(key Key) uint16 { return uint16(key / 4) }

func (o *Operation) getSlotKey() Key { return order.GetSlotKey(getSlot(o.Keys[0])) }

// listOrderedKeys returns the keys on which the operation keeps its session's order.
func (o *Operation) listOrderedKeys() []Key {
	if o.IsScript {
		return slices.Concat(o.Keys, o.UndeclaredKeys)
	}
	return o.Keys
}

// findMissingKeys returns the keys that the operation needs besides declared in order to access its UndeclaredKeys.
func (o *Operation) findMissingKeys(declared []Key) []Key {
	needed := o.UndeclaredKeys
	if o.IsScript && len(needed) > 0 {
		needed = []Key{o.getSlotKey()}
	}
	if slices.ContainsFunc(needed, func(key Key) bool { return !slices.Contains(declared, key) }) {
		return slices.Clone(needed)
	}
	return nil
}

// ListSlots implements replica.StateMachine.
func (m *machine) ListSlots(payload []byte) (slots []uint16) {
	operation := m.history.getOperation(payload)
	for _, key := range slices.Concat(operation.Keys, operation.UndeclaredKeys) {
		slots = append(slots, getSlot(key))
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

// convertToScript leaves command its first key, and lets it access some other keys of that slot.
func (s *scenario) convertToScript(command *Command) {
	command.Keys, command.UndeclaredKeys = command.Keys[:1], nil
	command.IsScript, command.DeclaresSlot = true, s.drawBool(0.5)
	for key := range Key(s.options.KeyCount) {
		if key != command.Keys[0] && getSlot(key) == getSlot(command.Keys[0]) && s.drawBool(0.6) {
			command.UndeclaredKeys = append(command.UndeclaredKeys, key)
		}
	}
}
