package tokentable

import (
	"cmp"
	"slices"
)

const (
	// minSpillBytes is the memory in runs below which a spill writes nothing. That keeps the runs in files few.
	minSpillBytes = 1 << 20
	// These bound the limit of NeedsSpill. Each spill makes the writer wait for syncs, and adds a run to every scan.
	minUnspilledBytes, maxUnspilledBytes = 6 << 20, 24 << 20
	// runOverhead is added to the size of a run in memory. It also bounds their count, and so the time of a lookup.
	runOverhead = 4 << 10
	// A group takes runs until it has fullGroupBytes, and has at most maxFileRunsPerGroup in the file. So the memory for
	// groups, runs and scans follows the size of the files, however small the spills of a segment are.
	fullGroupBytes, maxFileRunsPerGroup = 4 << 20, 16
)

// Spill moves runs from memory to the files. At most one may be in progress.
type Spill struct {
	table  *Table
	merges []groupMerge
}

// groupMerge replaces inputs, which are the runs of group from startIndex on when the spill starts, by output.
type groupMerge struct {
	group      *group
	startIndex int
	inputs     []*run
	output     *run
}

func (g *group) getSize() int { return g.memoryBytes + runOverhead*g.memoryRunCount }

// startMerge selects the runs in memory. If the group has no room for another run in the file, it also selects the
// last of those, and each earlier one that is no larger than the selection.
func (g *group) startMerge() groupMerge {
	startIndex := len(g.runs) - g.memoryRunCount
	if startIndex == maxFileRunsPerGroup {
		selectedBytes := uint64(g.memoryBytes)
		for startIndex == maxFileRunsPerGroup || startIndex > 0 && g.runs[startIndex-1].getStoredSize() <= selectedBytes {
			startIndex--
			selectedBytes += g.runs[startIndex].getStoredSize()
		}
	}
	g.isFrozen, g.memoryRunCount, g.memoryBytes = g.getStoredSize() >= fullGroupBytes, 0, 0
	return groupMerge{group: g, startIndex: startIndex, inputs: g.runs[startIndex:]}
}

func (t *Table) listOpenGroups() (groups []*group, byteCount int) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, s := range t.segments {
		if g := s.getOpenGroup(); g != nil {
			groups, byteCount = append(groups, g), byteCount+g.getSize()
		}
	}
	return groups, byteCount
}

// NeedsSpill reports whether the runs in memory have reached limitBytes, which it keeps within minUnspilledBytes and maxUnspilledBytes.
func (t *Table) NeedsSpill(limitBytes int) bool {
	_, byteCount := t.listOpenGroups()
	return byteCount >= min(maxUnspilledBytes, max(limitBytes, minUnspilledBytes))
}

// StartSpill selects the largest groups in memory, until less than minSpillBytes remains.
func (t *Table) StartSpill() *Spill {
	groups, byteCount := t.listOpenGroups()
	slices.SortFunc(groups, func(a, b *group) int { return cmp.Compare(b.getSize(), a.getSize()) })
	t.mutex.Lock()
	defer t.mutex.Unlock()
	spill := &Spill{table: t}
	for index := 0; byteCount >= minSpillBytes; index++ {
		byteCount -= groups[index].getSize()
		spill.merges = append(spill.merges, groups[index].startMerge())
	}
	return spill
}

// WriteFiles appends one run for each selected group to its file, durably. The table may change meanwhile.
func (s *Spill) WriteFiles() error {
	var builder runBuilder
	for index := range s.merges {
		m := &s.merges[index]
		target := m.inputs[0].segment
		fileOffset := target.fileSize
		if m.inputs[0].data == nil {
			fileOffset = m.inputs[0].fileOffset
		}
		builder.clearBuilder()
		inputBytes := 0
		for _, r := range m.inputs {
			inputBytes += max(len(r.data), int(r.getStoredSize()))
		}
		builder.data, builder.replacedSize = slices.Grow(builder.data, inputBytes), target.fileSize-fileOffset
		err := mergeRuns(m.inputs, nil, nil, func(key, value []byte) bool {
			builder.addRecord(key, value)
			return true
		})
		if err != nil {
			return err
		}
		builder.finishRun()
		if err := target.appendToFile(builder.data); err != nil {
			return err
		}
		end := target.fileSize + uint64(len(builder.data))
		m.output = &run{segment: target, sequence: end, fences: slices.Clone(builder.fences), fileOffset: fileOffset}
	}
	return nil
}

// Commit follows WriteFiles, and returns the writes to the manifest.
func (s *Spill) Commit() (manifest []Write) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	for _, m := range s.merges {
		g, target := m.group, m.output.segment
		if target.fileSize = m.output.sequence; s.table.segments[target.end] != target {
			continue // It was dropped meanwhile.
		}
		manifest = append(manifest, target.buildWrite())
		for _, r := range m.inputs {
			manifest = r.appendChunkWrites(manifest, true)
		}
		g.runs = slices.Concat(g.runs[:m.startIndex], []*run{m.output}, g.runs[m.startIndex+len(m.inputs):])
	}
	return manifest
}
