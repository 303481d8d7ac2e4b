package resp

import (
	"bytes"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
)

// Limits of one request. The limits on keys and values belong to the commands.
const (
	// MaxRequestSize is the largest encoded request, in bytes.
	MaxRequestSize = 4 << 20
	// MaxArgumentCount is the most arguments of one request, the command name included.
	MaxArgumentCount = 32768
	// MaxLineSize is the longest inline request or length line, in bytes.
	MaxLineSize = 64 << 10
)

// maxRetainedArgumentCount bounds the requests whose argument slices an idle connection keeps. Growth can double their capacity.
const maxRetainedArgumentCount = 64

// ProtocolError reports input after which the next request cannot be found, so the connection must
// be closed. Its text is the error reply.
type ProtocolError string

func (e ProtocolError) Error() string { return "ERR Protocol error: " + string(e) }

// LimitError reports a request above a limit. The reader stays usable: the next ReadRequest
// discards the rest of that request. Its text is the error reply.
type LimitError string

func (e LimitError) Error() string { return string(e) }

var (
	errRequestSize   = LimitError(fmt.Sprintf("ERR request exceeds the limit of 4 MiB (%d bytes)", MaxRequestSize))
	errArgumentCount = LimitError(fmt.Sprintf(
		"ERR request exceeds the limit of %d arguments (1024 keys per write, 16384 keys per read)", MaxArgumentCount))
	errLineSize = ProtocolError(fmt.Sprintf("too big inline request or length line: the limit is %d bytes", MaxLineSize))
)

// span locates an argument relative to the start of its request, which survives buffer moves.
type span struct{ start, end int32 }

// argumentList holds the arguments of the current request.
type argumentList struct {
	spans     []span
	arguments [][]byte
}

// longListPool holds the empty lists whose capacity is above maxRetainedArgumentCount.
var longListPool = sync.Pool{New: func() any { return new(argumentList) }}

// RequestReader reads multibulk and inline requests from a stream. Its memory follows the bytes
// received, never a declared length.
type RequestReader struct {
	// CheckBufferSize, if set, is called before an argument or inline request is read into a buffer of bufferSize bytes, if that is above 1 KiB.
	// It returns a LimitError to refuse the request.
	CheckBufferSize func(bufferSize int) error

	input  input
	offset int // parsed bytes of the current request
	argumentList
	// savedList is the entry of longListPool whose slices are in use, or nil. It holds the reader's own slices meanwhile.
	savedList *argumentList

	// The remainder of a request that was refused with a LimitError.
	skipByteCount, skipArgumentCount int
	isSkippingLine                   bool
}

// NewRequestReader returns a buffered reader of the requests in source.
func NewRequestReader(source io.Reader) *RequestReader {
	r := &RequestReader{input: input{source: source}}
	r.input.isMemoryFull = func() bool { return r.CheckBufferSize != nil && r.CheckBufferSize(pooledBufferSize) != nil }
	return r
}

// ReadRequest returns the arguments of the next non-empty request. They are valid until the next
// call. The error is a LimitError, a ProtocolError, or the source's. A LimitError comes with the
// arguments that precede the excess, so the caller can identify the refused command. The reader stays usable
// after an error of the source between two requests.
func (r *RequestReader) ReadRequest() ([][]byte, error) {
	clear(r.arguments)
	r.arguments, r.spans = r.arguments[:0], r.spans[:0]
	if r.savedList != nil {
		r.argumentList, *r.savedList = *r.savedList, r.argumentList
		longListPool.Put(r.savedList)
		r.savedList = nil
	} else if cap(r.arguments) > 2*maxRetainedArgumentCount { // after a long inline request
		r.arguments = nil
	}
	if err := r.skipRefusedRequest(); err != nil {
		return nil, err
	}
	for len(r.arguments) == 0 {
		if !r.HasBufferedInput() {
			if err := r.input.readMore(); err != nil {
				return nil, err
			}
		}
		if r.parseBufferedRequest() {
			break
		}
		if err := r.bufferInlineRequest(); err != nil {
			return r.arguments, err
		}
		line, err := r.readLine()
		if err != nil {
			return nil, err
		}
		if len(line) > 0 && Type(line[0]) == TypeArray {
			err = r.readMultibulk(line[1:])
		} else {
			r.arguments, err = splitInline(r.arguments, line)
		}
		r.consumeParsed()
		if err != nil {
			return r.arguments, err
		}
	}
	return r.arguments, nil
}

