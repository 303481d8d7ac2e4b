package booking_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/client"
	"github.com/vurelia/onetrip/examples/booking"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// testShow is an open sale of 5,000 seats, with a quota of 8 and a customer limit of 6.
type testShow struct {
	booking.Show
	t       *testing.T
	address string
	// direct reads and writes keys beside the example.
	direct *redis.Client
	// site is that of Show.Client.
	site client.Site
}

func newClient(t *testing.T, options client.Options) *client.Client {
	created, err := client.New(options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = created.Close() })
	return created
}

func (s testShow) requireResult(actual, expected error) {
	s.t.Helper()
	if !errors.Is(actual, expected) {
		s.t.Fatalf("the result is %v, expected %v", actual, expected)
	}
}

func (s testShow) placeHold(duration time.Duration, expected error, customer string, seats ...int) booking.Hold {
	s.t.Helper()
	hold := booking.NewHold(customer, seats...)
	s.requireResult(s.PlaceHold(s.t.Context(), hold, duration), expected)
	return hold
}

func (s testShow) readCounters() string {
	s.t.Helper()
	values, err := s.direct.MGet(s.t.Context(), s.GetUnsoldKey(), s.GetAvailableKey(), s.GetCustomerKey("ann")).Result()
	s.requireResult(err, nil)
	return fmt.Sprint(values)
}

// requireCounters compares the unsold seats, the available seats and the seats of the customer "ann".
func (s testShow) requireCounters(expected string) {
	s.t.Helper()
	if actual := s.readCounters(); actual != expected {
		s.t.Fatalf("the counters are %s, expected %s", actual, expected)
	}
}

// requireSeatMap takes the seats that were not free after each write of the show, oldest first. MGET must return the
// last state at once. GetSeatMap may return an earlier one only within maxStaleness, the documented limit of STALEGET.
func (s testShow) requireSeatMap(ctx context.Context, states []map[int]booking.SeatState) {
	s.t.Helper()
	const maxStaleness = 5500 * time.Millisecond
	deadline, expected := time.Now().Add(maxStaleness), states[len(states)-1]
	keys := make([]string, s.SeatCount)
	for seat := range keys {
		keys[seat] = s.GetSeatKey(seat)
	}
	values, err := s.direct.MGet(ctx, keys...).Result()
	s.requireResult(err, nil)
	prefixes := map[booking.SeatState]string{booking.SeatFree: "<nil>", booking.SeatHeld: "held:", booking.SeatSold: "sold:"}
	for seat, value := range values {
		if prefix := prefixes[expected[seat]]; !strings.HasPrefix(fmt.Sprint(value), prefix) {
			s.t.Fatalf("MGET returned %v for seat %d, expected the prefix %q", value, seat, prefix)
		}
	}
	for ; ; time.Sleep(10 * time.Millisecond) {
		isAfterDeadline := time.Now().After(deadline)
		seats, err := s.GetSeatMap(ctx)
		s.requireResult(err, nil)
		if len(seats) != s.SeatCount {
			s.t.Fatalf("the seat map has %d seats, expected %d", len(seats), s.SeatCount)
		}
		actual := maps.Collect(slices.All(seats))
		maps.DeleteFunc(actual, func(_ int, state booking.SeatState) bool { return state == booking.SeatFree })
		isActual := func(state map[int]booking.SeatState) bool { return maps.Equal(state, actual) }
		if isActual(expected) {
			return
		}
		if isAfterDeadline || !slices.ContainsFunc(states, isActual) {
			s.t.Fatalf("the seat map is %v, expected %v or, for %v, an earlier one of %v", actual, expected, maxStaleness, states)
		}
	}
}

// interceptedConnection passes each transaction with a token to intercept instead of sending it.
type interceptedConnection struct {
	net.Conn
	intercept func(connection net.Conn, request []byte)
}

