package library

import (
	"math"

	"github.com/vurelia/onetrip/internal/command/script/lua"
	"github.com/vurelia/onetrip/internal/command/script/number"
)

const radiansPerDegree = math.Pi / 180

func defineMath(m *lua.Machine, random *Random) {
	functions := lua.Functions{
		"abs":    newUnaryFunction(math.Abs, 0),
		"atan2":  newBinaryFunction(number.ComputeAtan2),
		"ceil":   newUnaryFunction(math.Ceil, 0),
		"deg":    newUnaryFunction(func(x float64) float64 { return x / radiansPerDegree }, 0),
		"floor":  newUnaryFunction(math.Floor, 0),
		"fmod":   computeRemainder,
		"frexp":  splitExponent,
		"ldexp":  shiftExponent,
		"max":    newSelector(func(candidate, best float64) bool { return candidate > best }),
		"min":    newSelector(func(candidate, best float64) bool { return candidate < best }),
		"mod":    computeRemainder,
		"modf":   splitFraction,
		"pow":    newBinaryFunction(number.ComputePower),
		"rad":    newUnaryFunction(func(x float64) float64 { return x * radiansPerDegree }, 0),
		"random": random.generateNumber,
		"randomseed": func(m *lua.Machine, arguments lua.Arguments) {
			random.SetSeed(uint64(uint32(m.RequireInt32(arguments, 0))))
		},
		"sqrt": newUnaryFunction(math.Sqrt, 0),
	}
	for name, compute := range map[string]func(float64) float64{
		"acos": number.ComputeAcos, "asin": number.ComputeAsin, "atan": number.ComputeAtan,
		"cos": number.ComputeCos, "sin": number.ComputeSin, "tan": number.ComputeTan,
		"cosh": number.ComputeCosh, "sinh": number.ComputeSinh, "tanh": number.ComputeTanh,
		"exp": number.ComputeExp, "log": number.ComputeLog, "log10": number.ComputeLog10,
	} {
		functions[name] = newUnaryFunction(compute, lua.ElementarySteps)
	}
	table := m.DefineLibrary("math", functions)
	m.DefineField(table, "huge", lua.MakeNumber(math.Inf(1)))
	m.DefineField(table, "pi", lua.MakeNumber(math.Pi))
}

func newUnaryFunction(compute func(float64) float64, steps int) lua.NativeFunction {
	return func(m *lua.Machine, arguments lua.Arguments) {
		m.ChargeSteps(steps)
		m.PushValue(lua.MakeNumber(compute(m.RequireNumber(arguments, 0))))
	}
}

// requireNumberPair checks the second argument first, as Redis does.
func requireNumberPair(m *lua.Machine, arguments lua.Arguments) (first, second float64) {
	second = m.RequireNumber(arguments, 1)
	return m.RequireNumber(arguments, 0), second
}

func newBinaryFunction(compute func(float64, float64) float64) lua.NativeFunction {
	return func(m *lua.Machine, arguments lua.Arguments) {
		m.ChargeSteps(lua.ElementarySteps)
		m.PushValue(lua.MakeNumber(compute(requireNumberPair(m, arguments))))
	}
}

func newSelector(isBetter func(candidate, best float64) bool) lua.NativeFunction {
	return func(m *lua.Machine, arguments lua.Arguments) {
		best := m.RequireNumber(arguments, 0)
		for index := 1; index < len(arguments); index++ {
			if candidate := m.RequireNumber(arguments, index); isBetter(candidate, best) {
				best = candidate
			}
		}
		m.PushValue(lua.MakeNumber(best))
	}
}

func computeRemainder(m *lua.Machine, arguments lua.Arguments) {
	dividend, divisor := requireNumberPair(m, arguments)
	m.ChargeSteps(number.GetExponentMagnitude(dividend) + number.GetExponentMagnitude(divisor))
	m.PushValue(lua.MakeNumber(math.Mod(dividend, divisor)))
}

func splitExponent(m *lua.Machine, arguments lua.Arguments) {
	mantissa, exponent := math.Frexp(m.RequireNumber(arguments, 0))
	m.PushValues(lua.MakeNumber(mantissa), lua.MakeInteger(exponent))
}

func shiftExponent(m *lua.Machine, arguments lua.Arguments) {
	exponent := m.RequireInt32(arguments, 1)
	m.PushValue(lua.MakeNumber(math.Ldexp(m.RequireNumber(arguments, 0), exponent)))
}

func splitFraction(m *lua.Machine, arguments lua.Arguments) {
	integer, fraction := math.Modf(m.RequireNumber(arguments, 0))
	if math.IsInf(integer, 0) {
		fraction = math.Copysign(0, integer)
	}
	m.PushValues(lua.MakeNumber(integer), lua.MakeNumber(fraction))
}

// Random is the generator of math.random: POSIX lrand48, as in Redis.
type Random struct{ state uint64 }

const randomMultiplier = 0x5deece66d

// SetSeed restarts the sequence. A seed below 2^32 gives the sequence of math.randomseed(seed).
func (r *Random) SetSeed(seed uint64) { r.state = seed<<16 + seed>>32*randomMultiplier + 0x330e }

func (r *Random) generateNumber(m *lua.Machine, arguments lua.Arguments) {
	r.state = (r.state*randomMultiplier + 0xb) & (1<<48 - 1)
	fraction := float64(r.state>>17%math.MaxInt32) / math.MaxInt32
	if len(arguments) == 0 {
		m.PushValue(lua.MakeNumber(fraction))
		return
	}
	if len(arguments) > 2 {
		m.RaiseErrorf("wrong number of arguments")
	}
	lower := 1
	if len(arguments) == 2 {
		lower = m.RequireInt32(arguments, 0)
	}
	upper := m.RequireInt32(arguments, len(arguments)-1)
	m.CheckArgument(lower <= upper, len(arguments)-1, "interval is empty")
	m.PushValue(lua.MakeNumber(math.Floor(fraction*float64(upper-lower+1)) + float64(lower)))
}
