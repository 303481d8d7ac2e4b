package admin

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	// memberListTimeout covers TCP, TLS and the request at the longest supported round trip.
	memberListTimeout       = 3 * time.Second
	memberListRetryInterval = time.Second
)

// sendMemberList gives the target to each of its nodes, since one that has yet to join may have started with an earlier file. It
// returns after one attempt at each, and retries the unavailable ones until stop is called. A step that needs such a node waits for it.
func (r *Reconfiguration) sendMemberList(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var firstAttempts, senders sync.WaitGroup
	firstAttempts.Add(len(r.Target.Nodes))
	for _, node := range r.Target.Nodes {
		client := Client{Address: node.Addresses.Admin, Credentials: r.Client.Credentials, requestTimeout: memberListTimeout}
		sendRequest := func() error {
			// Only a node that answers "not ready" gets the target, so the traffic is not quadratic in the cluster's size.
			if err := client.CheckReadiness(ctx); !errors.As(err, new(*responseError)) {
				return err
			}
			return client.callWithTimeout(ctx, http.MethodPost, "/roster", r.Target, nil)
		}
		senders.Go(func() {
			err := sendRequest()
			firstAttempts.Done()
			for errors.Is(err, ErrUnavailable) && timer.SleepFor(ctx, memberListRetryInterval) == nil {
				err = sendRequest()
			}
		})
	}
	firstAttempts.Wait()
	return func() {
		cancel()
		senders.Wait()
	}
}
