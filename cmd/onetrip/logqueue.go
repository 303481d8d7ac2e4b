package main

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	maxQueuedLogLines = 4096
	maxQueuedLogBytes = 1 << 20
	// logFlushTimeout bounds how long an output that nobody reads delays an exit or a restart.
	logFlushTimeout = time.Second
	// logRetryInterval separates the attempts of a blockingLogWriter.
	logRetryInterval = 100 * time.Millisecond
)

// logQueue is a writer that never blocks or fails. It drops and counts the lines that exceed its limits, and those
// that its output refuses.
type logQueue struct {
	output       io.Writer
	jobs         chan func()
	queuedBytes  atomic.Int64
	droppedLines prometheus.Counter
}

func newLogQueue(output io.Writer) *logQueue {
	q := &logQueue{output: output, jobs: make(chan func(), maxQueuedLogLines), droppedLines: prometheus.NewCounter(prometheus.CounterOpts{
		Name: "onetrip_log_lines_dropped_total", Help: "Log lines that were dropped because standard error was full or closed.",
	})}
	go func() {
		for runJob := range q.jobs {
			runJob()
		}
	}()
	return q
}

// Write queues a copy of line.
func (q *logQueue) Write(line []byte) (int, error) {
	size := int64(len(line))
	if q.queuedBytes.Add(size) <= maxQueuedLogBytes {
		queued := bytes.Clone(line)
		select {
		case q.jobs <- func() { q.writeLine(queued) }:
			return len(line), nil
		default:
		}
	}
	q.queuedBytes.Add(-size)
	q.droppedLines.Inc()
	return len(line), nil
}

func (q *logQueue) writeLine(line []byte) {
	if _, err := q.output.Write(line); err != nil {
		q.droppedLines.Inc()
	}
	q.queuedBytes.Add(-int64(len(line)))
}

// flushLines waits until the queued lines are written, for at most logFlushTimeout.
func (q *logQueue) flushLines() {
	flushed := make(chan struct{})
	go func() { q.jobs <- func() { close(flushed) } }()
	select {
	case <-flushed:
	case <-time.After(logFlushTimeout):
	}
}

// blockingLogWriter shares the output of a logQueue, and drops nothing.
type blockingLogWriter struct{ queue *logQueue }

// Write returns once the output has all of line, however often the output fails.
func (w blockingLogWriter) Write(line []byte) (int, error) {
	writtenCounts := make(chan int)
	for remainder := line; ; time.Sleep(logRetryInterval) {
		w.queue.jobs <- func() {
			count, _ := w.queue.output.Write(remainder) // An error implies a short count.
			writtenCounts <- count
		}
		count := <-writtenCounts
		if remainder = remainder[count:]; len(remainder) == 0 {
			return len(line), nil
		}
	}
}
