package telemetry

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	// tagIntervalCount DecayIntervals, of which the last is unfinished, are the window of HotTags.
	tagIntervalCount = 10
	// maxSampleTagCount bounds the tags that one operation counts for, and so the memory of HotTags.
	maxSampleTagCount = 16
)

// HotTag is the estimated load on the keys of one hash tag. A key without braces is its own tag.
type HotTag struct {
	// Tag is printable text, like HotKey.Name.
	Tag       string              `json:"tag"`
	Slot      uint16              `json:"slot"`
	Partition slotmap.PartitionID `json:"partition"`
	WriteRate float64             `json:"writes_per_second"`
	ReadRate  float64             `json:"reads_per_second"`
}

// VersionedTag is a HotTag whose Partition may be outdated.
type VersionedTag struct {
	HotTag
	// SlotVersion is that of the slotmap.Run from which Partition comes.
	SlotVersion slotmap.Version `json:"slot_version"`
}

// TagSample has the distinct tags of one operation. The zero value is empty.
type TagSample []tagAccess

type tagAccess struct {
	tag       []byte
	isWritten bool
}

// AddKey keeps a reference to key.
func (s *TagSample) AddKey(key []byte, isWritten bool) {
	tag := slotmap.GetHashTag(key)
	if index := slices.IndexFunc(*s, func(access tagAccess) bool { return bytes.Equal(access.tag, tag) }); index >= 0 {
		(*s)[index].isWritten = (*s)[index].isWritten || isWritten
	} else if len(*s) < maxSampleTagCount {
		*s = append(*s, tagAccess{tag, isWritten})
	}
}

// HotTags counts the sampled operations of each tag. It is safe for concurrent use.
type HotTags struct {
	mutex sync.Mutex
	// intervals starts with the current one, and the others are immutable. The rates of their tags are counts.
	intervals [tagIntervalCount]map[order.KeyHash]HotTag
}

// AddSample counts weight operations on each tag of sample.
func (h *HotTags) AddSample(sample TagSample, weight int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.intervals[0] == nil {
		h.intervals[0] = map[order.KeyHash]HotTag{}
	}
	for _, access := range sample {
		hash := order.HashKey(access.tag)
		counts, isKnown := h.intervals[0][hash]
		if !isKnown {
			counts = HotTag{Tag: formatKey(access.tag[:min(len(access.tag), maxNameBytes)], len(access.tag)), Slot: slotmap.GetSlot(access.tag)}
		}
		if access.isWritten {
			counts.WriteRate += float64(weight)
		} else {
			counts.ReadRate += float64(weight)
		}
		h.intervals[0][hash] = counts
	}
}

// StartInterval must be called once each DecayInterval.
func (h *HotTags) StartInterval() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	copy(h.intervals[1:], h.intervals[:])
	h.intervals[0] = nil
}

// GetBusiest returns the result of SelectBusiest for the window, with the partitions that slots gives.
func (h *HotTags) GetBusiest(limit int, slots slotmap.Table) []VersionedTag {
	h.mutex.Lock()
	intervals := h.intervals
	intervals[0] = maps.Clone(intervals[0])
	h.mutex.Unlock()
	countedSeconds := (tagIntervalCount - 0.5) * DecayInterval.Seconds()
	var tags []VersionedTag
	for _, interval := range intervals {
		for _, tag := range interval {
			run := slots.FindRun(tag.Slot)
			tag.Partition, tag.WriteRate, tag.ReadRate = run.Owner, tag.WriteRate/countedSeconds, tag.ReadRate/countedSeconds
			tags = append(tags, VersionedTag{tag, run.Version})
		}
	}
	return SelectBusiest(tags, limit)
}

// SelectBusiest sums the rates of equal tags. It returns the limit tags with the most writes, and the limit tags with the most
// reads, by descending rate of writes.
func SelectBusiest(tags []VersionedTag, limit int) []VersionedTag {
	merged := map[HotTag]VersionedTag{}
	for _, tag := range tags {
		identity := HotTag{Tag: tag.Tag, Slot: tag.Slot}
		sum := merged[identity]
		if tag.SlotVersion < sum.SlotVersion {
			tag.Partition, tag.SlotVersion = sum.Partition, sum.SlotVersion
		}
		tag.WriteRate, tag.ReadRate = tag.WriteRate+sum.WriteRate, tag.ReadRate+sum.ReadRate
		merged[identity] = tag
	}
	compareReads := func(a, b VersionedTag) int {
		return cmp.Or(cmp.Compare(b.ReadRate, a.ReadRate), cmp.Compare(a.Tag, b.Tag))
	}
	compareWrites := func(a, b VersionedTag) int { return cmp.Or(cmp.Compare(b.WriteRate, a.WriteRate), compareReads(a, b)) }
	byWrites := slices.SortedFunc(maps.Values(merged), compareWrites)
	if len(byWrites) <= limit {
		return byWrites
	}
	lastReader, selected := slices.SortedFunc(maps.Values(merged), compareReads)[limit-1], byWrites[:limit]
	for _, tag := range byWrites[limit:] {
		if tag.ReadRate > 0 && compareReads(tag, lastReader) <= 0 {
			selected = append(selected, tag)
		}
	}
	return selected
}
