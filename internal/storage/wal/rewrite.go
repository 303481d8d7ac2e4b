package wal

import "slices"

// slackSegmentCount segments of the largest size may be retained beyond twice the needed bytes.
const slackSegmentCount = 4

// SetNeededBytes declares at least the size of the data that partition would rewrite.
func (l *Log) SetNeededBytes(partition uint16, size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.neededBytes[partition] = int64(size)
}

// NeedsRewrite reports whether partition should append its needed data again, and release its earlier records. That is so
// once it retains far more of the log than all partitions need, so that rewrites do not cause each other.
func (l *Log) NeedsRewrite(partition uint16) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	allowedBytes := slackSegmentCount * l.options.maxSegmentSize
	for _, size := range l.neededBytes {
		allowedBytes += 2 * size
	}
	for _, s := range slices.Backward(l.segments) {
		if allowedBytes -= s.usedSize; allowedBytes >= 0 {
			continue
		}
		if lastOffset, exists := s.lastOffsets[partition]; exists && lastOffset >= l.released[partition] {
			return true
		}
	}
	return false
}
