package library

import (
	"fmt"
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/command/script/lua"
)

// The values of a switch setting. Only encode_invalid_numbers accepts switchNull.
const (
	switchOff = iota
	switchOn
	switchNull
)

// jsonCodec holds the settings of a cjson module. Unlike in Redis, changes last only until the end of the run.
type jsonCodec struct {
	sparseConversion, sparseRatio, sparseSafeLength int
	maxEncodeDepth, maxDecodeDepth                  int
	numberPrecision                                 int
	bufferRetention                                 int // has no effect
	invalidNumberEncoding, invalidNumberDecoding    int
	arrayMarking                                    int
}

var defaultJSONCodec = jsonCodec{
	sparseRatio: 2, sparseSafeLength: 10, maxEncodeDepth: 1000, maxDecodeDepth: 1000, numberPrecision: 14,
	bufferRetention: switchOn, invalidNumberDecoding: switchOn,
}

// arrayMarker is the metatable field that makes a table encode as an array even if it is empty.
const arrayMarker = "__is_cjson_array"

func defineJSON(m *lua.Machine) {
	codec := &jsonCodec{}
	m.AddResetHook(func() { *codec = defaultJSONCodec })
	codec.defineModule(m, m.DefineLibrary("cjson", nil))
}

func createJSONModule(m *lua.Machine, _ lua.Arguments) {
	const moduleSteps = 300
	m.ChargeSteps(moduleSteps)
	codec, module := defaultJSONCodec, m.NewTable(0, 0)
	codec.defineModule(m, module)
	m.PushValue(lua.MakeTable(module))
}

func (c *jsonCodec) defineModule(m *lua.Machine, module *lua.Table) {
	m.DefineFunctions(module, lua.Functions{
		"decode":                     c.decodeDocument,
		"decode_array_with_array_mt": newConfigurator(newSwitchSetting(&c.arrayMarking, switchOn)),
		"decode_invalid_numbers":     newConfigurator(newSwitchSetting(&c.invalidNumberDecoding, switchOn)),
		"decode_max_depth":           newConfigurator(newIntegerSetting(&c.maxDecodeDepth, 1, math.MaxInt32)),
		"encode":                     c.encodeDocument,
		"encode_invalid_numbers":     newConfigurator(newSwitchSetting(&c.invalidNumberEncoding, switchNull)),
		"encode_keep_buffer":         newConfigurator(newSwitchSetting(&c.bufferRetention, switchOn)),
		"encode_max_depth":           newConfigurator(newIntegerSetting(&c.maxEncodeDepth, 1, math.MaxInt32)),
		"encode_number_precision":    newConfigurator(newIntegerSetting(&c.numberPrecision, 1, 14)),
		"encode_sparse_array": newConfigurator(newSwitchSetting(&c.sparseConversion, switchOn),
			newIntegerSetting(&c.sparseRatio, 0, math.MaxInt32), newIntegerSetting(&c.sparseSafeLength, 0, math.MaxInt32)),
		"new": createJSONModule,
	})
	m.DefineField(module, "null", lua.Null)
	m.DefineField(module, "_NAME", lua.MakeString("cjson"))
	m.DefineField(module, "_VERSION", lua.MakeString("2.1.0"))
}

// setting updates one setting from the argument at index, unless that is nil, and returns its value.
type setting func(m *lua.Machine, arguments lua.Arguments, index int) lua.Value

func newConfigurator(settings ...setting) lua.NativeFunction {
	return func(m *lua.Machine, arguments lua.Arguments) {
		m.CheckArgument(len(arguments) <= len(settings), len(settings), "found too many arguments")
		for index, update := range settings {
			m.PushValue(update(m, arguments, index))
		}
	}
}

func newIntegerSetting(target *int, minimum, maximum int) setting {
	return func(m *lua.Machine, arguments lua.Arguments, index int) lua.Value {
		value := lua.GetOptional(m.RequireInt32, arguments, index, *target)
		if value < minimum || value > maximum {
			m.RaiseArgumentError(0, fmt.Sprintf("expected integer between %d and %d", minimum, maximum))
		}
		*target = value
		return lua.MakeInteger(value)
	}
}

func newSwitchSetting(target *int, maximum int) setting {
	names := []string{"off", "on", "null"}[:maximum+1]
	return func(m *lua.Machine, arguments lua.Arguments, index int) lua.Value {
		switch arguments.GetValue(index) {
		case lua.Nil:
		case lua.False:
			*target = switchOff
		case lua.True:
			*target = switchOn
		default:
			name := m.RequireCString(arguments, index)
			m.CheckArgument(slices.Contains(names, name), index, "invalid option '"+name+"'")
			*target = slices.Index(names, name)
		}
		if *target == switchNull {
			return lua.MakeString("null")
		}
		return lua.MakeBoolean(*target == switchOn)
	}
}
