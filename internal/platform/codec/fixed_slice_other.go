//go:build !amd64 && !arm64

package codec

// FixedSlice codes the length of values, then each element as Fixed does.
func FixedSlice[T ~uint64](c *Coder, values *[]T) { Slice(c, values, Fixed[T]) }
