package registry

import (
	"slices"
	"strconv"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// MaxReplyBytes bounds the values in the reply to a command or a transaction.
const MaxReplyBytes = 4 << 20

// MaxEmptyCount bounds the empty bulk strings of a reply, which MaxReplyBytes does not.
const MaxEmptyCount = 1 << 20

// LineEnd ends each line of a reply.
const LineEnd = "\r\n"

// Reply builds a typed reply, which resp.Protocol.AppendReply converts. Its fields belong to the executor. The counters,
// which decide whether a transaction is rolled back, do not depend on IsDiscarding.
type Reply struct {
	Buffer       []byte
	IsDiscarding bool
	// BulkBytes counts the content of bulk strings. Past MaxReplyBytes they are not copied.
	BulkBytes int
	// emptyCount counts toward MaxEmptyCount, which applies if LimitsEmptyCount is set.
	emptyCount       int
	LimitsEmptyCount bool
	// FirstError is the first error reply, with its RESP framing.
	FirstError []byte
	// HasRefusal is set by an error for a limit or a bad argument.
	HasRefusal bool
	// LimitError is the latest error for a limit.
	LimitError error
}

// ClearBuffer discards what was written.
func (w *Reply) ClearBuffer() {
	*w = Reply{Buffer: w.Buffer[:0], IsDiscarding: w.IsDiscarding}
}

// IsOversized reports whether the reply exceeds a limit, so that an error will replace it.
func (w *Reply) IsOversized() bool { return w.BulkBytes > MaxReplyBytes || w.ExceedsEmptyCount() }

// ExceedsEmptyCount reports whether the reply exceeds MaxEmptyCount.
func (w *Reply) ExceedsEmptyCount() bool {
	return w.LimitsEmptyCount && w.emptyCount > MaxEmptyCount
}

// CountBulk counts a bulk string of length bytes without writing it.
func (w *Reply) CountBulk(length int) {
	if w.BulkBytes += length; length == 0 {
		w.emptyCount++
	}
}

// WriteConstant writes a complete reply that is not an error.
func (w *Reply) WriteConstant(reply string) {
	if !w.IsDiscarding {
		w.Buffer = append(w.Buffer, reply...)
	}
}

// WriteEncoded writes a complete reply of any type.
func (w *Reply) WriteEncoded(reply []byte) {
	if w.FirstError == nil && len(reply) > 0 && reply[0] == '-' {
		w.FirstError = reply
	}
	if !w.IsDiscarding {
		w.Buffer = append(w.Buffer, reply...)
	}
}

// WriteError writes an error reply.
func (w *Reply) WriteError(err error) {
	if w.HasRefusal = w.HasRefusal || IsRefusal(err); IsLimit(err) {
		w.LimitError = err
	}
	w.WriteEncoded(EncodeError(err))
}

func (w *Reply) writeNumberLine(prefix byte, number int64) {
	if !w.IsDiscarding {
		w.Buffer = append(strconv.AppendInt(append(w.Buffer, prefix), number, 10), LineEnd...)
	}
}

// WriteInteger writes an integer.
func (w *Reply) WriteInteger(value int64) { w.writeNumberLine(':', value) }

// WriteBoolean writes the integer 1 or 0.
func (w *Reply) WriteBoolean(value bool) {
	w.WriteInteger(int64(codec.SelectFlag[uint8](value, 1)))
}

// WriteArrayHeader starts an array.
func (w *Reply) WriteArrayHeader(length int) { w.writeNumberLine('*', int64(length)) }

// WriteBulk writes a bulk string.
func (w *Reply) WriteBulk(value []byte) {
	if w.CountBulk(len(value)); !w.IsDiscarding && !w.IsOversized() {
		w.writeNumberLine('$', int64(len(value)))
		w.Buffer = append(append(w.Buffer, value...), LineEnd...)
	}
}

func (w *Reply) writeAnnotation(annotation resp.Annotation) {
	if !w.IsDiscarding {
		w.Buffer = resp.AppendAnnotation(w.Buffer, annotation)
	}
}

// WriteMapHeader starts a map. The caller writes a key and a value for each pair.
func (w *Reply) WriteMapHeader(pairCount int) {
	w.writeAnnotation(resp.AnnotationMap)
	w.WriteArrayHeader(2 * pairCount)
}

// WriteSetHeader starts a set.
func (w *Reply) WriteSetHeader(length int) {
	w.writeAnnotation(resp.AnnotationSet)
	w.WriteArrayHeader(length)
}

// WritePairsHeader starts a list of pairs, such as members with scores. The caller writes two scalars for each.
func (w *Reply) WritePairsHeader(pairCount int) {
	w.writeAnnotation(resp.AnnotationPairs)
	w.WriteArrayHeader(2 * pairCount)
}

// InsertNestedMapHeader starts a map at offset, an earlier length of Buffer. Each of its pairs follows a WriteNestedPairHeader.
func (w *Reply) InsertNestedMapHeader(offset, pairCount int) {
	if !w.IsDiscarding {
		header := resp.AppendArrayHeader(resp.AppendAnnotation(make([]byte, 0, 16), resp.AnnotationNestedMap), pairCount)
		w.Buffer = slices.Insert(w.Buffer, offset, header...)
	}
}

// WriteNestedPairHeader precedes a key and a value that RESP2 has in an array of their own.
func (w *Reply) WriteNestedPairHeader() {
	w.writeAnnotation(resp.AnnotationNestedPair)
	w.WriteArrayHeader(2)
}

// WriteDouble writes a floating-point number.
func (w *Reply) WriteDouble(value float64) {
	w.writeAnnotation(resp.AnnotationDouble)
	w.WriteBulk(resp.AppendDoubleText(make([]byte, 0, 32), value))
}

// EncodeError returns err, whose text has no line break, as a reply.
func EncodeError(err error) []byte { return []byte("-" + err.Error() + LineEnd) }
