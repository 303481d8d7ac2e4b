package bench

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const (
	auditBatchSize    = 128
	auditPollInterval = 250 * time.Millisecond
)

// closeSale waits until the calls and the holds of sale have ended. It then audits, deletes and checks it.
func (f *bookingFlow) closeSale(sale *liveSale) {
	lastUpdate := sale.End + sale.HoldDuration/2
	if f.Site != "" {
		// Another generator may extend a hold, and confirm it late.
		lastUpdate += sale.HoldDuration + sale.LateExpiry + finalReadDelay
	}
	if f.sleepUntilOffset(f.ctx, lastUpdate) != nil || timer.PollUntil(f.ctx, auditPollInterval, sale.closeIfIdle) != nil ||
		f.sleepUntilOffset(f.ctx, sale.lastDeadline+sale.LateExpiry) != nil {
		return
	}
	f.shows[sale.Show].removeSale(sale)
	// The counters come first: reading a seat would refund a hold that the sweep has missed.
	audits, err := f.auditCounters(sale)
	if err == nil {
		err = f.auditKeys(sale)
	}
	if err == nil {
		err = f.deleteCounters(sale)
	}
	f.reportMaintenanceError(err)
	records := slices.Concat(sale.chunks...)
	sale.chunks = nil
	f.addSaleHistory(&history.SaleHistory{
		Sale: sale.Sale, Records: records, SeatMaps: sale.seatMaps, Audits: audits,
		IsPartial: sale.isPartial, HasOutage: time.Duration(f.lastFailureTime.Load()) > sale.Start,
	})
}

// auditCounters reads the counters at every site, until they show no open hold or RecoveryTimeout ends.
// The next site answers for one that is down.
func (f *bookingFlow) auditCounters(sale *liveSale) ([]history.Audit, error) {
	audits, start := make([]history.Audit, len(f.loadSites)), time.Now()
	group, ctx := errgroup.WithContext(f.ctx)
	for siteIndex := range audits {
		audit := &audits[siteIndex]
		decode := func(result *maintenanceResult, parser *replyParser) {
			parser.expectArray(3)
			*audit = history.Audit{Call: result.Call, Return: result.Return, Site: result.Site}
			audit.Unsold, audit.Available, audit.Stock = parser.readCounter(false), parser.readCounter(false), parser.readCounter(false)
		}
		group.Go(func() error {
			return timer.PollUntil(ctx, auditPollInterval, func() (bool, error) {
				if err := f.executeMaintenance(ctx, siteIndex, "MGET", listCounterKeys(sale.keyPrefix), decode); err != nil {
					return false, err
				}
				sale.addRecord(history.SaleRecord{Call: audit.Call, Return: audit.Return, Site: audit.Site, Kind: workload.KindGetAvailable, Value: audit.Available}, nil)
				return audit.Available >= audit.Unsold || time.Since(start) > f.RecoveryTimeout, nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return audits, nil
}

// listRequestedNumbers returns the customers and the seats that any hold named, granted or not.
func (s *liveSale) listRequestedNumbers() (customers, seats []uint32) {
	for _, chunk := range s.chunks {
		for index := range chunk {
			if record := &chunk[index]; record.Kind == workload.KindHold {
				customers = append(customers, record.Customer)
				for offset := range uint32(record.Amount) {
					seats = append(seats, record.Seat+offset)
				}
			}
		}
	}
	slices.Sort(customers)
	slices.Sort(seats)
	return slices.Compact(customers), slices.Compact(seats)
}

// auditKeys reads and deletes the customers and seats, each batch at the next site. During the load it
// takes half as long as the sale did, so that a large sale causes no burst.
func (f *bookingFlow) auditKeys(sale *liveSale) error {
	customers, seats := sale.listRequestedNumbers()
	interval := (sale.End - sale.Start) / 2 / time.Duration((len(customers)+len(seats))/auditBatchSize+2)
	group, ctx := errgroup.WithContext(f.ctx)
	start, batchCount := time.Now(), 0
	for index, numbers := range [...][]uint32{customers, seats} {
		kind := [...]workload.Kind{workload.KindGetCustomer, workload.KindGetSeat}[index]
		for batch := range slices.Chunk(numbers, auditBatchSize) {
			if !f.isLoadFinished.Load() {
				_ = timer.SleepFor(ctx, time.Until(start.Add(time.Duration(batchCount)*interval))) // auditBatch returns the error of ctx.
			}
			batchCount++
			siteIndex := int(sale.Show) + int(sale.Sequence) + batchCount
			f.maintenanceSemaphore <- struct{}{}
			group.Go(func() error {
				defer func() { <-f.maintenanceSemaphore }()
				return f.auditBatch(ctx, sale, siteIndex, kind, batch)
			})
		}
	}
	return group.Wait()
}

func (f *bookingFlow) auditBatch(ctx context.Context, sale *liveSale, siteIndex int, kind workload.Kind, numbers []uint32) error {
	name, encoder := keySeat, bookingEncoder{arena: make([]byte, 0, len(numbers)*2*len(sale.keyPrefix))}
	if kind == workload.KindGetCustomer {
		name = keyCustomer
	}
	keys, existingKeys := make([][]byte, len(numbers)), make([][]byte, 0, len(numbers))
	for index, number := range numbers {
		keys[index] = encoder.formatNumberedKey(sale.keyPrefix, name, number)
	}
	err := f.executeMaintenance(ctx, siteIndex, "MGET", keys, func(result *maintenanceResult, parser *replyParser) {
		parser.expectArray(len(keys))
		for index, number := range numbers {
			if !bytes.HasPrefix(parser.rest, []byte(resp.Null)) {
				existingKeys = append(existingKeys, keys[index])
			}
			record := history.SaleRecord{Call: result.Call, Return: result.Return, Site: result.Site, Kind: kind}
			if kind == workload.KindGetCustomer {
				record.Customer, record.Value = number, parser.readCounter(true)
			} else {
				record.Seat, record.Value = number, int32(parser.readSeat(sale))
			}
			if parser.err == nil {
				sale.addRecord(record, nil)
			}
		}
	})
	// Other generators may still use the keys of a sampled sale. HistoryLimit bounds their number.
	if isShared := f.Site != "" && !sale.isPartial; err != nil || isShared || len(existingKeys) == 0 {
		return err
	}
	return f.deleteKeys(ctx, siteIndex, existingKeys, len(existingKeys), len(existingKeys))
}

// deleteCounters deletes those of sale. One of several generators instead deletes those of a sale so much
// earlier that every other generator has finished it: its retries, late confirmations, audit polls and the
// retries of its last poll each end after RecoveryTimeout.
func (f *bookingFlow) deleteCounters(sale *liveSale) error {
	id := sale.SaleID
	if f.Site != "" {
		distance := 2 + uint32(4*(f.RecoveryTimeout+f.ReplyTimeout).Seconds()/f.Workload.Booking.SaleSeconds)
		if id.Sequence < distance || uint32(id.Show)%f.dataset.generatorCount != f.dataset.generatorIndex {
			return nil
		}
		id.Sequence -= distance
	}
	keys := listCounterKeys(f.formatSalePrefix(id))
	return f.deleteKeys(f.ctx, int(id.Show), keys, 0, len(keys))
}
