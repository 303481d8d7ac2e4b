package booking

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/examples/onetripexec"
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
// ErrUnknown: a refusal describes only the last attempt, and go-redis resends a command without reporting it.
func sendUntilAnswered[Result any](ctx context.Context, client redis.UniversalClient, send func() (Result, error)) (result Result, err error) {
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		var reply redis.Error
		switch result, err = send(); {
		case redis.HasErrorPrefix(err, "NOQUORUM"), redis.HasErrorPrefix(err, "OVERLOADED"):
		case err == nil, redis.HasErrorPrefix(err, "CHECKFAILED"), redis.HasErrorPrefix(err, "ABORTED"):
			return result, err
		case errors.As(err, &reply) && !redis.HasErrorPrefix(err, "UNKNOWN"): // such as -NOAUTH, which a retry would get too
			return result, fmt.Errorf("%w: %w", ErrUnknown, err)
		default: // -UNKNOWN, a timeout or a lost connection
			// go-redis would otherwise keep a dead node until its periodic reload, for up to a minute.
			if cluster, isCluster := client.(*redis.ClusterClient); isCluster && reply == nil {
				cluster.ReloadState(ctx)
			}
		}
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-ctx.Done():
			return result, fmt.Errorf("%w: %w", ErrUnknown, err)
		}
	}
}

// ResolveHold settles a PlaceHold that returned ErrUnknown, or whose caller crashed. It returns nil if
// the hold was placed, ErrAborted, ErrForgotten, or ErrUnknown if ctx ends first.
func (s Show) ResolveHold(ctx context.Context, hold Hold) error {
	replies, err := sendUntilAnswered(ctx, s.Client, func() ([]any, error) {
		ageSeconds := int(max(time.Since(hold.CreatedAt), 0)/time.Second) + 1
		return onetripexec.RunCommands(ctx, s.Client, onetripexec.Command{"RESOLVE", key(s.GetAvailableKey()), hold.ID, ageSeconds})
	})
	if err != nil {
		return err
	}
	switch replies[0].([]any)[0] {
	case "committed":
		return nil
	case "aborted":
		return ErrAborted
	default:
		return ErrForgotten
	}
}
