package replica

import (
	"sort"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Input rows are deleted only below the truncation position of every participant, so the log that is kept for a site retains
// them too, here and at the partners. A piece of a few hundred bytes can have megabytes of them.

// minInputSpanBytes is the precision of an inputRetention.
const minInputSpanBytes = 16 << 10

// inputSpan is a range of the bytes that an inputRetention has counted. Its pieces are at or below position.
type inputSpan struct {
	position   order.Position
	start, end int
}

// inputRetention counts the inputs of all participants of the pieces that this process has executed above the truncation position.
type inputRetention struct {
	spans []inputSpan // consecutive, in ascending order of positions
}

func (t *inputRetention) addPiece(position order.Position, inputBytes int) {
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

func (t *inputRetention) selectSpansAbove(position order.Position) []inputSpan {
	return t.spans[sort.Search(len(t.spans), func(index int) bool { return position.IsBefore(t.spans[index].position) }):]
}

func (t *inputRetention) countBytesAbove(position order.Position) int {
	spans := t.selectSpansAbove(position)
	if len(spans) == 0 {
		return 0
	}
	return spans[len(spans)-1].end - spans[0].start
}

func (t *inputRetention) discardThrough(position order.Position) {
	t.spans = t.selectSpansAbove(position)
}

// countBytesRetainedFor returns the size of the log, and of the inputs that the sender of h has yet to use. Those that it has
// used are not counted, since its next store flush releases them.
func (r *Replica) countBytesRetainedFor(h *header) int {
	used := h.getNeededPosition()
	if used.IsBefore(h.stable) {
		used = h.stable
	}
	return r.epochs.retainedBytes + r.transactions.inputRetention.countBytesAbove(used)
}
