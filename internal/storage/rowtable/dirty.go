package rowtable

import (
	"encoding/binary"
	"slices"
	"sync"
)

// A dirty row is newer than the store's sorted rows, so the table has its only copy in memory and never evicts it. Its header
// names the change file of its last write. Each file lists the keys that it made dirty, which lets a view find them in key order.

// fileNumber counts the calls of SealFile. A row has its lowest 8 bits.
type fileNumber int

// rowState is zero for a clean row.
type rowState uint16

const (
	fileMask rowState = 1<<8 - 1
	dirtyBit rowState = 1 << 8
	// insertionBit means that the store's sorted rows lack the key, so its deletion needs no tombstone.
	insertionBit rowState = 1 << 9
	tombstoneBit rowState = 1 << 10
)

func (s rowState) isDirty() bool     { return s != 0 }
func (s rowState) isTombstone() bool { return s&tombstoneBit != 0 }

// dirtyEntry packs the sortPrefix of a key above its tag.
type dirtyEntry uint64

func newDirtyEntry(key []byte, t tag) dirtyEntry {
	return dirtyEntry(getSortPrefix(key))<<32 | dirtyEntry(t)
}
func (e dirtyEntry) getPrefix() uint32 { return uint32(e >> 32) }

// getHash returns a hash of which only the tag is valid.
func (e dirtyEntry) getHash() keyHash { return keyHash(e) << (64 - tagBits) }

// getSortPrefix returns the four bytes after the first, padded with zeros.
func getSortPrefix(key []byte) uint32 {
	var padded [4]byte
	copy(padded[:], key[1:])
	return binary.BigEndian.Uint32(padded[:])
}

// entryList returns sorted entries. Only its first call sorts them.
type entryList func() []dirtyEntry

type dirtyFile struct {
	lists     []entryList
	byteCount int // of the rows that name the file
}

// dirtyRows is the writer's account of the dirty rows.
type dirtyRows struct {
	// The rows of the files from firstFile until firstHotFile are being written to the store's sorted rows.
	firstFile, firstHotFile, openFile fileNumber
	files                             [fileMask + 1]dirtyFile
	// openEntries are those of openFile, of which its lists have the first listedCount.
	openEntries []dirtyEntry
	listedCount int
	byteCount   int64
	views       []*DirtyView
}

func (d *dirtyRows) getFile(number fileNumber) *dirtyFile { return &d.files[uint8(number)] }

func (d *dirtyRows) getFileNumber(s rowState) fileNumber {
	return d.openFile - fileNumber(uint8(d.openFile)-uint8(s))
}

// countRow adds or subtracts r if it is dirty, as sign is 1 or -1.
func (d *dirtyRows) countRow(r row, sign int) {
	if s := r.getState(); s.isDirty() {
		d.files[s&fileMask].byteCount += sign * r.getSize()
		d.byteCount += int64(sign * r.getSize())
	}
}

func newEntryList(entries []dirtyEntry) entryList {
	return sync.OnceValue(func() []dirtyEntry {
		sorted := slices.Clone(entries)
		SortByHighHalf(sorted, make([]dirtyEntry, len(sorted)))
		return sorted
	})
}

// SortByHighHalf is a stable radix sort by the upper 32 bits. scratch has the length of entries.
func SortByHighHalf[Entry ~uint64](entries, scratch []Entry) {
	for shift := 32; shift < 64; shift += 8 { // The even number of passes leaves the result in entries.
		var positions [256]uint32
		for _, entry := range entries {
			positions[byte(entry>>shift)]++
		}
		var total uint32
		for value, count := range &positions {
			positions[value], total = total, total+count
		}
		for _, entry := range entries {
			scratch[positions[byte(entry>>shift)]] = entry
			positions[byte(entry>>shift)]++
		}
		entries, scratch = scratch, entries
	}
}

// ApplyDirty is like Apply, but makes deletions dirty, and short rows while the dirty ones take less than half of the limit. The caller must
// add only the writes without IsDirty to its sorted rows. The keys of all calls must have the same first byte.
// beforeReplacement is called before such a write replaces a dirty row.
func (t *Table) ApplyDirty(writes []Write, isStored func(key string) bool, beforeReplacement func()) {
	t.collectViews()
	t.visitWrites(writes, func(hash keyHash, write *Write) {
		write.isDirty = write.IsDeleted || len(write.Value) <= maxOverwrittenValueSize && t.dirty.byteCount < t.limitBytes/2 &&
			computeRowSize(len(write.Key), len(write.Value)) <= t.getSegmentSize()
		if !write.isDirty {
			if _, _, previous := t.findRow(hash, write.getKey()); previous.getState().isDirty() {
				beforeReplacement()
			}
		}
		t.applyWrite(hash, write, isStored)
	})
}

