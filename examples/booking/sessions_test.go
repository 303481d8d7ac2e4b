package booking_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/client"
	"github.com/vurelia/onetrip/examples/booking"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const (
	// siteTimeout is how long a call retries at one site before it moves to the next.
	siteTimeout = 1500 * time.Millisecond
	// recoveryTimeout is how long a call may fail at every site.
	recoveryTimeout = time.Minute
)

// answers maps the example's results to the checker's. The example hides its retries and the counters' values.
var answers = map[error]history.Answer{
	nil:                      history.AnswerInEffect,
	booking.ErrAborted:       history.AnswerAborted,
	booking.ErrSoldOut:       history.AnswerSoldOut,
	booking.ErrTooFewUnsold:  history.AnswerSoldOut,
	booking.ErrSeatTaken:     history.AnswerSeatTaken,
	booking.ErrCustomerLimit: history.AnswerCustomerLimit,
	booking.ErrQuotaHeld:     history.AnswerQuotaHeld,
	booking.ErrHoldEnded:     history.AnswerHoldEnded,
	booking.ErrConfirmed:     history.AnswerAlreadySold,
}

// recordedSale runs sessions of the example on one show, and records them for history.CheckSale.
type recordedSale struct {
	t *testing.T
	// clients and directClients are by site, and use only that site.
	clients       []*client.Client
	directClients []*redis.Client
	epoch         time.Time

	mutex sync.Mutex
	history.SaleHistory
	soldValues    map[string]history.HoldID
	resolvedCount int // holds that another site resolved
}

func (s *recordedSale) getShow(site int) booking.Show {
	return booking.Show{Client: s.clients[site%len(s.clients)], Name: fmt.Sprint("show", s.Show), SeatCount: s.SeatCount, CustomerLimit: s.CustomerLimit}
}

func (s *recordedSale) getDirectClient(show booking.Show) *redis.Client {
	return s.directClients[slices.Index(s.clients, show.Client)]
}

// callAnySite runs an idempotent call at site, then at the following sites until one answers.
func (s *recordedSale) callAnySite(site int, call func(context.Context, booking.Show) error) error {
	for deadline := time.Now().Add(recoveryTimeout); ; site++ {
		ctx, cancel := context.WithTimeout(s.t.Context(), siteTimeout)
		err := call(ctx, s.getShow(site))
		cancel()
		if !errors.Is(err, booking.ErrUnknown) || s.t.Context().Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// recordCall reports whether call succeeded.
func (s *recordedSale) recordCall(record history.SaleRecord, kind workload.Kind, site int, call func() error) bool {
	record.Kind, record.Site, record.Call = kind, knowledge.Site(site%len(s.clients)), time.Since(s.epoch)
	err := call()
	record.Return = time.Since(s.epoch)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for result, answer := range answers {
		if errors.Is(err, result) {
			record.Answer = answer
			s.Records = append(s.Records, record)
			return err == nil
		}
	}
	s.t.Errorf("%v at site %d: %v", kind, record.Site, err)
	return false
}

func (s *recordedSale) drawHold() (booking.Hold, history.SaleRecord) {
	seats := make([]int, workload.MaxAmount)
	if rand.N(8) == 0 { // Smaller holds take the last seats of the quota.
		seats = seats[:1+rand.N(workload.MaxAmount-1)]
	}
	firstSeat, customer := rand.N(s.SeatCount-len(seats)+1), rand.N(s.CustomerCount)
	for offset := range seats {
		seats[offset] = firstSeat + offset
	}
	hold := booking.NewHold(strconv.Itoa(customer), seats...)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := history.HoldID(len(s.soldValues) + 1)
	s.soldValues["sold:"+hold.ID+":"+hold.Customer] = id
	return hold, history.SaleRecord{Hold: id, Seat: uint32(firstSeat), Amount: uint8(len(seats)), Customer: uint32(customer)}
}

// runSession places one hold, then abandons, extends, confirms or releases it.
func (s *recordedSale) runSession(site int) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { s.sendBackgroundCommand(site) })
	hold, record := s.drawHold()
	start := time.Now()
	if !s.recordCall(record, workload.KindHold, site, func() error { return s.placeHold(site, hold) }) {
		return
	}
	recipes := map[workload.Kind]func(context.Context, booking.Show) error{
		workload.KindExtend:  func(ctx context.Context, show booking.Show) error { return show.ExtendHold(ctx, hold, s.HoldDuration) },
		workload.KindConfirm: func(ctx context.Context, show booking.Show) error { return show.ConfirmHold(ctx, hold) },
		workload.KindRelease: func(ctx context.Context, show booking.Show) error { return show.ReleaseHold(ctx, hold) },
	}
	// updateHold runs kinds concurrently, each at another site.
	updateHold := func(kinds ...workload.Kind) {
		var group sync.WaitGroup
		for offset, kind := range kinds {
			group.Go(func() {
				s.recordCall(record, kind, site+offset, func() error { return s.callAnySite(site+offset, recipes[kind]) })
			})
		}
		group.Wait()
	}
	switch rand.N(7) {
	case 0: // abandoned
	case 1:
		updateHold(workload.KindExtend)
	case 2:
		updateHold(workload.KindExtend)
		updateHold(workload.KindConfirm)
	case 3:
		updateHold(workload.KindConfirm, workload.KindConfirm)
	case 4:
		updateHold(workload.KindRelease, workload.KindRelease)
	case 5:
		updateHold(workload.KindConfirm, workload.KindRelease)
	case 6: // a race with the expiry
		const spread = 40 * time.Millisecond
		time.Sleep(time.Until(start.Add(s.HoldDuration - spread/2 + rand.N(spread))))
		updateHold(workload.KindConfirm)
	}
}

