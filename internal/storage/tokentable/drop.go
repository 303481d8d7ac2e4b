package tokentable

import (
	"errors"
	"slices"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The index is rebuilt once the entries of dropped segments exceed 1/staleEntryDivisor of the others. Until then they fit
// between minLoadEighths and maxLoadEighths, so they take no memory under a steady load.
const staleEntryDivisor = 4

// DropSegments removes each segment all of whose tokens bound covers, and returns the writes to the manifest.
func (t *Table) DropSegments(bound rowformat.TokenLifetime) (manifest []Write) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for end, s := range t.segments {
		if !bound.Covers(s.summary.Latest) {
			continue
		}
		delete(t.segments, end)
		t.dropped, manifest = append(t.dropped, s), append(manifest, Write{Key: string(s.buildKey()), IsDeleted: true})
		for _, g := range s.groups {
			t.groups[g.number] = nil
			for _, r := range g.runs {
				manifest = r.appendChunkWrites(manifest, true)
			}
		}
	}
	return manifest
}

// Cleanup frees the files and the index entries of dropped segments. Its uses must not overlap each other or a Spill.
type Cleanup struct {
	table    *Table
	segments []*segment // that still have a file
	// retiredNumbers still have up to staleCount entries in the index, besides the liveCount of other groups.
	retiredNumbers        []groupNumber
	staleCount, liveCount uint64
}

// StartCleanup selects the segments that were dropped so far.
func (t *Table) StartCleanup() *Cleanup {
	c := &t.cleanup
	for _, s := range t.dropped {
		for _, g := range s.groups {
			c.retiredNumbers = append(c.retiredNumbers, g.number)
		}
		if c.staleCount += s.recordCount; s.fileSize > 0 {
			c.segments = append(c.segments, s)
		}
	}
	t.dropped, c.liveCount = nil, t.countRecords()
	return c
}

// Finish requires that the manifest writes from before StartCleanup are durable. A file that is being read
// stays until a later cleanup. The table may change meanwhile.
func (c *Cleanup) Finish() (err error) {
	c.segments = slices.DeleteFunc(c.segments, func(s *segment) bool {
		isUnused := s.readerCount.Load() == 0
		if isUnused {
			err = errors.Join(err, s.fileSystem.Remove(s.path))
		}
		return isUnused
	})
	if c.staleCount <= c.liveCount/staleEntryDivisor {
		return err
	}
	isRetired := make([]bool, slices.Max(c.retiredNumbers)+1)
	for _, number := range c.retiredNumbers {
		isRetired[number] = true
	}
	t := c.table
	err = errors.Join(err, t.index.removeGroups(func(number groupNumber) bool { return int(number) < len(isRetired) && isRetired[number] }))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.freeNumbers, c.retiredNumbers, c.staleCount = append(t.freeNumbers, c.retiredNumbers...), nil, 0
	return err
}
