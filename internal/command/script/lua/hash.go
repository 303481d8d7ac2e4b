package lua

import "math"

// The hash part of a table chains colliding entries inside its own slice. A chain starts at the home index of its keys.

// entry keeps its key and its link when its value becomes nil.
type entry struct {
	key, value Value
	hash       uint32
	next       int32 // 1 plus the index of the chain's next entry, or 0
}

// freeChainLength is the length up to which a chain costs no steps. Hash values are predictable, so a script can
// build a long chain. Each further entry that a search visits is charged.
const freeChainLength = 8

// Name is a short string key with a precomputed hash.
type Name struct {
	key  Value
	hash uint32
}

// NewName returns the Name for text.
func NewName(text string) Name { return Name{MakeString(text), hashString(text)} }

func hashString(text string) uint32 {
	hash := uint32(len(text))
	for index := len(text) - 1; index >= 0; index-- {
		hash ^= hash<<5 + hash>>2 + uint32(text[index])
	}
	return hash
}

// hashKey returns the hash that Redis uses, except that a table or function has its number instead of its address.
func (m *Machine) hashKey(key Value) uint32 {
	m.ChargeSteps(hashSteps + len(key.AsString())/hashedBytesPerStep)
	switch {
	case key.IsString():
		return hashString(key.AsString())
	case key.IsNumber():
		encoded := math.Float64bits(key.AsNumber())
		return uint32(encoded) + uint32(encoded>>32)
	case key == False:
		return 0
	case key == True:
		return 1
	}
	return uint32(m.getObjectID(key))
}

// normalizeKey maps -0 to 0.
func normalizeKey(key Value) Value {
	if key.IsNumber() && key.AsNumber() == 0 {
		return MakeNumber(0)
	}
	return key
}

func (t *Table) getHomeIndex(key Value, hash uint32) int {
	mask := uint32(len(t.entries) - 1)
	if key.IsString() || key == True {
		return int(hash & mask)
	}
	return int(hash % (mask | 1))
}

// searchChain returns the index of key in the non-empty hash part, or -1.
func (m *Machine) searchChain(table *Table, key Value, hash uint32) (index int) {
	visitedCount := 0
	for index = table.getHomeIndex(key, hash); index >= 0; index = int(table.entries[index].next) - 1 {
		if table.entries[index].hash == hash && table.entries[index].key.isSameKey(key) {
			break
		}
		if visitedCount++; visitedCount > freeChainLength {
			m.ChargeSteps(1 + len(key.AsString())/bytesPerStep)
		}
	}
	return index
}

// findEntry returns the index of key in the hash part, or -1.
func (m *Machine) findEntry(table *Table, key Value) int {
	if len(table.entries) == 0 || key.IsNil() {
		return -1
	}
	key = normalizeKey(key)
	return m.searchChain(table, key, m.hashKey(key))
}

// storeEntry assigns a key of the hash part. It returns false if the key is absent and the hash part is full.
func (m *Machine) storeEntry(table *Table, key, value Value) bool {
	if len(table.entries) == 0 {
		return false
	}
	hash := m.hashKey(key)
	index := m.searchChain(table, key, hash)
	if index < 0 {
		if index = m.allocateEntry(table, table.getHomeIndex(key, hash)); index < 0 {
			return false
		}
		table.entries[index].key, table.entries[index].hash = key, hash
	}
	table.entries[index].value = value
	return true
}

// allocateEntry returns the index of an entry without a value in the chain that starts at home, or -1.
func (m *Machine) allocateEntry(t *Table, home int) int {
	occupant := &t.entries[home]
	if occupant.value.IsNil() {
		return home
	}
	for t.unusedEnd > 0 && !t.entries[t.unusedEnd-1].key.IsNil() {
		t.unusedEnd--
	}
	unused := t.unusedEnd - 1
	if unused < 0 {
		return -1
	}
	previous := t.getHomeIndex(occupant.key, occupant.hash)
	if previous == home {
		t.entries[unused].next, occupant.next = occupant.next, int32(unused+1)
		return unused
	}
	// The occupant belongs to another chain, and moves to the unused entry.
	for visitedCount := 1; int(t.entries[previous].next)-1 != home; visitedCount++ {
		if visitedCount > freeChainLength {
			m.ChargeSteps(1)
		}
		previous = int(t.entries[previous].next) - 1
	}
	t.entries[previous].next, t.entries[unused], *occupant = int32(unused+1), *occupant, entry{}
	return home
}