func (c interceptedConnection) Write(request []byte) (int, error) {
	if !bytes.Contains(request, []byte("\r\nTOKEN\r\n")) {
		return c.Conn.Write(request)
	}
	c.intercept(c.Conn, bytes.Clone(request))
	return len(request), nil
}

// interceptTransactions returns the show with a client whose transactions go to intercept.
func (s testShow) interceptTransactions(intercept func(connection net.Conn, request []byte)) booking.Show {
	options := client.Options{Sites: []client.Site{s.site}}
	options.Redis.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return interceptedConnection{connection, intercept}, err
	}
	options.HedgeDelay = time.Hour // A second attempt follows only the loss of the first.
	show := s.Show
	show.Client = newClient(s.t, options)
	return show
}

// interceptFirstTransaction returns the show with a client whose first transaction goes to intercept,
// after which its connection is lost.
func (s testShow) interceptFirstTransaction(intercept func(request []byte)) booking.Show {
	var isIntercepted atomic.Bool
	return s.interceptTransactions(func(connection net.Conn, request []byte) {
		if isIntercepted.CompareAndSwap(false, true) {
			intercept(request)
			_ = connection.Close()
		} else {
			_, _ = connection.Write(request) // A failure shows in the next read.
		}
	})
}

// deliverRequest sends an encoded request on a new connection, and returns once it has been answered.
func (s testShow) deliverRequest(request []byte) (replies string) {
	connection, err := new(net.Dialer).DialContext(s.t.Context(), "tcp", s.address)
	s.requireResult(err, nil)
	defer func() { _ = connection.Close() }()
	_, err = connection.Write(append(request, "QUIT\r\n"...))
	s.requireResult(err, nil)
	var buffer bytes.Buffer
	_, err = buffer.ReadFrom(connection)
	s.requireResult(err, nil)
	return buffer.String()
}

