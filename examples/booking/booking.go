// Package booking sells the seats of a show on Onetrip, through package client.
// Each write is one transaction and takes one wide-area round trip. docs/booking.md explains
// the recipes.
package booking

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vurelia/onetrip/client"
)

// MaxHoldSeats keeps a hold well within the limit on the keys of a transaction.
const MaxHoldSeats = 100

// The refusals of the recipes. The write had no effect.
var (
	ErrNotOpen       = errors.New("booking: the sale is not open")
	ErrSoldOut       = errors.New("booking: the whole quota is sold")
	ErrTooFewUnsold  = errors.New("booking: the quota has fewer unsold seats than the hold")
	ErrSeatTaken     = errors.New("booking: a seat is held or sold")
	ErrCustomerLimit = errors.New("booking: the customer's held and sold seats would exceed the limit")
	ErrQuotaHeld     = errors.New("booking: the rest of the quota is held, and may be returned")
	ErrHoldEnded     = errors.New("booking: the hold has expired or was released")
	ErrConfirmed     = errors.New("booking: the hold is confirmed")
)

// Show is the sale of one show. Its methods are safe for concurrent use.
type Show struct {
	Client *client.Client
	// Name is the hash tag of every key of the show.
	Name string
	// SeatCount is the number of seats, which are numbered from 0.
	SeatCount int
	// CustomerLimit bounds the seats that one customer holds or has bought.
	CustomerLimit int
}

// Hold identifies one attempt to hold seats. Any site can extend, confirm, release or resolve it.
type Hold struct {
	// ID is the hold's idempotency token. For a user with key patterns, ResolveHold needs one that matches
	// them: prefix it before PlaceHold, for example with "{s7}:".
	ID        string
	Customer  string
	Seats     []int
	CreatedAt time.Time
}

// NewHold returns a hold with a new ID, for PlaceHold.
func NewHold(customer string, seats ...int) Hold {
	return Hold{ID: rand.Text(), Customer: customer, Seats: seats, CreatedAt: time.Now()}
}

// The value of a seat's key is one of these prefixes and the hold's owner.
const heldPrefix, soldPrefix = "held:", "sold:"

func (h Hold) formatOwner() string { return h.ID + ":" + h.Customer }

func (s Show) formatKey(suffix string) string { return "{" + s.Name + "}:" + suffix }

// GetUnsoldKey returns the key of the quota less the sold seats.
func (s Show) GetUnsoldKey() string { return s.formatKey("unsold") }

// GetAvailableKey returns the key of the quota less the sold and the held seats.
func (s Show) GetAvailableKey() string { return s.formatKey("available") }

// GetCustomerKey returns the key of the number of seats that a customer holds or has bought.
func (s Show) GetCustomerKey(customer string) string { return s.formatKey("customer:" + customer) }

// GetSeatKey returns the key that exists while a seat is held or sold.
func (s Show) GetSeatKey(seat int) string { return s.formatKey("seat:" + strconv.Itoa(seat)) }

// OpenSale offers quota of the show's seats. It has no effect on a sale that is open, so repeat it
// after ErrUnknown.
func (s Show) OpenSale(ctx context.Context, quota int) error {
	if s.Name == "" || strings.ContainsAny(s.Name, "{}") {
		return fmt.Errorf("booking: show name %q is empty or contains a brace", s.Name)
	}
	var t transaction
	t.addSteps(client.NewStep("MSETNX", client.Key(s.GetUnsoldKey()), quota, client.Key(s.GetAvailableKey()), quota))
	return t.convertResult(s.Client.Run(ctx, t.steps...))
}

// PlaceHold holds all of the hold's seats for duration, or none. If it returns ErrUnknown, call
// ResolveHold. After any other error the hold never takes effect; try again with a new one.
func (s Show) PlaceHold(ctx context.Context, hold Hold, duration time.Duration) error {
	if err := errors.Join(s.validateHold(hold), validateDuration(duration)); err != nil {
		return err
	}
	var t transaction
	s.addHold(&t, hold, duration)
	err := t.convertResult(s.Client.RunWithToken(ctx, s.getToken(hold), t.steps...))
	if errors.Is(err, ErrTooFewUnsold) && (len(hold.Seats) == 1 || s.isSoldOut(ctx)) {
		err = ErrSoldOut
	}
	return err
}

// getToken gives a hold without CreatedAt an age that exceeds every token retention.
func (s Show) getToken(hold Hold) client.Token {
	return client.Token{Key: s.GetAvailableKey(), ID: hold.ID, CreatedAt: cmp.Or(hold.CreatedAt, time.Unix(0, 0))}
}

// ResolveHold settles a PlaceHold that returned ErrUnknown, or whose caller crashed. It returns nil if
// the hold was placed, ErrAborted, ErrForgotten, or ErrUnknown.
func (s Show) ResolveHold(ctx context.Context, hold Hold) error {
	return new(transaction).convertResult(s.Client.Resolve(ctx, s.getToken(hold)))
}

