package bench

import (
	"slices"

	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// A cart is one call with holds in several shows. Each sale records its own hold, so the checks of the sales find a
// granted cart that lacks a hold, and a refused one that has placed one.

const maxCartShowCount = 3

// getPart returns the call's hold with the given index. Part 0 is the call itself, also if it is no cart.
func (c *bookingCall) getPart(index int) *bookingCall {
	if index == 0 {
		return c
	}
	return c.otherHolds[index-1]
}

func (c *bookingCall) countParts() int { return 1 + len(c.otherHolds) }

// prepareCart makes Booking.CartShare of the holds carts. Their other shows are those of the site's last holds, and so are as popular.
func (b *bookingClient) prepareCart(call *bookingCall, operation workload.Operation) {
	share := b.Workload.Booking.CartShare
	if share == 0 || call.Kind != workload.KindHold {
		return
	}
	b.recentShows = slices.DeleteFunc(b.recentShows, func(show workload.KeyIndex) bool { return show == operation.Key })
	b.recentShows = slices.Insert(b.recentShows[:min(len(b.recentShows), maxCartShowCount-1)], 0, operation.Key)
	if b.random.Float64() >= share {
		return
	}
	showCount := min(2+b.random.IntN(maxCartShowCount-1), len(b.recentShows))
	for _, operation.Key = range b.recentShows[1:showCount] {
		hold := &bookingCall{client: b, SaleRecord: history.SaleRecord{Kind: call.Kind, Amount: call.Amount, Site: call.Site}}
		if b.prepareSaleCall(hold, operation) {
			call.otherHolds = append(call.otherHolds, hold)
		}
	}
}

// recordParts gives each part the call's answer. A refusal says nothing about the sales whose checks it does not name.
func (c *bookingCall) recordParts() {
	answer := c.Answer
	for index := range c.countParts() {
		part := c.getPart(index)
		if part.Call, part.Return, part.Answer = c.Call, c.Return, answer; answer > history.AnswerAborted && index != c.refusedPart {
			part.Answer = history.AnswerAborted
		}
		part.recordAnswer()
	}
	for _, hold := range c.otherHolds {
		hold.sale.endCall()
	}
}
