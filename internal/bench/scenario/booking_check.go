package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/vurelia/onetrip/examples/booking"
)

// clockTolerance bounds how far the cluster's measure of a hold's duration may differ from this process's.
const clockTolerance = 300 * time.Millisecond

// call is a recipe's call with all its retries. It took effect, if at all, between start and end.
type call struct {
	start, end time.Time
	result     error
}

// session is the history of one hold.
type session struct {
	hold                                booking.Hold
	placement                           call
	extensions, confirmations, releases []call
}

func (c call) isSuccessful() bool { return c.result == nil }

func (s *session) isSold() bool { return slices.ContainsFunc(s.confirmations, call.isSuccessful) }

func (s *session) sharesSeat(other *session) bool {
	return slices.ContainsFunc(s.hold.Seats, func(seat int) bool { return slices.Contains(other.hold.Seats, seat) })
}

// getEndRange returns the earliest and the latest time at which a hold that was not sold has ended,
// if its expiry shows at most lag after its deadline.
func (s *session) getEndRange(duration, lag time.Duration) (earliest, latest time.Time) {
	earliest, latest = s.placement.start.Add(duration-clockTolerance), s.placement.end.Add(duration+lag)
	for _, extension := range s.extensions {
		latest = extension.end.Add(duration + lag) // An attempt without an answer may have extended it.
		if extension.isSuccessful() {
			earliest = extension.start.Add(duration - clockTolerance)
		}
	}
	for _, release := range s.releases {
		earliest = slices.MinFunc([]time.Time{earliest, release.start}, time.Time.Compare)
		latest = slices.MinFunc([]time.Time{latest, release.end}, time.Time.Compare)
	}
	return earliest, latest
}

// checkSessions reports each answer of one show's sessions that no order of their calls explains.
func (r *bookingRun) checkSessions(sessions []*session) {
	placed := slices.DeleteFunc(slices.Clone(sessions), func(s *session) bool { return !s.placement.isSuccessful() })
	for _, s := range sessions {
		if s.placement.isSuccessful() {
			r.checkPlacement(s, placed)
			r.checkUpdates(s)
		} else if !r.isRefusalJustified(s, placed) {
			r.addViolation("false refusal of hold %v: %v", s.hold, s.placement.result)
		}
	}
}

// checkPlacement compares s with the holds that certainly existed throughout its placement.
func (r *bookingRun) checkPlacement(s *session, placed []*session) {
	totalCount, customerCount := len(s.hold.Seats), len(s.hold.Seats)
	for _, other := range placed {
		earliestEnd, _ := other.getEndRange(r.HoldDuration, 0)
		if other == s || other.placement.end.After(s.placement.start) || !other.isSold() && earliestEnd.Before(s.placement.end) {
			continue
		}
		if s.sharesSeat(other) {
			r.addViolation("hold %v was granted a seat of hold %v", s.hold, other.hold)
		}
		totalCount += len(other.hold.Seats)
		if other.hold.Customer == s.hold.Customer {
			customerCount += len(other.hold.Seats)
		}
	}
	if totalCount > r.getQuota() || customerCount > customerLimit {
		r.addViolation("hold %v made %d seats of a quota of %d, and %d of its customer", s.hold, totalCount, r.getQuota(), customerCount)
	}
}

func (r *bookingRun) checkUpdates(s *session) {
	earliestEnd, latestEnd := s.getEndRange(r.HoldDuration, clockTolerance)
	for _, update := range slices.Concat(s.extensions, s.confirmations) {
		if errors.Is(update.result, booking.ErrHoldEnded) && (s.isSold() || update.end.Before(earliestEnd)) {
			r.addViolation("hold %v was reported as ended, but it was sold or still valid", s.hold)
		}
	}
	if s.isSold() && !slices.ContainsFunc(s.confirmations, func(c call) bool { return c.start.Before(latestEnd) }) {
		r.addViolation("hold %v was confirmed after it ended", s.hold)
	}
	for _, release := range s.releases {
		if release.isSuccessful() == s.isSold() {
			r.addViolation("release of hold %v gave %v, and its sale is %t", s.hold, release.result, s.isSold())
		}
	}
}

