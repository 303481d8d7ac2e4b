//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	refundProbeInterval = 500 * time.Millisecond
	probeHoldDuration   = time.Second
	refundPollInterval  = 10 * time.Millisecond
	// refundTimeout ends the wait for a refund that is lost.
	refundTimeout = time.Minute
)

// Refund describes an abandoned hold whose key no command named again.
type Refund struct {
	// Deadline is the hold's, from the start of the load.
	Deadline time.Duration
	// Delay lasts from Deadline to the sending of the first read that saw the refund.
	Delay time.Duration
}

// probeRefunds places holds throughout the load, and returns the refunds of those that were acknowledged.
func (c *Cluster) probeRefunds(ctx context.Context, address string) ([]Refund, error) {
	refunds := make([]Refund, (c.scenario.Workload.GetDuration()-probeHoldDuration)/refundProbeInterval)
	client := redis.NewClient(&redis.Options{Addr: address, Dialer: c.clients.DialContext, Protocol: 2, PoolSize: len(refunds), MaxRetries: -1, ReadTimeout: ReplyLimit})
	defer func() { _ = client.Close() }()
	var group errgroup.Group
	for index := range refunds {
		c.SleepUntil(time.Duration(index) * refundProbeInterval)
		group.Go(func() (err error) {
			refunds[index], err = c.probeRefund(ctx, client, fmt.Sprintf("{probe%d}", index))
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(refunds, func(refund Refund) bool { return refund == Refund{} }), err
}

// probeRefund returns the zero Refund if the hold is not acknowledged.
func (c *Cluster) probeRefund(ctx context.Context, client *redis.Client, tag string) (refund Refund, err error) {
	seat, counter, deadline := tag+":seat", tag+":available", time.Now().Add(probeHoldDuration).Truncate(time.Millisecond)
	if _, err := client.TxPipelined(ctx, func(transaction redis.Pipeliner) error {
		transaction.Set(ctx, counter, 0, 0)
		transaction.Do(ctx, "SET", seat, "held", "PXAT", deadline.UnixMilli())
		transaction.Do(ctx, "ONEXPIRE", seat, counter, 1)
		return nil
	}); err != nil {
		return refund, nil
	}
	ctx, cancel := context.WithTimeout(ctx, refundTimeout)
	defer cancel()
	refund.Deadline = deadline.Sub(c.loadStart)
	err = timer.PollUntil(ctx, refundPollInterval, func() (bool, error) {
		refund.Delay = time.Since(deadline)
		value, readError := client.Get(ctx, counter).Int()
		if readError == nil && value != 0 && (value != 1 || time.Now().Before(deadline)) {
			return false, fmt.Errorf("%s is %d at %v, expected 0 before the deadline and at most 1 after it", counter, value, c.GetOffset())
		}
		return value == 1, nil
	})
	if err != nil {
		err = fmt.Errorf("refund of the hold with the deadline %v: %w", refund.Deadline, err)
	}
	return refund, err
}
