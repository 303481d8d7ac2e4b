package lua

import (
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/command/script/syntax"
)

// control says how execution continues after a statement.
type control uint8

const (
	controlNext     control = iota
	controlBreak            // after the innermost loop
	controlReturn           // the results are on the stack above the function's slots
	controlTailCall         // the arguments, and then the callee, are on the stack above the function's slots
)

// exitLoop returns the outcome of a loop whose body ended with c.
func (c control) exitLoop() control {
	if c == controlBreak {
		return controlNext
	}
	return c
}

type statement func(m *Machine) control

// meteredStatement is a statement with its static cost, which excludes nested blocks.
type meteredStatement struct {
	execute statement
	steps   int
}

type block []meteredStatement

func (b block) runStatements(m *Machine) control {
	for _, current := range b {
		m.ChargeSteps(current.steps)
		if outcome := current.execute(m); outcome != controlNext {
			return outcome
		}
	}
	return controlNext
}

func (c *compiler) compileBlock(nodes []syntax.Statement) block {
	statements := make(block, len(nodes))
	for index, node := range nodes {
		statements[index].execute, statements[index].steps = measureSteps(c, c.compileStatement, node)
	}
	return statements
}

func (c *compiler) compileStatement(node syntax.Statement) statement {
	c.enterNode()
	defer c.exitNode()
	switch node := node.(type) {
	case *syntax.Call:
		call := c.compileCall(node)
		return func(m *Machine) control {
			m.top = call.pushResults(m)
			return controlNext
		}
	case *syntax.Declaration:
		return c.compileDeclaration(node)
	case *syntax.LocalFunction:
		variable := node.Variable
		assign := c.compileVariableStore(&syntax.Local{Variable: variable}, c.compileExpression(node.Function), 0)
		return func(m *Machine) control {
			m.initializeVariable(variable, Nil)
			return assign(m)
		}
	case *syntax.Assignment:
		return c.compileAssignment(node)
	case *syntax.Do:
		return c.compileBlock(node.Body).runStatements
	case *syntax.If:
		return c.compileIf(node)
	case *syntax.While:
		return c.compileClause(syntax.Clause(*node)).runWhileLoop
	case *syntax.Repeat:
		return c.compileClause(syntax.Clause(*node)).runRepeatLoop
	case *syntax.NumericFor:
		return c.compileNumericFor(node)
	case *syntax.GenericFor:
		return c.compileGenericFor(node)
	case *syntax.Return:
		return c.compileReturn(node)
	case *syntax.Break:
		return func(*Machine) control { return controlBreak }
	}
	panic(fmt.Sprintf("unknown statement node %T", node))
}

func (c *compiler) compileDeclaration(node *syntax.Declaration) statement {
	if len(node.Variables) == 1 && len(node.Values) == 1 {
		variable, evaluate := node.Variables[0], c.compileExpression(node.Values[0])
		return func(m *Machine) control {
			m.initializeVariable(variable, evaluate(m))
			return controlNext
		}
	}
	c.steps += len(node.Variables)
	variables, values := node.Variables, c.compileList(node.Values)
	return func(m *Machine) control {
		start := m.top
		values.pushValues(m)
		m.popVariables(variables, start)
		return controlNext
	}
}

// popVariables removes the values from start on, and initializes variables with them.
func (m *Machine) popVariables(variables []*syntax.Variable, start int) {
	values := Arguments(m.stack[start:m.top])
	for index, variable := range variables {
		m.initializeVariable(variable, values.GetValue(index))
	}
	m.top = start
}

// compileVariableStore returns a statement that assigns the result of evaluate to a local, an upvalue or a global.
func (c *compiler) compileVariableStore(target syntax.Expression, evaluate expression, line int) statement {
	switch target := target.(type) {
	case *syntax.Local:
		slot, isCaptured := target.Variable.Slot, target.Variable.IsCaptured
		return func(m *Machine) control {
			if value := evaluate(m); isCaptured {
				*m.stack[m.base+slot].asCell() = value
			} else {
				m.stack[m.base+slot] = value
			}
			return controlNext
		}
	case *syntax.Upvalue:
		return func(m *Machine) control {
			*m.current.upvalues[target.Index].asCell() = evaluate(m)
			return controlNext
		}
	case *syntax.Global:
		at := c.newSite(line)
		return func(m *Machine) control {
			m.writeIndex(MakeTable(m.globals), MakeString(target.Name), evaluate(m), at)
			return controlNext
		}
	}
	panic(fmt.Sprintf("unknown assignment target %T", target))
}

func (c *compiler) compileAssignment(node *syntax.Assignment) statement {
	if len(node.Targets) > 1 || len(node.Values) > 1 {
		return c.compileMultipleAssignment(node)
	}
	evaluate := c.compileExpression(node.Values[0])
	target, isIndex := node.Targets[0].(*syntax.Index)
	if !isIndex {
		return c.compileVariableStore(node.Targets[0], evaluate, node.Line)
	}
	at, operands := c.newSite(node.Line, target.Object), c.compileOperands(target.Object, target.Key)
	isObjectCaptured, isKeyCaptured := isCapturedLocal(target.Object), isCapturedLocal(target.Key)
	return func(m *Machine) control {
		object, key, value := operands.left(m), operands.right(m), evaluate(m)
		if isObjectCaptured {
			object = operands.left(m)
		}
		if isKeyCaptured {
			key = operands.right(m)
		}
		m.writeIndex(object, key, value, at)
		return controlNext
	}
}