// PeekRequests iterates over the complete requests in the buffer, up to the first invalid one, without consuming them.
func (r *RequestReader) PeekRequests() iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		for reader := NewRequestReader(bytes.NewReader(r.input.getUnconsumed())); ; {
			if arguments, err := reader.ReadRequest(); err != nil || !yield(arguments) {
				return
			}
		}
	}
}

// selectList switches to a list from longListPool until the next request, if argumentCount is above maxRetainedArgumentCount.
func (r *RequestReader) selectList(argumentCount int) {
	if argumentCount > maxRetainedArgumentCount && r.savedList == nil {
		r.savedList = longListPool.Get().(*argumentList)
		r.argumentList, *r.savedList = *r.savedList, r.argumentList
	}
}

// parseBufferedRequest is the fast path for a short, well-formed multibulk request that is wholly in the buffer.
// It consumes nothing if it returns false.
func (r *RequestReader) parseBufferedRequest() bool {
	data := r.input.getUnconsumed()
	argumentCount, offset := parseShortHeader(data, 0, TypeArray)
	if r.selectList(argumentCount); argumentCount <= 0 || argumentCount > cap(r.arguments) {
		return false
	}
	arguments := r.arguments[:argumentCount]
	for index := range arguments {
		start, end := findBulk(data, offset)
		if end < 0 {
			clear(arguments)
			return false
		}
		arguments[index], offset = data[start:end:end], end+len(lineEnd)
	}
	r.arguments = arguments
	r.input.start += offset
	return true
}

// parseShortHeader parses the line at offset, and returns the offset after it. length is -1 unless the line is
// headerType, one to four digits and CRLF.
func parseShortHeader(data []byte, offset int, headerType Type) (length, next int) {
	const maxDigitCount = 4
	line := data[offset:]
	if len(line) < 4 || Type(line[0]) != headerType {
		return -1, 0
	}
	for index := 1; index <= maxDigitCount && index+2 < len(line) && line[index]-'0' <= 9; index++ {
		length = length*10 + int(line[index]-'0')
		if line[index+1] == '\r' && line[index+2] == '\n' {
			return length, offset + index + 3
		}
	}
	return -1, 0
}

// findBulk returns the bounds of the bulk string at offset. end is -1 unless it is complete, and has a short header.
func findBulk(data []byte, offset int) (start, end int) {
	length, start := parseShortHeader(data, offset, TypeBulk)
	if end = start + length; length < 0 || end+1 >= len(data) || data[end] != '\r' || data[end+1] != '\n' {
		return 0, -1
	}
	return start, end
}

func (r *RequestReader) consumeParsed() {
	r.input.start += r.offset
	r.offset = 0
}

func (r *RequestReader) readMultibulk(countDigits []byte) error {
	argumentCount, ok := parseLength(countDigits)
	if !ok {
		return ProtocolError("invalid multibulk length")
	}
	r.selectList(argumentCount)
	var err error
	for index := 0; index < argumentCount && err == nil; index++ {
		r.skipArgumentCount = argumentCount - index - 1
		if err = r.readBulk(); err == nil && argumentCount > MaxArgumentCount {
			err = errArgumentCount
		}
	}
	request := r.input.getUnconsumed()
	r.arguments = slices.Grow(r.arguments, len(r.spans))
	for _, argument := range r.spans {
		r.arguments = append(r.arguments, request[argument.start:argument.end:argument.end])
	}
	return err
}

// readBulk adds the bulk string at r.offset to r.spans.
func (r *RequestReader) readBulk() error {
	if start, end := findBulk(r.input.getUnconsumed(), r.offset); end >= 0 && end+len(lineEnd) <= MaxRequestSize {
		r.spans, r.offset = append(r.spans, span{int32(start), int32(end)}), end+len(lineEnd)
		return nil
	}
	if bytes.IndexByte(r.input.getUnconsumed()[r.offset:], '\n') < 0 {
		if err := r.checkNextBuffer(); err != nil {
			r.skipArgumentCount++
			return err
		}
	}
	length, err := r.readBulkLength()
	if err != nil {
		return err
	}
	end := r.offset + length
	if end+len(lineEnd) > MaxRequestSize {
		r.skipByteCount = length + len(lineEnd)
		return errRequestSize
	}
	for len(r.input.getUnconsumed()) < end+len(lineEnd) {
		if err := r.checkNextBuffer(); err != nil {
			r.skipByteCount = length + len(lineEnd)
			return err
		}
		if err := r.input.readMore(); err != nil {
			return err
		}
	}
	if string(r.input.getUnconsumed()[end:end+len(lineEnd)]) != lineEnd {
		return ProtocolError(fmt.Sprintf("expected CRLF after a bulk string of %d bytes", length))
	}
	r.spans = append(r.spans, span{int32(r.offset), int32(end)})
	r.offset = end + len(lineEnd)
	return nil
}

