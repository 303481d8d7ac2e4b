package machine

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/codec"
)

const headerVersion = 1

// header describes the rows of a store or a snapshot. It is written atomically with them.
type header struct {
	Checkpoint
	keyCount            int64
	firstSlot, lastSlot uint16
}

func (h *header) codeFields(c *codec.Coder) {
	codec.Version(c, "checkpoint header", headerVersion)
	codec.Unsigned(c, &h.Position.Epoch)
	codec.Signed(c, &h.Position.Timestamp, 0)
	codec.Signed(c, &h.keyCount, 0)
	codec.Unsigned(c, &h.firstSlot)
	codec.Unsigned(c, &h.lastSlot)
	codec.Bytes(c, &h.Metadata)
}

func (h *header) encodeFields() []byte {
	encoder := codec.NewEncoder(nil)
	h.codeFields(encoder)
	return encoder.GetBytes()
}

// decodeHeader returns a header that aliases encoded, and refuses that of another partition.
func decodeHeader(encoded []byte, options Options) (header, error) {
	var h header
	decoder := codec.NewDecoder(encoded)
	h.codeFields(decoder)
	if err := decoder.Finish(); err != nil {
		return header{}, err
	}
	if h.firstSlot != options.FirstSlot || h.lastSlot != options.LastSlot {
		return header{}, fmt.Errorf("data is for slots %d to %d, but the partition has slots %d to %d",
			h.firstSlot, h.lastSlot, options.FirstSlot, options.LastSlot)
	}
	return h, nil
}
