package wal

import (
	"errors"
	"slices"
)

// Erase replaces all segments with an empty one, since the active and the recycled ones keep the bytes of released records.
// It does nothing while any record is not released.
func (l *Log) Erase() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.needsErasure = l.erasedOffset != l.nextOffset
	l.maintenanceWake.Signal()
	for l.needsErasure && l.err == nil && !l.isWriterStopped {
		l.erasureDone.Wait()
	}
	return l.err
}

func (l *Log) areAllRecordsReleasedLocked() bool {
	return l.queuedCount == 0 && !slices.ContainsFunc(l.segments, l.isNeededLocked)
}

// eraseSegmentsLocked runs on the maintenance goroutine, and unlocks the mutex during I/O.
func (l *Log) eraseSegmentsLocked() error {
	defer func() {
		l.needsErasure = false
		l.erasureDone.Broadcast()
	}()
	if !l.areAllRecordsReleasedLocked() {
		return nil
	}
	if err := l.addSpareLocked(); err != nil || !l.areAllRecordsReleasedLocked() || l.countSparesLocked() <= 0 {
		return err
	}
	// Without an active segment the writer waits. A record in the new one would follow an incomplete segment, which recovery takes for damage.
	erased, erasedOffset := l.segments[:len(l.segments)-1], l.nextOffset
	l.activeIndex = len(l.segments)
	if err := l.replaceSegmentsLocked(len(erased), nil); err != nil {
		return err
	}
	l.activeIndex, l.erasedOffset = 0, erasedOffset
	l.mutex.Unlock()
	defer l.mutex.Lock()
	return errors.Join(closeSegmentFiles(erased), l.deleteSegmentFiles(erased))
}
