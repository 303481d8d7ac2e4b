package lua

import (
	"strings"

	"github.com/vurelia/onetrip/internal/command/script/number"
)

// AllocateBytes charges for a buffer, and returns it. The buffer is valid until the next run.
func (m *Machine) AllocateBytes(length int) []byte {
	m.ChargeMemory(length)
	return m.bytes.allocateSlice(length)
}

// CopyString charges for a copy of text, and returns it.
func (m *Machine) CopyString(text string) Value {
	return BorrowBytes(append(m.AllocateBytes(len(text))[:0], text...))
}

// CopyBytes charges for a copy of data, and returns it as a string.
func (m *Machine) CopyBytes(data []byte) Value {
	return BorrowBytes(append(m.AllocateBytes(len(data))[:0], data...))
}

// Builder builds a string and charges for it. The builders of a machine share one buffer, so only the most recent
// unfinished Builder may be used. An error discards the builders of the calls that it unwinds.
type Builder struct {
	machine *Machine
	start   int
}

// NewBuilder starts an empty string.
func (m *Machine) NewBuilder() Builder { return Builder{m, len(m.scratch)} }

// AppendString appends text.
func (b Builder) AppendString(text string) {
	b.machine.ChargeSteps(1)
	b.machine.ChargeMemory(len(text))
	b.machine.scratch = append(b.machine.scratch, text...)
}

// AppendBytes appends data.
func (b Builder) AppendBytes(data ...byte) { b.AppendString(BorrowBytes(data).AsString()) }

// GetLength returns the number of bytes appended so far.
func (b Builder) GetLength() int { return len(b.machine.scratch) - b.start }

// FinishString returns the string, and ends the use of b.
func (b Builder) FinishString() Value {
	m := b.machine
	text := m.bytes.allocateSlice(b.GetLength())
	copy(text, m.scratch[b.start:])
	m.scratch = m.scratch[:b.start]
	return BorrowBytes(text)
}

// TruncateAtZero returns text up to its first zero byte, as a C function would read it.
func TruncateAtZero(text string) string {
	prefix, _, _ := strings.Cut(text, "\x00")
	return prefix
}

// CoerceString returns the text of a string or a number.
func (m *Machine) CoerceString(value Value) (text string, ok bool) {
	if value.IsNumber() {
		return m.formatNumber(value.AsNumber()).AsString(), true
	}
	return value.AsString(), value.IsString()
}

func (m *Machine) formatNumber(value float64) Value {
	m.ChargeSteps(formatSteps)
	var buffer [32]byte
	return m.CopyBytes(number.AppendText(buffer[:0], value))
}

// CoerceNumber returns the value of a number or a numeric string.
func (m *Machine) CoerceNumber(value Value) (result float64, ok bool) {
	switch {
	case value.IsNumber():
		return value.AsNumber(), true
	case value.IsString():
		result, ok = number.ParseText(value.AsString())
		m.ChargeSteps(number.GetParseCost(value.AsString(), result))
	}
	return result, ok
}

var toStringName = NewName("__tostring")

// ConvertToString implements tostring. The result of a __tostring metamethod may be of any kind.
func (m *Machine) ConvertToString(value Value) Value {
	if handler := m.GetField(m.GetMetatable(value), toStringName); !handler.IsNil() {
		return m.CallFunction(handler, value)
	}
	switch value.GetKind() {
	case KindNil:
		return MakeString("nil")
	case KindBoolean:
		if value.IsTrue() {
			return MakeString("true")
		}
		return MakeString("false")
	case KindNumber:
		return m.formatNumber(value.AsNumber())
	case KindString:
		return value
	case KindUserdata:
		return MakeString("userdata: (nil)")
	default:
		return m.formatObject(value)
	}
}
