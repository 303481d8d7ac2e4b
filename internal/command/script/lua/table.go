package lua

import (
	"hash/maphash"
	"math"
	"math/bits"

	"github.com/vurelia/onetrip/internal/command/script/number"
)

// Table is a Lua table. Traversal visits the array part, and then the hash part in insertion order, so neither the
// order nor any charge depends on a hash value.
//
// Invariants: the last element of array is not nil, and entries has no key from 1 to len(array)+1.
// Therefore len(array) is a border.
type Table struct {
	array []Value
	// entries is the hash part. A deleted entry keeps its key, with a nil value, until the next resize.
	entries []entry
	// buckets is an open-addressing index of entries, holding index+1. It is nil up to maxLinearEntries.
	buckets   []uint32
	metatable *Table
	isFrozen  bool
}

type entry struct{ key, value Value }

const (
	maxLinearEntries = 8
	minCapacity      = 4
)

// hashSeed is random, so that a script cannot construct colliding keys.
var hashSeed = maphash.MakeSeed()

func hashKey(key Value) uint64 {
	if key.IsString() {
		return maphash.String(hashSeed, key.AsString())
	}
	return maphash.Comparable(hashSeed, key)
}

// Name is a short string key with a precomputed hash.
type Name struct {
	key  Value
	hash uint64
}

// NewName returns the Name for text.
func NewName(text string) Name { return Name{MakeString(text), hashKey(MakeString(text))} }

// NewTable returns an empty table with the given capacities of the array part and the hash part.
func (m *Machine) NewTable(arrayCapacity, hashCapacity int) *Table {
	m.ChargeMemory(tableMemory)
	table := &m.tables.allocateSlice(1)[0]
	if arrayCapacity > 0 {
		m.resizeArray(table, arrayCapacity)
	}
	if hashCapacity > 0 {
		m.resizeHash(table, hashCapacity)
	}
	return table
}

// GetLength returns the result of the # operator.
func (t *Table) GetLength() int { return len(t.array) }

// SetMetatable sets or, with nil, removes the metatable, even of a read-only table.
func (t *Table) SetMetatable(metatable *Table) { t.metatable = metatable }

// GetField returns t[name] without metamethods. t may be nil.
func (t *Table) GetField(name Name) Value {
	if t != nil {
		if index := t.findHashedEntry(name.key, name.hash); index >= 0 {
			return t.entries[index].value
		}
	}
	return Nil
}

// findHashedEntry returns the index of key in entries, or -1. hash is unused if the table has no buckets.
func (t *Table) findHashedEntry(key Value, hash uint64) int {
	if t.buckets == nil {
		for index := range t.entries {
			if t.entries[index].key.isSameKey(key) {
				return index
			}
		}
		return -1
	}
	for mask := uint64(len(t.buckets) - 1); ; hash++ {
		if index := int(t.buckets[hash&mask]) - 1; index < 0 || t.entries[index].key.isSameKey(key) {
			return index
		}
	}
}

// normalizeKey maps -0 to 0.
func normalizeKey(key Value) Value {
	if key.IsNumber() && key.AsNumber() == 0 {
		return MakeNumber(0)
	}
	return key
}

func (m *Machine) findEntry(table *Table, key Value) int {
	if len(table.entries) == 0 || key.IsNil() {
		return -1
	}
	m.chargeKey(key)
	var hash uint64
	if table.buckets != nil {
		hash = hashKey(normalizeKey(key))
	}
	return table.findHashedEntry(normalizeKey(key), hash)
}

func (m *Machine) chargeKey(key Value) { m.ChargeSteps(hashSteps + len(key.AsString())/bytesPerStep) }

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

func (m *Machine) storeValue(table *Table, key, value Value) {
	switch offset := getArrayOffset(key); {
	case offset < uint64(len(table.array)):
		table.array[offset] = value
		table.trimArray()
	case offset > uint64(len(table.array)):
		m.storeEntry(table, key, value)
	case !value.IsNil():
		m.extendArray(table, value)
	}
}

