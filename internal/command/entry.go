package command

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/hashindex"
	"github.com/vurelia/onetrip/internal/storage/keychange"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

// entry is the working copy of a key's record. It implements registry.Key.
type entry struct {
	rowformat.Record
	*locatedKey
	executor *executor

	// hadValue, wasProvisional, storedDeadline, storedTombstone and storedScriptTime describe the record in the State.
	hadValue         bool
	wasProvisional   bool
	storedDeadline   order.Milliseconds
	storedTombstone  order.Milliseconds
	storedScriptTime int64
	isDirty          bool
	change           changeState
	// isReportedPresent is HasValue as of the latest event.
	isReportedPresent bool
	// isLargeValueShared means that the State returned a LargeValue, whose Suffix outlives the command.
	isLargeValueShared bool
	// isRewriteCharged means that a call has counted the value toward maxCopiedBytes. The store writes it only once.
	isRewriteCharged bool
	// tracked is the latest collection at this key, and handle the one that the running command has opened. Each may be nil.
	tracked *trackedCollection
	handle  *collectionHandle
	// inlineRefunds saves the allocation of refunds for most keys.
	inlineRefunds [2]rowformat.StoredRefund
}

// markModified schedules the record for commitEntries and invalidates every WATCH of the key.
func (e *entry) markModified() { e.isDirty, e.change.isModified, e.WatchMarker = true, true, nil }

// maxLinearEntries is the size up to which an entrySet is searched without an index.
const maxLinearEntries = 16

// entrySet holds the entries of one execution, in the order of their first access.
type entrySet struct {
	// list has reusable entries beyond its length.
	list []*entry
	// index is empty unless list is longer than maxLinearEntries.
	index hashindex.Index[entry]
	// hashMask has the bit for each hash of list, so that most searches for a new key end at once.
	hashMask uint64
	// byKeyIndex is parallel to program.located after fetchProgramEntries, and otherwise empty.
	byKeyIndex []*entry
	// nextKeyIndex is the element of program.located that fetchEntry expects.
	nextKeyIndex int
	// otherKeys are those that fetchEntry did not expect. It has reusable elements beyond its length.
	otherKeys []*locatedKey
}

func (s *entrySet) findEntry(key []byte, hash order.KeyHash) *entry {
	if s.hashMask>>(hash%64)&1 == 0 {
		return nil
	}
	if len(s.list) > maxLinearEntries {
		return s.index.Find(uint64(hash), func(e *entry) bool { return bytes.Equal(e.getKey(), key) })
	}
	for _, e := range s.list {
		if e.hash == hash && bytes.Equal(e.getKey(), key) {
			return e
		}
	}
	return nil
}

func (s *entrySet) addEntry(key *locatedKey) *entry {
	last := len(s.list)
	added := appendReused(&s.list)
	added.locatedKey = key
	s.hashMask |= 1 << (key.hash % 64)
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
		*e = entry{}
	}
	if len(s.list) > maxLinearEntries {
		s.index.Clear()
	}
	s.list, s.byKeyIndex, s.otherKeys, s.hashMask = s.list[:0], s.byKeyIndex[:0], s.otherKeys[:0], 0
}

func (x *executor) buildRecordKey(key []byte, hash order.KeyHash) []byte {
	x.storageKey = rowformat.AppendRecordKey(x.storageKey[:0], key, hash)
	return x.storageKey
}

// fetchEntry returns the entry of key, expired or not, with one Get at its first access.
func (x *executor) fetchEntry(key []byte) *entry {
	if located, index := x.program.located, x.entries.nextKeyIndex; index < len(located) && bytes.Equal(located[index].getKey(), key) {
		x.entries.nextKeyIndex++
		return x.fetchLocatedEntry(&located[index])
	}
	return x.fetchHashedEntry(key, order.HashKey(key))
}

func (x *executor) fetchHashedEntry(key []byte, hash order.KeyHash) *entry {
	if e := x.entries.findEntry(key, hash); e != nil {
		return e
	}
	located := appendReused(&x.entries.otherKeys)
	*located = locatedKey{hash, rowkey.NewLookup(rowformat.AppendRecordKey(located.row.Key[:0], key, hash))}
	return x.createEntry(located)
}

func (x *executor) fetchLocatedEntry(key *locatedKey) *entry {
	if e := x.entries.findEntry(key.getKey(), key.hash); e != nil {
		return e
	}
	return x.createEntry(key)
}

