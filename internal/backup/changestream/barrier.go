package changestream

import (
	"maps"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// barrierVersion takes the place of a batch's version in an encoded Barrier.
const barrierVersion = 3

// Barrier is the state of a cluster at one instant.
type Barrier struct {
	// Time is a whole millisecond, and not before that instant.
	Time      time.Time
	Positions cut.Positions
	// The partitions below NextPartition that Positions lacks are retired.
	NextPartition slotmap.PartitionID
}

// IsRetired reports whether the barrier follows all changes of partition id.
func (b *Barrier) IsRetired(id slotmap.PartitionID) bool {
	_, isListed := b.Positions[id]
	return !isListed && id < b.NextPartition
}

// IsBarrier distinguishes an encoded Barrier from an encoded Batch.
func IsBarrier(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == barrierVersion }

func serializeBarrier(c *codec.Coder, milliseconds *int64, nextPartition *slotmap.PartitionID, positions *[]Requirement) {
	codec.Unsigned(c, new(uint8(barrierVersion)))
	codec.Signed(c, milliseconds, 0)
	codec.Unsigned(c, nextPartition)
	codec.Slice(c, positions, func(c *codec.Coder, listed *Requirement) {
		codec.Unsigned(c, &listed.Partition)
		order.SerializePosition(c, &listed.Position, 0)
	})
}

// EncodeBarrier is the inverse of DecodeBarrier.
func EncodeBarrier(barrier Barrier) []byte {
	var positions []Requirement
	for _, id := range slices.Sorted(maps.Keys(barrier.Positions)) {
		positions = append(positions, Requirement{id, barrier.Positions[id]})
	}
	encoder := codec.NewEncoder(nil)
	serializeBarrier(encoder, new(barrier.Time.UnixMilli()), &barrier.NextPartition, &positions)
	return encoder.GetBytes()
}

// DecodeBarrier decodes what IsBarrier accepts.
func DecodeBarrier(encoded []byte) (*Barrier, error) {
	var milliseconds int64
	var positions []Requirement
	decoder, barrier := codec.NewDecoder(encoded), &Barrier{Positions: cut.Positions{}}
	serializeBarrier(decoder, &milliseconds, &barrier.NextPartition, &positions)
	barrier.Time = time.UnixMilli(milliseconds).UTC()
	for _, listed := range positions {
		barrier.Positions[listed.Partition] = listed.Position
	}
	return barrier, decoder.Finish()
}
