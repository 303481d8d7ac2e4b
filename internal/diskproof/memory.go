package diskproof

import (
	"slices"
	"sync"
)

// Memory holds the files of a simulated machine, from its boot. A nil *Memory uses the operating system's files.
type Memory struct {
	files sync.Map // from a name to a []byte
}

func (m *Memory) mapFile(name string, size int) []byte {
	mapping, _ := m.files.LoadOrStore(name, make([]byte, size))
	return mapping.([]byte)
}

// Clone returns a copy that the open files of m do not change.
func (m *Memory) Clone() *Memory {
	clone := &Memory{}
	for name, mapping := range m.files.Range {
		clone.files.Store(name, slices.Clone(mapping.([]byte)))
	}
	return clone
}
