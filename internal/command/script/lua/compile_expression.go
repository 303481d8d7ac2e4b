package lua

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/command/script/syntax"
)

// expression evaluates to one value, and leaves the top of the stack unchanged. It may reallocate m.stack.
type expression func(m *Machine) Value

// expressionList is a list whose last element may have any number of values.
type expressionList struct {
	fixed    []expression
	pushRest func(m *Machine) // a final call or "...", or nil
}

func (l *expressionList) pushValues(m *Machine) {
	for _, evaluate := range l.fixed {
		m.PushValue(evaluate(m))
	}
	if l.pushRest != nil {
		l.pushRest(m)
	}
}

func (c *compiler) compileList(nodes []syntax.Expression) *expressionList {
	list := &expressionList{}
	for index, node := range nodes {
		if index == len(nodes)-1 {
			list.pushRest = c.compileMultipleValues(node)
		}
		if list.pushRest == nil {
			list.fixed = append(list.fixed, c.compileExpression(node))
		}
	}
	return list
}

// compileMultipleValues returns code that pushes all values of a call or "...", or nil for any other node.
func (c *compiler) compileMultipleValues(node syntax.Expression) func(m *Machine) {
	switch node := node.(type) {
	case *syntax.Vararg:
		c.steps++
		return func(m *Machine) { m.PushValues(m.getVarargs()...) }
	case *syntax.Call:
		c.enterNode()
		defer c.exitNode()
		call := c.compileCall(node)
		return func(m *Machine) { call.pushResults(m) }
	}
	return nil
}

func (c *compiler) compileExpression(node syntax.Expression) expression {
	c.enterNode()
	defer c.exitNode()
	switch node := removeParentheses(node).(type) {
	case *syntax.Constant:
		value := convertConstant(node)
		return func(*Machine) Value { return value }
	case *syntax.Vararg:
		return func(m *Machine) Value { return Arguments(m.getVarargs()).GetValue(0) }
	case *syntax.Local:
		slot := node.Variable.Slot
		if node.Variable.IsCaptured {
			return func(m *Machine) Value { return *m.stack[m.base+slot].asCell() }
		}
		return func(m *Machine) Value { return m.stack[m.base+slot] }
	case *syntax.Upvalue:
		index := node.Index
		return func(m *Machine) Value { return *m.current.upvalues[index].asCell() }
	case *syntax.Global:
		name, at := c.compileName(node.Name), c.newSite(node.Line)
		return func(m *Machine) Value { return m.readField(MakeTable(m.globals), name, at) }
	case *syntax.Index:
		return c.compileIndex(node)
	case *syntax.Call:
		call := c.compileCall(node)
		return func(m *Machine) Value { return m.popResult(call.pushResults(m)) }
	case *syntax.Unary:
		return c.compileUnary(node)
	case *syntax.Binary:
		return c.compileBinary(node)
	case *syntax.Constructor:
		return c.compileConstructor(node)
	case *syntax.Function:
		return c.compileClosure(node)
	}
	panic(fmt.Sprintf("unknown expression node %T", node))
}

func convertConstant(node *syntax.Constant) Value {
	switch value := node.Value.(type) {
	case bool:
		return MakeBoolean(value)
	case float64:
		return MakeNumber(value)
	case string:
		return MakeString(value)
	}
	return Nil
}

// compileName adds the cost of a lookup of text to the current statement.
func (c *compiler) compileName(text string) Name {
	c.steps += 1 + len(text)/bytesPerStep
	return NewName(text)
}

// operandPair holds the operands of a binary operation.
type operandPair struct {
	left, right  expression
	isRightFirst bool // see isCapturedLocal
}

func (c *compiler) compileOperands(left, right syntax.Expression) *operandPair {
	return &operandPair{c.compileExpression(left), c.compileExpression(right), isCapturedLocal(left)}
}

func (p *operandPair) evaluateOperands(m *Machine) (left, right Value) {
	if p.isRightFirst {
		right = p.right(m)
		return p.left(m), right
	}
	return p.left(m), p.right(m)
}

func (c *compiler) compileIndex(node *syntax.Index) expression {
	at := c.newSite(node.Line, node.Object)
	if text, ok := getConstantString(node.Key); ok {
		object, name := c.compileExpression(node.Object), c.compileName(text)
		return func(m *Machine) Value { return m.readField(object(m), name, at) }
	}
	operands := c.compileOperands(node.Object, node.Key)
	return func(m *Machine) Value {
		object, key := operands.evaluateOperands(m)
		return m.readIndex(object, key, at)
	}
}

type compiledCall struct {
	// prepareCallee returns the function. For a method call, it also pushes the receiver.
	prepareCallee func(m *Machine) Value
	arguments     *expressionList
	at            *site
}

// pushResults makes the call, and returns the stack index of its first result.
func (call *compiledCall) pushResults(m *Machine) int {
	start := m.top
	callee := call.prepareCallee(m)
	call.arguments.pushValues(m)
	m.callValue(callee, start, call.at)
	return start
}

func (c *compiler) compileCall(node *syntax.Call) *compiledCall {
	call := &compiledCall{at: c.newSite(node.Line, node.Callee), prepareCallee: c.compileExpression(node.Callee)}
	call.at.isCall = true
	if node.Method != "" {
		call.at.operands[0] = operandName{"method", node.Method}
		evaluateReceiver, name, at := call.prepareCallee, c.compileName(node.Method), c.newSite(node.Line, node.Callee)
		call.prepareCallee = func(m *Machine) Value {
			receiver := evaluateReceiver(m)
			m.PushValue(receiver)
			return m.readField(receiver, name, at)
		}
	}
	call.arguments = c.compileList(node.Arguments)
	return call
}

