package history

import (
	"time"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// TimeResolution is the unit of the times that CodeRecords stores.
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

// CodeRecords codes records whose intervals are rounded. It stores one field after another, each as
// a difference from a likely value, which compresses well if the records are sorted by key and call time.
func CodeRecords(c *codec.Coder, records *[]Record) {
	if count := codec.Length(c, len(*records)); c.IsDecoding() {
		*records = make([]Record, count)
	}
	// latest is the state that codeField keeps from one record to the next.
	codeColumn := func(codeField func(current, latest *Record)) {
		var latest Record
		for index := range *records {
			codeField(&(*records)[index], &latest)
		}
	}
	codeColumn(func(current, _ *Record) { codeType(c, current) })
	codeColumn(func(current, _ *Record) { codec.Unsigned(c, &current.Site) })
	codeColumn(func(current, latest *Record) { codeDifference(c, &current.Key, &latest.Key) })
	codeColumn(func(current, latest *Record) {
		if current.Key != latest.Key {
			*latest = Record{Key: current.Key}
		}
		codeTime(c, &current.Call, latest.Call)
		latest.Call = current.Call
	})
	codeColumn(func(current, _ *Record) { codeTime(c, &current.Return, current.Call) })
	codeColumn(func(current, latest *Record) {
		if current.Key != latest.Key {
			*latest = Record{Key: current.Key}
		}
		codeValues(c, current, &latest.Result)
	})
}

// codeType codes the kind, outcome and amount as one number.
func codeType(c *codec.Coder, record *Record) {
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

// codeValues codes the value fields that the kind of record uses. latest is the key's last coded value.
func codeValues(c *codec.Coder, record *Record, latest *int64) {
	codeValueID := func(id *ValueID) {
		value := int64(*id)
		codeDifference(c, &value, latest)
		*id = ValueID(value)
	}
	if record.Kind == workload.KindSetIfEqual || record.Kind == workload.KindDeleteIfEqual {
		codeValueID(&record.Expected)
	}
	switch record.Kind {
	case workload.KindSet, workload.KindSetIfAbsent, workload.KindSetIfEqual:
		codeValueID(&record.Written)
	case workload.KindDelete, workload.KindDeleteIfEqual:
	default:
		codeDifference(c, &record.Result, latest)
	}
}

// codeDifference codes value as its difference from previous, and then stores it in previous.
func codeDifference[Number ~uint32 | ~int64](c *codec.Coder, value, previous *Number) {
	widened := int64(*value)
	codec.Signed(c, &widened, int64(*previous))
	*value, *previous = Number(widened), Number(widened)
}

func codeTime(c *codec.Coder, value *time.Duration, base time.Duration) {
	ticks := *value / TimeResolution
	codec.Signed(c, &ticks, base/TimeResolution)
	*value = ticks * TimeResolution
}
