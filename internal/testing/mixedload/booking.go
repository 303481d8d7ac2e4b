package mixedload

import (
	"fmt"
	"strconv"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

const (
	showCount, seatCount = 3, 4
	maxHoldMilliseconds  = 1000
)

// listShowKeys returns the key of the stock, which starts at 0, and then those of the seats.
func (g *generator) listShowKeys(show int) []string {
	keys := []string{g.getTag(show) + "stock"}
	for seat := range seatCount {
		keys = append(keys, fmt.Sprint(g.getTag(show), "seat", seat))
	}
	return keys
}

// drawBooking returns a cart of holds with refunds, the release of a hold, or a read of shows.
func (g *generator) drawBooking() *operation {
	if g.drawPercent(40) {
		return g.buildStockRead(g.drawSlotCount(showCount), seatCount)
	}
	o, isRelease := g.newOperation(), g.drawPercent(10)
	for _, show := range g.random.Perm(showCount)[:g.drawSlotCount(2)] {
		keys := g.listShowKeys(show)
		stock, seat := keys[0], drawElement(g.random, keys[1:]...)
		o.keys = append(o.keys, seat)
		if isRelease {
			o.requests = append(o.requests, request{"PEXPIRE", seat, "0"})
			continue
		}
		o.requests = append(o.requests, request{"CHECK", seat, "ABSENT"}, request{"DECR", stock},
			request{"SET", seat, o.id, "PX", strconv.Itoa(1 + g.random.IntN(maxHoldMilliseconds))}, request{"ONEXPIRE", seat, stock, "1"})
	}
	o.isWrite, o.token, o.allowedErrors = true, drawElement(g.random, "", o.id), []string{"CHECKFAILED"}
	o.wrapInTransaction()
	return o
}

// buildStockRead returns an MGET of the first shows, which checks that each show's stock lacks exactly its held seats, and that those are at most maxHeldCount.
func (g *generator) buildStockRead(readShowCount, maxHeldCount int) *operation {
	o := g.newOperation()
	for show := range readShowCount {
		o.keys = append(o.keys, g.listShowKeys(show)...)
	}
	o.requests, o.hasArrayReply = []request{append(request{"MGET"}, o.keys...)}, true
	o.checkResults = func(results []resp.Value) error {
		for show := range readShowCount {
			values, heldCount := results[show*(1+seatCount):][:1+seatCount], 0
			for _, seat := range values[1:] {
				if seat.Type != resp.TypeNull {
					heldCount++
				}
			}
			if stock := values[0]; heldCount > maxHeldCount || string(stock.Text) != strconv.Itoa(-heldCount) && (stock.Type != resp.TypeNull || heldCount > 0) {
				return fmt.Errorf("show %d has the stock %s and %d held seats, expected a sum of 0 and at most %d seats", show, formatReply(stock), heldCount, maxHeldCount)
			}
		}
		return nil
	}
	return o
}