func (t *Table) trimArray() {
	for len(t.array) > 0 && t.array[len(t.array)-1].IsNil() {
		t.array = t.array[:len(t.array)-1]
	}
}

// extendArray appends value unless it is nil, and then moves the consecutive keys out of the hash part.
func (m *Machine) extendArray(table *Table, value Value) {
	for ; !value.IsNil(); value = m.extractEntry(table, len(table.array)+1) {
		if len(table.array) == cap(table.array) {
			m.resizeArray(table, max(minCapacity, 2*len(table.array)))
		}
		table.array = append(table.array, value)
	}
}

// extractEntry removes an integer key from the hash part, and returns its value.
func (m *Machine) extractEntry(table *Table, key int) (value Value) {
	if index := m.findEntry(table, MakeInteger(key)); index >= 0 {
		value, table.entries[index] = table.entries[index].value, entry{}
	}
	return value
}

// storeList assigns values, which may include nil, to the keys from 1 on.
func (m *Machine) storeList(table *Table, values []Value) {
	if len(values) > cap(table.array) {
		m.resizeArray(table, len(values))
	}
	for len(table.array) < len(values) {
		table.array = append(table.array, Nil)
		m.extractEntry(table, len(table.array))
	}
	copy(table.array, values)
	m.extendArray(table, m.extractEntry(table, len(table.array)+1))
	table.trimArray()
}

// resizeArray sets an exact capacity. The growth policy of Go's append must not influence a charge.
func (m *Machine) resizeArray(table *Table, capacity int) {
	m.ChargeMemory(capacity * valueMemory)
	table.array = append(m.values.allocateSlice(capacity)[:0], table.array...)
}

func (m *Machine) storeEntry(table *Table, key, value Value) {
	if index := m.findEntry(table, key); index >= 0 {
		table.entries[index].value = value
		return
	}
	if value.IsNil() {
		return
	}
	if len(table.entries) == cap(table.entries) {
		liveCount := 0
		for _, existing := range table.entries {
			if !existing.value.IsNil() {
				liveCount++
			}
		}
		m.resizeHash(table, max(minCapacity, 2*liveCount))
	}
	m.appendEntry(table, entry{normalizeKey(key), value})
}

func (m *Machine) resizeHash(table *Table, capacity int) {
	m.ChargeMemory(capacity * entryMemory)
	previous := table.entries
	table.entries, table.buckets = m.entries.allocateSlice(capacity)[:0], nil
	if capacity > maxLinearEntries {
		table.buckets = make([]uint32, 1<<bits.Len(uint(2*capacity-1)))
	}
	for _, existing := range previous {
		if !existing.value.IsNil() {
			m.appendEntry(table, existing)
		}
	}
}

// appendEntry adds an entry with a new key. The hash part must have spare capacity.
func (m *Machine) appendEntry(table *Table, added entry) {
	m.chargeKey(added.key)
	table.entries = append(table.entries, added)
	if table.buckets == nil {
		return
	}
	hash, mask := hashKey(added.key), uint64(len(table.buckets)-1)
	// Reusing the bucket of an extracted entry keeps repeated insertions of one key from lengthening its probe sequence.
	for table.buckets[hash&mask] != 0 && !table.entries[table.buckets[hash&mask]-1].key.IsNil() {
		hash++
	}
	table.buckets[hash&mask] = uint32(len(table.entries))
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
	offset := getArrayOffset(key)
	if offset >= uint64(len(table.array)) {
		if index := m.findEntry(table, key); index >= 0 {
			return Cursor{arrayOffset: len(table.array), entryIndex: index + 1}
		}
	}
	// The bound is the capacity, because deletions during the traversal may have shortened the array.
	if offset >= uint64(cap(table.array)) {
		m.raiseAt(nil, "invalid key to 'next'")
	}
	return Cursor{arrayOffset: int(offset) + 1}
}
