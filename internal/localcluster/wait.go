package localcluster

import (
	"context"
	"time"
)

const pollInterval = 20 * time.Millisecond

// waitUntil polls condition until it returns true or an error, or ctx ends.
func waitUntil(ctx context.Context, condition func() (bool, error)) error {
	for {
		if isMet, err := condition(); isMet || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}
