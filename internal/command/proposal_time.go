package command

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// DecodeEarliestTime returns the lower end of the time bounds of payload, or zero if it has none.
func DecodeEarliestTime(payload []byte) order.Timestamp {
	var timeBounds interval
	if getPayloadRules(payload).hasClockChecks {
		decodeTimeBounds(codec.NewDecoder(payload), &timeBounds)
	}
	return order.Timestamp(time.Duration(timeBounds.earliest) * time.Millisecond)
}