func (x *executor) createEntry(key *locatedKey) *entry {
	e := x.entries.addEntry(key)
	e.executor, e.Refunds = x, e.inlineRefunds[:0]
	if x.fetchRecord(e) {
		e.hadValue, e.wasProvisional, e.storedDeadline, e.storedScriptTime = e.HasValue, e.IsProvisional(), e.Deadline, e.ScriptTime
		e.storedTombstone, x.latestTombstone = e.Tombstone, max(x.latestTombstone, e.Tombstone)
		e.isDirty = x.convertStoredDeadline(&e.Record)
		e.isReportedPresent = e.HasValue
		if e.Type != rowformat.TypeString && !x.isReading {
			e.tracked = x.trackCollection(e, e.Type, e.Value)
			e.tracked.storedEntry = e
		}
	}
	return e
}

// fetchProgramEntries is fetchEntry for each key from iterateKeys.
func (x *executor) fetchProgramEntries() []*entry {
	x.program.locateKeys()
	for index := len(x.entries.byKeyIndex); index < len(x.program.located); index++ {
		x.entries.byKeyIndex = append(x.entries.byKeyIndex, x.fetchLocatedEntry(&x.program.located[index]))
	}
	return x.entries.byKeyIndex
}

// getTableEntry returns the entry of a key of the keyTable, after fetchProgramEntries.
func (x *executor) getTableEntry(keyIndex uint32) *entry {
	return x.entries.byKeyIndex[len(x.program.watches)/2+int(keyIndex)]
}

// loadOnlyEntry is loadEntry for an instruction with one key.
func (x *executor) loadOnlyEntry(i *registry.Instruction) *entry {
	if x.program.hasTable && len(x.entries.byKeyIndex) > 0 && x.caller == nil {
		return x.applyExpiry(x.getTableEntry(i.KeyIndex))
	}
	return x.loadEntry(i.Words[0])
}

// loadEntry returns the entry of key, as absent if it is past its deadline.
func (x *executor) loadEntry(key []byte) *entry {
	if x.isReading && !x.program.hasInvocation {
		x.entries.clearEntries()
	}
	e := x.fetchEntry(key)
	x.raiseInterval(e.Tombstone)
	return x.applyExpiry(e)
}

func (x *executor) applyExpiry(e *entry) *entry {
	if e.IsExpired(x.now.earliest) {
		if x.isExpirySuspended(e) {
			return e
		}
		if x.isReading {
			x.hasSeenExpired = x.hasSeenExpired || e.HasValue
			e.ClearRecord()
		} else {
			x.expireEntry(e)
		}
	} else if e.HasValue && e.IsExpired(x.now.uncertainTombstone+1) { // Rule S10. The program then has no effect.
		x.hasUnknownTime = true
	}
	return e
}

// commitEntries writes the modified entries, their rows of the expiry index, and the rows of their collections.
func (x *executor) commitEntries() {
	x.events.buffer.CommitEvents()
	if x.piece != nil {
		x.piece.omitUnstoredEntries(x.entries.list)
	}
	if len(x.collections.tracked) > 0 {
		x.collections.commitChanges(x.state)
	}
	var keyCountDelta int64
	for _, e := range x.entries.list {
		if !e.isDirty {
			continue
		}
		x.recordChange(e, keychange.CauseWrite)
		x.storeRecord(e)
		x.moveExpiryRow(e.row.Key, e.storedDeadline, e.Deadline)
		x.moveExpiryRow(e.row.Key, convertToIndexTime(e.storedTombstone), convertToIndexTime(e.Tombstone))
		x.updateProvisionalRow(e)
		if e.HasValue && !e.hadValue {
			keyCountDelta++
		} else if e.hadValue && !e.HasValue {
			keyCountDelta--
		}
	}
	if keyCountDelta != 0 {
		x.state.AddKeyCount(keyCountDelta)
	}
}

// moveExpiryRow updates the expiry index for a row whose deadline changes. Zero means no deadline.
func (x *executor) moveExpiryRow(storageKey []byte, oldDeadline, newDeadline order.Milliseconds) {
	if oldDeadline == newDeadline {
		return
	}
	if oldDeadline != 0 {
		x.expiryKey = rowformat.AppendExpiryKey(x.expiryKey[:0], oldDeadline, storageKey)
		x.state.Delete(x.expiryKey)
	}
	if newDeadline != 0 {
		x.expiryKey = rowformat.AppendExpiryKey(x.expiryKey[:0], newDeadline, storageKey)
		x.state.Set(x.expiryKey, rowformat.ExpiryRowValue)
	}
}