// prepareState returns the state of write's row, which replaces previous or nil. It lists the key and saves its before-images.
func (t *Table) prepareState(hash keyHash, previous row, write *Write) (state rowState) {
	d, previousState := &t.dirty, previous.getState()
	previousFile := d.getFileNumber(previousState)
	// The writer needs no mutex to read.
	write.isInsertion = previous == nil && (write.IsUnstored || t.isKnownAbsentLocked(hash)) || previousState&insertionBit != 0 && previousFile >= d.firstHotFile
	if len(d.views) > 0 && (write.isDirty || previousState.isDirty()) {
		t.saveBeforeImages(hash.getTag(), write.getKey(), previous)
	}
	if !write.isDirty {
		return 0
	}
	if state = dirtyBit | rowState(uint8(d.openFile)); write.isInsertion {
		if state |= insertionBit; write.IsDeleted {
			return 0
		}
	} else if write.IsDeleted {
		state |= tombstoneBit
	}
	if !previousState.isDirty() || previousFile != d.openFile {
		d.openEntries = append(d.openEntries, newDirtyEntry(write.getKey(), hash.getTag()))
	}
	return state
}

// GetDirty returns a copy of the value of key if its row is dirty.
func (t *Table) GetDirty(key []byte) (value []byte, exists, isDirty bool) {
	hash := t.hashKey(key)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, _, r := t.findRow(hash, key)
	if state := r.getState(); !state.isDirty() || state.isTombstone() {
		return nil, false, state.isDirty()
	}
	return slices.Clone(r.getValue()), true, true
}

// CountDirtyBytes measures the rows of the last fileCount files, of which the open one is the last.
func (t *Table) CountDirtyBytes(fileCount int) (byteCount int) {
	for age := range fileNumber(fileCount) {
		byteCount += t.dirty.getFile(t.dirty.openFile - age).byteCount
	}
	return byteCount
}

// SealFile ends the open file. The rows of all but the last hotFileCount files, which must be below 255, become cold: the caller
// adds them to its sorted rows, and passes them to CleanRows before the next call. Any goroutine should call sortEntries, or the first scan does.
func (t *Table) SealFile(hotFileCount int) (coldRows *DirtyView, sortEntries func()) {
	d := &t.dirty
	list := newEntryList(d.openEntries)
	d.getFile(d.openFile).lists = []entryList{list}
	d.openEntries, d.listedCount = make([]dirtyEntry, 0, len(d.openEntries)), 0
	t.mutex.Lock() // A DirtyCursor reads openFile.
	d.openFile++
	t.mutex.Unlock()
	for ; d.firstFile < d.firstHotFile; d.firstFile++ {
		d.getFile(d.firstFile).lists = nil
	}
	d.firstHotFile = max(d.firstHotFile, d.openFile-fileNumber(hotFileCount))
	return t.openView(d.firstHotFile - 1), func() { list() }
}

// CleanRows makes up to rowCount of the cold rows that coldRows has yielded clean, and reports whether any remain.
func (t *Table) CleanRows(coldRows *DirtyCursor, rowCount int) (hasMore bool) {
	t.collectViews()
	entries := coldRows.yielded[:min(rowCount, len(coldRows.yielded))]
	coldRows.yielded = coldRows.yielded[len(entries):]
	var rows []row
	for group := range slices.Chunk(entries, prefetchCount) {
		t.prefetchEntries(group)
		for _, entry := range group {
			rows = t.appendDirtyRows(rows[:0], entry, t.dirty.firstHotFile-1)
			for _, r := range rows {
				t.cleanRow(entry.getHash(), r)
			}
		}
	}
	t.reclaimSegments()
	t.publishStatistics()
	return len(coldRows.yielded) > 0
}

func (t *Table) cleanRow(hash keyHash, r row) {
	if t.saveBeforeImages(hash.getTag(), r.getKey(), r); r.getState().isTombstone() {
		p, slotIndex, _ := t.findRow(hash, r.getKey())
		t.removeRow(p, slotIndex)
	} else {
		t.overwriteRow(r, nil, 0)
	}
}

// overwriteRow changes a row in place. value is empty or has the row's size.
func (t *Table) overwriteRow(r row, value []byte, state rowState) {
	t.dirty.countRow(r, -1)
	t.mutex.Lock()
	copy(r.getValue(), value)
	r.setState(state)
	t.mutex.Unlock()
	t.dirty.countRow(r, 1)
}

func (t *Table) prefetchEntries(entries []dirtyEntry) {
	var hashes [prefetchCount]keyHash
	for index, entry := range entries {
		hashes[index] = entry.getHash()
	}
	t.prefetchRows(hashes[:len(entries)], 2*rowHeaderSize)
}

// appendDirtyRows appends the rows that match entry and name a file through lastFile.
func (t *Table) appendDirtyRows(rows []row, entry dirtyEntry, lastFile fileNumber) []row {
	tag := entry.getHash().getTag()
	p := t.index.getPage(tag)
	for slotIndex := tag.getHomeIndex(); p.getSlot(slotIndex) != emptySlot; slotIndex = getNextIndex(slotIndex) {
		if s := p.getSlot(slotIndex); s.getTag() == tag {
			if r := t.getRow(s.getAddress()); r.getState().isDirty() && t.dirty.getFileNumber(r.getState()) <= lastFile && newDirtyEntry(r.getKey(), tag) == entry {
				rows = append(rows, r)
			}
		}
	}
	return rows
}
