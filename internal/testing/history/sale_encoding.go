package history

import (
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// SerializeSaleHistory serializes the SaleID of sale and what AddHistory uses.
func SerializeSaleHistory(c *codec.Coder, sale *SaleHistory) {
	serializeSaleID(c, &sale.SaleID)
	codec.Bool(c, &sale.HasOutage)
	codec.Slice(c, &sale.Records, serializeSaleRecord)
	codec.Slice(c, &sale.SeatMaps, func(c *codec.Coder, seatMap *SeatMap) {
		serializeSaleRecord(c, &seatMap.SaleRecord)
		codec.Slice(c, &seatMap.Values, codec.Unsigned)
	})
	codec.Slice(c, &sale.Audits, serializeAudit)
}

// SerializeBalance serializes balance.
func SerializeBalance(c *codec.Coder, balance *Balance) {
	serializeSaleID(c, &balance.SaleID)
	SerializeIntegers(c, &balance.sold.minimum, &balance.sold.maximum, &balance.taken.minimum, &balance.taken.maximum)
	SerializeIntegers(c, &balance.lastWrite)
	codec.Slice(c, &balance.audits, serializeAudit)
}

// SerializeIntegers serializes each of values as a signed number.
func SerializeIntegers[Integer ~int | ~int8 | ~int32 | ~int64](c *codec.Coder, values ...*Integer) {
	for _, value := range values {
		widened := int64(*value)
		codec.Signed(c, &widened, 0)
		*value = Integer(widened)
	}
}

func serializeSaleID(c *codec.Coder, id *workload.SaleID) {
	codec.Unsigned(c, &id.Show)
	codec.Unsigned(c, &id.Sequence)
}

func serializeSaleRecord(c *codec.Coder, record *SaleRecord) {
	SerializeIntegers(c, &record.Call)
	codec.Signed(c, &record.Return, record.Call)
	codec.Unsigned(c, &record.Hold)
	codec.Unsigned(c, &record.Seat)
	codec.Unsigned(c, &record.Customer)
	SerializeIntegers(c, &record.Value)
	SerializeIntegers(c, &record.CustomerValue)
	codec.Unsigned(c, &record.Kind)
	codec.Unsigned(c, &record.Answer)
	codec.Unsigned(c, &record.Site)
	codec.Unsigned(c, &record.Amount)
	if record.Kind >= workload.KindCount || record.Answer >= AnswerCount || record.Amount > workload.MaxAmount {
		c.Fail("a call has the kind %d, the answer %d and the amount %d", record.Kind, record.Answer, record.Amount)
	}
}

func serializeAudit(c *codec.Coder, audit *Audit) {
	SerializeIntegers(c, &audit.Call, &audit.Return)
	SerializeIntegers(c, &audit.Unsold, &audit.Available, &audit.Stock)
	codec.Unsigned(c, &audit.Site)
}
