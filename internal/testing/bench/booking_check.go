package bench

import (
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// BookingCoverage says how much of a booking workload was checked.
type BookingCoverage struct {
	// SaleCount counts the sales whose calls from all sites were checked together.
	SaleCount int `json:"sales"`
	// PartitionedSaleCount counts the sales in which each generator checked its own seats and customers.
	PartitionedSaleCount int `json:"partitioned_sales"`
	CallCount            int `json:"calls"` // each audited key included
	SeatMapCount         int `json:"seat_maps"`
	AuditCount           int `json:"audits"` // distinct pairs of a sale and a site
	OrderCallCount       int `json:"order_calls"`
}

// bookingRecord is what Merge needs of the closed sales.
type bookingRecord struct {
	coverage BookingCoverage
	sampled  []history.SaleHistory
	balances []history.Balance // of the other sales
}

type bookingResults struct {
	mutex sync.Mutex
	bookingRecord
}

func serializeBookingRecord(c *codec.Coder, record *bookingRecord) {
	history.SerializeIntegers(c, &record.coverage.CallCount, &record.coverage.SeatMapCount, &record.coverage.AuditCount, &record.coverage.OrderCallCount)
	codec.Slice(c, &record.sampled, history.SerializeSaleHistory)
	codec.Slice(c, &record.balances, history.SerializeBalance)
}

func (b *bookingRecord) addRecord(other *bookingRecord) {
	b.coverage.CallCount += other.coverage.CallCount
	b.coverage.SeatMapCount += other.coverage.SeatMapCount
	b.coverage.AuditCount += other.coverage.AuditCount
	b.coverage.OrderCallCount += other.coverage.OrderCallCount
	b.sampled, b.balances = append(b.sampled, other.sampled...), append(b.balances, other.balances...)
}

// isSaleSampled reports whether several generators record the sale for Merge, and so can share its seats.
func (f *bookingFlow) isSaleSampled(sale *liveSale) bool {
	return float64(sale.seed) <= f.sample.share*math.MaxUint64 && sale.OperationCount <= float64(f.HistoryLimit)
}

// addSaleHistory checks a closed sale, or keeps what Merge needs to.
func (f *bookingFlow) addSaleHistory(sale *history.SaleHistory) {
	var record bookingRecord
	switch {
	case sale.IsPartial:
		record.balances = []history.Balance{sale.ComputeBalance()}
		f.checkSale(sale)
	case f.Site != "":
		record.sampled = []history.SaleHistory{*sale}
	default:
		f.checkSale(sale)
	}
	f.results.mutex.Lock()
	defer f.results.mutex.Unlock()
	f.results.addRecord(&record)
}

func (f *bookingFlow) checkSale(sale *history.SaleHistory) {
	f.addSaleFindings(sale.SaleID, history.CheckSale(sale))
	isAudited := map[int]bool{}
	for _, audit := range sale.Audits {
		isAudited[int(audit.Site)] = true
	}
	f.results.mutex.Lock()
	defer f.results.mutex.Unlock()
	coverage := &f.results.coverage
	coverage.CallCount += len(sale.Records)
	coverage.SeatMapCount += len(sale.SeatMaps)
	coverage.AuditCount += len(isAudited)
	if !sale.IsPartial {
		coverage.SaleCount++
	}
}

func (f *bookingFlow) addSaleFindings(id workload.SaleID, findings []history.Finding) {
	for _, finding := range findings {
		f.findings.addFinding(finding.Verdict, f.formatSalePrefix(id)+" "+finding.Reason)
	}
}

// checkMergedSales checks what the records of several generators hold. One generator has left nothing to check.
func (f *bookingFlow) checkMergedSales(ctx context.Context) error {
	histories, balances := map[workload.SaleID][]history.SaleHistory{}, map[workload.SaleID][]history.Balance{}
	for _, part := range f.results.sampled {
		histories[part.SaleID] = append(histories[part.SaleID], part)
	}
	for _, part := range f.results.balances {
		balances[part.SaleID] = append(balances[part.SaleID], part)
	}
	for id, parts := range histories {
		var merged history.SaleHistory
		merged.Sale, _ = f.schedule.GetSale(id) // AddHistory refuses the calls of a sale that does not exist.
		for index := range parts {
			if err := merged.AddHistory(&parts[index], f.clockUncertainty); err != nil {
				return fmt.Errorf("sale %s %w", f.formatSalePrefix(id), err)
			}
		}
		if f.checkSale(&merged); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	for id, parts := range balances {
		sale, _ := f.schedule.GetSale(id)
		f.addSaleFindings(id, history.CheckBalances(sale, parts, f.clockUncertainty))
	}
	f.results.coverage.PartitionedSaleCount = len(balances)
	return nil
}
