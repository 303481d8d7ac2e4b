// Package library implements the Lua libraries that Redis gives to scripts, other than "redis" and "coroutine".
//
// Every function is deterministic, and charges the machine in proportion to its work. The charges are part of the
// log format; see package lua.
package library

import "github.com/vurelia/onetrip/internal/command/script/lua"

// maxResultCount is Lua's limit on the stack of one native call.
const maxResultCount = 8000

// DefineAll defines the libraries in m. random is the generator of math.random.
func DefineAll(m *lua.Machine, random *Random) {
	defineBase(m)
	defineString(m)
	defineTable(m)
	defineMath(m, random)
	defineBit(m)
	defineStruct(m)
	defineJSON(m)
	defineMessagePack(m)
	m.DefineLibrary("os", lua.Functions{"clock": getClock})
}

// getClock implements os.clock with a nominal rate of 100 million steps a second.
func getClock(m *lua.Machine, _ lua.Arguments) {
	m.PushValue(lua.MakeNumber(float64(m.GetUsage().Steps) / 1e8))
}
