package history

import (
	"time"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// TimeResolution is the unit of the times that SerializeRecords stores.
const TimeResolution = time.Millisecond

// RoundInterval makes the times of r, which must not precede origin, relative to origin and multiples
// of TimeResolution. The interval only grows.
func (r *Record) RoundInterval(origin time.Duration) {
	r.Call = (r.Call - origin).Truncate(TimeResolution)
	r.Return = (r.Return - origin + TimeResolution - 1).Truncate(TimeResolution)
}

// WidenIntervals prepares records whose times come from clocks that differ by at most uncertainty.
// Afterwards an operation returns before another is called only if it did so in real time, so a
// violation that a check finds is a real one.
func WidenIntervals(records []Record, uncertainty time.Duration) {
	for index := range records {
		records[index].Return += uncertainty
	}
}

// SerializeRecords serializes records whose intervals are rounded. It stores one field after another, each as
// a difference from a likely value, which compresses well if the records are sorted by key and call time.
func SerializeRecords(c *codec.Coder, records *[]Record) {
	if count := codec.Length(c, len(*records)); c.IsDecoding() {
		*records = make([]Record, count)
	}
	// latest is the state that serializeField keeps from one record to the next.
	serializeColumn := func(serializeField func(current, latest *Record)) {
		var latest Record
		for index := range *records {
			serializeField(&(*records)[index], &latest)
		}
	}
	serializeColumn(func(current, _ *Record) { serializeType(c, current) })
	serializeColumn(func(current, _ *Record) { codec.Unsigned(c, &current.Site) })
	serializeColumn(func(current, latest *Record) { serializeDifference(c, &current.Key, &latest.Key) })
	serializeColumn(func(current, latest *Record) {
		if current.Key != latest.Key {
			*latest = Record{Key: current.Key}
		}
		serializeTime(c, &current.Call, latest.Call)
		latest.Call = current.Call
	})
	serializeColumn(func(current, _ *Record) { serializeTime(c, &current.Return, current.Call) })
	serializeColumn(func(current, latest *Record) {
		if current.Key != latest.Key {
			*latest = Record{Key: current.Key}
		}
		serializeValues(c, current, &latest.Result)
	})
}

// serializeType serializes the kind, outcome and amount as one number.
func serializeType(c *codec.Coder, record *Record) {
	const outcomeCount, amountCount = uint16(OutcomeRefused) + 1, workload.MaxAmount + 1
	packed := (uint16(record.Amount)*outcomeCount+uint16(record.Outcome))*uint16(workload.KindCount) + uint16(record.Kind)
	codec.Unsigned(c, &packed)
	record.Kind, packed = workload.Kind(packed%uint16(workload.KindCount)), packed/uint16(workload.KindCount)
	record.Outcome, packed = Outcome(packed%outcomeCount), packed/outcomeCount
	record.Amount = uint8(packed)
	if packed >= amountCount || packed == 0 && record.Kind.IsWrite() && record.Kind.GetSpace() != workload.SpaceRegister {
		c.Fail("%v has the amount %d", record.Kind, packed)
	}
}

// serializeValues serializes the value fields that the kind of record uses. latest is the key's last coded value.
func serializeValues(c *codec.Coder, record *Record, latest *int64) {
	serializeValueID := func(id *ValueID) {
		value := int64(*id)
		serializeDifference(c, &value, latest)
		*id = ValueID(value)
	}
	if record.Kind == workload.KindSetIfEqual || record.Kind == workload.KindDeleteIfEqual {
		serializeValueID(&record.Expected)
	}
	switch record.Kind {
	case workload.KindSet, workload.KindSetIfAbsent, workload.KindSetIfEqual:
		serializeValueID(&record.Written)
	case workload.KindDelete, workload.KindDeleteIfEqual:
	default:
		serializeDifference(c, &record.Result, latest)
	}
}

// serializeDifference serializes value as its difference from previous, and then stores it in previous.
func serializeDifference[Number ~uint32 | ~int64](c *codec.Coder, value, previous *Number) {
	widened := int64(*value)
	codec.Signed(c, &widened, int64(*previous))
	*value, *previous = Number(widened), Number(widened)
}

func serializeTime(c *codec.Coder, value *time.Duration, base time.Duration) {
	ticks := *value / TimeResolution
	codec.Signed(c, &ticks, base/TimeResolution)
	*value = ticks * TimeResolution
}
