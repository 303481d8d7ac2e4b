package command

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// trackedCollection follows a collection that an execution has fetched or created. It outlives the collection's record,
// so no command that deletes, overwrites or expires a key has to account for pages.
type trackedCollection struct {
	// entry is that of the collection's latest key.
	entry      *entry
	valueType  rowformat.ValueType
	descriptor []byte
	// storedGarbageKey is the storage key of its garbage row in the State, or nil.
	storedGarbageKey []byte
	// isStaged means that this row, if it exists, is from before the collection had a record.
	isStaged bool
	// buffer backs descriptor after saveHandle.
	buffer []byte
	// storedEntry, unless nil, is that of the key under which the State has the collection. edits are those since, for the change feed.
	storedEntry *entry
	edits       []byte
}

// trackCollection starts to follow a collection with a stored descriptor, or a new one if that is nil.
func (x *executor) trackCollection(e *entry, valueType rowformat.ValueType, descriptor []byte) *trackedCollection {
	t := appendReused(&x.collections.tracked)
	*t = trackedCollection{entry: e, valueType: valueType, descriptor: descriptor, buffer: t.buffer, edits: t.edits[:0]}
	if summary := t.decodeSummary(); summary.HasGarbage() {
		t.storedGarbageKey = t.buildGarbageKey(summary)
	}
	return t
}

func (t *trackedCollection) decodeSummary() btree.Summary {
	if t.descriptor == nil {
		return btree.Summary{}
	}
	return btree.DecodeSummary(t.descriptor)
}

func (t *trackedCollection) buildGarbageKey(summary btree.Summary) []byte {
	return rowformat.BuildGarbageKey(t.entry.getKey(), summary.Generation.EncodeBytes())
}

// isDeleted needs a descriptor with pages, whose generation distinguishes it from that of any other collection.
func (t *trackedCollection) isDeleted() bool {
	return t.entry.Type != t.valueType || !bytes.Equal(t.entry.Value, t.descriptor)
}

// updateGarbageRow keeps the invariant that a collection has a garbage row exactly while it has pages to free.
func (t *trackedCollection) updateGarbageRow(state State) {
	var garbageKey []byte
	switch summary := t.decodeSummary(); {
	case summary.PageCount == 0:
	case t.isDeleted():
		garbageKey = t.buildGarbageKey(summary)
		state.Set(garbageKey, rowformat.EncodeGarbage(rowformat.Garbage{Type: t.valueType, Descriptor: t.descriptor}))
	case summary.HasGarbage():
		if garbageKey = t.buildGarbageKey(summary); t.isStaged || !bytes.Equal(garbageKey, t.storedGarbageKey) {
			state.Set(garbageKey, rowformat.EncodeGarbage(rowformat.Garbage{Type: t.valueType}))
		}
	}
	if t.storedGarbageKey != nil && !bytes.Equal(garbageKey, t.storedGarbageKey) {
		state.Delete(t.storedGarbageKey)
	}
}

// commitChanges writes the pages and the garbage rows.
func (s *collectionState) commitChanges(state State) {
	s.pages.commitPages(state)
	for _, t := range s.tracked {
		t.updateGarbageRow(state)
	}
}
