package diskproof

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Memory holds the files of a simulated machine, from its boot. A nil *Memory uses the operating system's files.
type Memory struct {
	files sync.Map // from a name to a []byte
}

func (m *Memory) mapFile(name string, size int) []byte {
	mapping, _ := m.files.LoadOrStore(name, make([]byte, size))
	return mapping.([]byte)
}

// Clone returns a copy that the open files of m do not change. Each file consists of 64-bit words, which its process may still store.
func (m *Memory) Clone() *Memory {
	clone := &Memory{}
	for name, mapping := range m.files.Range {
		source := mapping.([]byte)
		copied := make([]byte, len(source))
		for offset := 0; offset < len(source); offset += 8 {
			binary.NativeEndian.PutUint64(copied[offset:], atomic.LoadUint64((*uint64)(unsafe.Pointer(&source[offset]))))
		}
		clone.files.Store(name, copied)
	}
	return clone
}