// checkNextBuffer returns the error of CheckBufferSize for the next read. It passes the start of a request, so a refused one has its name.
func (r *RequestReader) checkNextBuffer() error {
	if len(r.input.getUnconsumed()) > maxSmallInputBytes && r.CheckBufferSize != nil {
		return r.CheckBufferSize(r.input.computeNextSize())
	}
	return nil
}

// bufferInlineRequest reads to the end of an inline request, or to MaxLineSize. With a LimitError, r.arguments has the command's name.
func (r *RequestReader) bufferInlineRequest() error {
	for searchedLength := 0; ; {
		data := r.input.getUnconsumed()
		if Type(data[0]) == TypeArray || len(data) >= MaxLineSize || bytes.IndexByte(data[searchedLength:], '\n') >= 0 {
			return nil
		}
		searchedLength = len(data)
		if err := r.checkNextBuffer(); err != nil {
			words, quoteError := splitInline(nil, bytes.Clone(data[:maxSmallInputBytes]))
			if isNameComplete := len(words) > 1 || len(words) == 1 && quoteError != nil; isNameComplete {
				r.arguments, r.isSkippingLine = append(r.arguments, words[0]), true
				return err
			}
		}
		if err := r.input.readMore(); err != nil {
			return err
		}
	}
}

func (r *RequestReader) readBulkLength() (int, error) {
	line, err := r.readLine()
	if err != nil {
		return 0, err
	}
	if len(line) == 0 || Type(line[0]) != TypeBulk {
		return 0, ProtocolError(fmt.Sprintf("expected '$', got '%.1s'", line))
	}
	length, ok := parseLength(line[1:])
	if !ok || length < 0 {
		return 0, ProtocolError("invalid bulk length")
	}
	return length, nil
}

// readLine returns the line at r.offset without its terminator, and advances r.offset past it.
func (r *RequestReader) readLine() ([]byte, error) {
	for searchedLength := 0; ; {
		data := r.input.getUnconsumed()[r.offset:]
		data = data[:min(len(data), MaxLineSize)]
		if index := bytes.IndexByte(data[searchedLength:], '\n'); index >= 0 {
			line := data[:searchedLength+index]
			r.offset += len(line) + 1
			if len(line) > 0 && line[len(line)-1] == '\r' {
				line = line[:len(line)-1]
			}
			return line, nil
		}
		if searchedLength = len(data); searchedLength == MaxLineSize {
			return nil, errLineSize
		}
		if err := r.input.readMore(); err != nil {
			return nil, err
		}
	}
}

func (r *RequestReader) skipRefusedRequest() error {
	for r.IsSkipping() {
		var err error
		switch {
		case r.skipByteCount == 0 && !r.isSkippingLine:
			r.skipByteCount, err = r.readBulkLength()
			r.skipByteCount += len(lineEnd)
			r.skipArgumentCount--
		case len(r.input.getUnconsumed()) == 0:
			err = r.input.readMore()
		case r.isSkippingLine:
			_, remainder, hasLineEnd := bytes.Cut(r.input.getUnconsumed(), []byte{'\n'})
			r.offset, r.isSkippingLine = len(r.input.getUnconsumed())-len(remainder), !hasLineEnd
		default:
			r.offset = min(r.skipByteCount, len(r.input.getUnconsumed()))
			r.skipByteCount -= r.offset
		}
		if err != nil {
			return err
		}
		r.consumeParsed()
	}
	return nil
}

// HasBufferedInput reports whether input that follows the last request has been read from the source.
func (r *RequestReader) HasBufferedInput() bool { return len(r.input.getUnconsumed()) > 0 }

// IsSkipping reports whether part of a refused request has not been read from the source.
func (r *RequestReader) IsSkipping() bool {
	return r.skipByteCount > 0 || r.skipArgumentCount > 0 || r.isSkippingLine
}

// GetBufferSize returns the size of the buffer in bytes.
func (r *RequestReader) GetBufferSize() int { return len(r.input.buffer) }
