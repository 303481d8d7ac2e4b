package library

import (
	"math/bits"

	"github.com/vurelia/onetrip/internal/command/script/lua"
	"github.com/vurelia/onetrip/internal/command/script/number"
)

func defineBit(m *lua.Machine) {
	m.DefineLibrary("bit", lua.Functions{
		"arshift": newBitShift(func(x uint32, count int) uint32 { return uint32(int32(x) >> count) }),
		"band":    newBitReduction(func(x, y uint32) uint32 { return x & y }),
		"bnot":    newBitTransform(func(x uint32) uint32 { return ^x }),
		"bor":     newBitReduction(func(x, y uint32) uint32 { return x | y }),
		"bswap":   newBitTransform(bits.ReverseBytes32),
		"bxor":    newBitReduction(func(x, y uint32) uint32 { return x ^ y }),
		"lshift":  newBitShift(func(x uint32, count int) uint32 { return x << count }),
		"rol":     newBitShift(bits.RotateLeft32),
		"ror":     newBitShift(func(x uint32, count int) uint32 { return bits.RotateLeft32(x, -count) }),
		"rshift":  newBitShift(func(x uint32, count int) uint32 { return x >> count }),
		"tobit":   newBitTransform(func(x uint32) uint32 { return x }),
		"tohex":   formatHexadecimal,
	})
}

// requireBits rounds an argument to the nearest integer modulo 2^32. The addition moves that into the low bits of
// the mantissa, and also reproduces Redis's results beyond 2^51.
func requireBits(m *lua.Machine, arguments lua.Arguments, index int) uint32 {
	return uint32(number.ToBits64(m.RequireNumber(arguments, index) + 0x1.8p52))
}

func pushBits(m *lua.Machine, value uint32) { m.PushValue(lua.MakeInteger(int(int32(value)))) }

func newBitTransform(transform func(uint32) uint32) lua.NativeFunction {
	return func(m *lua.Machine, arguments lua.Arguments) { pushBits(m, transform(requireBits(m, arguments, 0))) }
}

func newBitShift(shift func(uint32, int) uint32) lua.NativeFunction {
	return func(m *lua.Machine, arguments lua.Arguments) {
		pushBits(m, shift(requireBits(m, arguments, 0), int(requireBits(m, arguments, 1)&31)))
	}
}

func newBitReduction(combine func(uint32, uint32) uint32) lua.NativeFunction {
	return func(m *lua.Machine, arguments lua.Arguments) {
		result := requireBits(m, arguments, 0)
		for index := len(arguments) - 1; index > 0; index-- {
			result = combine(result, requireBits(m, arguments, index))
		}
		pushBits(m, result)
	}
}

func formatHexadecimal(m *lua.Machine, arguments lua.Arguments) {
	value, digitCount, digits := requireBits(m, arguments, 0), 8, "0123456789abcdef"
	if len(arguments) > 1 {
		digitCount = int(int32(requireBits(m, arguments, 1)))
	}
	if digitCount < 0 {
		digitCount, digits = -digitCount, "0123456789ABCDEF"
	}
	text := m.AllocateBytes(min(digitCount, 8))
	for index := range text {
		text[len(text)-1-index] = digits[value>>(4*index)&15]
	}
	m.PushValue(lua.BorrowBytes(text))
}
