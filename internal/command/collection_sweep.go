package command

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The slot budgets of one OpcodeSweepPages. Rows depend on them, so they are part of the log's format.
const (
	deletedSweepSlots = 1024
	// liveSweepSlots is lower, because each member of a sorted set also rewrites a leaf of its member index.
	liveSweepSlots = 128
)

const (
	// typicalPageSlots converts a page count to an estimate of the steps that free it.
	typicalPageSlots = 32
	// maxStepsPerCollection bounds the steps of one garbage row in one search.
	maxStepsPerCollection = 16
	// A step costs the collection's page count, up to fullStepCost. maxSearchCost ends a search.
	fullStepCost, maxSearchCost = 64, 32 * 64
)

// getLiveSweepSlots gives a stream the higher budget, so that its sweep keeps up with its producers.
func getLiveSweepSlots(valueType rowformat.ValueType) int {
	if valueType == rowformat.TypeStream {
		return deletedSweepSlots
	}
	return liveSweepSlots
}

// runPageSweep frees some pages of the collection whose garbage row has the key name and the generation in i.Words.
// It invalidates no WATCH, expires nothing, and has no effect without that row.
func (x *executor) runPageSweep(i *registry.Instruction) {
	var generation rowformat.Generation
	var garbage rowformat.Garbage
	copy(generation[:], i.Words[1])
	garbageKey := rowformat.BuildGarbageKey(i.Words[0], generation)
	switch isStored := x.decodeRow(garbageKey, func(c *codec.Coder) { rowformat.SerializeGarbage(c, &garbage) }); {
	case !isStored || x.failure != nil:
	case garbage.StagedPageCount > 0:
		x.sweepStagedPages(garbageKey, garbage)
	default:
		err := x.sweepCollection(x.fetchEntry(i.Words[0]), garbageKey, garbage)
		x.failure = cmp.Or(err, x.failure)
	}
	x.reply.WriteConstant(resp.OK)
}

func (x *executor) sweepCollection(e *entry, garbageKey []byte, garbage rowformat.Garbage) error {
	tracked, slotBudget, isDeleted := e.tracked, getLiveSweepSlots(garbage.Type), len(garbage.Descriptor) > 0
	if isDeleted {
		tracked, slotBudget = x.trackCollection(e, garbage.Type, garbage.Descriptor), deletedSweepSlots
		tracked.storedGarbageKey = garbageKey
	} else if tracked == nil {
		return fmt.Errorf("%w: a garbage row has neither a descriptor nor a record", ErrCorruptCollection)
	}
	h, err := x.openHandle(e, tracked.valueType, tracked.descriptor)
	defer x.collections.closeHandles(0)
	if h.store.isUncharged = true; isDeleted {
		err = cmp.Or(err, h.getCollection().RemoveAll())
	} else if set, isSortedSet := h.getCollection().(*collection.SortedSet); isSortedSet && x.GetClusterVersion() >= 2 {
		set.DeferLongMembers()
	}
	if err = cmp.Or(err, h.getCollection().SweepGarbage(slotBudget), x.saveHandle(h, tracked)); !isDeleted {
		e.Value, e.isDirty = tracked.descriptor, true
	}
	return err
}

// GarbageSearch finds the collections that have pages to free, in round-robin order. The zero value is ready for use.
type GarbageSearch struct {
	// nextKey is the garbage row at which the previous search ended, or nil.
	nextKey []byte
}

// CollectSteps returns proposals that free pages of the collections in slots, and the garbage rows that those will
// probably delete. index has the garbage rows to consider. A superfluous proposal has no effect.
func (s *GarbageSearch) CollectSteps(rows RowReader, index rowformat.RowScanner, slots slotmap.Table, now order.Timestamp) (operations []Operation, finishedKeys []string) {
	from, cost := s.nextKey, 0
	if s.nextKey = nil; from == nil {
		from = []byte{rowformat.RowGarbage}
	}
	index.Scan(from, []byte{rowformat.RowGarbage + 1}, func(garbageKey, value []byte) bool {
		slot, garbage := rowformat.DecodeSlot(garbageKey), rowformat.Row{StorageKey: garbageKey, Value: value}.DecodeGarbage()
		if cost++; cost > maxSearchCost {
			s.nextKey = bytes.Clone(garbageKey)
		} else if slots.FindRun(slot).Version != 0 && isSweepDue(garbage, now) {
			name, generation := rowformat.SplitGarbageKey(garbageKey)
			pageCount, stepCount := estimateSweep(rows, name, garbage)
			if stepCount <= maxStepsPerCollection {
				finishedKeys = append(finishedKeys, string(garbageKey))
			}
			step := program{instructions: []registry.Instruction{{Opcode: registry.OpcodeSweepPages, Words: [][]byte{name, generation[:]}}}}
			for range min(stepCount, maxStepsPerCollection) {
				operations, cost = append(operations, step.buildOperation(KindWrite, slot, step.hashClientKeys())), cost+min(pageCount, fullStepCost)
			}
		}
		return s.nextKey == nil
	})
	return operations, finishedKeys
}

func isSweepDue(garbage rowformat.Garbage, now order.Timestamp) bool {
	return garbage.StagingDeadline <= order.ConvertTimestamp(now)
}

// estimateSweep returns the page count of the collection of a garbage row, and about the steps that would free all of them.
func estimateSweep(rows RowReader, name []byte, garbage rowformat.Garbage) (pageCount, stepCount int) {
	descriptor, slotBudget := garbage.Descriptor, deletedSweepSlots
	if garbage.HasRecord() {
		descriptor, slotBudget = readRecord(rows, rowformat.AppendRecordKey(nil, name, order.HashKey(name))).Value, getLiveSweepSlots(garbage.Type)
	}
	pageCount = int(btree.DecodeSummary(descriptor).PageCount + garbage.StagedPageCount)
	return pageCount, 1 + pageCount*typicalPageSlots/slotBudget
}
