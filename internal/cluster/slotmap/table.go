// Package slotmap describes which partition owns each hash slot.
//
// A slot has a version, which each slot migration raises by one. A slot and a version determine the owner, so
// tables from any sources merge by the highest version, in any order.
package slotmap

import (
	"iter"
	"slices"
	"sort"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// SlotCount is the number of hash slots, as in Redis Cluster.
const SlotCount = 16384

// PartitionID identifies a partition. A new cluster counts from 0. The ID of a retired partition is
// never used again, so the IDs in use may have gaps.
type PartitionID uint16

// Version counts the owners of a slot, from 1. Zero means that the owner is unknown.
type Version uint32

// Run gives the slots from First through Last one owner and version.
type Run struct {
	First   uint16      `json:"first"`
	Last    uint16      `json:"last"`
	Owner   PartitionID `json:"owner"`
	Version Version     `json:"version"`
}

// CountSlots returns the number of slots in the run.
func (r Run) CountSlots() int { return int(r.Last-r.First) + 1 }

// Table is a list of disjoint runs in ascending order. It may have gaps, and is immutable once built.
type Table []Run

// DivideEvenly returns the table of a new cluster: one run at version 1 for each of partitions.
func DivideEvenly(partitions []PartitionID) Table {
	table, count := make(Table, len(partitions)), len(partitions)
	getFirst := func(index int) uint16 { return uint16((index*SlotCount + count - 1) / count) }
	for index, owner := range partitions {
		table[index] = Run{First: getFirst(index), Last: getFirst(index+1) - 1, Owner: owner, Version: 1}
	}
	return table
}

// Append returns t extended by run, which must follow its last slot. It modifies t, which must be under construction.
func (t Table) Append(run Run) Table {
	if count := len(t); count > 0 && t[count-1].Last+1 == run.First && t[count-1].Owner == run.Owner && t[count-1].Version == run.Version {
		t[count-1].Last = run.Last
		return t
	}
	return append(t, run)
}

// skipBelow returns the runs that end at or after slot.
func (t Table) skipBelow(slot uint16) Table {
	return t[sort.Search(len(t), func(index int) bool { return t[index].Last >= slot }):]
}

// FindRun returns the run that has slot. In a gap it returns that slot alone, at version 0.
func (t Table) FindRun(slot uint16) Run {
	if rest := t.skipBelow(slot); len(rest) > 0 && rest[0].First <= slot {
		return rest[0]
	}
	return Run{First: slot, Last: slot}
}

// IterateSlots yields a run of length 1 for each slot of t.
func (t Table) IterateSlots() iter.Seq[Run] {
	return func(yield func(Run) bool) {
		for _, run := range t {
			for slot := run.First; slot <= run.Last; slot++ {
				if !yield(Run{First: slot, Last: slot, Owner: run.Owner, Version: run.Version}) {
					return
				}
			}
		}
	}
}

// CountSlots returns the number of slots in t.
func (t Table) CountSlots() (count int) {
	for _, run := range t {
		count += run.CountSlots()
	}
	return count
}

// SelectSlots returns the slots for which isSelected, given a run of length 1, returns true.
func (t Table) SelectSlots(isSelected func(Run) bool) (selected Table) {
	for slot := range t.IterateSlots() {
		if isSelected(slot) {
			selected = selected.Append(slot)
		}
	}
	return selected
}

// FillGaps returns t with a run at version 0 for each of its gaps.
func (t Table) FillGaps() (filled Table) {
	var next uint16
	for _, run := range t {
		if next < run.First {
			filled = append(filled, Run{First: next, Last: run.First - 1})
		}
		filled, next = append(filled, run), run.Last+1
	}
	if next < SlotCount {
		filled = append(filled, Run{First: next, Last: SlotCount - 1})
	}
	return filled
}

// SelectOwner returns the runs of owner.
func (t Table) SelectOwner(owner PartitionID) Table {
	return slices.DeleteFunc(slices.Clone(t), func(run Run) bool { return run.Owner != owner })
}

// SplitByOwner returns the runs of each owner, in the order of their first slots.
func (t Table) SplitByOwner() (tables []Table) {
	for len(t) > 0 {
		tables = append(tables, t.SelectOwner(t[0].Owner))
		t = t.Subtract(tables[len(tables)-1])
	}
	return tables
}

// Subtract returns t without the slots that other has at the same version.
func (t Table) Subtract(other Table) Table {
	return t.SelectSlots(func(slot Run) bool { return other.FindRun(slot.First).Version != slot.Version })
}

// Supersedes reports whether t has a higher version than other for one of other's slots.
func (t Table) Supersedes(other Table) bool {
	for _, claimed := range other {
		for _, run := range t.skipBelow(claimed.First) {
			if run.First > claimed.Last {
				break
			}
			if run.Version > claimed.Version {
				return true
			}
		}
	}
	return false
}

// Includes reports whether t has every slot of other, at the same version or a higher one.
func (t Table) Includes(other Table) bool {
	for _, claimed := range other {
		for slot := claimed.First; slot <= claimed.Last; {
			run := t.FindRun(slot)
			if run.Version < claimed.Version {
				return false
			}
			slot = run.Last + 1
		}
	}
	return true
}

// HasRun reports whether t has every slot of run at exactly its version.
func (t Table) HasRun(run Run) bool { return t.Includes(Table{run}) && !t.Supersedes(Table{run}) }

// Merge returns the table that has each slot of t and of other at its highest version.
func (t Table) Merge(other Table) (merged Table) {
	if t.Includes(other) {
		return t
	}
	for slot := range uint16(SlotCount) {
		run := t.FindRun(slot)
		if candidate := other.FindRun(slot); candidate.Version > run.Version {
			run = candidate
		}
		if run.Version != 0 {
			run.First, run.Last = slot, slot
			merged = merged.Append(run)
		}
	}
	return merged
}

// IsValid reports whether t is ordered, within the slot range and free of version 0.
func (t Table) IsValid() bool {
	for index, run := range t {
		if run.First > run.Last || run.Last >= SlotCount || run.Version == 0 || index > 0 && run.First <= t[index-1].Last {
			return false
		}
	}
	return true
}

// SerializeTable serializes a table, and fails a decoder that finds an invalid one.
func SerializeTable(c *codec.Coder, table *Table) {
	// codec.Slice would move the Coder to the heap, once for each forwarded operation.
	if count := codec.Length(c, len(*table)); c.IsDecoding() && count > 0 {
		*table = make(Table, count)
	}
	for index := range *table {
		run := &(*table)[index]
		extent := run.Last - run.First
		codec.Unsigned(c, &run.First)
		codec.Unsigned(c, &extent)
		codec.Unsigned(c, &run.Owner)
		codec.Unsigned(c, &run.Version)
		if c.IsDecoding() {
			run.Last = run.First + extent
		}
	}
	if c.IsDecoding() && !table.IsValid() {
		c.Fail("slot table has a run that is out of order, out of range or at version 0")
		*table = nil
	}
}

// AppendEncoding appends the output of SerializeTable to buffer.
func (t Table) AppendEncoding(buffer []byte) []byte {
	encoder := codec.NewEncoder(buffer)
	SerializeTable(encoder, &t)
	return encoder.GetBytes()
}

// DecodeTable is the inverse of AppendEncoding.
func DecodeTable(encoded []byte) (table Table, err error) {
	decoder := codec.NewDecoder(encoded)
	SerializeTable(decoder, &table)
	return table, decoder.Finish()
}