func (c *compiler) compileUnary(node *syntax.Unary) expression {
	at, operand := c.newSite(node.Line, node.Operand), c.compileExpression(node.Operand)
	switch node.Operator {
	case "not":
		return func(m *Machine) Value { return MakeBoolean(!operand(m).IsTrue()) }
	case "-":
		return func(m *Machine) Value {
			value := operand(m)
			if value.IsNumber() {
				return MakeNumber(-value.AsNumber())
			}
			return m.applyArithmetic(negation, value, value, at)
		}
	}
	return func(m *Machine) Value {
		value := operand(m)
		if table := value.AsTable(); table != nil {
			return MakeInteger(m.GetLength(table))
		}
		if !value.IsString() {
			m.raiseTypeError(at, "get length of", value, 0)
		}
		return MakeInteger(len(value.AsString()))
	}
}

func (c *compiler) compileBinary(node *syntax.Binary) expression {
	switch node.Operator {
	case "and", "or":
		left, right, isOr := c.compileExpression(node.Left), c.compileExpression(node.Right), node.Operator == "or"
		return func(m *Machine) Value {
			if value := left(m); value.IsTrue() == isOr {
				return value
			}
			return right(m)
		}
	case "..":
		return c.compileConcatenation(node)
	case "==", "~=", "<", "<=", ">", ">=":
		return c.compileComparison(node)
	case "^":
		c.steps += ElementarySteps
	}
	at, operands := c.newSite(node.Line, node.Left, node.Right), c.compileOperands(node.Left, node.Right)
	operator := arithmeticOperators[node.Operator]
	return func(m *Machine) Value {
		left, right := operands.evaluateOperands(m)
		if left.IsNumber() && right.IsNumber() {
			return MakeNumber(operator.compute(left.AsNumber(), right.AsNumber()))
		}
		return m.applyArithmetic(operator, left, right, at)
	}
}

func (c *compiler) compileComparison(node *syntax.Binary) expression {
	at, operands := c.newSite(node.Line), c.compileOperands(node.Left, node.Right)
	if expected := node.Operator == "=="; expected || node.Operator == "~=" {
		return func(m *Machine) Value {
			left, right := operands.evaluateOperands(m)
			return MakeBoolean(m.isEqual(left, right, at) == expected)
		}
	}
	isReversed, allowsEqual := node.Operator[0] == '>', len(node.Operator) == 2
	return func(m *Machine) Value {
		left, right := operands.evaluateOperands(m)
		if isReversed {
			left, right = right, left
		}
		return MakeBoolean(m.isOrdered(left, right, allowsEqual, at))
	}
}

// compileConcatenation flattens a chain of ".." operators, so that the result is copied once.
func (c *compiler) compileConcatenation(node *syntax.Binary) expression {
	var (
		operands expressionList
		sites    []*site
		last     syntax.Expression
	)
	for ; node != nil && node.Operator == ".."; node, _ = removeParentheses(last).(*syntax.Binary) {
		sites = append(sites, c.newSite(node.Line, node.Left, node.Right))
		operands.fixed = append(operands.fixed, c.compileExpression(node.Left))
		last = node.Right
	}
	operands.fixed = append(operands.fixed, c.compileExpression(last))
	return func(m *Machine) Value {
		start := m.top
		operands.pushValues(m)
		return m.concatenateValues(start, sites)
	}
}

func (c *compiler) compileConstructor(node *syntax.Constructor) expression {
	type compiledField struct {
		positional expression
		keyed      *operandPair
		at         *site
	}
	var (
		fields     []compiledField
		pushRest   func(m *Machine)
		keyedCount int
	)
	for index, field := range node.Fields {
		if field.Key != nil {
			keyedCount++
			fields = append(fields, compiledField{keyed: c.compileOperands(field.Key, field.Value), at: c.newSite(field.Line)})
			continue
		}
		if index == len(node.Fields)-1 {
			pushRest = c.compileMultipleValues(field.Value)
		}
		if pushRest == nil {
			fields = append(fields, compiledField{positional: c.compileExpression(field.Value)})
		}
	}
	arrayCapacity := roundCapacity(len(fields) - keyedCount)
	return func(m *Machine) Value {
		table, start := m.NewTable(arrayCapacity, keyedCount), m.top
		for _, field := range fields {
			if field.keyed == nil {
				m.PushValue(field.positional(m))
				continue
			}
			key, value := field.keyed.evaluateOperands(m)
			m.checkAssignment(table, key, field.at)
			m.storeValue(table, key, value)
		}
		if pushRest != nil {
			pushRest(m)
		}
		if m.top > start {
			m.storeList(table, m.stack[start:m.top])
			m.top = start
		}
		return MakeTable(table)
	}
}

func (c *compiler) compileClosure(node *syntax.Function) expression {
	prototype, captures := c.compilePrototype(node), node.Captures
	return func(m *Machine) Value {
		closure := m.newFunction(prototype, len(captures))
		for index, capture := range captures {
			switch capture := capture.(type) {
			case *syntax.Local:
				closure.upvalues[index] = m.stack[m.base+capture.Variable.Slot]
			case *syntax.Upvalue:
				closure.upvalues[index] = m.current.upvalues[capture.Index]
			}
		}
		return makeFunction(closure)
	}
}
