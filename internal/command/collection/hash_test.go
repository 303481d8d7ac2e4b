package collection

import (
	"cmp"
	"maps"
	"testing"
)

type hashModel struct {
	*modelRun
	hash   *Hash
	values map[string]string
}

func TestHashMatchesModel(t *testing.T) {
	var hash Hash
	checkModel(t, &hash, func(r *modelRun) func() int {
		m := &hashModel{r, &hash, map[string]string{}}
		steps := []func(){m.checkSet, m.checkSet, m.checkRemove, m.checkGet, m.checkIteration}
		return func() int {
			steps[r.IntN(len(steps))]()
			return len(m.values)
		}
	})
}

func (m *hashModel) checkSet() {
	fields, values := m.drawMembers(), []string{}
	for range fields {
		values = append(values, m.drawMember())
	}
	for index, isAdded := range collectBatch(m.testStore, m.hash, len(fields), func(index int) (bool, error) {
		return m.hash.SetValue([]byte(fields[index]), []byte(values[index]))
	}) {
		_, exists := m.values[fields[index]]
		requireEqual(m.t, "isAdded", isAdded, !exists)
		m.values[fields[index]] = values[index]
	}
}

func (m *hashModel) checkRemove() { checkRemovals(m.modelRun, m.hash, m.values, m.hash.RemoveField) }

// checkRemovals removes random members from c and from model.
func checkRemovals[T any](r *modelRun, c anyCollection, model map[string]T, removeMember func([]byte) (bool, error)) {
	members := r.drawMembers()
	for index, isRemoved := range collectBatch(r.testStore, c, len(members), func(index int) (bool, error) { return removeMember([]byte(members[index])) }) {
		_, exists := model[members[index]]
		requireEqual(r.t, "isRemoved", isRemoved, exists)
		delete(model, members[index])
	}
}

func (m *hashModel) checkGet() {
	for _, field := range m.drawMembers() {
		expected, exists := m.values[field]
		m.runCommand(m.hash, func() error {
			value, isFound, err := m.hash.GetValue([]byte(field))
			length, hasLength, lengthErr := m.hash.GetValueLength([]byte(field))
			if err = cmp.Or(err, lengthErr); err == nil {
				requireEqual(m.t, "result of GetValue and GetValueLength", [4]any{string(value), isFound, length, hasLength}, [4]any{expected, exists, len(expected), exists})
			}
			return err
		})
	}
}

func (m *hashModel) checkIteration() {
	actual, method := map[string]string{}, m.IntN(3)
	visit := func(field, value []byte) bool {
		actual[string(field)] = string(value)
		return true
	}
	m.runCommand(m.hash, func() error {
		switch method {
		case 0:
			return m.hash.VisitFields(true, visit)
		case 1:
			return m.hash.VisitSample(Sample{Count: len(m.values) + 1}, true, visit)
		}
		return discardResult(m.hash.ScanFields(0, len(m.values), true, func(field, value []byte) { visit(field, value) }))
	})
	if !maps.Equal(actual, m.values) {
		m.t.Fatalf("the %d pairs of iteration method %d differ from the model's %d", len(actual), method, len(m.values))
	}
}

func TestReplacedValueFreesItsOverflowPage(t *testing.T) {
	store, hash := newTestStore(t), new(Hash)
	for _, length := range []int{5000, 6000, 0} {
		store.runCommand(hash, func() error { return discardResult(hash.SetValue(nil, make([]byte, length))) })
		requireEqual(t, "page count", len(store.pages), min(length, 1))
	}
}
