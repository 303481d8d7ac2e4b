package bytestring

import (
	"cmp"
	"errors"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// runGetRange runs GETRANGE key start end. Both offsets are inclusive, and a negative one counts from the end.
func runGetRange(tx registry.Transaction, arguments [][]byte) error {
	start, startErr := registry.ParseInteger(arguments[2])
	end, endErr := registry.ParseInteger(arguments[3])
	if err := cmp.Or(startErr, endErr); err != nil {
		return err
	}
	key, err := registry.LoadString(tx, arguments[1])
	if err != nil {
		return err
	}
	length := int64(key.GetLength())
	first, last := resolveOffset(start, length), min(resolveOffset(end, length), length-1)
	if first > last || start < 0 && start > end {
		tx.GetReply().WriteBulk(nil)
	} else {
		tx.GetReply().WriteBulk(key.LoadValue()[first : last+1])
	}
	return nil
}

func resolveOffset(offset, length int64) int64 {
	if offset < 0 {
		return max(length+offset, 0)
	}
	return offset
}

// runSetRange runs SETRANGE key offset value. It pads a shorter value with zero bytes.
func runSetRange(tx registry.Transaction, arguments [][]byte) error {
	offset, err := parseRangeOffset(arguments)
	if err != nil {
		return err
	}
	key, err := registry.LoadString(tx, arguments[1])
	if err != nil {
		return err
	}
	if part := arguments[3]; len(part) > 0 {
		value := make([]byte, max(key.GetLength(), offset+len(part)))
		copy(value, key.LoadValue())
		copy(value[offset:], part)
		key.UpdateValue(value)
		key.ReportEvent(feed.ClassString, "setrange")
	}
	tx.GetReply().WriteInteger(int64(key.GetLength()))
	return nil
}

// parseRangeOffset returns the offset of SETRANGE, or 0 if that stores nothing.
func parseRangeOffset(arguments [][]byte) (int, error) {
	switch offset, err := registry.ParseInteger(arguments[2]); {
	case offset < 0:
		return 0, registry.Refuse(errors.New("ERR offset is out of range"))
	case err != nil || len(arguments[3]) == 0:
		return 0, err
	case offset > int64(rowformat.MaxValueBytes-len(arguments[3])):
		return 0, registry.ErrValueTooLarge
	default:
		return int(offset), nil
	}
}

func estimateRangeEnd(arguments [][]byte) int {
	offset, _ := parseRangeOffset(arguments)
	return offset + len(arguments[3])
}
