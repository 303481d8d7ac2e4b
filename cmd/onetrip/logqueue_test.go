package main

import (
	"bufio"
	"io"
	"strings"
	"testing"

	dto "github.com/prometheus/client_model/go"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestLogQueueWritesOrCountsEveryLineWithoutBlocking(t *testing.T) {
	const lineCount = 2 * maxQueuedLogLines
	for _, line := range []string{"short\n", strings.Repeat("x", 4000) + "\n"} {
		reader, writer := io.Pipe()
		queue := newLogQueue(writer)
		for range lineCount {
			_, err := io.WriteString(queue, line)
			testutil.RequireNoError(t, err)
		}
		var metric dto.Metric
		testutil.RequireNoError(t, queue.droppedLines.Write(&metric))
		queuedCount := lineCount - int(metric.GetCounter().GetValue())
		if queuedCount == 0 || queuedCount > maxQueuedLogLines+1 || queuedCount*len(line) > maxQueuedLogBytes {
			t.Fatalf("%d lines of %d bytes are queued, expected a number within the limits", queuedCount, len(line))
		}
		lines := bufio.NewReader(reader)
		for range queuedCount {
			if actual, err := lines.ReadString('\n'); actual != line {
				t.Fatalf("read %q with error %v, expected the whole line", actual, err)
			}
		}
		testutil.WaitUntil(t, "an empty queue", func() bool { return queue.queuedBytes.Load() == 0 })
	}
}

// shortWriter accepts one byte of each Write.
type shortWriter struct{ strings.Builder }

func (w *shortWriter) Write(data []byte) (int, error) {
	if w.WriteByte(data[0]); len(data) > 1 {
		return 1, io.ErrShortWrite
	}
	return 1, nil
}

func TestBlockingLogWriterRepeatsFailedWrites(t *testing.T) {
	const line = "ab\n"
	var output shortWriter
	_, err := io.WriteString(blockingLogWriter{newLogQueue(&output)}, line)
	if err != nil || output.String() != line {
		t.Errorf("the output has %q after the error %v, expected %q", output.String(), err, line)
	}
}
