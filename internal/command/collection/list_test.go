package collection

import (
	"slices"
	"testing"
)

type listModel struct {
	*modelRun
	list     *List
	elements []string
}

func TestListMatchesModel(t *testing.T) {
	var list List
	checkModel(t, &list, func(r *modelRun) func() int {
		m := &listModel{modelRun: r, list: &list}
		steps := []func(){m.checkPush, m.checkPush, m.checkInsert, m.checkInsert, m.checkSet, m.checkPop, m.checkRemoveRange, m.checkReads}
		return func() int {
			steps[r.IntN(len(steps))]()
			m.checkRange(Range{0, len(m.elements)})
			return len(m.elements)
		}
	})
}

func (m *listModel) checkPush() {
	elements, direction := m.drawMembers(), m.drawDirection()
	m.runBatch(m.list, len(elements), func(index int) error { return m.list.PushElement(direction, []byte(elements[index])) })
	if direction == FromLast {
		m.elements = append(m.elements, elements...)
	} else {
		slices.Reverse(elements)
		m.elements = slices.Concat(elements, m.elements)
	}
}

func (m *listModel) checkInsert() {
	elements, indexes := m.drawMembers(), []int{}
	for _, element := range elements {
		index := m.IntN(len(m.elements) + 1)
		indexes, m.elements = append(indexes, index), slices.Insert(m.elements, index, element)
	}
	m.runBatch(m.list, len(elements), func(index int) error { return m.list.InsertElement(indexes[index], []byte(elements[index])) })
}

func (m *listModel) checkSet() {
	for range min(len(m.elements), 20) {
		index, element := m.IntN(len(m.elements)), m.drawMember()
		m.elements[index] = element
		m.runCommand(m.list, func() error { return m.list.SetElement(index, []byte(element)) })
	}
}

func (m *listModel) checkPop() {
	count, direction := m.drawCount(), m.drawDirection()
	actual := collectStrings(m.testStore, m.list, func(visit func([]byte) bool) error { return m.list.PopElements(direction, count, visit) })
	expected, remaining := popFromModel(m.elements, direction, count)
	requireEqualSlices(m.t, "PopElements", actual, expected)
	m.elements = remaining
}

func (m *listModel) checkRemoveRange() {
	indexes := m.drawRange(len(m.elements))
	inside, outside := partitionByRange(m.elements, indexes, FromFirst)
	if m.IntN(4) == 0 {
		m.elements = inside
		m.runCommand(m.list, func() error { return m.list.TrimToRange(indexes) })
	} else {
		m.elements = outside
		m.runCommand(m.list, func() error { return m.list.RemoveRange(indexes) })
	}
}

func (m *listModel) checkRange(indexes Range) {
	direction := m.drawDirection()
	actual := collectStrings(m.testStore, m.list, func(visit func([]byte) bool) error { return m.list.VisitRange(indexes, direction, visit) })
	expected, _ := partitionByRange(m.elements, indexes, direction)
	requireEqualSlices(m.t, "VisitRange", actual, expected)
}

func (m *listModel) checkReads() {
	m.checkRange(m.drawRange(len(m.elements)))
	requireEqualSlices(m.t, "GetElement", collectBatch(m.testStore, m.list, len(m.elements), func(index int) (string, error) {
		element, err := m.list.GetElement(index)
		return string(element), err
	}), m.elements)

	indexes, direction, pattern := m.drawRange(len(m.elements)), m.drawDirection(), m.drawMember()
	var expected []int
	for index, element := range m.elements {
		if element == pattern && index >= indexes.Start && index < indexes.End {
			expected = append(expected, index)
		}
	}
	if direction == FromLast {
		slices.Reverse(expected)
	}
	requireEqualSlices(m.t, "VisitMatches", collectResults(m.testStore, m.list, func(visit func(int) bool) error {
		return m.list.VisitMatches(indexes, direction, []byte(pattern), visit)
	}), expected)
}

func TestListRefusesIndexOutOfRange(t *testing.T) {
	store, list := newTestStore(t), new(List)
	store.runCommand(list, func() error { return list.PushElement(FromLast, nil) })
	store.runCommand(list, func() error {
		for _, index := range []int{-1, 1} {
			requireEqual(t, "error of GetElement", discardResult(list.GetElement(index)), ErrIndexOutOfRange)
			requireEqual(t, "error of SetElement", list.SetElement(index, nil), ErrIndexOutOfRange)
			requireEqual(t, "error of InsertElement", list.InsertElement(2*index, nil), ErrIndexOutOfRange)
		}
		return nil
	})
}