// sendBackgroundCommand adds load that must not change the sale. It may fail during a fault.
func (s *recordedSale) sendBackgroundCommand(sessionIndex int) {
	const seatMapPeriod = 20
	ctx, show := s.t.Context(), s.getShow(sessionIndex)
	switch round := sessionIndex / len(s.clients); {
	case round%seatMapPeriod == sessionIndex%len(s.clients):
		_, _ = show.GetSeatMap(ctx)
	case round%2 == 0:
		s.getDirectClient(show).IncrBy(ctx, show.GetAvailableKey(), 0)
	default:
		s.getDirectClient(show).Set(ctx, show.GetCustomerKey(fmt.Sprint("plain:", sessionIndex)), 0, time.Minute)
	}
}

func (s *recordedSale) placeHold(site int, hold booking.Hold) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), siteTimeout)
	defer cancel()
	if err := s.getShow(site).PlaceHold(ctx, hold, s.HoldDuration); !errors.Is(err, booking.ErrUnknown) {
		return err
	}
	s.mutex.Lock()
	s.resolvedCount++
	s.mutex.Unlock()
	return s.callAnySite(site+1, func(ctx context.Context, show booking.Show) error { return show.ResolveHold(ctx, hold) })
}

// readKeys returns the values of keyCount keys, with "0" for an absent one, and a record with the times of the read.
func (s *recordedSale) readKeys(site, keyCount int, getKey func(index int) string) (values []string, record history.SaleRecord) {
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index], values = getKey(index), append(values, "0")
	}
	record.Site, record.Call = knowledge.Site(site), time.Since(s.epoch)
	if err := s.callAnySite(site, func(ctx context.Context, show booking.Show) error {
		replies, err := s.getDirectClient(show).MGet(ctx, keys...).Result()
		if err != nil {
			<-ctx.Done()
			return errors.Join(booking.ErrUnknown, err)
		}
		for index, reply := range replies {
			if text, exists := reply.(string); exists {
				values[index] = text
			}
		}
		return nil
	}); err != nil {
		s.t.Fatalf("final read at site %d: %v", site, err)
	}
	record.Return = time.Since(s.epoch)
	return values, record
}

func (s *recordedSale) parseCounter(text string) int32 {
	value, err := strconv.ParseInt(text, 10, 32)
	if err != nil {
		s.t.Fatal(err)
	}
	return int32(value)
}

// readFinalState reads every key at every site. The counters come first: reading a seat would refund a
// hold that the sweep has missed.
func (s *recordedSale) readFinalState() {
	show := s.getShow(0)
	for site := range s.clients {
		values, record := s.readKeys(site, 2, func(index int) string { return [...]string{show.GetUnsoldKey(), show.GetAvailableKey()}[index] })
		s.Audits = append(s.Audits, history.Audit{Call: record.Call, Return: record.Return, Site: record.Site, Unsold: s.parseCounter(values[0]), Available: s.parseCounter(values[1])})
		values, record = s.readKeys(site, s.CustomerCount, func(index int) string { return show.GetCustomerKey(strconv.Itoa(index)) })
		for customer, value := range values {
			record.Kind, record.Customer, record.Value = workload.KindGetCustomer, uint32(customer), s.parseCounter(value)
			s.Records = append(s.Records, record)
		}
	}
	for site := range s.clients {
		values, record := s.readKeys(site, s.SeatCount, show.GetSeatKey)
		for seat, value := range values {
			id, isSold := s.soldValues[value]
			if !isSold && value != "0" {
				s.t.Errorf("%s is %q at site %d, expected a sold or absent seat", show.GetSeatKey(seat), value, site)
			}
			record.Kind, record.Seat, record.Value = workload.KindGetSeat, uint32(seat), int32(history.NewSeatValue(id, isSold))
			s.Records = append(s.Records, record)
		}
	}
}
