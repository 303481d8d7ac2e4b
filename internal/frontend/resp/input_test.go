package resp

import (
	"errors"
	"io"
	"strings"
	"testing"
)

// bufferRecorder records the largest buffer with which its reader has read.
type bufferRecorder struct {
	source        io.Reader
	reader        *RequestReader
	maxBufferSize int
}

func (b *bufferRecorder) Read(buffer []byte) (int, error) {
	b.maxBufferSize = max(b.maxBufferSize, b.reader.GetBufferSize())
	return b.source.Read(buffer)
}

func TestReaderWithoutMemoryKeepsItsSmallBuffer(t *testing.T) {
	requireWatchRefusedInSmallBuffer(t, "*301\r\n$5\r\nWATCH\r\n"+strings.Repeat("$3\r\nkey\r\n", 300))
}

func TestReaderWithoutMemoryRefusesLongInlineRequest(t *testing.T) {
	keys := strings.Repeat(" key", 600)
	for _, request := range []string{"WATCH" + keys + "\r\n", ` "WATCH" "` + keys + "\"\n"} {
		requireWatchRefusedInSmallBuffer(t, request)
	}
}

func requireWatchRefusedInSmallBuffer(t *testing.T, watchRequest string) {
	const errMemory, pingCount = LimitError("OVERLOADED"), 100
	pings := strings.Repeat("*1\r\n$4\r\nPING\r\n", pingCount)
	stream := pings + watchRequest + pings
	for splitOffset := range stream {
		recorder := &bufferRecorder{source: io.MultiReader(strings.NewReader(stream[:splitOffset]), strings.NewReader(stream[splitOffset:]))}
		recorder.reader = NewRequestReader(recorder)
		recorder.reader.CheckBufferSize = func(int) error { return errMemory }
		for index := range 2*pingCount + 1 {
			expectedName, expectedError := "PING", error(nil)
			if index == pingCount {
				expectedName, expectedError = "WATCH", errMemory
			}
			if arguments, err := recorder.reader.ReadRequest(); !errors.Is(err, expectedError) || len(arguments) == 0 || string(arguments[0]) != expectedName {
				t.Fatalf("split at %d: request %d has %d arguments and error %v, expected %s and %v", splitOffset, index, len(arguments), err, expectedName, expectedError)
			}
		}
		if recorder.maxBufferSize != smallBufferSize {
			t.Fatalf("split at %d: the buffer has grown to %d bytes, expected %d", splitOffset, recorder.maxBufferSize, smallBufferSize)
		}
	}
}
