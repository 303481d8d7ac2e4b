package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// recovery is the state of Open's pass over the segments.
type recovery struct {
	replay           func(partition uint16, offset Offset, record []byte) error
	assembler        assembler
	recordSegment    *segment // where assembler.last starts
	content, payload []byte
	isPastTail       bool

	lastGroup, tornGroup rewrite
}

// rewrite is a write that recovery makes once it has verified the whole log.
type rewrite struct {
	target   *segment
	position int
	data     []byte
}

func newDamageError(name string, cause error) error {
	return fmt.Errorf("%w: %s: %w", ErrDamaged, name, cause)
}

// recoverState replays the log and prepares it for the writer.
func (l *Log) recoverState(replay func(partition uint16, offset Offset, record []byte) error) error {
	listed, err := l.loadManifest()
	if err != nil {
		return err
	}
	l.nextNumber = listed.firstNumber
	state := recovery{replay: replay}
	for _, identity := range listed.files {
		s, err := l.openListedSegment(identity)
		if err != nil {
			return err
		}
		previous := state.lastGroup.target
		if err := state.replaySegment(s); err != nil {
			return err
		}
		if previous != nil && previous != state.lastGroup.target {
			if err := previous.closeFile(); err != nil {
				return err
			}
		}
		if s.usedSize == s.size {
			l.activeIndex++
		}
	}
	l.nextOffset = max(listed.nextOffset, state.assembler.last.offset+1)
	if err := l.loadIdentities(listed.files); err != nil {
		return err
	}
	if err := l.updateIdentities(listed.files); err != nil {
		return err
	}

	// Only the last group can be unsynced. It is written again, because after a failed fsync its pages
	// may be clean in the page cache and absent from the disk. A torn group is erased, so that its
	// sectors cannot complete a later torn group at the same position.
	for _, write := range []rewrite{state.lastGroup, state.tornGroup} {
		if len(write.data) > 0 {
			if err := write.target.writeAndSync(write.data, int64(write.position)); err != nil {
				return err
			}
		}
	}
	if l.activeIndex > 0 {
		if err := l.segments[l.activeIndex-1].closeFile(); err != nil {
			return err
		}
	}
	for _, s := range l.segments[l.activeIndex:] {
		s.hasDirectIO = enableDirectIO(s.file)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.activeIndex == len(l.segments) {
		return l.addSpareLocked()
	}
	return nil
}

// loadManifest reads the manifest, or creates it for a new log, and deletes the segment files that
// an interrupted creation or deletion left unlisted.
func (l *Log) loadManifest() (manifest, error) {
	fileSystem := l.options.FileSystem
	listed := manifest{firstNumber: 1, nextOffset: 1}
	exists, err := diskfile.Read(fileSystem, l.getPath(manifestName), formats.LogManifest, listed.serializeFields)
	if err != nil {
		return listed, err
	}
	names, err := fileSystem.List(l.directory)
	if err != nil {
		return listed, err
	}
	for _, name := range names {
		isListed := slices.ContainsFunc(listed.files, func(file segmentFile) bool { return file.getName() == name })
		if isListed || !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		if !exists {
			return listed, newDamageError(manifestName, fs.ErrNotExist)
		}
		if err := fileSystem.Remove(l.getPath(name)); err != nil {
			return listed, err
		}
	}
	if !exists {
		err = l.writeManifest(listed)
	}
	return listed, err
}

// openListedSegment verifies the size of the next segment's file and adds it to l.segments.
func (l *Log) openListedSegment(identity segmentFile) (*segment, error) {
	information, err := l.options.FileSystem.Stat(l.getPath(identity.getName()))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, newDamageError(identity.getName(), fs.ErrNotExist)
	case err != nil:
		return nil, err
	case information.Size() != identity.size:
		return nil, newDamageError(identity.getName(), fmt.Errorf("size is %d bytes, expected %d", information.Size(), identity.size))
	}
	s, err := l.openSegment(l.nextNumber, identity)
	if err == nil {
		l.segments = append(l.segments, s)
		l.nextNumber++
	}
	return s, err
}

// replaySegment replays the complete groups of s, and verifies that no synced group follows the tail.
func (r *recovery) replaySegment(s *segment) error {
	r.content = slices.Grow(r.content[:0], int(s.size))[:s.size]
	if _, err := s.file.ReadAt(r.content, 0); err != nil {
		return fmt.Errorf("read %s: %w", s.getName(), err)
	}
	start := 0
	for start < len(r.content) && !r.isPastTail {
		payload, end, err := decodeGroup(r.content, start, s.number, r.payload)
		if err != nil {
			return newDamageError(s.getName(), err)
		}
		if end == start {
			break
		}
		if err := r.replayGroup(s, payload); err != nil {
			return err
		}
		r.lastGroup = rewrite{s, start, append(r.lastGroup.data[:0], r.content[start:end]...)}
		r.payload, start = payload, end
	}
	s.usedSize = int64(start)

	tornEnd, err := findTornEnd(r.content, start, s.number)
	if err != nil {
		return newDamageError(s.getName(), err)
	}
	if tornEnd > start {
		if r.isPastTail {
			return newDamageError(s.getName(), errors.New("the segment has data, but an earlier segment is incomplete"))
		}
		r.tornGroup = rewrite{s, start, make([]byte, tornEnd-start)}
	}
	r.isPastTail = start < len(r.content)
	return nil
}

func (r *recovery) replayGroup(s *segment, payload []byte) error {
	fragments, err := decodeFragments(payload)
	if err != nil {
		return newDamageError(s.getName(), err)
	}
	for _, f := range fragments {
		isComplete, err := r.assembler.addFragment(f)
		if err != nil {
			return newDamageError(s.getName(), err)
		}
		if f.start == 0 {
			r.recordSegment = s
		}
		if isComplete {
			r.recordSegment.lastOffsets[f.partition] = f.offset
			if err := r.replay(f.partition, f.offset, r.assembler.last.data); err != nil {
				return fmt.Errorf("replay record %d of partition %d: %w", f.offset, f.partition, err)
			}
		}
	}
	return nil
}
