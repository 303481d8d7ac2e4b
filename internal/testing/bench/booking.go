package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const (
	// contenderCount is the mean number of consecutive contended holds that ask for the same seat.
	contenderCount = 3
	// latestSeatShare of the seat reads visit the seat of the sale's latest write, where a stale read shows.
	latestSeatShare = 0.1
)

// bookingFlow generates and checks a booking workload. Each sale is checked and deleted soon after its
// end, so that memory and the key count do not grow with the length of the run.
type bookingFlow struct {
	*run
	schedule  *workload.SaleSchedule
	shows     []show
	orderLogs []*orderLog // one for each of loadSites
	results   bookingResults

	ctx context.Context
	// tasks counts the goroutines that maintain sales and orders, and the unfinished calls on orders.
	tasks                sync.WaitGroup
	maintenanceSemaphore chan struct{}
	isLoadFinished       atomic.Bool
	lastFailureTime      atomic.Int64 // from the start of the load
}

// prepareSales opens the first sales of every show. The connections must be open.
func (f *bookingFlow) prepareSales(ctx context.Context) error {
	f.ctx, f.shows = ctx, make([]show, f.Workload.Hot.KeyCount)
	f.maintenanceSemaphore = make(chan struct{}, maintenanceRequestsPerNode*len(f.loadNodes))
	for _, origin := range f.loadSites {
		f.orderLogs = append(f.orderLogs, f.newOrderLog(origin))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cap(f.maintenanceSemaphore))
	for index := range f.shows {
		for sequence := range f.countAdvanceSales() {
			group.Go(func() error {
				return f.openSale(ctx, workload.SaleID{Show: workload.KeyIndex(index), Sequence: sequence})
			})
		}
	}
	return group.Wait()
}

// startShows needs loadStart.
func (f *bookingFlow) startShows() {
	for index := range f.shows {
		f.tasks.Go(func() { f.runShow(workload.KeyIndex(index)) })
	}
}

// finishSales returns once the remaining holds have expired and every sale and order is checked.
func (f *bookingFlow) finishSales() {
	f.printProgress("waiting for the last holds to expire, and auditing their sales")
	f.isLoadFinished.Store(true)
	f.tasks.Wait()
	f.reportMaintenanceError(f.auditOrders())
	for _, orders := range f.orderLogs {
		f.results.coverage.OrderCallCount += orders.checkedCount
	}
}

func (f *bookingFlow) getOffset() time.Duration { return f.getElapsed() - f.loadStart }

// bookingClient turns the arrivals of one site into calls.
type bookingClient struct {
	*bookingFlow
	origin    *site
	siteIndex int // in loadSites
	random    *rand.Rand
	encoder   *bookingEncoder
	// recentShows has the distinct shows of the last holds, latest first.
	recentShows []workload.KeyIndex

	mutex        sync.Mutex
	grantedHolds []grantedHold // oldest first
}

type grantedHold struct {
	history.SaleRecord
	sale *liveSale
}

// queueOperation is called by the site's generator only.
func (b *bookingClient) queueOperation(operation workload.Operation) {
	call := &bookingCall{client: b, siteIndex: b.siteIndex}
	call.SaleRecord = history.SaleRecord{Kind: operation.Kind, Amount: operation.Amount, Site: b.origin.index, Answer: history.AnswerAborted}
	call.shouldRepeat = operation.Kind.IsWrite() && b.random.Float64() < b.Workload.Booking.RetryShare
	next := request{Record: history.Record{Kind: operation.Kind, Key: operation.Key, Site: b.origin.index}, due: operation.Due}
	if operation.Kind.GetSpace() == workload.SpaceRegister {
		b.prepareOrderCall(call, operation)
	} else if !b.prepareUpdate(call) && !b.prepareSaleCall(call, operation) {
		next.Call = b.getElapsed()
		next.Return = next.Call
		b.origin.statistics.addMeasurement(b.newMeasurement(&next, failureNotSent))
		return
	}
	b.prepareCart(call, operation)
	key, command := b.encoder.encodeCall(call, &next)
	if !b.origin.queueRequest(b.chooseRoute(b.origin, key, &next, b.random.IntN), &next, command) {
		b.failRequest(&next, failureNotSent)
	}
}

