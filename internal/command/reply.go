package command

import (
	"errors"
	"strconv"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

const (
	replyOK        = resp.OK
	replyNull      = resp.Null
	replyNullArray = resp.NullArray
	replyZero      = ":0\r\n"
	lineEnd        = "\r\n"
)

// replyWriter builds a RESP2 reply. Its counters, which decide whether a transaction is rolled
// back, do not depend on isDiscarding.
type replyWriter struct {
	buffer       []byte
	isDiscarding bool
	// bulkBytes counts the content of bulk strings. Past MaxReplyBytes they are not copied.
	bulkBytes int
	// firstError is the first error reply, with its RESP framing.
	firstError []byte
	// hasRefusal is set by an error for a limit or a bad argument.
	hasRefusal bool
}

func (w *replyWriter) clearBuffer() {
	*w = replyWriter{buffer: w.buffer[:0], isDiscarding: w.isDiscarding}
}

func (w *replyWriter) isOversized() bool { return w.bulkBytes > MaxReplyBytes }

// writeConstant writes a complete reply that is not an error.
func (w *replyWriter) writeConstant(reply string) {
	if !w.isDiscarding {
		w.buffer = append(w.buffer, reply...)
	}
}

// writeEncoded writes a complete reply of any type.
func (w *replyWriter) writeEncoded(reply []byte) {
	if w.firstError == nil && len(reply) > 0 && reply[0] == '-' {
		w.firstError = reply
	}
	if !w.isDiscarding {
		w.buffer = append(w.buffer, reply...)
	}
}

func (w *replyWriter) writeError(err error) {
	w.hasRefusal = w.hasRefusal || errors.As(err, new(refusal))
	w.writeEncoded(encodeError(err))
}

func (w *replyWriter) writeNumberLine(prefix byte, number int64) {
	if !w.isDiscarding {
		w.buffer = append(strconv.AppendInt(append(w.buffer, prefix), number, 10), lineEnd...)
	}
}

func (w *replyWriter) writeInteger(value int64) { w.writeNumberLine(':', value) }

func (w *replyWriter) writeBoolean(value bool) {
	w.writeInteger(int64(codec.SelectFlag[uint8](value, 1)))
}

func (w *replyWriter) writeArrayHeader(length int) { w.writeNumberLine('*', int64(length)) }

func (w *replyWriter) writeBulk(value []byte) {
	if w.bulkBytes += len(value); !w.isDiscarding && !w.isOversized() {
		w.writeNumberLine('$', int64(len(value)))
		w.buffer = append(append(w.buffer, value...), lineEnd...)
	}
}

func encodeError(err error) []byte { return []byte("-" + err.Error() + lineEnd) }