func (s Show) addHold(t *transaction, hold Hold, duration time.Duration) {
	count, available, customer := len(hold.Seats), s.GetAvailableKey(), s.GetCustomerKey(hold.Customer)
	t.addCheck(ErrNotOpen, client.CheckExists(s.GetUnsoldKey()))
	t.addCheck(ErrTooFewUnsold, client.CheckAtLeast(s.GetUnsoldKey(), count))
	for _, seat := range hold.Seats {
		t.addCheck(ErrSeatTaken, client.CheckAbsent(s.GetSeatKey(seat)))
	}
	t.addCheck(ErrCustomerLimit, client.CheckAtMost(customer, s.CustomerLimit-count))
	t.addCheck(ErrQuotaHeld, client.CheckAtLeast(available, count))
	t.addSteps(client.IncrementBy(available, -count), client.IncrementBy(customer, count))
	for _, seat := range hold.Seats {
		// Each seat carries its own refunds, so a seat that is seen free has been refunded.
		seatKey := s.GetSeatKey(seat)
		t.addSteps(client.SetExpiring(seatKey, heldPrefix+hold.formatOwner(), duration), client.AddRefund(seatKey, available, 1), client.AddRefund(seatKey, customer, -1))
	}
}

// isSoldOut reports whether the unsold counter is 0, which is final. It returns false if the read fails.
func (s Show) isSoldOut(ctx context.Context) bool {
	replies, err := s.Client.Read(ctx, client.Get(s.GetUnsoldKey()))
	return err == nil && replies[0] == "0"
}

// ExtendHold makes the hold last for at least duration from now. It never revives an expired hold.
func (s Show) ExtendHold(ctx context.Context, hold Hold, duration time.Duration) error {
	if err := validateDuration(duration); err != nil {
		return err
	}
	return s.updateHold(ctx, hold, func(t *transaction) {
		for _, seat := range hold.Seats {
			t.addSteps(client.ExtendExpiry(s.GetSeatKey(seat), duration))
		}
	})
}

// ConfirmHold sells the hold's seats, or returns ErrHoldEnded. A repeat gives the same result.
func (s Show) ConfirmHold(ctx context.Context, hold Hold) error {
	err := s.updateHold(ctx, hold, func(t *transaction) { s.addSale(t, hold) })
	if errors.Is(err, ErrConfirmed) {
		return nil
	}
	return err
}

func (s Show) addSale(t *transaction, hold Hold) {
	t.addSteps(client.IncrementBy(s.GetUnsoldKey(), -len(hold.Seats)))
	for _, seat := range hold.Seats {
		t.addSteps(client.Set(s.GetSeatKey(seat), soldPrefix+hold.formatOwner())) // cancels the deadline and refunds
	}
}

// ReleaseHold ends the hold, if it has not ended, or returns ErrConfirmed. A repeat gives the same result.
func (s Show) ReleaseHold(ctx context.Context, hold Hold) error {
	err := s.updateHold(ctx, hold, func(t *transaction) {
		t.addSteps(client.IncrementBy(s.GetAvailableKey(), len(hold.Seats)), client.IncrementBy(s.GetCustomerKey(hold.Customer), -len(hold.Seats)))
		for _, seat := range hold.Seats {
			t.addSteps(client.Delete(s.GetSeatKey(seat))) // cancels the refunds
		}
	})
	if errors.Is(err, ErrHoldEnded) {
		return nil
	}
	return err
}

// updateHold runs the steps of addSteps if the hold still has all its seats. The caller need not keep a token:
// a hold that was confirmed or has ended stays so, and the checks then refuse every duplicate.
func (s Show) updateHold(ctx context.Context, hold Hold, addSteps func(*transaction)) error {
	if err := s.validateHold(hold); err != nil {
		return err
	}
	var t transaction
	s.addOwnerChecks(&t, hold)
	addSteps(&t)
	return t.convertResult(s.Client.Run(ctx, t.steps...))
}

func (s Show) addOwnerChecks(t *transaction, hold Hold) {
	t.addCheck(ErrConfirmed, client.CheckNotEqual(s.GetSeatKey(hold.Seats[0]), soldPrefix+hold.formatOwner()))
	for _, seat := range hold.Seats {
		t.addCheck(ErrHoldEnded, client.CheckEqual(s.GetSeatKey(seat), heldPrefix+hold.formatOwner()))
	}
}

func (s Show) validateHold(hold Hold) error {
	if len(hold.Seats) == 0 || len(hold.Seats) > MaxHoldSeats {
		return fmt.Errorf("booking: the hold has %d seats, expected 1 to %d", len(hold.Seats), MaxHoldSeats)
	}
	for index, seat := range hold.Seats {
		if seat < 0 || seat >= s.SeatCount {
			return fmt.Errorf("booking: seat is %d, expected 0 to %d", seat, s.SeatCount-1)
		}
		if slices.Contains(hold.Seats[:index], seat) {
			return fmt.Errorf("booking: the hold lists seat %d twice", seat)
		}
	}
	return nil
}

// validateDuration matters because a deadline that is not in the future expires a key at once.
func validateDuration(duration time.Duration) error {
	if duration < time.Millisecond {
		return fmt.Errorf("booking: duration is %v, expected at least 1ms", duration)
	}
	return nil
}
