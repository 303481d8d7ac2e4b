package wal

import (
	"errors"
	"slices"
	"time"
)

const (
	minSegmentSize = 1 << 20
	maxSegmentSize = 16 << 20
	// segmentLifetime is the time that the writer should take to fill a segment.
	segmentLifetime = 2 * time.Second
	minSpareCount   = 2
	maxSpareCount   = 32 // Each holds a descriptor.
	maxSpareBytes   = 256 << 20
)

// rotateLocked activates the next segment, and adapts the size of new segments to the write rate.
func (l *Log) rotateLocked() {
	full := l.segments[l.activeIndex]
	expectedSize := float64(full.size) * float64(segmentLifetime) / float64(time.Since(l.rotationTime)+1)
	if expectedSize > float64(2*l.targetSize) {
		l.targetSize = min(2*l.targetSize, l.options.maxSegmentSize)
	} else if expectedSize < float64(l.targetSize/2) {
		l.targetSize = max(l.targetSize/2, l.options.minSegmentSize)
	}
	l.rotationTime = time.Now()
	l.activeIndex++
	if err := full.closeFile(); err != nil {
		l.failLocked(err)
	}
	l.maintenanceWake.Signal()
}

// countReleasedLocked returns the number of oldest full segments that no partition needs.
func (l *Log) countReleasedLocked() int {
	if index := slices.IndexFunc(l.segments[:l.activeIndex], l.isNeededLocked); index >= 0 {
		return index
	}
	return l.activeIndex
}

func (l *Log) isNeededLocked(s *segment) bool {
	for partition, lastOffset := range s.lastOffsets {
		if lastOffset >= l.released[partition] {
			return true
		}
	}
	return false
}

func (l *Log) countSparesLocked() int { return len(l.segments) - l.activeIndex - 1 }

func (l *Log) needsSpareLocked() bool { return l.countSparesLocked() < minSpareCount }

// runMaintenance reclaims released segments and keeps spare ones ready, until the writer stops.
func (l *Log) runMaintenance() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer l.erasureDone.Broadcast()
	for l.err == nil && !l.isWriterStopped {
		var err error
		switch releasedCount := l.countReleasedLocked(); {
		case releasedCount > 0:
			err = l.reclaimSegmentsLocked(releasedCount)
		case l.needsSpareLocked():
			err = l.addSpareLocked()
		case l.needsErasure:
			err = l.eraseSegmentsLocked()
		default:
			l.maintenanceWake.Wait()
		}
		if err != nil {
			l.failLocked(err)
		}
	}
}

// addSpareLocked appends a new segment to the log. It unlocks the mutex during I/O.
func (l *Log) addSpareLocked() error {
	number, size := l.nextNumber, l.targetSize
	l.mutex.Unlock()
	created, err := l.createSegment(number, size)
	l.mutex.Lock()
	if err != nil {
		return err
	}
	if err := l.replaceSegmentsLocked(0, []*segment{created}); err != nil {
		return errors.Join(err, created.file.Close())
	}
	return nil
}

// reclaimSegmentsLocked removes the count oldest segments. It recycles those of a suitable size while
// the spare ones, beyond minSpareCount, cover fewer bytes than were in use, so that a steady load creates
// no files. It deletes the rest, and unlocks the mutex during I/O.
func (l *Log) reclaimSegmentsLocked(count int) error {
	var usedBytes, spareBytes int64
	for index, s := range l.segments {
		if index <= l.activeIndex {
			usedBytes += s.size
		} else {
			spareBytes += s.size
		}
	}
	var recycled, deleted []*segment
	for _, s := range l.segments[:count] {
		needsSpare := spareBytes < min(usedBytes+minSpareCount*l.targetSize, maxSpareBytes) && l.countSparesLocked()+len(recycled) < maxSpareCount
		if needsSpare && s.size >= l.targetSize/4 && s.size <= 2*l.targetSize {
			spareBytes += s.size
			recycled = append(recycled, newSegment(l.nextNumber+segmentNumber(len(recycled)), s.segmentFile, nil))
		} else {
			deleted = append(deleted, s)
		}
	}
	l.mutex.Unlock()
	err := l.reopenFiles(recycled)
	l.mutex.Lock()
	if err == nil {
		err = l.replaceSegmentsLocked(count, recycled)
	}
	if err != nil {
		return errors.Join(err, closeSegmentFiles(recycled))
	}
	l.mutex.Unlock()
	defer l.mutex.Lock()
	return l.deleteSegmentFiles(deleted)
}

func (l *Log) deleteSegmentFiles(deleted []*segment) (err error) {
	for _, s := range deleted {
		err = errors.Join(err, l.options.FileSystem.Remove(l.getPath(s.getName())))
	}
	return err
}

func (l *Log) reopenFiles(recycled []*segment) error {
	for _, s := range recycled {
		file, err := openSegmentFile(l.options.FileSystem, l.getPath(s.getName()))
		if err != nil {
			return err
		}
		s.file, s.hasDirectIO = file, enableDirectIO(file)
	}
	return nil
}

// replaceSegmentsLocked drops the removedCount oldest segments and appends added, first in the
// manifest and then for the writer. It unlocks the mutex during I/O.
func (l *Log) replaceSegmentsLocked(removedCount int, added []*segment) error {
	segments := slices.Concat(l.segments[removedCount:], added)
	nextNumber := l.nextNumber + segmentNumber(len(added))
	updated := manifest{firstNumber: nextNumber - segmentNumber(len(segments)), nextOffset: l.nextOffset}
	for _, s := range segments {
		updated.files = append(updated.files, s.segmentFile)
	}
	l.mutex.Unlock()
	err := l.writeManifest(updated)
	if err == nil {
		err = l.updateIdentities(updated.files)
	}
	l.mutex.Lock()
	if err != nil {
		return err
	}
	l.segments, l.nextNumber = segments, nextNumber
	l.activeIndex -= removedCount
	l.writerWake.Signal()
	return nil
}
