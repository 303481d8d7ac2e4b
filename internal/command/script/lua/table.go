package lua

import (
	"math"
	"math/bits"

	"github.com/vurelia/onetrip/internal/command/script/number"
)

// Table is a Lua table. Its two parts have the sizes that they have in Redis, and each key has the same index.
// Scripts can observe both: in the length of a table that contains nil, and in the order of a traversal.
type Table struct {
	// array has the keys from 1 to len(array), including those whose value is nil.
	array []Value
	// entries is the hash part; see hash.go. Its length is zero or a power of two.
	entries []entry
	// unusedEnd is above the index of every entry without a key.
	unusedEnd int
	metatable *Table
	isFrozen  bool
}

// NewTable returns an empty table with the given capacities of the array part and the hash part.
func (m *Machine) NewTable(arrayCapacity, hashCapacity int) *Table {
	m.ChargeMemory(tableMemory)
	table := &m.tables.allocateSlice(1)[0]
	m.resizeTable(table, arrayCapacity, hashCapacity)
	return table
}

// roundCapacity rounds the number of a constructor's fields up to four significant bits, as Lua's bytecode does.
func roundCapacity(count int) int {
	shift := max(bits.Len(uint(count))-4, 0)
	return (count + 1<<shift - 1) >> shift << shift
}

// GetLength returns the result of the # operator: the border that a binary search finds.
func (m *Machine) GetLength(table *Table) int {
	present, absent := 0, len(table.array)
	if absent == 0 || !table.array[absent-1].IsNil() {
		for present, absent = absent, absent+1; !m.GetRaw(table, MakeInteger(absent)).IsNil(); {
			if present, absent = absent, 2*absent; absent > math.MaxInt32 {
				return m.CountLeadingElements(table)
			}
		}
	}
	for absent-present > 1 {
		middle := (present + absent) / 2
		if middle <= len(table.array) && table.array[middle-1].IsNil() || middle > len(table.array) && m.GetRaw(table, MakeInteger(middle)).IsNil() {
			absent = middle
		} else {
			present = middle
		}
	}
	return present
}

// CountLeadingElements returns the number of elements before the first nil.
func (m *Machine) CountLeadingElements(table *Table) (count int) {
	for !m.GetElement(table, count+1).IsNil() {
		count++
	}
	return count
}

// SetMetatable sets or, with nil, removes the metatable, even of a read-only table.
func (t *Table) SetMetatable(metatable *Table) { t.metatable = metatable }

// GetField returns table[name] without metamethods. table may be nil.
func (m *Machine) GetField(table *Table, name Name) Value {
	if table != nil && len(table.entries) > 0 {
		if index := m.searchChain(table, name.key, name.hash); index >= 0 {
			return table.entries[index].value
		}
	}
	return Nil
}

// getArrayOffset returns key-1 for a positive integer key, and otherwise a value beyond any array.
func getArrayOffset(key Value) uint64 {
	if key.IsNumber() {
		if index := number.ToInt64(key.AsNumber()); float64(index) == key.AsNumber() {
			return uint64(index - 1)
		}
	}
	return math.MaxUint64
}

// GetRaw returns table[key] without metamethods.
func (m *Machine) GetRaw(table *Table, key Value) Value {
	if offset := getArrayOffset(key); offset < uint64(len(table.array)) {
		return table.array[offset]
	}
	if index := m.findEntry(table, key); index >= 0 {
		return table.entries[index].value
	}
	return Nil
}

// GetElement returns table[index] without metamethods, and charges a step.
func (m *Machine) GetElement(table *Table, index int) Value {
	m.ChargeSteps(1)
	return m.GetRaw(table, MakeInteger(index))
}

// SetElement assigns table[index] without metamethods, and charges a step.
func (m *Machine) SetElement(table *Table, index int, value Value) {
	m.ChargeSteps(1)
	m.SetRaw(table, MakeInteger(index), value)
}

// SetRaw assigns table[key] without metamethods. It raises an error for a read-only table or an invalid key.
func (m *Machine) SetRaw(table *Table, key, value Value) {
	m.checkAssignment(table, key, nil)
	m.storeValue(table, key, value)
}

// DefineField assigns table[name], even in a read-only table.
func (m *Machine) DefineField(table *Table, name string, value Value) {
	m.storeValue(table, MakeString(name), value)
}

// CheckWritable raises an error if table is read-only.
func (m *Machine) CheckWritable(table *Table) { m.checkAssignment(table, True, nil) }

func (m *Machine) checkAssignment(table *Table, key Value, at *site) {
	switch {
	case table.isFrozen:
		m.raiseAt(at, "Attempt to modify a readonly table")
	case key.IsNil():
		m.raiseAt(at, "table index is nil")
	case key.IsNumber() && math.IsNaN(key.AsNumber()):
		m.raiseAt(at, "table index is NaN")
	}
}

