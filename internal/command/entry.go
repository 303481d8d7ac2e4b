package command

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/hashindex"
	"github.com/vurelia/onetrip/internal/order"
)

// entry is the working copy of a key's record.
type entry struct {
	record
	key  []byte
	hash order.KeyHash
	// storageKey has the entry's own capacity, which survives clearEntries.
	storageKey []byte

	// hadValue, wasProvisional and storedDeadline describe the record in the State.
	hadValue       bool
	wasProvisional bool
	storedDeadline milliseconds
	isDirty        bool
	// isBodyShared means that the State returned a Body, whose Suffix outlives the command.
	isBodyShared bool
	// inlineRefunds saves the allocation of refunds for most keys.
	inlineRefunds [2]refund
}

// markModified schedules the record for commitEntries and invalidates every WATCH of the key.
func (e *entry) markModified() { e.isDirty, e.watchMarker = true, nil }

// overwriteValue replaces the value, and drops the deadline and the refunds.
func (e *entry) overwriteValue(value []byte) {
	e.record = record{hasValue: true, value: value}
	e.markModified()
}

// updateValue replaces the value, and keeps the deadline and the refunds of an existing key.
func (e *entry) updateValue(value []byte) {
	if !e.hasValue {
		e.overwriteValue(value)
		return
	}
	e.body, e.value = nil, value
	e.markModified()
}

// appendValue extends the value, which it creates if the key is absent.
func (e *entry) appendValue(suffix []byte) {
	if !e.hasValue {
		e.overwriteValue(nil)
	}
	e.value = append(e.value, suffix...)
	e.markModified()
}

// setDeadline replaces the deadline by a final one, and invalidates no WATCH.
func (x *executor) setDeadline(e *entry, deadline milliseconds) {
	e.deadline, e.provisional, e.hasLegacyDeadline, e.isDirty = deadline, provisionalDeadline{}, !x.program.isStamped, true
}

// removeValue deletes the key, if it exists, and drops its refunds.
func (e *entry) removeValue() {
	if e.hasValue {
		e.record = record{}
		e.markModified()
	}
}

// removeDeadline drops the deadline and the refunds, and reports whether there were any.
func (e *entry) removeDeadline() bool {
	if !e.hasValue || e.deadline == 0 && len(e.refunds) == 0 {
		return false
	}
	e.record = record{hasValue: true, body: e.body, value: e.value}
	e.markModified()
	return true
}

// maxLinearEntries is the size up to which an entrySet is searched without an index.
const maxLinearEntries = 16

// entrySet holds the entries of one execution, in the order of their first access.
type entrySet struct {
	// list has reusable entries beyond its length.
	list []*entry
	// index is empty unless list is longer than maxLinearEntries.
	index hashindex.Index[entry]
	// byKeyIndex is parallel to the program's keyTable after loadTableEntries, and otherwise empty.
	byKeyIndex []*entry
}

func (s *entrySet) findEntry(key []byte, hash order.KeyHash) *entry {
	if len(s.list) > maxLinearEntries {
		return s.index.Find(uint64(hash), func(e *entry) bool { return bytes.Equal(e.key, key) })
	}
	for _, e := range s.list {
		if e.hash == hash && bytes.Equal(e.key, key) {
			return e
		}
	}
	return nil
}

func (s *entrySet) addEntry(key []byte, hash order.KeyHash) *entry {
	last := len(s.list)
	s.list = slices.Grow(s.list, 1)[:last+1]
	if s.list[last] == nil {
		s.list[last] = new(entry)
	}
	added := s.list[last]
	added.key, added.hash = key, hash
	if last < maxLinearEntries {
		return added
	}
	unindexed := s.list[last:]
	if last == maxLinearEntries {
		unindexed = s.list
	}
	for _, e := range unindexed {
		s.index.Insert(uint64(e.hash), e)
	}
	return added
}

