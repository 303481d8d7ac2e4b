package bench

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const maxRetryDelay = time.Second

// bookingCall is one operation of the booking flow with its retries. It has one attempt in flight at a time.
// A write is retried only while its outcome is unknown, so that refusals do not raise the offered load.
type bookingCall struct {
	history.SaleRecord // with times from the start of the load
	client             *bookingClient
	sale               *liveSale // nil for a call on order
	order              orderReference
	seatValues         []history.SeatValue // of a seat map
	// otherHolds makes a hold a cart. refusedPart is the index of the part whose check failed.
	otherHolds  []*bookingCall
	refusedPart int
	// firstReply is the answer that the call's token has recorded, which a repeat must get.
	firstReply   []byte
	siteIndex    int // in loadSites, of the current attempt
	attemptCount int
	// isUncertain means that an attempt without a reply may have taken effect, or may still.
	isUncertain, isResolving bool
	// isFollowUp means that the call is no arrival of the load.
	isFollowUp bool
	// shouldRepeat retries the call after its answer, as a client that lost the answer would.
	shouldRepeat, shouldConfirmLate bool
}

func (c *bookingCall) hasToken() bool { return c.Kind.IsWrite() && !c.Kind.IsHoldUpdate() }

func (c *bookingCall) completeAttempt(attempt request, reply []byte, cause failure) {
	flow := c.client.bookingFlow
	if c.attemptCount++; c.attemptCount == 1 {
		c.Call = attempt.Call - flow.loadStart
	}
	c.Return = attempt.Return - flow.loadStart
	if cause == failureNone {
		if err := c.decodeReply(reply); err != nil {
			cause = failureWrongReply
			flow.findings.addFinding(history.VerdictFailed, fmt.Sprintf("%s: %v at site %s replied %.120q: %v", c.appendSlotKey(nil), c.Kind, flow.sites[attempt.Site].name, reply, err))
		}
	}
	c.measureAttempt(&attempt, cause)
	if cause != failureNone {
		flow.lastFailureTime.Store(int64(c.Return))
		c.isUncertain = c.isUncertain || c.Kind.IsWrite() && cause.getOutcome() == history.OutcomeUnknown
	}
	switch {
	case cause == failureNone:
	case !c.isUncertain:
		c.Answer = history.AnswerAborted
	case cause == failureWrongReply || c.Return-c.Call > flow.RecoveryTimeout || flow.ctx.Err() != nil,
		c.Kind == workload.KindExtend: // No reply to a retry would say when the earlier attempt takes effect.
		c.Answer = history.AnswerUnknown
	default:
		c.scheduleRetry()
		return
	}
	c.finishCall(reply)
}

func (c *bookingCall) measureAttempt(attempt *request, cause failure) {
	switch {
	case c.attemptCount > 1:
		c.client.measureFollowUp(categoryRetry, attempt, cause)
	case c.isFollowUp:
		c.client.measureFollowUp(categoryRacingUpdate, attempt, cause)
	default:
		measured := c.client.newMeasurement(attempt, cause)
		measured.answer, measured.isApplied = c.Answer, c.Kind.IsWrite() && c.Answer == history.AnswerGranted
		measured.isCart = len(c.otherHolds) > 0
		measured.isOtherWrite = c.Kind.IsWrite() && !measured.isCart && c.client.Workload.Booking.CartShare > 0
		c.client.origin.statistics.addMeasurement(measured)
	}
}

// scheduleRetry continues at the next site. Half of the calls with a token are resent once before RESOLVE.
func (c *bookingCall) scheduleRetry() {
	c.siteIndex++
	c.isResolving = c.hasToken() && (c.attemptCount > 1 || rand.N(2) == 0)
	time.AfterFunc(min(time.Duration(c.attemptCount-1)*bulkRetryInterval, maxRetryDelay), c.sendAttempt)
}

// scheduleUpdate starts a further call on the hold of c, at the next site. c must not have ended.
func (c *bookingCall) scheduleUpdate(kind workload.Kind, delay time.Duration) {
	update := &bookingCall{client: c.client, sale: c.sale, siteIndex: c.siteIndex + 1, isFollowUp: true}
	update.SaleRecord = history.SaleRecord{
		Kind: kind, Hold: c.Hold, Seat: c.Seat, Amount: c.Amount, Customer: c.Customer, Site: c.client.getLoadSite(update.siteIndex).index,
	}
	if c.sale.beginCall() {
		time.AfterFunc(delay, update.sendAttempt)
	}
}

func (c *bookingCall) sendAttempt() {
	var next request
	key, command := newBookingEncoder(c.client.dataset).encodeCall(c, &next)
	c.client.sendFollowUp(c.client.getLoadSite(c.siteIndex), key, &next, command)
}

func (c *bookingCall) finishCall(reply []byte) {
	if c.firstReply == nil {
		c.recordParts()
	}
	if c.shouldRepeat && (c.Answer == history.AnswerGranted || c.Answer == history.AnswerOutOfStock) {
		if c.shouldRepeat = false; c.hasToken() {
			c.firstReply, c.isUncertain = bytes.Clone(bytes.TrimPrefix(reply, []byte(replyCommitted))), true
			c.scheduleRetry()
			return
		}
		c.scheduleUpdate(c.Kind, 0)
	}
	if c.sale != nil {
		c.sale.endCall()
	} else {
		c.client.tasks.Done()
	}
}

func (c *bookingCall) recordAnswer() {
	if c.sale == nil {
		if c.Kind.IsWrite() {
			c.order.recordWrite(c.Answer)
		}
		return
	}
	if c.Kind.IsWrite() || c.Answer == history.AnswerGranted {
		c.sale.addRecord(c.SaleRecord, c.seatValues)
	}
	switch {
	case c.Answer != history.AnswerGranted || c.isFollowUp:
	case c.shouldConfirmLate || c.Kind == workload.KindExtend:
		// The range includes times at which the confirmation must succeed, and times at which it must fail.
		earliest, latest := c.sale.HoldDuration/2, c.sale.HoldDuration+c.sale.LateExpiry*3/2
		c.scheduleUpdate(workload.KindConfirm, earliest+rand.N(latest-earliest))
	case c.Kind == workload.KindHold:
		c.client.addGrantedHold(grantedHold{c.SaleRecord, c.sale})
	}
}
