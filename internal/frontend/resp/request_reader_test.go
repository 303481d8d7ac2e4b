package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

// readRequests describes every request and error of source, up to EOF or a protocol error.
func readRequests(source io.Reader) []string {
	reader := NewRequestReader(source)
	var results []string
	for {
		arguments, err := reader.ReadRequest()
		switch {
		case err == nil:
			results = append(results, string(bytes.Join(arguments, []byte("|"))))
		case errors.Is(err, io.EOF):
			return results
		case errors.As(err, new(LimitError)):
			results = append(results, err.Error())
		default:
			return append(results, err.Error())
		}
	}
}

func TestReadRequest(t *testing.T) {
	value := strings.Repeat("v", 1<<20)
	encode := func(arguments ...string) string { return string(AppendRequest(nil, arguments...)) }
	for name, test := range map[string]struct {
		input    string
		expected []string
	}{
		"multibulk":        {encode("SET", "", "a\r\nb") + encode("PING"), []string{"SET||a\r\nb", "PING"}},
		"empty requests":   {"*0\r\n*-1\r\n\r\n  \nPING\n", []string{"PING"}},
		"inline quotes":    {`SET k"a b" "\x41\n\"\xZ" 'c\'\n' ""` + "\r\n", []string{"SET|ka b|A\n\"xZ|c'\\n|"}},
		"truncated":        {"*2\r\n$3\r\nGET\r\n$1\r\n", nil},
		"large value":      {encode("SET", "k", value) + "PING\n", []string{"SET|k|" + value, "PING"}},
		"oversized":        {encode("MSET", value, value, value, value, "k") + "PING\n", []string{errRequestSize.Error(), "PING"}},
		"declared size":    {"*1\r\n$1000000000\r\n", []string{errRequestSize.Error()}},
		"argument count":   {encode(make([]string, MaxArgumentCount+1)...) + "PING\n", []string{errArgumentCount.Error(), "PING"}},
		"long line":        {value, []string{errLineSize.Error()}},
		"unclosed quote":   {"GET \"a\n", []string{errUnbalancedQuotes.Error()}},
		"text after quote": {"GET 'a'b\n", []string{errUnbalancedQuotes.Error()}},
		"invalid count":    {"*x\r\n", []string{"ERR Protocol error: invalid multibulk length"}},
		"negative length":  {"*1\r\n$-1\r\n", []string{"ERR Protocol error: invalid bulk length"}},
		"length overflow":  {"*1\r\n$18446744073709551617\r\n", []string{"ERR Protocol error: invalid bulk length"}},
		"wrong type":       {"*1\r\n:1\r\n", []string{"ERR Protocol error: expected '$', got ':'"}},
		"wrong length":     {"*1\r\n$1\r\nabc\r\n", []string{"ERR Protocol error: expected CRLF after a bulk string of 1 bytes"}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, source := range []io.Reader{strings.NewReader(test.input), iotest.OneByteReader(strings.NewReader(test.input))} {
				if actual := readRequests(source); !slices.Equal(actual, test.expected) {
					t.Errorf("read %.100q, expected %.100q", actual, test.expected)
				}
			}
		})
	}
}

func TestReaderReleasesLargeBuffers(t *testing.T) {
	arguments := append(make([]string, 1000), strings.Repeat("v", 1<<20))
	reader := NewRequestReader(bytes.NewReader(AppendRequest(nil, arguments...)))
	if _, err := reader.ReadRequest(); err != nil {
		t.Fatal(err)
	}
	if _, err := reader.ReadRequest(); !errors.Is(err, io.EOF) {
		t.Fatalf("error is %v, expected EOF", err)
	}
	if len(reader.input.buffer) != smallBufferSize || cap(reader.arguments) != 0 {
		t.Errorf("idle reader retains %d bytes and %d arguments", len(reader.input.buffer), cap(reader.arguments))
	}
}

// repeatingReader returns its data once per Read, like a client that does not pipeline.
type repeatingReader []byte

func (r repeatingReader) Read(buffer []byte) (int, error) { return copy(buffer, r), nil }

func TestSmallRequestDoesNotAllocate(t *testing.T) {
	reader := NewRequestReader(repeatingReader(AppendRequest(nil, "SET", "key", "value")))
	if count := testing.AllocsPerRun(100, func() { _, _ = reader.ReadRequest() }); count != 0 {
		t.Errorf("ReadRequest allocates %v times, expected 0", count)
	}
}

func FuzzReadRequest(f *testing.F) {
	for _, seed := range []string{"*2\r\n$3\r\nGET\r\n$1\r\nk\r\n", "SET \"a\\x41\" 'b'\n", "*40000\r\n$0\r\n\r\n", "*1\r\n$5000000\r\n"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		whole, fragmented := readRequests(bytes.NewReader(data)), readRequests(iotest.OneByteReader(bytes.NewReader(data)))
		if !slices.Equal(whole, fragmented) {
			t.Errorf("one read gives %q, single-byte reads give %q", whole, fragmented)
		}
		decoded := readRequests(bytes.NewReader(AppendRequest(nil, data, data)))
		if len(data) < MaxRequestSize/4 && !slices.Equal(decoded, []string{fmt.Sprintf("%s|%s", data, data)}) {
			t.Errorf("arguments %q decode as %q", data, decoded)
		}
	})
}

func BenchmarkReadRequest(b *testing.B) {
	reader := NewRequestReader(repeatingReader(bytes.Repeat(AppendRequest(nil, "SET", "seat:123456", strings.Repeat("v", 64)), 8)))
	for b.Loop() {
		if _, err := reader.ReadRequest(); err != nil {
			b.Fatal(err)
		}
	}
}
