package scenario

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/examples/booking"
	"github.com/vurelia/onetrip/internal/command"
)

const (
	holdSeatCount = 4
	customerLimit = 6
	// siteTimeout is how long a session retries at one site before it moves to the next.
	siteTimeout = 1500 * time.Millisecond
	// recoveryTimeout is how long a call may fail at every site before the run ends with an error.
	recoveryTimeout = time.Minute
	// seatMapPeriod is the number of sessions for each read of a seat map.
	seatMapPeriod = 20
)

// BookingOptions configures RunBooking.
type BookingOptions struct {
	Cluster           Cluster
	Duration          time.Duration
	SessionsPerSecond float64
	// Each show has SeatCount seats, a quota of a quarter of them, and SessionsPerShow sessions.
	SeatCount, SessionsPerShow int
	HoldDuration               time.Duration
	// RefundTimeout is how long after its deadline a hold may still count against the quota and its customer.
	RefundTimeout time.Duration
	// PoolSize is each site's number of connections, or zero for go-redis's default.
	PoolSize int
}

func (o BookingOptions) getQuota() int { return o.SeatCount / 4 }

type bookingRun struct {
	BookingOptions
	*recorder
	clients siteClients
	prefix  string
	cancel  context.CancelCauseFunc

	sessionMutex sync.Mutex
	sessions     [][]*session // by show
}

// RunBooking runs sessions of the booking example from every site, open loop, and checks each answer
// and the final state. A wrong answer is not an error: it is part of the report.
func RunBooking(ctx context.Context, options BookingOptions) (*Report, error) {
	if options.Duration <= 0 || options.SessionsPerSecond <= 0 || options.HoldDuration <= 0 || options.SessionsPerShow <= 0 {
		return nil, errors.New("duration, rate, hold-duration and sessions-per-show must be positive")
	}
	if options.getQuota() < holdSeatCount || options.SeatCount > command.MaxReadKeys {
		return nil, fmt.Errorf("seats is %d, expected %d to %d", options.SeatCount, 4*holdSeatCount, command.MaxReadKeys)
	}
	clients, err := connectSites(ctx, options.Cluster, options.PoolSize)
	if err != nil {
		return nil, err
	}
	defer clients.closeAll()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &bookingRun{BookingOptions: options, recorder: newRecorder(), clients: clients, prefix: rand.Text()[:8], cancel: cancel}
	r.sessions = make([][]*session, int(math.Ceil(options.SessionsPerSecond*options.Duration.Seconds()))/options.SessionsPerShow+1)
	r.visitShows(func(show int) {
		if err := r.callAnySite(ctx, show, 0, func(ctx context.Context, s booking.Show) error { return s.OpenSale(ctx, r.getQuota()) }); err != nil {
			cancel(err)
		}
	})
	runOpenLoop(ctx, options.SessionsPerSecond, time.Now().Add(options.Duration), func(index int) { r.runSession(ctx, index) })
	sleepUntil(ctx, time.Now().Add(options.HoldDuration+options.RefundTimeout))
	r.visitShows(func(show int) { r.checkShow(ctx, show) })
	return r.buildReport(), context.Cause(ctx)
}

func (r *bookingRun) visitShows(visit func(show int)) {
	var group errgroup.Group
	group.SetLimit(8)
	for show := range r.sessions {
		group.Go(func() error { visit(show); return nil })
	}
	_ = group.Wait() // visit reports through cancel
}

func (r *bookingRun) getShow(show, site int) booking.Show {
	return booking.Show{Client: r.clients[site%len(r.clients)], Name: r.prefix + ":" + strconv.Itoa(show), SeatCount: r.SeatCount, CustomerLimit: customerLimit}
}

// callAnySite runs an idempotent call at site, then at the following sites until one answers.
func (r *bookingRun) callAnySite(ctx context.Context, show, site int, call func(context.Context, booking.Show) error) error {
	for deadline := time.Now().Add(recoveryTimeout); ; site++ {
		siteContext, cancel := context.WithTimeout(ctx, siteTimeout)
		err := call(siteContext, r.getShow(show, site))
		cancel()
		if !errors.Is(err, booking.ErrUnknown) && !errors.Is(err, booking.ErrUnavailable) || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
		r.addCount("calls repeated at another site")
	}
}

// requireResult ends the run unless err is nil or one of allowed, which it returns without its wrapping.
func (r *bookingRun) requireResult(err error, allowed ...error) error {
	for _, result := range allowed {
		if errors.Is(err, result) {
			return result
		}
	}
	if err != nil {
		r.cancel(err)
	}
	return err
}

