package stream

import (
	"math"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// runLength runs XLEN key.
func (c *call) runLength(arguments [][]byte) error {
	err := c.openStream(arguments[1])
	if err == nil {
		c.reply.WriteInteger(int64(c.stream.GetCount()))
	}
	return err
}

// newRangeCommand returns the function of XRANGE key start end [COUNT count], or of XREVRANGE key end start [COUNT count].
func newRangeCommand(direction collection.Direction) callFunction {
	return func(c *call, arguments [][]byte) error {
		start, end, count := arguments[2], arguments[3], int64(math.MaxInt64)
		if direction == collection.FromLast {
			start, end = end, start
		}
		first, last, err := parseRange(start, end)
		for options := arguments[4:]; err == nil && len(options) > 0; options = options[2:] {
			if len(options) < 2 || !registry.IsKeyword(options[0], "count") {
				return registry.ErrBadOption
			}
			count, err = registry.ParseInteger(options[1])
		}
		if err == nil {
			err = c.openStream(arguments[1])
		}
		if err != nil {
			return err
		}
		if count <= 0 && c.stream.Exists() {
			c.reply.WriteConstant(resp.NullArray)
			return nil
		}
		found := c.stream.FindRange(first, last)
		ranks := limitCount(found, int(max(count, 0)))
		if direction == collection.FromLast {
			ranks = collection.Range{Start: found.End - ranks.GetCount(), End: found.End}
		}
		c.writeEntries(ranks, direction)
		return nil
	}
}
