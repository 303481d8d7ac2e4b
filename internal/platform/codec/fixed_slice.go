//go:build amd64 || arm64

package codec

import "unsafe"

// FixedSlice codes the length of values, then each element as Fixed does. A decoded slice aliases the input, and must not be
// modified. It may be unaligned, which these little-endian architectures allow.
func FixedSlice[T ~uint64](c *Coder, values *[]T) {
	const elementBytes = 8
	length := Length(c, len(*values))
	encoded := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(*values))), elementBytes*len(*values))
	if RawBytes(c, &encoded, elementBytes*length); !c.isDecoding {
		return
	}
	if *values = nil; len(encoded) > 0 {
		*values = unsafe.Slice((*T)(unsafe.Pointer(&encoded[0])), length)
	}
}
