package history

import (
	"time"

	"github.com/vurelia/onetrip/internal/testing/workload"
)

// Balance summarizes one generator's partial history of a sale.
type Balance struct {
	workload.SaleID
	sold, taken countBounds   // seats and stock units
	lastWrite   time.Duration // the last return of a successful confirmation or stock take
	audits      []Audit
}

// ComputeBalance returns what CheckBalances needs of the history.
func (h *SaleHistory) ComputeBalance() Balance {
	balance := Balance{SaleID: h.SaleID, audits: h.Audits}
	confirmations := map[HoldID]*SaleRecord{} // the most definite one of each hold
	for index := range h.Records {
		record := &h.Records[index]
		if record.Kind == workload.KindTakeStock {
			balance.taken.addWrite(record)
		} else if record.Kind != workload.KindConfirm {
			continue
		} else if other := confirmations[record.Hold]; other == nil || record.Answer < other.Answer {
			confirmations[record.Hold] = record
		}
		if record.Answer.isSuccess() {
			balance.lastWrite = max(balance.lastWrite, record.Return)
		}
	}
	for _, record := range confirmations {
		balance.sold.addWrite(record)
	}
	return balance
}

func (b *countBounds) addWrite(record *SaleRecord) {
	if record.Answer.mayHaveEffect() {
		b.addBounds(countBounds{int(record.Amount), int(record.Amount)}, record.Answer.isSuccess())
	}
}

func (b *countBounds) addBounds(other countBounds, isCertain bool) {
	if b.maximum += other.maximum; isCertain {
		b.minimum += other.minimum
	}
}

// CheckBalances compares every audit of sale with the sum of all generators' writes. Their clocks differ
// by at most uncertainty.
func CheckBalances(sale workload.Sale, balances []Balance, uncertainty time.Duration) (findings []Finding) {
	for _, balance := range balances {
		for _, audit := range balance.audits {
			var sold, taken countBounds
			for _, other := range balances {
				isEarlier := other.lastWrite+uncertainty < audit.Call
				sold.addBounds(other.sold, isEarlier)
				taken.addBounds(other.taken, isEarlier)
			}
			if soldCount, takenCount := sale.Quota-int(audit.Unsold), sale.Stock-int(audit.Stock); !sold.hasValue(soldCount) || !taken.hasValue(takenCount) {
				findings = append(findings, newViolation("counters do not balance: site %d shows %d sold seats and %d taken units, expected %d to %d and %d to %d",
					audit.Site, soldCount, takenCount, sold.minimum, sold.maximum, taken.minimum, taken.maximum))
			}
		}
	}
	return findings
}
