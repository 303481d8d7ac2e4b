package command

import (
	"cmp"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Participation makes an Operation a piece of a transaction across partitions.
type Participation struct {
	TransactionID uint64
	// Partitions are the participants, in ascending order.
	Partitions []slotmap.PartitionID
}

func serializeParticipation(c *codec.Coder, p *Participation) {
	codec.Fixed(c, &p.TransactionID)
	if partitionCount := codec.Length(c, len(p.Partitions)); c.IsDecoding() {
		p.Partitions = make([]slotmap.PartitionID, partitionCount)
	}
	for index := range p.Partitions {
		codec.Unsigned(c, &p.Partitions[index])
	}
}

// WatchID names the watches of one read of several partitions. It is zero for any other operation.
type WatchID uint64

// MinWatchID is the lowest WatchID. Releases up to 05be01f4 use 1 for a part without a watch.
const MinWatchID WatchID = 2

// WatchWithExpiryBounds is set in a WatchID from cluster version 2 on. The reply to each part then passes AddExpiryBounds.
const WatchWithExpiryBounds WatchID = 1 << 63

// HasKeysInSeveralSlots needs an operation with Claims.
func (o *Operation) HasKeysInSeveralSlots() bool { return len(o.Keys) > 1 && o.Claims.CountSlots() > 1 }

// SlotKeys are the Keys of an Operation that belong to one slot.
type SlotKeys struct {
	Slot uint16
	Keys []order.KeyHash
}

// GroupKeysBySlot returns the Keys of a client's operation in ascending order of slots. A token is a key of its slot,
// and a channel one of the slot that publishes its messages.
func GroupKeysBySlot(payload []byte) (groups []SlotKeys, err error) {
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	if err != nil {
		return nil, err
	}
	const typicalKeyCount = 32
	keys := make([]slotKey, 0, typicalKeyCount)
	addKey := func(slot uint16, key []byte) { keys = append(keys, slotKey{slot, order.HashKey(key)}) }
	if table := &x.program.table; x.program.hasOnlyTableKeys() { // The decoder has computed both.
		for index, key := range table.keys {
			keys = append(keys, slotKey{rowformat.DecodeSlot(table.getStorageKey(index)), key.hash})
		}
	} else {
		for key := range x.program.iterateKeys() {
			addKey(slotmap.GetSlot(key), key)
		}
	}
	for counter := range x.program.iterateUnlistedCounters() {
		addKey(slotmap.GetSlot(counter), counter)
	}
	for index := range x.program.instructions {
		if i := &x.program.instructions[index]; hasTrait(i, registry.TraitPublishes) {
			addKey(x.program.getFirstSlot(), getChannel(i)) // Cluster version 1 has the message there.
			addKey(x.program.selectMessageSlot(getChannel(i)), getChannel(i))
		}
	}
	x.program.visitTokenRows(func(storageKey []byte) { addKey(rowformat.DecodeSlot(storageKey), storageKey) })
	return groupSlotKeys(keys), nil
}

type slotKey struct {
	slot uint16
	hash order.KeyHash
}

// groupSlotKeys sorts keys. The Keys of its results share one allocation.
func groupSlotKeys(keys []slotKey) (groups []SlotKeys) {
	slices.SortFunc(keys, func(a, b slotKey) int { return cmp.Or(int(a.slot)-int(b.slot), cmp.Compare(a.hash, b.hash)) })
	keys = slices.Compact(keys)
	hashes, start := make([]order.KeyHash, len(keys)), 0
	for index, key := range keys {
		if hashes[index] = key.hash; index+1 == len(keys) || keys[index+1].slot != key.slot {
			groups, start = append(groups, SlotKeys{key.slot, hashes[start : index+1 : index+1]}), index+1
		}
	}
	return groups
}

// MayAccessSlots reports whether payload may read or write a row of slots. That includes any payload whose keys do not show its slots.
func MayAccessSlots(payload []byte, slots slotmap.Table) bool {
	var decoded program
	groups, err := GroupKeysBySlot(payload)
	return err != nil || len(groups) == 0 || decoded.decodePayload(payload) != nil || decoded.isSingle(registry.OpcodeWriteRows) ||
		slices.ContainsFunc(groups, func(group SlotKeys) bool { return slots.FindRun(group.Slot).Version != 0 })
}

// listSlots returns the distinct slots of the keys from iterateKeys, in ascending order.
func (p *program) listSlots() []uint16 {
	if p.slots == nil {
		for key := range p.iterateKeys() {
			if slot := slotmap.GetSlot(key); len(p.slots) == 0 || p.slots[0] != slot {
				p.slots = append(p.slots, slot)
			}
		}
		slices.Sort(p.slots)
		p.slots = slices.Compact(p.slots)
	}
	return p.slots
}

func (p *program) hasScript() bool {
	return slices.ContainsFunc(p.instructions, func(i registry.Instruction) bool { return hasTrait(&i, registry.TraitScript) })
}

// sharesSlot reports whether key is in the slot of one of keys.
func sharesSlot(keys [][]byte, key []byte) bool {
	slot := slotmap.GetSlot(key)
	return slices.ContainsFunc(keys, func(other []byte) bool { return slotmap.GetSlot(other) == slot })
}

// SplitByOwner returns an Operation without a payload for each owner of the slots in groups, in ascending order.
// It returns nil if table lacks one of the slots.
func SplitByOwner(groups []SlotKeys, table slotmap.Table) []Operation {
	const typicalOwnerCount = 3
	parts := make([]Operation, 0, min(len(groups), typicalOwnerCount))
	for _, group := range groups {
		run := table.FindRun(group.Slot)
		if run.First, run.Last = group.Slot, group.Slot; run.Version == 0 {
			return nil
		}
		index := 0
		for index < len(parts) && parts[index].Partition != run.Owner {
			index++
		}
		if index == len(parts) {
			parts = append(parts, Operation{Partition: run.Owner, Slot: group.Slot})
		}
		parts[index].Claims, parts[index].Keys = parts[index].Claims.Append(run), append(parts[index].Keys, group.Keys...)
	}
	for index := range parts {
		parts[index].Keys = sortDistinct(parts[index].Keys)
	}
	slices.SortFunc(parts, func(a, b Operation) int { return int(a.Partition) - int(b.Partition) })
	return parts
}

// ConvertToPieces makes each result of SplitByOwner a piece of transaction. id must be random.
// allowsVerdicts needs cluster version 3.
func ConvertToPieces(parts []Operation, transaction *Operation, id uint64, allowsVerdicts bool) {
	headers, shared := make([]pieceHeader, len(parts)), &Participation{TransactionID: id, Partitions: make([]slotmap.PartitionID, len(parts))}
	for index := range parts {
		header := &headers[index]
		header.transactionID, header.index, shared.Partitions[index] = id, uint16(index), parts[index].Partition
		for slot := range parts[index].Claims.IterateSlots() {
			header.slots = append(header.slots, slot.First)
		}
	}
	if allowsVerdicts && transaction.Kind == KindWrite {
		addSubtransactions(headers, transaction.Payload)
	}
	for index := range parts {
		part := &parts[index]
		part.Kind, part.Participation, part.Payload = transaction.Kind, shared, encodePiece(headers[index], transaction.Payload)
		part.ReturnsValues, part.HasScript, part.CostClass = transaction.ReturnsValues, transaction.HasScript, transaction.CostClass
	}
}
