package command

import (
	"slices"
	"strconv"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// MeetsConditions reports whether e meets the instruction's conditions and bounds.
func (e *entry) MeetsConditions(i *registry.Instruction) bool {
	if i.HasOption(registry.OptionLowerBound | registry.OptionUpperBound) {
		value, isInteger := e.GetInteger()
		lowerBound, upperBound := i.GetBounds()
		return isInteger && lowerBound <= value && value <= upperBound
	}
	if i.HasOption(registry.OptionIfAbsent) && e.HasValue || i.HasOption(registry.OptionIfPresent) && !e.HasValue {
		return false
	}
	if i.HasOption(registry.OptionIfEqual | registry.OptionIfNotEqual) {
		return i.HasOption(registry.OptionIfEqual) == (e.Type == rowformat.TypeString && e.executor.hasEqualValue(e, i.Operand))
	}
	return true
}

// AssignValue overwrites the key, with the deadline that the instruction's options give it.
func (e *entry) AssignValue(i *registry.Instruction, value []byte) {
	if i.HasOption(registry.OptionKeepDeadline) {
		e.updateValue(value)
		e.Refunds = nil
		e.ReportEvent(feed.ClassString, "set")
		return
	}
	e.overwriteValue(value)
	// Redis reports "expire" after the "set" of SET, and before that of MSETEX.
	if i.Opcode == registry.OpcodeSet && !e.IsPastDeadline(i) {
		e.ReportEvent(feed.ClassString, "set")
	}
	if e.ApplyDeadlineOptions(i); i.Opcode != registry.OpcodeSet && e.HasValue {
		e.ReportEvent(feed.ClassString, "set")
	}
}

func (e *entry) UpdateInteger(value int64) {
	x := e.executor
	start := len(x.digits)
	x.digits = strconv.AppendInt(x.digits, value, 10)
	e.updateValue(slices.Clip(x.digits[start:]))
}

// overwriteValue replaces the value, and drops the deadline and the refunds.
func (e *entry) overwriteValue(value []byte) {
	e.Record = rowformat.Record{HasValue: true, Value: value, Tombstone: e.Tombstone, Incarnation: e.Incarnation}
	e.markModified()
}

// updateValue replaces the value, and keeps the deadline and the refunds of an existing key.
func (e *entry) updateValue(value []byte) {
	if !e.HasValue {
		e.overwriteValue(value)
		return
	}
	e.Type, e.LargeValue, e.Value = rowformat.TypeString, nil, value
	e.markModified()
}

// AppendValue extends the value, which it creates if the key is absent. Values that alias a payload or a row have no spare
// capacity, so the first append copies, and later ones of the same transaction, or to the same LargeValue, take amortized constant time.
func (e *entry) AppendValue(suffix []byte) {
	if !e.HasValue {
		e.overwriteValue(nil)
	}
	e.Value = append(e.Value, suffix...)
	e.markModified()
}

// RemoveValue deletes the key, if it exists, and drops its refunds.
func (e *entry) RemoveValue() {
	if e.HasValue {
		e.ClearRecord()
		e.markModified()
	}
}

func (e *entry) Exists() bool { return e.HasValue }

func (e *entry) GetType() rowformat.ValueType { return e.Type }

// LoadValue counts toward maxCopiedBytes. Its result has GetLength bytes even if the row is malformed, which fails the program.
func (e *entry) LoadValue() []byte {
	e.executor.copiedBytes += e.GetLength()
	if value := e.executor.loadValue(e); len(value) == e.GetLength() {
		return slices.Clip(value)
	}
	return make([]byte, e.GetLength())
}

// OverwriteValue counts toward maxCopiedBytes.
func (e *entry) OverwriteValue(value []byte) {
	e.executor.copiedBytes += len(value)
	e.overwriteValue(slices.Clip(value))
}

// UpdateValue counts toward maxCopiedBytes.
func (e *entry) UpdateValue(value []byte) {
	e.executor.copiedBytes += len(value)
	e.updateValue(slices.Clip(value))
}