// compileMultipleAssignment pushes the object and key of each indexed target, and then the values. It assigns from
// right to left; each store pops its value.
func (c *compiler) compileMultipleAssignment(node *syntax.Assignment) statement {
	c.steps += len(node.Targets)
	var operands expressionList
	stores := make([]func(m *Machine, start int), len(node.Targets))
	for index, target := range node.Targets {
		if indexed, ok := target.(*syntax.Index); ok {
			at, offset := c.newSite(node.Line, indexed.Object), len(operands.fixed)
			operands.fixed = append(operands.fixed, c.compileExpression(indexed.Object), c.compileExpression(indexed.Key))
			stores[index] = func(m *Machine, start int) {
				m.writeIndex(m.stack[start+offset], m.stack[start+offset+1], m.popValue(), at)
			}
		} else {
			assign := c.compileVariableStore(target, (*Machine).popValue, node.Line)
			stores[index] = func(m *Machine, _ int) { assign(m) }
		}
	}
	slices.Reverse(stores)
	values := c.compileList(node.Values)
	return func(m *Machine) control {
		start := m.top
		operands.pushValues(m)
		end := m.top + len(stores)
		values.pushValues(m)
		m.padStack(end)
		m.top = end
		for _, store := range stores {
			store(m, start)
		}
		m.top = start
		return controlNext
	}
}

func (m *Machine) popValue() Value { return m.popResult(m.top - 1) }

// clause is a condition, which is charged at each evaluation, and the block that it controls.
type clause struct {
	condition expression
	steps     int
	body      block
}

func (c *compiler) compileClause(node syntax.Clause) *clause {
	condition, steps := measureSteps(c, c.compileExpression, node.Condition)
	return &clause{condition, steps, c.compileBlock(node.Body)}
}

func (c *clause) testCondition(m *Machine) bool {
	m.ChargeSteps(c.steps)
	return c.condition(m).IsTrue()
}

func (c *clause) runWhileLoop(m *Machine) control {
	for c.testCondition(m) {
		if outcome := c.body.runStatements(m); outcome != controlNext {
			return outcome.exitLoop()
		}
	}
	return controlNext
}

func (c *clause) runRepeatLoop(m *Machine) control {
	for {
		if outcome := c.body.runStatements(m); outcome != controlNext || c.testCondition(m) {
			return outcome.exitLoop()
		}
	}
}

func (c *compiler) compileIf(node *syntax.If) statement {
	clauses := make([]*clause, len(node.Clauses))
	for index, branch := range node.Clauses {
		clauses[index] = c.compileClause(branch)
	}
	elseBody := c.compileBlock(node.Else)
	return func(m *Machine) control {
		for _, branch := range clauses {
			if branch.testCondition(m) {
				return branch.body.runStatements(m)
			}
		}
		return elseBody.runStatements(m)
	}
}

func (m *Machine) requireLoopNumber(value Value, description string, at *site) float64 {
	result, ok := m.CoerceNumber(value)
	if !ok {
		m.raiseAt(at, "'for' "+description+" must be a number")
	}
	return result
}

func (c *compiler) compileNumericFor(node *syntax.NumericFor) statement {
	bounds := [...]expression{c.compileExpression(node.Start), c.compileExpression(node.Limit), c.compileExpression(node.Step)}
	at, variable, body := c.newSite(node.Line), node.Variable, c.compileBlock(node.Body)
	return func(m *Machine) control {
		startValue, limitValue, stepValue := bounds[0](m), bounds[1](m), bounds[2](m)
		start := m.requireLoopNumber(startValue, "initial value", at)
		limit := m.requireLoopNumber(limitValue, "limit", at)
		step := m.requireLoopNumber(stepValue, "step", at)
		// In Lua 5.1 the first value is (start - step) + step, with both roundings.
		for index := start - step + step; step > 0 && index <= limit || step <= 0 && index >= limit; index += step {
			m.ChargeSteps(1)
			m.initializeVariable(variable, MakeNumber(index))
			if outcome := body.runStatements(m); outcome != controlNext {
				return outcome.exitLoop()
			}
		}
		return controlNext
	}
}

func (c *compiler) compileGenericFor(node *syntax.GenericFor) statement {
	at, variables, values, body := c.newSite(node.Line), node.Variables, c.compileList(node.Values), c.compileBlock(node.Body)
	at.isCall, at.operands[0].name = true, "(for generator)"
	return func(m *Machine) control {
		start := m.top
		values.pushValues(m)
		m.padStack(start + 3)
		iterator, state, key := m.stack[start], m.stack[start+1], m.stack[start+2]
		m.top = start
		for {
			m.ChargeSteps(len(variables))
			m.PushValue(state)
			m.PushValue(key)
			m.callValue(iterator, start, at)
			if m.top == start || m.stack[start].IsNil() {
				m.top = start
				return controlNext
			}
			key = m.stack[start]
			m.popVariables(variables, start)
			if outcome := body.runStatements(m); outcome != controlNext {
				return outcome.exitLoop()
			}
		}
	}
}

func (c *compiler) compileReturn(node *syntax.Return) statement {
	if len(node.Values) == 1 {
		if call, ok := node.Values[0].(*syntax.Call); ok {
			return c.compileCall(call).runTailCall
		}
	}
	values := c.compileList(node.Values)
	return func(m *Machine) control {
		values.pushValues(m)
		return controlReturn
	}
}

// runTailCall leaves the call of a Lua function to runFunction. A native function is called within the current
// frame, because its errors report the caller's line.
func (call *compiledCall) runTailCall(m *Machine) control {
	start := m.top
	callee := call.prepareCallee(m)
	call.arguments.pushValues(m)
	if callee.asFunction() == nil {
		callee = makeFunction(m.resolveCallable(callee, start, call.at))
	}
	if callee.asFunction().native != nil {
		m.callValue(callee, start, call.at)
		return controlReturn
	}
	m.PushValue(callee)
	return controlTailCall
}