var recipeTests = map[string]func(ctx context.Context, s testShow){
	"a refused hold takes nothing": func(ctx context.Context, s testShow) {
		first := s.placeHold(time.Hour, nil, "ann", 0, 1, 2, 3)
		s.placeHold(time.Hour, booking.ErrSeatTaken, "bob", 6, 5, 4, 3)
		s.placeHold(time.Hour, booking.ErrCustomerLimit, "ann", 4, 5, 6)
		s.placeHold(time.Hour, booking.ErrQuotaHeld, "bob", 4, 5, 6, 7, 8)
		s.requireResult(s.ConfirmHold(ctx, first), nil)
		s.placeHold(time.Hour, booking.ErrTooFewUnsold, "bob", 4, 5, 6, 7, 8)
		s.requireResult(s.OpenSale(ctx, 8), nil)
		s.requireCounters("[4 4 4]")
		s.placeHold(time.Hour, nil, "bob", 4, 5, 6, 4999)
		held, sold := booking.SeatHeld, booking.SeatSold
		s.requireSeatMap(ctx, []map[int]booking.SeatState{
			{},
			{0: held, 1: held, 2: held, 3: held},
			{0: sold, 1: sold, 2: sold, 3: sold},
			{0: sold, 1: sold, 2: sold, 3: sold, 4: held, 5: held, 6: held, 4999: held},
		})
	},
	"a hold needs no CreatedAt": func(ctx context.Context, s testShow) {
		hold := booking.Hold{ID: "order-1", Customer: "ann", Seats: []int{0}}
		s.requireResult(s.ResolveHold(ctx, hold), booking.ErrForgotten)
		s.requireResult(errors.Join(s.PlaceHold(ctx, hold, time.Hour), s.ResolveHold(ctx, hold)), nil)
		s.requireCounters("[8 7 1]")
	},
	"a cart is held and sold as a whole": func(ctx context.Context, s testShow) {
		other, wallet := s, "wallet:"+s.Name
		other.Name += "/other"
		s.requireResult(errors.Join(other.OpenSale(ctx, 8), s.direct.Set(ctx, wallet, 100, 0).Err()), nil)
		newCart := func(seat int) booking.Cart {
			return booking.Cart{{Show: s.Show, Hold: booking.NewHold("ann", seat, seat+1)}, {Show: other.Show, Hold: booking.NewHold("ann", seat)}}
		}
		other.placeHold(time.Hour, nil, "bob", 0)
		s.requireResult(newCart(0).PlaceHolds(ctx, time.Hour), booking.ErrSeatTaken)
		ended, paid := newCart(2), newCart(4)
		s.requireResult(errors.Join(ended.PlaceHolds(ctx, time.Hour), paid.PlaceHolds(ctx, time.Hour), other.ReleaseHold(ctx, ended[1].Hold)), nil)
		s.requireResult(ended.ConfirmHolds(ctx, wallet, 40), booking.ErrHoldEnded)
		s.requireResult(paid.ConfirmHolds(ctx, wallet, 101), booking.ErrLowBalance)
		s.requireResult(errors.Join(paid.ConfirmHolds(ctx, wallet, 40), paid.ConfirmHolds(ctx, wallet, 40)), nil)
		s.requireCounters("[6 4 4]")
		other.requireCounters("[7 6 1]")
		if balance := s.direct.Get(ctx, wallet); balance.Val() != "60" {
			s.t.Errorf("%v, expected 60", balance)
		}
	},
	"a duplicate of a refused payment pays nothing": checkDuplicateOfRefusedPayment,
	"a show is sold out only without unsold seats": func(ctx context.Context, s testShow) {
		s.requireResult(s.ConfirmHold(ctx, s.placeHold(time.Hour, nil, "ann", 0, 1, 2, 3, 4, 5)), nil)
		s.placeHold(time.Hour, booking.ErrTooFewUnsold, "bob", 6, 7, 8)
		s.requireResult(s.ConfirmHold(ctx, s.placeHold(time.Hour, nil, "bob", 6, 7)), nil)
		s.placeHold(time.Hour, booking.ErrSoldOut, "cai", 8, 9)
		s.placeHold(time.Hour, booking.ErrSoldOut, "cai", 8)
	},
	"a sale that is not open is not sold out": func(_ context.Context, s testShow) {
		s.Name += " (not open)"
		s.placeHold(time.Hour, booking.ErrNotOpen, "ann", 0)
	},
	"invalid holds are not sent": func(ctx context.Context, s testShow) {
		for _, seats := range [][]int{nil, {1, 1}, {-1}, {5000}} {
			if s.PlaceHold(ctx, booking.NewHold("ann", seats...), time.Hour) == nil {
				s.t.Errorf("the seats %v were accepted", seats)
			}
		}
		s.requireCounters("[8 8 <nil>]")
	},
	"a late duplicate does not affect the next holder": func(ctx context.Context, s testShow) {
		first := s.placeHold(time.Hour, nil, "ann", 0, 1)
		s.requireResult(s.ReleaseHold(ctx, first), nil)
		second := s.placeHold(time.Hour, nil, "ann", 0, 1)
		s.requireResult(s.ReleaseHold(ctx, first), nil)
		s.requireResult(s.PlaceHold(ctx, first, time.Hour), nil)
		s.requireResult(s.ConfirmHold(ctx, first), booking.ErrHoldEnded)
		s.requireCounters("[8 6 2]")
		s.requireResult(s.ConfirmHold(ctx, second), nil)
		s.requireResult(s.ConfirmHold(ctx, second), nil)
		s.requireResult(s.ReleaseHold(ctx, second), booking.ErrConfirmed)
		s.requireCounters("[6 6 2]")
	},
	"an unread hold is refunded, and an extended one is not": func(ctx context.Context, s testShow) {
		extended := s.placeHold(3*time.Second, nil, "ann", 0)
		s.requireResult(s.ExtendHold(ctx, extended, time.Hour), nil)
		abandoned := s.placeHold(3*time.Second, nil, "ann", 1, 2, 3, 4)
		for s.readCounters() == "[8 3 5]" && ctx.Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
		s.requireResult(s.ExtendHold(ctx, abandoned, time.Hour), booking.ErrHoldEnded)
		s.requireResult(s.ConfirmHold(ctx, abandoned), booking.ErrHoldEnded)
		s.requireResult(s.ReleaseHold(ctx, abandoned), nil)
		s.requireCounters("[8 7 1]")
	},
	"expired seats are refunded by the hold that takes them": func(_ context.Context, s testShow) {
		for range 10 {
			s.placeHold(time.Millisecond, nil, "ann", 0, 1, 2, 3, 4, 5)
			time.Sleep(20 * time.Millisecond)
		}
	},
	"a resend after the commit takes stock once": func(ctx context.Context, s testShow) {
		show := s.interceptFirstTransaction(func(request []byte) { s.deliverRequest(request) })
		s.requireResult(show.PlaceHold(ctx, booking.NewHold("ann", 0, 1), time.Hour), nil)
		s.requireCounters("[8 6 2]")
	},
	"an attempt that arrives after a refusal is refused too": func(ctx context.Context, s testShow) {
		blocking := s.placeHold(time.Hour, nil, "ann", 0)
		var delayed []byte
		show := s.interceptFirstTransaction(func(request []byte) { delayed = request })
		s.requireResult(show.PlaceHold(ctx, booking.NewHold("ann", 0, 1), time.Hour), booking.ErrSeatTaken)
		s.requireResult(s.ReleaseHold(ctx, blocking), nil)
		if replies := s.deliverRequest(delayed); !strings.Contains(replies, "-CHECKFAILED") {
			s.t.Errorf("the delayed attempt got %q, expected -CHECKFAILED", replies)
		}
		s.requireCounters("[8 8 0]")
	},
	"an unknown outcome is resolved": func(ctx context.Context, s testShow) {
		callContext, cancel := context.WithCancel(ctx)
		show := s.interceptFirstTransaction(func(request []byte) { s.deliverRequest(request); cancel() })
		placed, unsent := booking.NewHold("ann", 0), booking.NewHold("ann", 1)
		s.requireResult(show.PlaceHold(callContext, placed, time.Hour), booking.ErrUnknown)
		s.requireResult(s.ResolveHold(ctx, placed), nil)
		unsent.CreatedAt = time.Now().Add(-2 * time.Hour)
		s.requireResult(s.ResolveHold(ctx, unsent), booking.ErrForgotten)
		unsent.CreatedAt = time.Now()
		s.requireResult(s.ResolveHold(ctx, unsent), booking.ErrAborted)
		s.requireResult(s.PlaceHold(ctx, unsent, time.Hour), booking.ErrAborted)
		s.requireCounters("[8 7 1]")
	},
}

func TestRecipes(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{NodesPerSite: 2, ShardTopology: config.ShardTopologyOwners}).GetFile().Nodes[0]
	direct := redis.NewClient(&redis.Options{Addr: node.ClientAddress})
	t.Cleanup(func() { _ = direct.Close() })
	var running sync.WaitGroup
	defer running.Wait()
	for kind, site := range map[string]client.Site{
		"client address": {ClientAddresses: []string{node.ClientAddress}},
		"shard address":  {ClientAddresses: []string{node.ClientAddress}, ShardAddresses: []string{node.ShardAddress}},
	} {
		shared := newClient(t, client.Options{Sites: []client.Site{site}})
		for name, test := range recipeTests {
			running.Go(func() {
				t.Run(kind+"/"+name, func(t *testing.T) {
					ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
					defer cancel()
					show := testShow{booking.Show{Client: shared, Name: t.Name(), SeatCount: 5000, CustomerLimit: 6}, t, node.ClientAddress, direct, site}
					show.requireResult(show.OpenSale(ctx, 8), nil)
					test(ctx, show)
				})
			})
		}
	}
}
