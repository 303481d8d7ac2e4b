package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

const initialBackoff, maxBackoff = 20 * time.Millisecond, time.Second

// attempt is the result of sending a request to one site.
type attempt struct {
	site    *site
	replies []any
	err     error
}

// callResult is the result of all attempts of a request.
type callResult struct {
	replies []any
	// err is that of the last attempt.
	err error
	// isAnswered is set if err is nil or a reply that a resend would get too.
	isAnswered bool
	// isUncertain is set if an attempt may take effect although err is set.
	isUncertain bool
}

// getError ignores isUncertain.
func (r *callResult) getError() error {
	switch {
	case r.err == nil:
		return nil
	case r.isAnswered:
		return convertReplyError(r.err)
	}
	return &RefusedError{r.err}
}

// sendUntilAnswered sends encoded to one site after another, until it has an answer or ctx ends. No attempt starts after RetryTimeout.
// A site that is slow keeps its attempt, so encoded must be a read or be idempotent.
func (c *Client) sendUntilAnswered(ctx context.Context, encoded *request) callResult {
	if err := ctx.Err(); err != nil {
		return callResult{err: err}
	}
	retryDeadline := time.Now().Add(c.options.RetryTimeout)
	ctx, cancel := context.WithDeadline(ctx, retryDeadline.Add(readTimeout))
	defer cancel()
	var result callResult
	sites, attempts := orderSites(c.sites), make(chan attempt)
	startedCount, pendingCount, hedgeDelay, backoff := 0, 0, c.options.HedgeDelay, initialBackoff
	// latestSite is that of the latest attempt, while that is pending.
	var latestSite *site
	startAttempt := func() {
		target := sites[startedCount%len(sites)]
		startedCount, pendingCount, latestSite = startedCount+1, pendingCount+1, target
		go func() {
			replies, err := target.sendRequest(ctx, encoded)
			select {
			case attempts <- attempt{target, replies, err}:
			case <-ctx.Done():
			}
		}()
	}
	startAttempt()
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			result.err, result.isUncertain = errors.Join(result.err, ctx.Err()), result.isUncertain || pendingCount > 0
			return result
		case <-timer.C:
			if time.Until(retryDeadline) <= 0 && pendingCount == 0 {
				return result
			} else if time.Until(retryDeadline) <= 0 {
				continue
			}
			if latestSite != nil {
				latestSite.markSuspected()
				hedgeDelay *= 2
			}
			startAttempt()
			timer.Reset(hedgeDelay)
		case finished := <-attempts:
			pendingCount--
			kind := classifyError(finished.err)
			switch kind {
			case outcomeRecorded:
				finished.site.markHealthy()
				return callResult{replies: finished.replies, err: finished.err, isAnswered: true}
			case outcomeRejected:
				return callResult{err: finished.err, isAnswered: true, isUncertain: result.isUncertain || pendingCount > 0}
			case outcomeUnavailable, outcomeUnknown:
				finished.site.markSuspected()
			}
			result.err, result.isUncertain = finished.err, result.isUncertain || kind == outcomeUnknown
			if finished.site != latestSite && pendingCount > 0 {
				continue
			}
			delay := time.Duration(0)
			if kind == outcomeShed || startedCount >= len(sites) {
				delay, backoff = backoff/2+rand.N(backoff/2), min(2*backoff, maxBackoff)
			}
			latestSite = nil
			timer.Reset(min(delay, time.Until(retryDeadline)))
		}
	}
}