// isRefusalJustified compares s with the holds that possibly existed during its placement.
func (r *bookingRun) isRefusalJustified(s *session, placed []*session) bool {
	refusal, lag, limit := s.placement.result, r.RefundTimeout, r.getQuota()
	var isRelevant func(other *session) bool
	switch {
	case errors.Is(refusal, booking.ErrSoldOut):
		isRelevant = func(other *session) bool {
			return other.isSold() && slices.ContainsFunc(other.confirmations, func(c call) bool { return c.start.Before(s.placement.end) })
		}
	case errors.Is(refusal, booking.ErrSeatTaken):
		isRelevant, lag, limit = s.sharesSeat, clockTolerance, len(s.hold.Seats)
	case errors.Is(refusal, booking.ErrCustomerLimit):
		isRelevant, limit = func(other *session) bool { return other.hold.Customer == s.hold.Customer }, customerLimit
	case errors.Is(refusal, booking.ErrQuotaHeld):
		isRelevant = func(*session) bool { return true }
	default:
		return true // It claims nothing about the show.
	}
	seatCount := len(s.hold.Seats)
	for _, other := range placed {
		_, latestEnd := other.getEndRange(r.HoldDuration, lag)
		if isRelevant(other) && other.placement.start.Before(s.placement.end) && (other.isSold() || latestEnd.After(s.placement.start)) {
			seatCount += len(other.hold.Seats)
		}
	}
	return seatCount > limit
}

// checkShow checks a show's history, and its state at every site once all holds have ended.
func (r *bookingRun) checkShow(ctx context.Context, index int) {
	r.checkSessions(r.sessions[index])
	show := r.getShow(index, 0)
	counters, seats := r.computeFinalState(show, r.sessions[index])
	// The counters come first: reading a seat would refund a hold that the sweep has missed.
	for _, expected := range []map[string]string{counters, seats} {
		keys := sortKeys(expected)
		for site := range r.clients {
			var values []any
			err := r.callAnySite(ctx, index, site, func(ctx context.Context, show booking.Show) (err error) {
				if values, err = show.Client.MGet(ctx, keys...).Result(); err != nil {
					<-ctx.Done()
					return fmt.Errorf("%w: final read: %w", booking.ErrUnavailable, err)
				}
				return nil
			})
			if r.requireResult(err) != nil {
				return
			}
			for keyIndex, key := range keys {
				if actual, _ := values[keyIndex].(string); actual != expected[key] && (actual != "" || expected[key] != "0") {
					r.addViolation("%s is %q at site %d, expected %q", key, actual, site, expected[key])
				}
			}
		}
	}
}

// computeFinalState returns the values of the show's keys that its confirmed holds imply.
func (r *bookingRun) computeFinalState(show booking.Show, sessions []*session) (counters, seats map[string]string) {
	counters, seats = map[string]string{}, map[string]string{}
	for seat := range r.SeatCount {
		seats[show.GetSeatKey(seat)] = ""
	}
	unsoldCount, customerCounts := r.getQuota(), map[string]int{}
	for _, s := range sessions {
		customer := s.hold.Customer
		if s.isSold() {
			unsoldCount -= len(s.hold.Seats)
			customerCounts[customer] += len(s.hold.Seats)
			for _, seat := range s.hold.Seats {
				key := show.GetSeatKey(seat)
				if seats[key] != "" {
					r.addViolation("%s was sold twice: as %s, and to hold %v", key, seats[key], s.hold)
				}
				seats[key] = "sold:" + s.hold.ID + ":" + customer
			}
			if unsoldCount < 0 || customerCounts[customer] > customerLimit {
				r.addViolation("the sale of hold %v exceeds the quota or its customer's limit", s.hold)
			}
		}
		counters[show.GetCustomerKey(customer)] = strconv.Itoa(customerCounts[customer])
	}
	counters[show.GetUnsoldKey()], counters[show.GetAvailableKey()] = strconv.Itoa(unsoldCount), strconv.Itoa(unsoldCount)
	return counters, seats
}
