package resp

import (
	"errors"
	"io"
)

// ReplyReader reads a server's replies from a stream.
type ReplyReader struct {
	input input
}

// NewReplyReader returns a buffered reader of the replies in source.
func NewReplyReader(source io.Reader) *ReplyReader {
	return &ReplyReader{input: input{source: source}}
}

// ReadEncoded returns the bytes of the next reply. They are valid until the next read.
func (r *ReplyReader) ReadEncoded() ([]byte, error) {
	offset := 0
	for remainingCount := 1; remainingCount > 0; {
		current, err := parseToken(r.input.getUnconsumed()[offset:])
		if errors.Is(err, ErrIncomplete) {
			err = r.input.readMore()
		} else {
			offset += current.size
			remainingCount += current.elementCount - 1
		}
		if err != nil {
			return nil, err
		}
	}
	reply := r.input.getUnconsumed()[:offset:offset]
	r.input.start += offset
	return reply, nil
}

// ReadValue decodes the next reply. Its byte slices are valid until the next read.
func (r *ReplyReader) ReadValue() (Value, error) {
	reply, err := r.ReadEncoded()
	if err != nil {
		return Value{}, err
	}
	return ParseReply(reply)
}
