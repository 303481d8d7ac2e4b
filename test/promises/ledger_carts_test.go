package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	kindCartHold         operationKind = "cart hold"
	kindCartConfirmation operationKind = "cart confirmation"
	kindCartRead         operationKind = "cart read"
)

// The states of a cart's keys, which are the seat and the stock of two shows, and the wallet. Counters start at zero.
const (
	cartAbsent  = "[<nil> <nil> <nil> <nil> <nil>]"
	cartHeld    = "[held -1 held -1 <nil>]"
	cartExpired = "[<nil> 0 <nil> 0 <nil>]"
	cartSold    = "[sold -1 sold -1 -100]"
)

const cartLifetime = 400 * time.Millisecond

func newCartRead(hold *operation) *operation {
	o := newOperation(kindCartRead, "MGET", hold.keys...)
	o.id = hold.id
	return o
}

// runCartSession holds one seat in each of two shows, and confirms and pays both at about the time of their expiry.
// It adapts the delay so that half of the confirmations succeed.
func (w *ledgerWorkload) runCartSession(ctx context.Context, c *client, random *rand.Rand) {
	defer c.closeConnection()
	for delay := cartLifetime; ctx.Err() == nil; {
		hold := &operation{kind: kindCartHold, id: w.createID()}
		var holds, checks, sales [][]string
		for show := range 2 {
			prefix := fmt.Sprint(w.drawTag(random), hold.id, show)
			seat, stock := prefix+":seat", prefix+":stock"
			hold.keys = append(hold.keys, seat, stock)
			holds = append(holds, []string{"DECR", stock}, []string{"SET", seat, "held", "PX", fmt.Sprint(cartLifetime.Milliseconds())}, []string{"ONEXPIRE", seat, stock, "1"})
			checks, sales = append(checks, []string{"CHECK", seat, "EQ", "held"}), append(sales, []string{"SET", seat, "sold"})
		}
		wallet := w.drawTag(random) + hold.id + "wallet"
		hold.keys, hold.commands = append(hold.keys, wallet), wrapTransaction(holds...)
		w.idleMutex.RLock()
		confirmationTime := time.Now().Add(delay)
		c.sendBatch(hold)
		time.Sleep(time.Until(confirmationTime))
		confirmation := &operation{kind: kindCartConfirmation, id: hold.id,
			commands: drawTransaction(random, checks[0], checks[1], sales[0], sales[1], []string{"DECRBY", wallet, "100"})}
		if hold.batch != 0 {
			c.sendBatch(confirmation, newCartRead(hold))
		}
		w.idleMutex.RUnlock()
		if step := time.Duration(random.Int64N(int64(4 * time.Millisecond))); confirmation.batch != 0 && confirmation.isSuccess() {
			delay += step
		} else if hold.isSuccess() && confirmation.getOutcome() == outcomeRejected {
			delay -= step
		}
	}
}

func checkCartIsWhole(read *operation, v violations) {
	if read.isSuccess() && !slices.Contains([]string{cartAbsent, cartHeld, cartExpired, cartSold}, fmt.Sprint(read.reply)) {
		v.addViolation("a cart is all or nothing", "%v", read)
	}
}

// checkCarts requires each read of a cart to see both seats sold and paid for, or neither, as the confirmation has replied.
// Every read follows the confirmation of its cart.
func checkCarts(h *history, v violations) {
	confirmations := map[string]*operation{}
	for _, o := range h.selectOperations(kindCartConfirmation) {
		confirmations[o.id] = o
	}
	for _, read := range h.selectOperations(kindCartRead) {
		confirmation, state := confirmations[read.id], fmt.Sprint(read.reply)
		switch checkCartIsWhole(read, v); {
		case !read.isSuccess():
		case state == cartSold && (confirmation == nil || !confirmation.canTakeEffect()):
			v.addViolation("refusals have no effect", "%v after %v", read, confirmation)
		case state != cartSold && confirmation != nil && confirmation.isSuccess():
			v.addViolation("durability", "%v after %v", read, confirmation)
		}
	}
}
