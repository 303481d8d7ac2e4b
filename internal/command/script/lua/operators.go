package lua

import (
	"strings"

	"github.com/vurelia/onetrip/internal/command/script/number"
)

// maxHandlerChain is Lua's limit on a chain of __index or __newindex tables.
const maxHandlerChain = 100

var (
	indexName     = NewName("__index")
	newIndexName  = NewName("__newindex")
	equalName     = NewName("__eq")
	lessName      = NewName("__lt")
	lessEqualName = NewName("__le")
	concatName    = NewName("__concat")
)

// GetMetatable returns the metatable of value, or nil.
func (m *Machine) GetMetatable(value Value) *Table {
	if table := value.AsTable(); table != nil {
		return table.metatable
	}
	if value.IsString() {
		return m.stringMetatable
	}
	return nil
}

func (m *Machine) getMetamethod(value Value, event Name) Value {
	metatable := m.GetMetatable(value)
	if metatable == nil {
		return Nil
	}
	m.ChargeSteps(metamethodSteps)
	return m.GetField(metatable, event)
}

// getEitherMetamethod returns the metamethod of left, or else that of right.
func (m *Machine) getEitherMetamethod(left, right Value, event Name) Value {
	if handler := m.getMetamethod(left, event); !handler.IsNil() {
		return handler
	}
	return m.getMetamethod(right, event)
}

// getSharedMetamethod returns the metamethod of left if right has the same one, and otherwise nil.
func (m *Machine) getSharedMetamethod(left, right Value, event Name) Value {
	if handler := m.getMetamethod(left, event); m.IsRawEqual(handler, m.getMetamethod(right, event)) {
		return handler
	}
	return Nil
}

// GetIndexed returns object[key], with metamethods.
func (m *Machine) GetIndexed(object, key Value) Value { return m.readIndex(object, key, nil) }

func (m *Machine) readIndex(object, key Value, at *site) Value {
	operandIndex := 0
	for range maxHandlerChain {
		table := object.AsTable()
		if table != nil {
			if value := m.GetRaw(table, key); !value.IsNil() {
				return value
			}
		}
		handler := m.getMetamethod(object, indexName)
		switch {
		case handler.asFunction() != nil:
			return m.callHandler(at, handler, object, key)
		case !handler.IsNil():
			object, operandIndex = handler, unnamedOperand
		case table == nil:
			m.raiseTypeError(at, "index", object, operandIndex)
		default:
			return Nil
		}
	}
	m.raiseAt(at, "loop in gettable")
	return Nil
}

// readField is readIndex for a constant name.
func (m *Machine) readField(object Value, name Name, at *site) Value {
	if table := object.AsTable(); table != nil {
		if value := m.GetField(table, name); !value.IsNil() || table.metatable == nil {
			return value
		}
	}
	return m.readIndex(object, name.key, at)
}

func (m *Machine) writeIndex(object, key, value Value, at *site) {
	operandIndex := 0
	for range maxHandlerChain {
		handler := m.getMetamethod(object, newIndexName)
		if table := object.AsTable(); table != nil {
			m.checkAssignment(table, key, at)
			if handler.IsNil() || !m.GetRaw(table, key).IsNil() {
				m.storeValue(table, key, value)
				return
			}
		}
		if handler.IsNil() {
			m.raiseTypeError(at, "index", object, operandIndex)
		}
		if handler.asFunction() != nil {
			m.callHandler(at, handler, object, key, value)
			return
		}
		object, operandIndex = handler, unnamedOperand
	}
	m.raiseAt(at, "loop in settable")
}

// arithmeticOperator describes a binary arithmetic operator, or negation.
type arithmeticOperator struct {
	event   Name
	compute func(a, b float64) float64
}

var (
	negation            = &arithmeticOperator{NewName("__unm"), func(a, _ float64) float64 { return -a }}
	arithmeticOperators = map[string]*arithmeticOperator{
		"+": {NewName("__add"), func(a, b float64) float64 { return a + b }},
		"-": {NewName("__sub"), func(a, b float64) float64 { return a - b }},
		"*": {NewName("__mul"), func(a, b float64) float64 { return a * b }},
		"/": {NewName("__div"), func(a, b float64) float64 { return a / b }},
		"%": {NewName("__mod"), number.ComputeModulo},
		"^": {NewName("__pow"), number.ComputePower},
	}
)