// runSession places one hold, then abandons, extends, confirms or releases it.
func (r *bookingRun) runSession(ctx context.Context, index int) {
	show, site := index/r.SessionsPerShow, index%len(r.clients)
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { r.runBaselines(ctx, index) })
	s := r.placeHold(ctx, show, site)
	if s.placement.result != nil {
		return
	}
	extend := func(ctx context.Context, show booking.Show) error {
		return show.ExtendHold(ctx, s.hold, r.HoldDuration)
	}
	confirm := func(ctx context.Context, show booking.Show) error { return show.ConfirmHold(ctx, s.hold) }
	release := func(ctx context.Context, show booking.Show) error { return show.ReleaseHold(ctx, s.hold) }
	update := func(name string, site int, calls *[]call, recipe func(context.Context, booking.Show) error) {
		start := time.Now()
		result := r.requireResult(r.callAnySite(ctx, show, site, recipe), booking.ErrHoldEnded, booking.ErrConfirmed)
		recorded := r.recordCall(name, site, start, result)
		r.sessionMutex.Lock()
		defer r.sessionMutex.Unlock()
		*calls = append(*calls, recorded)
	}
	switch mathrand.N(7) {
	case 0: // abandoned
	case 1:
		update("extend", site, &s.extensions, extend)
	case 2:
		update("extend", site, &s.extensions, extend)
		update("confirm", site, &s.confirmations, confirm)
	case 3: // a duplicate from another site
		background.Go(func() { update("confirm", site+1, &s.confirmations, confirm) })
		update("confirm", site, &s.confirmations, confirm)
	case 4:
		background.Go(func() { update("release", site+1, &s.releases, release) })
		update("release", site, &s.releases, release)
	case 5: // a race between two sites
		background.Go(func() { update("release", site+1, &s.releases, release) })
		update("confirm", site, &s.confirmations, confirm)
	case 6: // a race with the expiry
		const spread = 40 * time.Millisecond
		sleepUntil(ctx, s.placement.start.Add(r.HoldDuration-spread/2+mathrand.N(spread)))
		update("confirm at the deadline", site, &s.confirmations, confirm)
	}
}

func (r *bookingRun) placeHold(ctx context.Context, show, site int) *session {
	seats := make([]int, holdSeatCount)
	if mathrand.N(8) == 0 { // Smaller holds take the last seats of the quota.
		seats = seats[:1+mathrand.N(holdSeatCount-1)]
	}
	first := mathrand.N(r.SeatCount - len(seats) + 1)
	for offset := range seats {
		seats[offset] = first + offset
	}
	s := &session{hold: booking.NewHold(strconv.Itoa(mathrand.N(r.getQuota())), seats...)}
	start := time.Now()
	siteContext, cancel := context.WithTimeout(ctx, siteTimeout)
	defer cancel()
	err := r.getShow(show, site).PlaceHold(siteContext, s.hold, r.HoldDuration)
	if errors.Is(err, booking.ErrUnknown) {
		r.addCount("holds resolved at another site")
		err = r.callAnySite(ctx, show, site+1, func(ctx context.Context, show booking.Show) error { return show.ResolveHold(ctx, s.hold) })
	}
	s.placement = r.recordCall("hold", site, start, r.requireResult(err, booking.ErrSoldOut, booking.ErrSeatTaken,
		booking.ErrCustomerLimit, booking.ErrQuotaHeld, booking.ErrAborted, booking.ErrUnavailable))
	r.sessionMutex.Lock()
	defer r.sessionMutex.Unlock()
	r.sessions[show] = append(r.sessions[show], s)
	return s
}

func (r *bookingRun) recordCall(name string, site int, start time.Time, result error) call {
	if result != nil {
		r.addCount(result.Error())
		name += ", refused"
	}
	r.addDuration(name, site%len(r.clients), time.Since(start))
	return call{start: start, end: time.Now(), result: result}
}

// runBaselines sends the plain writes that the recipes are compared with, and reads a seat map.
func (r *bookingRun) runBaselines(ctx context.Context, index int) {
	site := index % len(r.clients)
	show := r.getShow(index/r.SessionsPerShow, site)
	switch round := index / len(r.clients); {
	case round%seatMapPeriod == index%len(r.clients):
		r.timeOperation("seat map", site, func() error { _, err := show.GetSeatMap(ctx); return err })
	case round%2 == 0:
		r.timeOperation("plain write, the show's counter", site, func() error { return show.Client.IncrBy(ctx, show.GetAvailableKey(), 0).Err() })
	default:
		r.timeOperation("plain write, uncontended", site, func() error {
			return show.Client.Set(ctx, show.GetCustomerKey("plain:"+strconv.Itoa(index)), 0, time.Minute).Err()
		})
	}
}
