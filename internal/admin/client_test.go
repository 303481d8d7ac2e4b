package admin

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
)

// blockingDialer sends the context of each dial, which returns when that or testContext ends.
type blockingDialer struct {
	dialContexts chan context.Context
	testContext  context.Context
}

func (d blockingDialer) DialContext(ctx context.Context, _, _ string) (net.Conn, error) {
	d.dialContexts <- ctx
	select {
	case <-ctx.Done():
	case <-d.testContext.Done():
	}
	return nil, context.Canceled
}

func TestRequestTimeoutCancelsDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer, client := blockingDialer{make(chan context.Context, 1), t.Context()}, Client{Address: "127.0.0.1:1"}
		client.Dialer = dialer
		if err := client.CheckReadiness(t.Context()); !errors.Is(err, ErrUnavailable) {
			t.Errorf("CheckReadiness returned %v, expected ErrUnavailable", err)
		}
		if dialContext := <-dialer.dialContexts; dialContext.Err() == nil {
			t.Error("the context of the dial is not canceled after the timeout of its request")
		}
	})
}
