package library

import "github.com/vurelia/onetrip/internal/command/script/lua"

func defineTable(m *lua.Machine) {
	m.DefineLibrary("table", lua.Functions{
		"concat":   concatenateElements,
		"foreach":  visitPairs,
		"foreachi": visitElements,
		"getn":     getTableLength,
		"insert":   insertElement,
		"maxn":     findMaxIndex,
		"remove":   removeElement,
		"setn":     rejectSetLength,
		"sort":     sortTable,
	})
}

func concatenateElements(m *lua.Machine, arguments lua.Arguments) {
	separator := lua.GetOptional(m.RequireString, arguments, 1, "")
	table := m.RequireTable(arguments, 0)
	first := lua.GetOptional(m.RequireInt32, arguments, 2, 1)
	last := lua.GetOptional(m.RequireInt32, arguments, 3, m.GetLength(table))
	result := m.NewBuilder()
	for index := first; index <= last; index++ {
		element := m.GetElement(table, index)
		text, ok := m.CoerceString(element)
		if !ok {
			m.RaiseErrorf("invalid value (%s) at index %d in table for 'concat'", element.GetKind(), index)
		}
		result.AppendString(text)
		if index < last {
			result.AppendString(separator)
		}
	}
	m.PushValue(result.FinishString())
}

func visitPairs(m *lua.Machine, arguments lua.Arguments) {
	table, visitor := m.RequireTable(arguments, 0), m.RequireKind(arguments, 1, lua.KindFunction)
	for cursor := (lua.Cursor{}); m.AdvanceCursor(table, &cursor); {
		if result := m.CallFunction(visitor, cursor.Key, cursor.Value); !result.IsNil() {
			m.PushValue(result)
			return
		}
	}
}

func visitElements(m *lua.Machine, arguments lua.Arguments) {
	table, visitor := m.RequireTable(arguments, 0), m.RequireKind(arguments, 1, lua.KindFunction)
	for offset := range m.GetLength(table) {
		if result := m.CallFunction(visitor, lua.MakeInteger(offset+1), m.GetElement(table, offset+1)); !result.IsNil() {
			m.PushValue(result)
			return
		}
	}
}

func getTableLength(m *lua.Machine, arguments lua.Arguments) {
	m.PushValue(lua.MakeInteger(m.GetLength(m.RequireTable(arguments, 0))))
}

func rejectSetLength(m *lua.Machine, arguments lua.Arguments) {
	m.RequireTable(arguments, 0)
	m.RaiseErrorf("'setn' is obsolete")
}

func insertElement(m *lua.Machine, arguments lua.Arguments) {
	table := m.RequireTable(arguments, 0)
	length := m.GetLength(table)
	position := length + 1
	if len(arguments) == 3 {
		position = m.RequireInt32(arguments, 1)
	} else if len(arguments) != 2 {
		m.RaiseErrorf("wrong number of arguments to 'insert'")
	}
	for index := length; index >= position; index-- {
		m.SetElement(table, index+1, m.GetElement(table, index))
	}
	m.SetElement(table, position, arguments[len(arguments)-1])
}

func removeElement(m *lua.Machine, arguments lua.Arguments) {
	table := m.RequireTable(arguments, 0)
	length := m.GetLength(table)
	position := lua.GetOptional(m.RequireInt32, arguments, 1, length)
	if position < 1 || position > length {
		return
	}
	m.PushValue(m.GetElement(table, position))
	for index := position; index <= length; index++ {
		m.SetElement(table, index, m.GetElement(table, index+1))
	}
}

func findMaxIndex(m *lua.Machine, arguments lua.Arguments) {
	table, maximum := m.RequireTable(arguments, 0), 0.0
	for cursor := (lua.Cursor{}); m.AdvanceCursor(table, &cursor); {
		if cursor.Key.IsNumber() {
			maximum = max(maximum, cursor.Key.AsNumber())
		}
	}
	m.PushValue(lua.MakeNumber(maximum))
}

// sorter is a median-of-three quicksort. Scripts can observe the order of ties and the comparator's calls, so the
// algorithm must be the one that Lua uses, and must not change with Go's library.
type sorter struct {
	machine    *lua.Machine
	table      *lua.Table
	comparator lua.Value
}

func sortTable(m *lua.Machine, arguments lua.Arguments) {
	s := sorter{m, m.RequireTable(arguments, 0), arguments.GetValue(1)}
	if !s.comparator.IsNil() {
		m.RequireKind(arguments, 1, lua.KindFunction)
	}
	s.sortRange(1, m.GetLength(s.table))
}

func (s *sorter) getElement(index int) lua.Value { return s.machine.GetElement(s.table, index) }

func (s *sorter) isLess(left, right lua.Value) bool {
	if s.comparator.IsNil() {
		s.machine.ChargeSteps(1)
		return s.machine.IsLess(left, right)
	}
	return s.machine.CallFunction(s.comparator, left, right).IsTrue()
}

func (s *sorter) swapElements(left, right int) {
	leftValue, rightValue := s.getElement(left), s.getElement(right)
	s.machine.SetElement(s.table, left, rightValue)
	s.machine.SetElement(s.table, right, leftValue)
}

// orderPair swaps two elements if they are out of order, and reports whether it did.
func (s *sorter) orderPair(left, right int) bool {
	isInverted := s.isLess(s.getElement(right), s.getElement(left))
	if isInverted {
		s.swapElements(left, right)
	}
	return isInverted
}

// sortRange recurses only into the smaller partition, so its depth is logarithmic.
func (s *sorter) sortRange(first, last int) {
	for first < last {
		middle := (first + last) / 2
		s.orderPair(first, last)
		if middle > first && !s.orderPair(first, middle) {
			s.orderPair(middle, last)
		}
		if last-first <= 2 {
			return
		}
		if split := s.partitionRange(first, middle, last); split-first < last-split {
			s.sortRange(first, split-1)
			first = split + 1
		} else {
			s.sortRange(split+1, last)
			last = split - 1
		}
	}
}

// partitionRange partitions around the element at middle, and returns its final index.
func (s *sorter) partitionRange(first, middle, last int) int {
	pivot := s.getElement(middle)
	s.swapElements(middle, last-1)
	for left, right := first+1, last-2; ; left, right = left+1, right-1 {
		for ; s.isLess(s.getElement(left), pivot); left++ {
			s.checkOrder(left <= last)
		}
		for ; s.isLess(pivot, s.getElement(right)); right-- {
			s.checkOrder(right >= first)
		}
		if right < left {
			s.swapElements(last-1, left)
			return left
		}
		s.swapElements(left, right)
	}
}

func (s *sorter) checkOrder(isInRange bool) {
	if !isInRange {
		s.machine.RaiseErrorf("invalid order function for sorting")
	}
}
