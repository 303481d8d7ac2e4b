package keychange

import (
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

const batchVersion = 1

// Batch has the proposals of one partition above After and at or below Through, in position order.
type Batch struct {
	After, Through order.Position
	// Slots, unless empty, is the partition's table in SlotsEpoch, which is not above the epoch of Through.
	Slots      slotmap.Table
	SlotsEpoch order.Epoch
	// UnixOffset and LegacyDelay are those of order.Interval. They have not been applied to the rows.
	UnixOffset, LegacyDelay time.Duration
	Proposals               []Proposal
	// IsTruncated means that the replica has further changes. It is not encoded.
	IsTruncated bool
}

// SerializeBatch serializes a Batch.
func SerializeBatch(c *codec.Coder, b *Batch) {
	codec.Version(c, "batch of the change feed", batchVersion)
	order.SerializePosition(c, &b.After, 0)
	order.SerializePosition(c, &b.Through, 0)
	slotmap.SerializeTable(c, &b.Slots)
	codec.Unsigned(c, &b.SlotsEpoch)
	codec.Signed(c, &b.UnixOffset, 0)
	codec.Signed(c, &b.LegacyDelay, 0)
	codec.Slice(c, &b.Proposals, SerializeProposal)
}
