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
