package order

import (
	"time"

	"github.com/vurelia/onetrip/internal/platform/integer"
)

// Milliseconds is a duration, or an instant in the cluster time or the Unix time.
type Milliseconds int64

// ConvertDuration truncates duration to milliseconds.
func ConvertDuration(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Milliseconds())
}

// ConvertTimestamp truncates timestamp to milliseconds.
func ConvertTimestamp(timestamp Timestamp) Milliseconds {
	return ConvertDuration(time.Duration(timestamp))
}

// ShiftBy adds offset to a positive instant, which stays positive. Any other value means none or the distant past, and is kept.
func (instant Milliseconds) ShiftBy(offset Milliseconds) Milliseconds {
	if instant <= 0 {
		return instant
	}
	sum, _ := integer.AddSaturating(int64(instant), int64(offset))
	return max(Milliseconds(sum), 1)
}
