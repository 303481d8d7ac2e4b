package replication

import (
	"fmt"
	"os"
	"sync"
)

// queueFileBytes is the size at which a queue starts another file, so that it can free the ones that were read.
const queueFileBytes = 64 << 20

// queue is a pipe whose writer never waits, because its buffer is in temporary files.
type queue struct {
	mutex sync.Mutex
	// isReadable is signaled at each write, and at the end.
	isReadable sync.Cond
	files      []*queueFile
	// err follows the written bytes.
	err error
}

type queueFile struct {
	*os.File
	readOffset, size int64
}

func newQueue() *queue {
	q := &queue{}
	q.isReadable.L = &q.mutex
	return q
}

func (q *queue) Write(data []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err != nil {
		return 0, q.err
	}
	err := q.appendLocked(data)
	if q.isReadable.Broadcast(); err != nil {
		q.err = fmt.Errorf("buffer the replication stream in $TMPDIR: %w", err)
	}
	return len(data), q.err
}

func (q *queue) appendLocked(data []byte) error {
	if len(q.files) == 0 || q.files[len(q.files)-1].size >= queueFileBytes {
		file, err := os.CreateTemp("", "onetrip-")
		if err != nil {
			return err
		}
		q.files = append(q.files, &queueFile{File: file})
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	last := q.files[len(q.files)-1]
	byteCount, err := last.Write(data)
	last.size += int64(byteCount)
	return err
}

func (q *queue) Read(buffer []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for !q.hasBytesLocked() {
		if q.err != nil {
			return 0, q.err
		}
		q.isReadable.Wait()
	}
	first := q.files[0]
	byteCount, err := first.ReadAt(buffer[:min(int64(len(buffer)), first.size-first.readOffset)], first.readOffset)
	if first.readOffset += int64(byteCount); first.readOffset == first.size && first.size >= queueFileBytes {
		_, q.files = first.Close(), q.files[1:]
	}
	return byteCount, err
}

func (q *queue) hasBytesLocked() bool {
	return len(q.files) > 0 && q.files[0].readOffset < q.files[0].size
}

func (q *queue) hasBytes() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.hasBytesLocked()
}

// endWrites makes Read return err after the written bytes, unless an error precedes it.
func (q *queue) endWrites(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err == nil {
		q.err = err
	}
	q.isReadable.Broadcast()
}

// discardBytes must follow endWrites.
func (q *queue) discardBytes() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, file := range q.files {
		_ = file.Close()
	}
	q.files = nil
}
