package transaction

import (
	"sort"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Input rows are deleted only below the truncation position of every participant, so the log that is kept for a site retains
// them too, here and at the partners. A subtransaction of a few hundred bytes can have megabytes of them.

// minInputSpanBytes is the precision of an InputRetention.
const minInputSpanBytes = 16 << 10

// inputSpan is a range of the bytes that an InputRetention has counted. Its subtransactions are at or below position.
type inputSpan struct {
	position   order.Position
	start, end int
}

// InputRetention counts the inputs of all participants of the subtransactions that this process has executed above the truncation position.
type InputRetention struct {
	spans []inputSpan // consecutive, in ascending order of positions
}

// AddInputs counts the inputs of the subtransaction at position.
func (t *InputRetention) AddInputs(position order.Position, inputBytes int) {
	if len(t.spans) == 0 {
		t.spans = append(t.spans, inputSpan{})
	} else if last := t.spans[len(t.spans)-1]; last.end-last.start >= minInputSpanBytes {
		t.spans = append(t.spans, inputSpan{last.position, last.end, last.end})
	}
	last := &t.spans[len(t.spans)-1]
	if last.end += inputBytes; last.position.IsBefore(position) {
		last.position = position
	}
}

func (t *InputRetention) selectSpansAbove(position order.Position) []inputSpan {
	return t.spans[sort.Search(len(t.spans), func(index int) bool { return position.IsBefore(t.spans[index].position) }):]
}

// CountBytesAbove may exceed the size of the inputs above position by a span.
func (t *InputRetention) CountBytesAbove(position order.Position) int {
	spans := t.selectSpansAbove(position)
	if len(spans) == 0 {
		return 0
	}
	return spans[len(spans)-1].end - spans[0].start
}

// DiscardThrough follows a rise of the truncation position.
func (t *InputRetention) DiscardThrough(position order.Position) {
	t.spans = t.selectSpansAbove(position)
}
