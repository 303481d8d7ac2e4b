package changehistory

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// AccessSet determines the conflicts of a proposal: its declared keys, and the hash slots of its keys (rule 20).
type AccessSet struct {
	Keys  []order.KeyHash
	Slots []uint16
}

// SerializeAccessSet serializes an AccessSet, or nil.
func SerializeAccessSet(c *codec.Coder, accesses **AccessSet) {
	codec.Optional(c, accesses, func(c *codec.Coder, set *AccessSet) {
		codec.Slice(c, &set.Keys, codec.Fixed[order.KeyHash])
		codec.Slice(c, &set.Slots, codec.Unsigned[uint16])
	})
}
