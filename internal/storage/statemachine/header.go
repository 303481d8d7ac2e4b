package statemachine

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// header describes the rows of a store or a snapshot. It is written atomically with them.
type header struct {
	Checkpoint
	keyCount  int64
	partition slotmap.PartitionID
}

func (h *header) serializeFields(c *codec.Coder) {
	formats.CheckpointHeader.Serialize(c, formats.MinCluster)
	codec.Unsigned(c, &h.Position.Epoch)
	codec.Signed(c, &h.Position.Timestamp, 0)
	codec.Signed(c, &h.keyCount, 0)
	codec.Unsigned(c, &h.partition)
	codec.Bytes(c, &h.Metadata)
}

func (h *header) encodeFields() []byte {
	encoder := codec.NewEncoder(nil)
	h.serializeFields(encoder)
	return encoder.GetBytes()
}

// decodeHeader returns a header that aliases encoded, and refuses that of another partition.
func decodeHeader(encoded []byte, options Options) (header, error) {
	var h header
	decoder := codec.NewDecoder(encoded)
	h.serializeFields(decoder)
	if err := decoder.Finish(); err != nil {
		return header{}, err
	}
	if h.partition != options.Partition {
		return header{}, fmt.Errorf("data is for partition %d, but this is partition %d", h.partition, options.Partition)
	}
	return h, nil
}
