package command

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file implements registry.Collections.

// collectionState is the part of an executor that only collections use. Its slices have reusable elements beyond their lengths.
type collectionState struct {
	// handles are those of the running invocations.
	handles []*collectionHandle
	tracked []*trackedCollection
	pages   pageBuffer
}

// collectionHandle is a collection that a command has opened.
type collectionHandle struct {
	entry     *entry
	valueType rowformat.ValueType
	// hadValue is entry.HasValue at the time of opening.
	hadValue bool
	store    pageStore
	// instances keep their buffers between commands. Only that of valueType is open.
	instances [rowformat.TypeCount]collection.Collection
}

func (h *collectionHandle) getCollection() collection.Collection { return h.instances[h.valueType] }

// closeHandles discards the unsaved modifications of all but the first keptCount handles.
func (s *collectionState) closeHandles(keptCount int) {
	for _, h := range s.handles[keptCount:] {
		h.entry.handle = nil
	}
	s.handles = s.handles[:keptCount]
}

func (s *collectionState) discardChanges() {
	if len(s.tracked) > 0 {
		s.tracked = s.tracked[:0]
		s.pages.clearPages()
	}
}

// openHandle opens descriptor, whose pages are in the slot of e.
func (x *executor) openHandle(e *entry, valueType rowformat.ValueType, descriptor []byte) (*collectionHandle, error) {
	h := appendReused(&x.collections.handles)
	h.entry, h.valueType, h.hadValue = e, valueType, e.HasValue
	h.store = pageStore{executor: x, slot: rowformat.DecodeSlot(e.row.Key)}
	if h.instances[valueType] == nil {
		h.instances[valueType] = collection.NewCollection(valueType)
	}
	return h, h.getCollection().Open(&h.store, descriptor)
}

func openCollection[C collection.Collection](x *executor, name []byte, valueType rowformat.ValueType) (opened C, err error) {
	e := x.loadEntry(name)
	if e.HasValue && e.Type != valueType {
		return opened, registry.ErrWrongType
	}
	if h := e.handle; h == nil || h.valueType != valueType || h.hadValue != e.HasValue {
		if e.handle, err = x.openHandle(e, valueType, e.Value); x.events.needsChanges && e.HasValue {
			e.handle.getCollection().RecordEdits()
		}
	}
	return e.handle.getCollection().(C), err
}

func (x *executor) OpenList(name []byte) (*collection.List, error) {
	return openCollection[*collection.List](x, name, rowformat.TypeList)
}

func (x *executor) OpenHash(name []byte) (*collection.Hash, error) {
	return openCollection[*collection.Hash](x, name, rowformat.TypeHash)
}

func (x *executor) OpenSet(name []byte) (*collection.Set, error) {
	return openCollection[*collection.Set](x, name, rowformat.TypeSet)
}

func (x *executor) OpenSortedSet(name []byte) (*collection.SortedSet, error) {
	return openCollection[*collection.SortedSet](x, name, rowformat.TypeSortedSet)
}

func (x *executor) OpenStream(name []byte) (*collection.Stream, error) {
	return openCollection[*collection.Stream](x, name, rowformat.TypeStream)
}

func (x *executor) SaveCollection(name []byte) error {
	e := x.fetchEntry(name)
	h := e.handle
	if h == nil {
		return nil
	}
	if e.handle = nil; !h.hadValue {
		e.tracked = x.trackCollection(e, h.valueType, nil)
	}
	isEmpty := h.getCollection().GetCount() == 0 && h.valueType != rowformat.TypeStream
	if err := x.saveHandle(h, e.tracked); err != nil {
		return err
	}
	if e.tracked.edits = append(e.tracked.edits, h.getCollection().GetEdits()...); isEmpty {
		e.reportSavedCollection(h.valueType)
		e.RemoveValue()
		e.ReportRemoval()
	} else {
		e.updateValue(e.tracked.descriptor)
		e.Type = h.valueType
		e.reportSavedCollection(h.valueType)
	}
	return nil
}

// saveHandle moves the modified pages of h to the pageBuffer, and its descriptor to tracked.
func (x *executor) saveHandle(h *collectionHandle, tracked *trackedCollection) error {
	encoded, err := h.getCollection().Save(x.encoded[:0], btree.Generation{OwnerHash: uint64(h.entry.hash), Nonce: x.generateNonce()})
	if err != nil {
		return err
	}
	x.encoded, tracked.buffer = encoded, append(tracked.buffer[:0], encoded...)
	tracked.descriptor = tracked.buffer
	return nil
}

func (x *executor) ChargeBytes(byteCount int) error {
	if x.copiedBytes += byteCount; x.copiedBytes > maxCopiedBytes {
		return errCopiedSize
	}
	return nil
}

func (x *executor) GetRemainingBytes() int { return maxCopiedBytes - x.copiedBytes }

func (x *executor) GetRandomSeed() uint64 {
	if x.isReading {
		return rand.Uint64()
	}
	return x.generateNonce()
}

func (x *executor) GetUnixTime() int64 { return int64(max(x.now.earliest+x.now.unixOffset, 0)) }

// convertCollectionError returns the reply for an error of a Spec.Run. After btree.ErrCorrupt, Execute fails.
func (x *executor) convertCollectionError(err error) error {
	switch {
	case errors.Is(err, btree.ErrCorrupt):
		x.failure = err
	case errors.Is(err, collection.ErrTooLarge), errors.Is(err, collection.ErrFull):
		return registry.MarkLimit(fmt.Errorf("ERR %w", err))
	}
	return err
}

// ErrCorruptCollection is wrapped by the error of Execute for a missing or malformed page. Other replicas may have
// that page intact, so it is never a reply.
var ErrCorruptCollection = btree.ErrCorrupt

func (x *executor) hasCorruptCollection() bool {
	return x.failure != nil && errors.Is(x.failure, ErrCorruptCollection)
}
