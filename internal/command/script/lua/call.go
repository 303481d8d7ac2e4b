package lua

import "github.com/vurelia/onetrip/internal/command/script/syntax"

// function is a native function, or a prototype with its upvalues.
type function struct {
	native    NativeFunction
	prototype *Prototype
	upvalues  []Value // cells
}

// activation is the state of the running Lua function. Between statements, the top of the stack is the end of its slots.
type activation struct {
	base        int // stack index of slot 0
	varargCount int // the extra arguments end at base
	current     *function
}

// frame is an active call.
type frame struct {
	caller        *site
	tailCallCount int
}

var callName = NewName("__call")

// NewClosure returns the function for a compiled chunk.
func (m *Machine) NewClosure(prototype *Prototype) Value {
	return makeFunction(m.newFunction(prototype, 0))
}

func (m *Machine) newFunction(prototype *Prototype, upvalueCount int) *function {
	m.ChargeSteps(callSteps)
	m.ChargeMemory(functionMemory + upvalueCount*valueMemory)
	created := &m.functions.allocateSlice(1)[0]
	created.prototype, created.upvalues = prototype, m.values.allocateSlice(upvalueCount)
	return created
}

// CallFunction calls callee from native code, and returns its first result.
func (m *Machine) CallFunction(callee Value, arguments ...Value) Value {
	return m.callHandler(nil, callee, arguments...)
}

// PushCallResults calls callee from native code, and leaves all its results on the stack.
func (m *Machine) PushCallResults(callee Value, arguments ...Value) {
	start := m.top
	m.PushValues(arguments...)
	m.callValue(callee, start, nil)
}

// callHandler calls a metamethod for the operation at, and returns its first result.
func (m *Machine) callHandler(at *site, callee Value, arguments ...Value) Value {
	if callee.asFunction() == nil && m.getMetamethod(callee, callName).asFunction() == nil {
		m.raiseTypeError(at, "call", callee, unnamedOperand)
	}
	start := m.top
	m.PushValues(arguments...)
	m.callValue(callee, start, at)
	return m.popResult(start)
}

// popResult removes the values from start on, and returns the first, or nil.
func (m *Machine) popResult(start int) Value {
	if m.top == start {
		return Nil
	}
	m.top = start
	return m.stack[start]
}

// callValue calls callee with the values from start to the top of the stack, and replaces them with the results.
func (m *Machine) callValue(callee Value, start int, at *site) {
	target := callee.asFunction()
	if target == nil {
		target = m.resolveCallable(callee, start, at)
	}
	if len(m.frames) >= m.limits.CallDepth {
		m.AbortRun(ErrDepthLimit)
	}
	m.frames = append(m.frames, frame{caller: at})
	if target.native == nil {
		m.runFunction(target, start)
	} else {
		end := m.top
		m.ChargeSteps(callSteps + end - start)
		m.EnterRecursion()
		target.native(m, m.stack[start:end:end])
		m.ExitRecursion()
		m.moveValues(start, end)
	}
	m.frames = m.frames[:len(m.frames)-1]
}

// resolveCallable returns the __call metamethod of callee, and inserts callee before the arguments.
func (m *Machine) resolveCallable(callee Value, start int, at *site) *function {
	target := m.getMetamethod(callee, callName).asFunction()
	if target == nil {
		m.raiseTypeError(at, "call", callee, 0)
	}
	m.PushValue(Nil)
	copy(m.stack[start+1:m.top], m.stack[start:])
	m.stack[start] = callee
	return target
}

// moveValues moves the values from source to the top of the stack down to destination.
func (m *Machine) moveValues(destination, source int) {
	count := m.top - source
	if count == 1 {
		m.stack[destination] = m.stack[source]
	} else {
		m.ChargeScan(count * valueMemory)
		copy(m.stack[destination:], m.stack[source:m.top])
	}
	m.top = destination + count
}

// runFunction runs a Lua function, and the Lua functions that it tail-calls.
func (m *Machine) runFunction(target *function, start int) {
	saved := m.activation
	for {
		prototype := target.prototype
		m.ChargeSteps(callSteps + len(prototype.parameters))
		m.addNesting(prototype.height)
		m.activation = activation{base: start, current: target}
		m.bindArguments(prototype)
		end := m.top
		outcome := prototype.body.runStatements(m)
		m.nesting -= prototype.height
		m.moveValues(start, end)
		if outcome != controlTailCall {
			break
		}
		target = m.popValue().asFunction()
		m.frames[len(m.frames)-1].tailCallCount++
	}
	m.activation = saved
}

// bindArguments turns the values from m.base on into the slots of a call of prototype.
func (m *Machine) bindArguments(prototype *Prototype) {
	start, parameterCount := m.base, len(prototype.parameters)
	m.padStack(start + parameterCount)
	if prototype.isVariadic {
		m.base, m.varargCount = m.top, m.top-start-parameterCount
	}
	m.setTop(m.base + prototype.slotCount)
	for index, parameter := range prototype.parameters {
		m.initializeVariable(parameter, m.stack[start+index])
	}
	switch {
	case prototype.argTable == nil:
	case prototype.usesVararg:
		m.initializeVariable(prototype.argTable, Nil)
	default:
		table := m.NewTable(0, 1)
		m.storeList(table, m.getVarargs())
		m.DefineField(table, "n", MakeInteger(m.varargCount))
		m.initializeVariable(prototype.argTable, MakeTable(table))
	}
}

func (m *Machine) getVarargs() []Value { return m.stack[m.base-m.varargCount : m.base] }

// initializeVariable starts the lifetime of variable. A captured variable gets a new cell each time.
func (m *Machine) initializeVariable(variable *syntax.Variable, value Value) {
	if variable.IsCaptured {
		value = m.newCell(value)
	}
	m.stack[m.base+variable.Slot] = value
}

func (m *Machine) newCell(value Value) Value {
	m.ChargeSteps(callSteps)
	m.ChargeMemory(valueMemory)
	cell := &m.values.allocateSlice(1)[0]
	*cell = value
	return makeCell(cell)
}
