package booking

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vurelia/onetrip/client"
)

// MaxCartShows keeps a cart within the limit on the keys of a transaction.
const MaxCartShows = 9

// ErrLowBalance refuses a payment. It had no effect.
var ErrLowBalance = errors.New("booking: the wallet has less than the price")

// CartItem is the part of a cart in one show.
type CartItem struct {
	Show Show
	Hold Hold
}

// Cart has holds in distinct shows, which are placed together and sold together. It uses the client and the token of its first item.
type Cart []CartItem

// PlaceHolds places all holds of the cart, or none. If it returns ErrUnknown, call ResolveHold for the first item.
func (c Cart) PlaceHolds(ctx context.Context, duration time.Duration) error {
	if err := errors.Join(c.validateItems(), validateDuration(duration)); err != nil {
		return err
	}
	var t transaction
	for _, item := range c {
		item.Show.addHold(&t, item.Hold, duration)
	}
	return t.convertResult(c[0].Show.Client.RunWithToken(ctx, c[0].Show.getToken(c[0].Hold), t.steps...))
}

// ConfirmHolds takes price from the counter at walletKey and sells all seats of the cart, or does neither. A repeat pays nothing.
// After ErrUnknown that call may still pay, until the cart is sold or one of its holds ends. Confirm no hold of the cart in another way.
func (c Cart) ConfirmHolds(ctx context.Context, walletKey string, price int) error {
	if err := c.validateItems(); err != nil {
		return err
	}
	var t transaction
	for _, item := range c {
		item.Show.addOwnerChecks(&t, item.Hold)
		item.Show.addSale(&t, item.Hold)
	}
	t.addCheck(ErrLowBalance, client.CheckAtLeast(walletKey, price))
	t.addSteps(client.IncrementBy(walletKey, -price))
	// The token of Run keeps a delayed duplicate from paying after ErrLowBalance.
	if err := t.convertResult(c[0].Show.Client.Run(ctx, t.steps...)); !errors.Is(err, ErrConfirmed) {
		return err
	}
	return nil
}

func (c Cart) validateItems() error {
	if len(c) == 0 || len(c) > MaxCartShows {
		return fmt.Errorf("booking: the cart has %d shows, expected 1 to %d", len(c), MaxCartShows)
	}
	for index, item := range c {
		if slices.ContainsFunc(c[:index], func(earlier CartItem) bool { return earlier.Show.Name == item.Show.Name }) {
			return fmt.Errorf("booking: the cart lists show %q twice", item.Show.Name)
		}
		if err := item.Show.validateHold(item.Hold); err != nil {
			return err
		}
	}
	return nil
}
