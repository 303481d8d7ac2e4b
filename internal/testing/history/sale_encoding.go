package history

import (
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// CodeSaleHistory codes the SaleID of sale and what AddHistory uses.
func CodeSaleHistory(c *codec.Coder, sale *SaleHistory) {
	codeSaleID(c, &sale.SaleID)
	codec.Bool(c, &sale.HasOutage)
	codec.Slice(c, &sale.Records, codeSaleRecord)
	codec.Slice(c, &sale.SeatMaps, func(c *codec.Coder, seatMap *SeatMap) {
		codeSaleRecord(c, &seatMap.SaleRecord)
		codec.Slice(c, &seatMap.Values, codec.Unsigned)
	})
	codec.Slice(c, &sale.Audits, codeAudit)
}

// CodeBalance codes balance.
func CodeBalance(c *codec.Coder, balance *Balance) {
	codeSaleID(c, &balance.SaleID)
	CodeIntegers(c, &balance.sold.minimum, &balance.sold.maximum, &balance.taken.minimum, &balance.taken.maximum)
	CodeIntegers(c, &balance.lastWrite)
	codec.Slice(c, &balance.audits, codeAudit)
}

// CodeIntegers codes each of values as a signed number.
func CodeIntegers[Integer ~int | ~int8 | ~int32 | ~int64](c *codec.Coder, values ...*Integer) {
	for _, value := range values {
		widened := int64(*value)
		codec.Signed(c, &widened, 0)
		*value = Integer(widened)
	}
}

func codeSaleID(c *codec.Coder, id *workload.SaleID) {
	codec.Unsigned(c, &id.Show)
	codec.Unsigned(c, &id.Sequence)
}

func codeSaleRecord(c *codec.Coder, record *SaleRecord) {
	CodeIntegers(c, &record.Call)
	codec.Signed(c, &record.Return, record.Call)
	codec.Unsigned(c, &record.Hold)
	codec.Unsigned(c, &record.Seat)
	codec.Unsigned(c, &record.Customer)
	CodeIntegers(c, &record.Value)
	CodeIntegers(c, &record.CustomerValue)
	codec.Unsigned(c, &record.Kind)
	codec.Unsigned(c, &record.Answer)
	codec.Unsigned(c, &record.Site)
	codec.Unsigned(c, &record.Amount)
	if record.Kind >= workload.KindCount || record.Answer >= AnswerCount || record.Amount > workload.MaxAmount {
		c.Fail("a call has the kind %d, the answer %d and the amount %d", record.Kind, record.Answer, record.Amount)
	}
}

func codeAudit(c *codec.Coder, audit *Audit) {
	CodeIntegers(c, &audit.Call, &audit.Return)
	CodeIntegers(c, &audit.Unsold, &audit.Available, &audit.Stock)
	codec.Unsigned(c, &audit.Site)
}
