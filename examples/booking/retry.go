package booking

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/redis/go-redis/v9"
)

// ErrUnknown means that a write may or may not take effect. Call ResolveHold after PlaceHold, and repeat
// any other call, at any site.
var ErrUnknown = errors.New("booking: the outcome is unknown")

// The results of ResolveHold for a hold that is not known to have been placed.
var (
	ErrAborted   = errors.New("booking: the hold was not placed, and never will be")
	ErrForgotten = errors.New("booking: the hold is older than the token retention")
)

const initialBackoff, maxBackoff = 20 * time.Millisecond, time.Second

// sendUntilAnswered repeats an idempotent write until the cluster executes it or ctx ends. Any other result is
// ErrUnknown: a refusal describes only the last attempt, and go-redis resends a single command without reporting it.
// hasUnknownAttempt reports that an attempt without an answer may have taken effect, or still may.
func sendUntilAnswered(ctx context.Context, client redis.UniversalClient, send func() error) (hasUnknownAttempt bool, err error) {
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		var reply redis.Error
		switch err = send(); {
		case redis.HasErrorPrefix(err, "NOQUORUM"), redis.HasErrorPrefix(err, "OVERLOADED"):
		case err == nil, redis.HasErrorPrefix(err, "CHECKFAILED"), redis.HasErrorPrefix(err, "ABORTED"):
			return hasUnknownAttempt, err
		case errors.As(err, &reply) && !redis.HasErrorPrefix(err, "UNKNOWN"): // such as -NOAUTH, which a retry would get too
			return true, fmt.Errorf("%w: %w", ErrUnknown, err)
		default: // -UNKNOWN, a timeout or a lost connection
			hasUnknownAttempt = true
			// go-redis would otherwise send a transaction to a dead node until its periodic reload, for up to a minute.
			if cluster, isCluster := client.(*redis.ClusterClient); isCluster && reply == nil {
				cluster.ReloadState(ctx)
			}
		}
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-ctx.Done():
			return true, fmt.Errorf("%w: %w", ErrUnknown, err)
		}
	}
}

// ResolveHold settles a PlaceHold that returned ErrUnknown, or whose caller crashed. It returns nil if
// the hold was placed, ErrAborted, ErrForgotten, or ErrUnknown if ctx ends first.
func (s Show) ResolveHold(ctx context.Context, hold Hold) error {
	var reply []any
	_, err := sendUntilAnswered(ctx, s.Client, func() (err error) {
		ageSeconds := int(max(time.Since(hold.CreatedAt), 0)/time.Second) + 1
		reply, err = s.Client.Do(ctx, "RESOLVE", s.GetAvailableKey(), hold.ID, ageSeconds).Slice()
		return err
	})
	switch {
	case err != nil:
		return err
	case reply[0] == "committed":
		return nil
	case reply[0] == "aborted":
		return ErrAborted
	default:
		return ErrForgotten
	}
}