func (b *bookingClient) prepareOrderCall(call *bookingCall, operation workload.Operation) {
	b.tasks.Add(1)
	if operation.Kind.IsWrite() {
		call.order = b.orderLogs[b.siteIndex].allocateOrder()
	} else {
		call.order = b.orderLogs[int(operation.Key)%len(b.orderLogs)].findRecentOrder(int(operation.Key) / len(b.orderLogs))
	}
}

// prepareUpdate gives an extension, confirmation or release the oldest open hold of the site. If there is
// none, the call becomes a hold, which keeps the write rate.
func (b *bookingClient) prepareUpdate(call *bookingCall) bool {
	if !call.Kind.IsHoldUpdate() {
		return false
	}
	granted := b.takeGrantedHold()
	if granted.sale == nil || !granted.sale.beginCall() {
		call.Kind = workload.KindHold
		return false
	}
	call.sale, call.Hold, call.Seat, call.Amount, call.Customer = granted.sale, granted.Hold, granted.Seat, granted.Amount, granted.Customer
	if call.Kind == workload.KindConfirm && b.random.Float64() < b.Workload.Booking.RetryShare {
		call.scheduleUpdate(workload.KindRelease, 0)
	}
	return true
}

// addGrantedHold also abandons the holds that are older than half of their duration.
func (b *bookingClient) addGrantedHold(granted grantedHold) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for len(b.grantedHolds) > 0 && granted.Return-b.grantedHolds[0].Return > granted.sale.HoldDuration/2 {
		b.grantedHolds = b.grantedHolds[1:]
	}
	b.grantedHolds = append(b.grantedHolds, granted)
}

func (b *bookingClient) takeGrantedHold() (granted grantedHold) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.grantedHolds) > 0 {
		granted, b.grantedHolds = b.grantedHolds[0], b.grantedHolds[1:]
	}
	return granted
}

// prepareSaleCall chooses the arguments of call. It fails if an outage has kept the sale from opening.
func (b *bookingClient) prepareSaleCall(call *bookingCall, operation workload.Operation) bool {
	sale := b.shows[operation.Key].findSale(b.schedule.FindSequence(operation.Key, operation.Due))
	if sale == nil || !sale.beginCall() {
		return false
	}
	call.sale = sale
	if call.hasToken() {
		call.Hold = history.HoldID(sale.tokenCount.Add(1)*b.dataset.generatorCount + b.dataset.generatorIndex)
	}
	switch settings := b.Workload.Booking; call.Kind {
	case workload.KindHold:
		position := b.random.Uint64()
		if b.random.Float64() < settings.ContendedShare {
			// Every site derives the same seat from the time, as if it offered the best available one.
			elapsedShare := float64(operation.Due-sale.Start) / float64(sale.End-sale.Start)
			position = hashIntegers(b.Seed, uint64(elapsedShare*sale.HoldCount*settings.ContendedShare/contenderCount))
		}
		call.Seat, call.Customer = sale.seats.selectRun(position, int(call.Amount)), sale.customers.selectRun(b.random.Uint64(), 1)
		call.shouldConfirmLate = b.random.Float64() < settings.LateConfirmationShare
	case workload.KindGetSeat:
		if call.Seat = sale.seats.selectRun(b.random.Uint64(), 1); b.random.Float64() < latestSeatShare {
			call.Seat = sale.latestSeat.Load()
		}
	case workload.KindGetCustomer:
		call.Customer = sale.customers.selectRun(b.random.Uint64(), 1)
	case workload.KindGetSeatMap:
		call.seatValues = make([]history.SeatValue, min(settings.SeatMapSize, sale.seats.count))
		call.Seat = sale.seats.selectRun(b.random.Uint64(), len(call.seatValues))
	}
	return true
}
