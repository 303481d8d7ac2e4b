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
)

// Spill moves runs from memory to the files. At most one may be in progress.
type Spill struct {
	table  *Table
	groups []*group
	merged []*run // parallel to groups
}

func (g *group) getSize() int { return g.memoryBytes + runOverhead*len(g.runs) }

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
	selectedCount := 0
	for ; byteCount >= minSpillBytes; selectedCount++ {
		groups[selectedCount].isFrozen = true
		byteCount -= groups[selectedCount].getSize()
	}
	return &Spill{table: t, groups: groups[:selectedCount]}
}

// WriteFiles appends one run for each selected group to its file, durably. The table may change meanwhile.
func (s *Spill) WriteFiles() error {
	var builder runBuilder
	for _, g := range s.groups {
		builder.clearBuilder()
		builder.data = slices.Grow(builder.data, g.memoryBytes)
		err := mergeRuns(g.runs, nil, nil, func(key, value []byte) bool {
			builder.addRecord(key, value)
			return true
		})
		if err != nil {
			return err
		}
		builder.finishRun()
		target := g.runs[0].segment
		if err := target.appendToFile(builder.data); err != nil {
			return err
		}
		end := target.fileSize + uint64(len(builder.data))
		s.merged = append(s.merged, &run{segment: target, sequence: end, fences: slices.Clone(builder.fences), fileOffset: target.fileSize})
	}
	return nil
}

// Commit follows WriteFiles, and returns the writes to the manifest.
func (s *Spill) Commit() (manifest []Write) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	for index, g := range s.groups {
		merged, target := s.merged[index], g.runs[0].segment
		if target.fileSize = merged.sequence; s.table.segments[target.end] != target {
			continue // It was dropped meanwhile.
		}
		manifest = append(manifest, target.buildWrite())
		for _, r := range g.runs {
			manifest = r.appendChunkWrites(manifest, true)
		}
		g.runs, g.memoryBytes = []*run{merged}, 0
	}
	return manifest
}
