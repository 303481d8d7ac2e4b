package wal

import (
	"encoding/binary"
	"time"

	"github.com/vurelia/onetrip/internal/admin/telemetry"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// groupBuilder holds the writer's reusable buffers.
type groupBuilder struct {
	payload, output []byte
}

// runWriter commits queued records until the log fails, or is closed and has none left.
func (l *Log) runWriter() {
	var builder groupBuilder
	var records []pendingRecord
	for {
		if records = l.takeQueue(records[:0]); len(records) == 0 {
			break
		}
		for remaining := records; len(remaining) > 0; {
			completedCount, ok := l.commitGroup(&builder, remaining)
			if !ok {
				break
			}
			for _, record := range remaining[:completedCount] {
				if record.onSynced != nil {
					record.onSynced()
				}
			}
			remaining = remaining[completedCount:]
		}
		clear(records)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isWriterStopped = true
	l.maintenanceWake.Signal()
}

// takeQueue waits for records and swaps the queue with empty. It returns none if the writer must stop.
func (l *Log) takeQueue(empty []pendingRecord) []pendingRecord {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.queue) == 0 && l.err == nil && !l.isClosing {
		l.writerWake.Wait(l.writer, &l.mutex)
	}
	records := l.queue
	l.queue = empty
	return records
}

// waitForSegment returns the active segment, or nil after a failure. It blocks only if writes have
// consumed every spare segment faster than maintenance could prepare another.
func (l *Log) waitForSegment() *segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.err == nil && l.activeIndex == len(l.segments) {
		l.writerWake.Wait(l.writer, &l.mutex)
	}
	if l.err != nil {
		return nil
	}
	return l.segments[l.activeIndex]
}

// commitGroup makes as much of records durable as fits one group, and returns how many it completed.
func (l *Log) commitGroup(builder *groupBuilder, records []pendingRecord) (completedCount int, ok bool) {
	active := l.waitForSegment()
	if active == nil {
		return 0, false
	}
	completedCount = builder.buildGroup(active, records)
	startTime := time.Now()
	err := l.writeGroup(active, builder.output)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.syncTimes.AddValue(telemetry.ConvertToMilliseconds(time.Since(startTime)))
	if err != nil {
		l.failLocked(err)
		return 0, false
	}
	l.queuedCount -= completedCount
	for index, record := range records[:min(completedCount+1, len(records))] {
		if index < completedCount {
			l.queuedBytes -= int(record.recordSize)
		}
		active.lastOffsets[record.partition] = record.offset
	}
	if active.usedSize += int64(len(builder.output)); active.usedSize == active.size {
		l.rotateLocked()
	}
	return completedCount, l.err == nil
}

// writeGroup appends group to active, and suspends the writer until it is durable.
func (l *Log) writeGroup(active *segment, group []byte) error {
	// Without direct I/O, io_submit itself waits for the disk, on the thread of all fibers.
	if l.asyncWriter != nil && active.hasDirectIO && l.asyncWriter.submitWrite(active, group) {
		return l.asyncWriter.waitForCompletion(active, group)
	}
	var err error
	l.writer.RunBlocking(func() { err = active.writeAndSync(group, active.usedSize) })
	return err
}

// buildGroup encodes the next group of active into b.output. It advances the first record that
// does not fit past the part that does.
func (b *groupBuilder) buildGroup(active *segment, records []pendingRecord) (completedCount int) {
	capacity := int(min(active.size-active.usedSize, maxGroupSize)) / blockSize * blockPayloadSize
	encoder := codec.NewEncoder(append(b.payload[:0], make([]byte, groupHeaderSize)...))
	for index := range records {
		available := capacity - len(encoder.GetBytes()) - maxFragmentHeaderSize
		if available <= 0 {
			break
		}
		record := &records[index]
		part := record.fragment
		part.data = part.data[:min(len(part.data), available)]
		serializeFragment(encoder, &part)
		record.start += uint32(len(part.data))
		if record.data = record.data[len(part.data):]; len(record.data) > 0 {
			break
		}
		completedCount++
	}
	b.payload = encoder.GetBytes()
	binary.LittleEndian.PutUint32(b.payload, uint32(len(b.payload)-groupHeaderSize))

	blockCount := (len(b.payload) + blockPayloadSize - 1) / blockPayloadSize
	if cap(b.output) < blockCount*blockSize {
		b.output = allocateBlocks(min(2*blockCount*blockSize, maxGroupSize))
	}
	b.output = b.output[:blockCount*blockSize]
	encodeGroup(b.output, groupID{active.number, uint16(active.usedSize / blockSize), uint16(blockCount)}, b.payload)
	return completedCount
}