// storeValue inserts an absent key even for a nil value.
func (m *Machine) storeValue(table *Table, key, value Value) {
	if offset := getArrayOffset(key); offset < uint64(len(table.array)) {
		table.array[offset] = value
	} else if !m.storeEntry(table, normalizeKey(key), value) {
		m.rehashTable(table, key)
		m.storeValue(table, key, value)
	}
}

// storeList assigns values, which may include nil, to the keys from 1 on.
func (m *Machine) storeList(table *Table, values []Value) {
	if len(values) > len(table.array) {
		m.resizeTable(table, len(values), len(table.entries))
	}
	copy(table.array, values)
}

// rehashTable resizes table for its pairs and addedKey. The length of the array part becomes the largest power of
// two of which they use more than half.
func (m *Machine) rehashTable(table *Table, addedKey Value) {
	m.ChargeSteps(len(table.array) / 4)
	var countsByBitLength [65]int32
	countsByBitLength[bits.Len64(getArrayOffset(addedKey))]++
	keyCount := 1
	countKey := func(offset uint64, value Value) {
		if !value.IsNil() {
			countsByBitLength[bits.Len64(offset)]++
			keyCount++
		}
	}
	for offset, value := range table.array {
		countKey(uint64(offset), value)
	}
	for index := range table.entries {
		countKey(getArrayOffset(table.entries[index].key), table.entries[index].value)
	}
	arrayLength, arrayKeyCount := 0, 0
	for bitLength, count := 0, 0; 1<<bitLength/2 < keyCount; bitLength++ {
		if count += int(countsByBitLength[bitLength]); count > 1<<bitLength/2 {
			arrayLength, arrayKeyCount = 1<<bitLength, count
		}
	}
	m.resizeTable(table, arrayLength, m.addSpareEntries(table, keyCount-arrayKeyCount))
}

// addSpareEntries returns the capacity of the hash part for a rebuild of table. See Limits.ExactRehashBytes.
func (m *Machine) addSpareEntries(table *Table, hashKeyCount int) int {
	if m.limits.ExactRehashBytes == 0 || hashKeyCount > len(table.entries) { // The table grows.
		return hashKeyCount
	}
	if m.rehashedBytes += hashKeyCount * entryMemory; m.rehashedBytes <= m.limits.ExactRehashBytes {
		return hashKeyCount
	}
	return hashKeyCount + hashKeyCount/4
}

func (m *Machine) resizeTable(table *Table, arrayLength, hashCapacity int) {
	array, entries := table.array, table.entries
	if arrayLength > len(array) {
		m.ChargeMemory(arrayLength * valueMemory)
		table.array = m.values.allocateSlice(arrayLength)
		copy(table.array, array)
	}
	table.array, table.entries, table.unusedEnd = table.array[:arrayLength], nil, 0
	if hashCapacity > 0 {
		table.unusedEnd = 1 << bits.Len(uint(hashCapacity-1))
		m.ChargeMemory(table.unusedEnd * entryMemory)
		table.entries = m.entries.allocateSlice(table.unusedEnd)
	}
	for offset := arrayLength; offset < len(array); offset++ {
		if !array[offset].IsNil() {
			m.storeValue(table, MakeInteger(offset+1), array[offset])
		}
	}
	for index := len(entries) - 1; index >= 0; index-- {
		if moved := &entries[index]; !moved.value.IsNil() {
			m.storeValue(table, moved.key, moved.value)
		}
	}
}

// Cursor is a position in the traversal of a table. The zero Cursor precedes the first pair.
type Cursor struct {
	Key, Value              Value
	arrayOffset, entryIndex int
}

// AdvanceCursor moves cursor to the next pair of table, and reports whether there is one.
// It charges a step for each slot, including empty ones.
func (m *Machine) AdvanceCursor(table *Table, cursor *Cursor) bool {
	for cursor.arrayOffset < len(table.array) {
		m.ChargeSteps(1)
		cursor.arrayOffset++
		if value := table.array[cursor.arrayOffset-1]; !value.IsNil() {
			cursor.Key, cursor.Value = MakeInteger(cursor.arrayOffset), value
			return true
		}
	}
	for cursor.entryIndex < len(table.entries) {
		m.ChargeSteps(1)
		cursor.entryIndex++
		if found := table.entries[cursor.entryIndex-1]; !found.value.IsNil() {
			cursor.Key, cursor.Value = found.key, found.value
			return true
		}
	}
	return false
}

// SeekCursor returns the cursor from which a traversal continues after key. A nil key starts a traversal.
func (m *Machine) SeekCursor(table *Table, key Value) Cursor {
	if key.IsNil() {
		return Cursor{}
	}
	if offset := getArrayOffset(key); offset < uint64(len(table.array)) {
		return Cursor{arrayOffset: int(offset) + 1}
	}
	index := m.findEntry(table, key)
	if index < 0 {
		m.raiseAt(nil, "invalid key to 'next'")
	}
	return Cursor{arrayOffset: len(table.array), entryIndex: index + 1}
}