func (s *entrySet) clearEntries() {
	for _, e := range s.list {
		storageKey := e.storageKey[:0]
		*e = entry{}
		e.storageKey = storageKey
	}
	if len(s.list) > maxLinearEntries {
		s.index.Clear()
	}
	s.list, s.byKeyIndex = s.list[:0], s.byKeyIndex[:0]
}

func (x *executor) buildRecordKey(key []byte, hash order.KeyHash) []byte {
	x.storageKey = appendRecordKey(x.storageKey[:0], key, hash)
	return x.storageKey
}

// fetchEntry returns the entry of key, expired or not, with one Get at its first access.
func (x *executor) fetchEntry(key []byte) *entry {
	hash := order.HashKey(key)
	if e := x.entries.findEntry(key, hash); e != nil {
		return e
	}
	e := x.entries.addEntry(key, hash)
	e.storageKey = appendRecordKey(e.storageKey, key, hash)
	x.fillEntry(e)
	return e
}

func (x *executor) fillEntry(e *entry) {
	e.refunds = e.inlineRefunds[:0]
	if x.fetchRecord(e) {
		e.hadValue, e.wasProvisional, e.storedDeadline = e.hasValue, e.isProvisional(), e.deadline
		e.isDirty = e.delayLegacyDeadline(x.now.legacyDelay)
	}
}

// loadTableEntries is loadEntry for each key of the program's keyTable.
func (x *executor) loadTableEntries() {
	table := &x.program.table
	for index := range table.keys {
		key, hash := table.getKey(index), table.keys[index].hash
		e := x.entries.findEntry(key, hash)
		if e == nil {
			e = x.entries.addEntry(key, hash)
			e.storageKey = append(e.storageKey, table.getStorageKey(index)...)
			x.fillEntry(e)
		}
		x.entries.byKeyIndex = append(x.entries.byKeyIndex, x.applyExpiry(e))
	}
}

// loadOnlyEntry is loadEntry for an instruction with one key.
func (x *executor) loadOnlyEntry(i *instruction) *entry {
	if len(x.entries.byKeyIndex) > 0 {
		return x.applyExpiry(x.entries.byKeyIndex[i.keyIndex])
	}
	return x.loadEntry(i.words[0])
}

// loadEntry returns the entry of key, as absent if it is past its deadline.
func (x *executor) loadEntry(key []byte) *entry {
	if x.isReading {
		x.entries.clearEntries()
	}
	return x.applyExpiry(x.fetchEntry(key))
}

func (x *executor) applyExpiry(e *entry) *entry {
	if e.isExpired(x.now.earliest) {
		if x.isReading {
			x.hasSeenExpired = x.hasSeenExpired || e.hasValue
			e.record = record{}
		} else {
			x.expireEntry(e)
		}
	}
	return e
}

// commitEntries writes the modified entries and their rows of the expiry index.
func (x *executor) commitEntries() {
	var keyCountDelta int64
	for _, e := range x.entries.list {
		if !e.isDirty {
			continue
		}
		if e.isEmpty() {
			x.state.Delete(e.storageKey)
		} else {
			x.storeRecord(e)
		}
		x.moveExpiryRow(e.storageKey, e.storedDeadline, e.deadline)
		x.updateProvisionalRow(e)
		if e.hasValue != e.hadValue {
			keyCountDelta += selectByPresence[int64](e, 1, -1)
		}
	}
	if keyCountDelta != 0 {
		x.state.AddKeyCount(keyCountDelta)
	}
}

// moveExpiryRow updates the expiry index for a row whose deadline changes. Zero means no deadline.
func (x *executor) moveExpiryRow(storageKey []byte, oldDeadline, newDeadline milliseconds) {
	if oldDeadline == newDeadline {
		return
	}
	if oldDeadline != 0 {
		x.expiryKey = appendExpiryKey(x.expiryKey[:0], oldDeadline, storageKey)
		x.state.Delete(x.expiryKey)
	}
	if newDeadline != 0 {
		x.expiryKey = appendExpiryKey(x.expiryKey[:0], newDeadline, storageKey)
		x.state.Set(x.expiryKey, expiryRowValue)
	}
}
