// Package keychange is the format of the change feed: the changes of client keys that each proposal has made.
// They are equal at all replicas, and no result of an execution depends on them. See journal/design/change-feed.md.
package keychange

import (
	"iter"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Cause is the reason for a Change. The numbers are part of the format.
type Cause uint8

// The causes. No replica records CauseSnapshot.
const (
	CauseWrite Cause = iota
	CauseExpiry
	CauseRefund
	CauseSnapshot
	causeCount
)

// String returns the name in the output of 'onetrip changes'.
func (c Cause) String() string {
	return [causeCount]string{"write", "expiry", "refund", "snapshot"}[c]
}

// Kind selects the meaning of the Row's value and of the Content of a Change. The numbers are part of the format.
type Kind uint8

// The kinds.
const (
	// KindDeletion has neither.
	KindDeletion Kind = iota
	// KindValue has the whole record. The Content of a collection is a sequence of its pages.
	KindValue
	// KindPatch has the record of a collection without its descriptor. The Content is a sequence of collection.Edit.
	KindPatch
	// KindOmitted stands for a KindValue whose pages could not be recorded. The Content is the reason.
	KindOmitted
	// KindSlotImport has no Row. The Content is the slotmap.Table of the slots whose migration to the partition has finished.
	KindSlotImport
	kindCount
)

// Change is one change of a key.
type Change struct {
	Kind  Kind
	Cause Cause
	rowformat.Row
	Content []byte
}

// SerializeChange serializes a Change.
func SerializeChange(c *codec.Coder, change *Change) {
	codec.Bounded(c, &change.Kind, int(kindCount), "kind of change")
	codec.Bounded(c, &change.Cause, int(causeCount), "cause of change")
	codec.Bytes(c, &change.StorageKey)
	codec.Bytes(c, &change.Value)
	codec.Bytes(c, &change.Content)
}

// Page is an element of the Content of a KindValue.
type Page struct {
	Number uint64
	Data   []byte
}

// SerializePage serializes a Page.
func SerializePage(c *codec.Coder, page *Page) {
	codec.Unsigned(c, &page.Number)
	codec.Bytes(c, &page.Data)
}

// Proposal is the changes of one execution.
type Proposal struct {
	Position order.Position
	// TransactionID is zero unless the proposal is a piece of a transaction across partitions.
	TransactionID uint64
	// Changes is a sequence of Change.
	Changes []byte
}

// SerializeProposal serializes a Proposal.
func SerializeProposal(c *codec.Coder, p *Proposal) {
	order.SerializePosition(c, &p.Position, 0)
	codec.Unsigned(c, &p.TransactionID)
	codec.Bytes(c, &p.Changes)
}

// IterateSequence yields the concatenated elements in encoded, which they alias. It ends with the error of a malformed one.
// Each pointer is valid until the next element.
func IterateSequence[T any](encoded []byte, serialize func(*codec.Coder, *T)) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		var element, zero T
		for decoder := codec.NewDecoder(encoded); len(decoder.GetBytes()) > 0; element = zero {
			var err error
			if serialize(decoder, &element); len(decoder.GetBytes()) == 0 { // A failure consumes the input.
				err = decoder.Finish()
			}
			if !yield(&element, err) {
				return
			}
		}
	}
}