// applyArithmetic applies operator to operands of any kind.
func (m *Machine) applyArithmetic(operator *arithmeticOperator, left, right Value, at *site) Value {
	a, isLeftNumeric := m.CoerceNumber(left)
	b, isRightNumeric := m.CoerceNumber(right)
	if isLeftNumeric && isRightNumeric {
		return MakeNumber(operator.compute(a, b))
	}
	return m.callBinaryHandler(operator.event, "perform arithmetic on", left, right, isLeftNumeric, at)
}

// callBinaryHandler calls the metamethod for event. Without one, it raises an error about the first invalid operand.
func (m *Machine) callBinaryHandler(event Name, operation string, left, right Value, isLeftValid bool, at *site) Value {
	handler := m.getEitherMetamethod(left, right, event)
	if handler.IsNil() {
		if isLeftValid {
			m.raiseTypeError(at, operation, right, 1)
		}
		m.raiseTypeError(at, operation, left, 0)
	}
	return m.callHandler(at, handler, left, right)
}

// IsRawEqual compares two values without metamethods.
func (m *Machine) IsRawEqual(left, right Value) bool {
	if left.IsNumber() || right.IsNumber() {
		return left.IsNumber() && right.IsNumber() && left.AsNumber() == right.AsNumber()
	}
	if left.bits != right.bits {
		return false
	}
	// Strings that share memory are charged too, because sharing may differ between replicas.
	m.ChargeScan(len(left.AsString()))
	return left.isSameKey(right)
}

func (m *Machine) isEqual(left, right Value, at *site) bool {
	if m.IsRawEqual(left, right) {
		return true
	}
	if left.AsTable() == nil || right.AsTable() == nil {
		return false
	}
	handler := m.getSharedMetamethod(left, right, equalName)
	return !handler.IsNil() && m.callHandler(at, handler, left, right).IsTrue()
}

// IsLess returns left < right, with metamethods.
func (m *Machine) IsLess(left, right Value) bool { return m.isOrdered(left, right, false, nil) }

// isOrdered returns left < right, or left <= right if allowsEqual. Strings are compared by bytes.
func (m *Machine) isOrdered(left, right Value, allowsEqual bool, at *site) bool {
	switch {
	case left.IsNumber() && right.IsNumber():
		return left.AsNumber() < right.AsNumber() || allowsEqual && left.AsNumber() == right.AsNumber()
	case left.GetKind() != right.GetKind():
		m.raiseAt(at, "attempt to compare "+left.GetKind().String()+" with "+right.GetKind().String())
	case left.IsString():
		m.ChargeScan(min(len(left.AsString()), len(right.AsString())))
		order := strings.Compare(left.AsString(), right.AsString())
		return order < 0 || allowsEqual && order == 0
	case allowsEqual:
		if handler := m.getSharedMetamethod(left, right, lessEqualName); !handler.IsNil() {
			return m.callHandler(at, handler, left, right).IsTrue()
		}
		return !m.isOrdered(right, left, false, at)
	}
	handler := m.getSharedMetamethod(left, right, lessName)
	if handler.IsNil() {
		m.raiseAt(at, "attempt to compare two "+left.GetKind().String()+" values")
	}
	return m.callHandler(at, handler, left, right).IsTrue()
}

func isText(value Value) bool { return value.IsString() || value.IsNumber() }

// concatenateValues pops the values from start on, and returns their concatenation, evaluated from the right.
// sites[i] describes the operator after operand i.
func (m *Machine) concatenateValues(start int, sites []*site) Value {
	for m.top-start > 1 {
		first := m.top
		for first > start && isText(m.stack[first-1]) {
			first--
		}
		var result Value
		if m.top-first >= 2 {
			result = m.joinTexts(m.stack[first:m.top])
		} else {
			first = m.top - 2
			left, right := m.stack[first], m.stack[first+1]
			result = m.callBinaryHandler(concatName, "concatenate", left, right, isText(left), sites[first-start])
		}
		m.stack[first], m.top = result, first+1
	}
	return m.popResult(start)
}

// joinTexts concatenates strings and numbers. It overwrites the numbers in parts.
func (m *Machine) joinTexts(parts []Value) Value {
	m.ChargeSteps(len(parts))
	length := 0
	for index, part := range parts {
		if part.IsNumber() {
			parts[index] = m.formatNumber(part.AsNumber())
		}
		length += len(parts[index].AsString())
	}
	text := m.AllocateBytes(length)[:0]
	for _, part := range parts {
		text = append(text, part.AsString()...)
	}
	return BorrowBytes(text)
}
