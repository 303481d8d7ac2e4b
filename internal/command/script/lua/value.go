package lua

import (
	"math"
	"unsafe"
)

// Kind is the type of a Value.
type Kind uint8

// The kinds. The only userdata is Null.
const (
	KindNil Kind = iota
	KindBoolean
	KindNumber
	KindString
	KindTable
	KindFunction
	KindUserdata
)

var kindNames = [...]string{"nil", "boolean", "number", "string", "table", "function", "userdata"}

func (k Kind) String() string { return kindNames[k] }

// Value is a Lua value in two words, so that numbers and strings need no boxing. The zero Value is Nil.
// All unsafe code of the package is in this file.
type Value struct {
	// pointer is nil exactly for nil and false, and &numberTag for a number.
	pointer unsafe.Pointer
	// bits is the encoding of a number. Otherwise its low byte is the Kind, and the rest is the length of a string.
	bits uint64
}

// numberTag marks numbers. placeholder is the pointer of the other true values that refer to no memory.
var numberTag, placeholder byte

// The constant values. Null is cjson.null.
var (
	Nil   = Value{}
	False = Value{bits: uint64(KindBoolean)}
	True  = Value{unsafe.Pointer(&placeholder), uint64(KindBoolean)}
	Null  = Value{unsafe.Pointer(&placeholder), uint64(KindUserdata)}
)

// MakeBoolean returns True or False.
func MakeBoolean(value bool) Value {
	if value {
		return True
	}
	return False
}

// MakeNumber returns value as a Value.
func MakeNumber(value float64) Value {
	return Value{unsafe.Pointer(&numberTag), math.Float64bits(value)}
}

// MakeInteger returns the number nearest to value.
func MakeInteger(value int) Value { return MakeNumber(float64(value)) }

// MakeString returns a Value that shares the memory of text. It charges nothing: new text needs a Builder or CopyString.
func MakeString(text string) Value {
	if text == "" {
		return Value{unsafe.Pointer(&placeholder), uint64(KindString)}
	}
	return Value{unsafe.Pointer(unsafe.StringData(text)), uint64(len(text))<<8 | uint64(KindString)}
}

// BorrowBytes returns a string that shares the memory of data, which must not change during the run.
func BorrowBytes(data []byte) Value {
	return MakeString(unsafe.String(unsafe.SliceData(data), len(data)))
}

// MakeTable returns table, which must not be nil, as a Value.
func MakeTable(table *Table) Value { return Value{unsafe.Pointer(table), uint64(KindTable)} }

func makeFunction(callee *function) Value { return Value{unsafe.Pointer(callee), uint64(KindFunction)} }

// cellBits marks a stack slot or an upvalue that refers to a captured variable. Scripts never see such a Value.
const cellBits = 0xff

func makeCell(cell *Value) Value { return Value{unsafe.Pointer(cell), cellBits} }

func (v Value) asCell() *Value { return (*Value)(v.getPointer(cellBits)) }

// getPointer returns the pointer of a Value that is not a number and has the given bits, or nil.
func (v Value) getPointer(bits uint64) unsafe.Pointer {
	if v.bits != bits || v.IsNumber() {
		return nil
	}
	return v.pointer
}

// GetKind returns the type of v.
func (v Value) GetKind() Kind {
	if v.IsNumber() {
		return KindNumber
	}
	return Kind(v.bits)
}

// IsNil reports whether v is nil.
func (v Value) IsNil() bool { return v == Value{} }

// IsTrue reports whether v is neither nil nor false.
func (v Value) IsTrue() bool { return v.pointer != nil }

// IsNumber reports whether v is a number.
func (v Value) IsNumber() bool { return v.pointer == unsafe.Pointer(&numberTag) }

// IsString reports whether v is a string.
func (v Value) IsString() bool { return Kind(v.bits) == KindString && !v.IsNumber() }

// AsNumber returns the number in v. The result is meaningless for another kind.
func (v Value) AsNumber() float64 { return math.Float64frombits(v.bits) }

// AsString returns the string in v, or "" for another kind. The result is valid until the machine's next run.
func (v Value) AsString() string {
	if !v.IsString() {
		return ""
	}
	return unsafe.String((*byte)(v.pointer), v.bits>>8)
}

// AsBytes is like AsString. The caller must not modify the result.
func (v Value) AsBytes() []byte {
	if !v.IsString() {
		return nil
	}
	return unsafe.Slice((*byte)(v.pointer), v.bits>>8)
}

// AsTable returns the table in v, or nil for another kind.
func (v Value) AsTable() *Table { return (*Table)(v.getPointer(uint64(KindTable))) }

func (v Value) asFunction() *function { return (*function)(v.getPointer(uint64(KindFunction))) }

// isSameKey compares two normalized table keys.
func (v Value) isSameKey(other Value) bool {
	return v.bits == other.bits && (v.pointer == other.pointer || v.hasSameText(other))
}

func (v Value) hasSameText(other Value) bool {
	return v.IsString() && other.IsString() && v.AsString() == other.AsString()
}
