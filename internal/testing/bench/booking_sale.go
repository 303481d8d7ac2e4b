package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// recordChunkSize bounds the memory that recording one call allocates or copies.
const recordChunkSize = 128

// show holds the sales of one show that are open and not yet audited.
type show struct {
	mutex sync.Mutex
	sales []*liveSale
}

func (s *show) findSale(sequence uint32) *liveSale {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sale := range s.sales {
		if sale.Sequence == sequence {
			return sale
		}
	}
	return nil
}

func (s *show) addSale(sale *liveSale) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sales = append(s.sales, sale)
}

func (s *show) removeSale(sale *liveSale) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sales = slices.DeleteFunc(s.sales, func(other *liveSale) bool { return other == sale })
}

// numberRange holds the numbers of the seats or customers that a generator uses.
type numberRange struct{ first, count int }

// selectRun maps a random position to the first of length adjacent numbers.
func (r numberRange) selectRun(position uint64, length int) uint32 {
	return uint32(r.first + int(position%uint64(r.count-length+1)))
}

// liveSale is this generator's view of a sale.
type liveSale struct {
	workload.Sale
	keyPrefix              string
	seed                   uint64 // of its tokens
	seats, customers       numberRange
	isPartial              bool // see history.SaleHistory
	tokenCount, latestSeat atomic.Uint32

	mutex        sync.Mutex
	pendingCount int
	isClosed     bool
	lastDeadline time.Duration // of any hold, from the start of the load
	chunks       [][]history.SaleRecord
	seatMaps     []history.SeatMap
}

// beginCall keeps the sale from closing until endCall. It fails if the sale is closed.
func (s *liveSale) beginCall() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingCount++
	return !s.isClosed
}

func (s *liveSale) endCall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingCount--
}

func (s *liveSale) closeIfIdle() (isClosed bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = s.pendingCount == 0
	return s.isClosed, nil
}

// addRecord takes the seatValues of a seat map, or nil.
func (s *liveSale) addRecord(record history.SaleRecord, seatValues []history.SeatValue) {
	if record.Kind == workload.KindHold || record.Kind.IsHoldUpdate() {
		s.latestSeat.Store(record.Seat)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if seatValues != nil {
		s.seatMaps = append(s.seatMaps, history.SeatMap{SaleRecord: record, Values: seatValues})
		return
	}
	if record.Kind == workload.KindHold || record.Kind == workload.KindExtend {
		s.lastDeadline = max(s.lastDeadline, record.Return+s.HoldDuration)
	}
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1]) == recordChunkSize {
		s.chunks = append(s.chunks, make([]history.SaleRecord, 0, recordChunkSize))
	}
	s.chunks[len(s.chunks)-1] = append(s.chunks[len(s.chunks)-1], record)
}

// formatSalePrefix gives all sales of a show one hash tag.
func (f *bookingFlow) formatSalePrefix(id workload.SaleID) string {
	return fmt.Sprintf("{%s:%d}:%d:", f.dataset.runPrefix, id.Show, id.Sequence)
}

// openSale stores the counters of a sale, unless the load ends before it. Every generator opens every
// sale, so that none depends on another's progress.
func (f *bookingFlow) openSale(ctx context.Context, id workload.SaleID) error {
	parameters, exists := f.schedule.GetSale(id)
	if !exists {
		return nil
	}
	sale := &liveSale{Sale: parameters, keyPrefix: f.formatSalePrefix(id), seats: numberRange{0, parameters.SeatCount}, customers: numberRange{0, parameters.CustomerCount}}
	sale.seed = xxhash.Sum64String(sale.keyPrefix)
	if sale.isPartial = f.Site != "" && !f.isSaleSampled(sale); sale.isPartial {
		for _, numbers := range [...]*numberRange{&sale.seats, &sale.customers} {
			numbers.count /= int(f.dataset.generatorCount)
			numbers.first = numbers.count * int(f.dataset.generatorIndex)
		}
	}
	sale.latestSeat.Store(uint32(sale.seats.first))
	var arguments [][]byte
	for index, key := range listCounterKeys(sale.keyPrefix) {
		arguments = append(arguments, key, fmt.Append(nil, [...]int{sale.Quota, sale.Quota, sale.Stock}[index]))
	}
	err := f.executeMaintenance(ctx, int(id.Show)+int(id.Sequence), "MSETNX", arguments, func(_ *maintenanceResult, parser *replyParser) { parser.readInteger(1) })
	if err == nil {
		f.shows[id.Show].addSale(sale)
	}
	return err
}

func listCounterKeys(keyPrefix string) [][]byte {
	return [][]byte{[]byte(keyPrefix + keyUnsold), []byte(keyPrefix + keyAvailable), []byte(keyPrefix + keyStock)}
}

// countAdvanceSales returns how many sales of a show are open: the current one, and those that start within ReplyTimeout of its end.
func (f *bookingFlow) countAdvanceSales() uint32 {
	return 2 + uint32(f.ReplyTimeout.Seconds()/f.Workload.Booking.SaleSeconds)
}

// runShow closes each sale of a show at its end, and opens a later one.
func (f *bookingFlow) runShow(index workload.KeyIndex) {
	for sequence := uint32(0); ; sequence++ {
		parameters, exists := f.schedule.GetSale(workload.SaleID{Show: index, Sequence: sequence})
		if !exists || f.sleepUntilOffset(f.ctx, parameters.End) != nil {
			return
		}
		if sale := f.shows[index].findSale(sequence); sale != nil {
			f.tasks.Go(func() { f.closeSale(sale) })
		}
		f.tasks.Go(func() {
			f.reportMaintenanceError(f.openSale(f.ctx, workload.SaleID{Show: index, Sequence: sequence + f.countAdvanceSales()}))
		})
	}
}
