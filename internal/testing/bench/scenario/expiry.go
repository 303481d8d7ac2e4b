package scenario

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/command"
)

const (
	// clockTolerance bounds how far the cluster's clock may be ahead of this process's.
	clockTolerance   = 300 * time.Millisecond
	holdsPerPipeline = 50
	// idleDuration separates the load from the first deadline, and is the baseline of the latency.
	idleDuration = 10 * time.Second
	// refundTimeout is the time from the last deadline to the final read.
	refundTimeout     = 3 * time.Second
	probesPerSecond   = 100
	maxPolledCounters = 100
	expiryPoolSize    = 256
)

// ExpiryOptions configures RunExpiry.
type ExpiryOptions struct {
	Cluster Cluster
	// HoldCount holds are placed during Window and later expire during as long. They refund
	// CounterCount counters in turn, each in its own hash tag.
	HoldCount, CounterCount int
	Window                  time.Duration
}

type expiryRun struct {
	ExpiryOptions
	*recorder
	clients       siteClients
	prefix        string
	firstDeadline time.Time
}

// RunExpiry places holds, each with a token and a refund, and never reads them. It measures how long
// after its deadline each site shows a refund, and the latency of other writes meanwhile. It checks
// that no refund is early and that each counter ends at exactly 0.
func RunExpiry(ctx context.Context, options ExpiryOptions) (*Report, error) {
	if options.CounterCount <= 0 || options.HoldCount < options.CounterCount || options.Window <= 0 {
		return nil, fmt.Errorf("holds is %d, counters is %d and window is %v; expected positive values, and at least as many holds as counters",
			options.HoldCount, options.CounterCount, options.Window)
	}
	clients, err := connectSites(ctx, options.Cluster, expiryPoolSize)
	if err != nil {
		return nil, err
	}
	defer clients.closeAll()
	r := &expiryRun{ExpiryOptions: options, recorder: newRecorder(), clients: clients, prefix: rand.Text()[:8]}
	r.firstDeadline = time.Now().Add(options.Window + idleDuration)
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { r.probeWrites(ctx, "plain write while holds are placed", r.firstDeadline.Add(-idleDuration)) })
	if err := r.placeHolds(ctx); err != nil {
		return nil, err
	}
	sleepUntil(ctx, r.firstDeadline.Add(-idleDuration/2))
	r.probeWrites(ctx, "plain write when idle", r.firstDeadline)
	end := r.firstDeadline.Add(options.Window)
	background.Go(func() {
		runOpenLoop(ctx, probesPerSecond, end.Add(refundTimeout), func(index int) { r.pollCounters(ctx, index) })
	})
	r.probeWrites(ctx, "plain write during the expiry", end)
	background.Wait()
	if err := r.checkCounters(ctx); err != nil {
		return nil, err
	}
	return r.buildReport(), nil
}

func (r *expiryRun) formatCounterKey(counter int) string {
	return "{" + r.prefix + ":" + strconv.Itoa(counter) + "}"
}

func (r *expiryRun) getDeadline(hold int) time.Time {
	return r.firstDeadline.Add(time.Duration(float64(r.Window) * float64(hold) / float64(r.HoldCount)))
}

func (r *expiryRun) placeHolds(ctx context.Context) error {
	ctx, cancel := context.WithDeadlineCause(ctx, r.firstDeadline, errors.New("the holds were not all placed before the first deadline; lower holds or raise window"))
	defer cancel()
	pipelineCount := (r.HoldCount + holdsPerPipeline - 1) / holdsPerPipeline
	start := time.Now()
	var placing sync.WaitGroup
	for index := 0; index < pipelineCount && sleepUntil(ctx, start.Add(r.getDeadline(index*holdsPerPipeline).Sub(r.firstDeadline))); index++ {
		placing.Go(func() {
			for site := index; r.sendHolds(ctx, r.clients[site%len(r.clients)], index*holdsPerPipeline) != nil; site++ {
				if r.addCount("pipelines of holds resent"); !sleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
					return
				}
			}
		})
	}
	placing.Wait()
	return context.Cause(ctx)
}

// sendHolds pipelines one transaction for each hold from first on. Their tokens make a resend safe.
func (r *expiryRun) sendHolds(ctx context.Context, client *redis.Client, first int) error {
	pipeline := client.Pipeline()
	for hold := first; hold < min(first+holdsPerPipeline, r.HoldCount); hold++ {
		counter := r.formatCounterKey(hold % r.CounterCount)
		key := counter + strconv.Itoa(hold)
		pipeline.Do(ctx, "MULTI")
		pipeline.Do(ctx, "TOKEN", key, key)
		pipeline.Do(ctx, "DECR", counter)
		pipeline.Do(ctx, "SET", key, "held", "PXAT", r.getDeadline(hold).UnixMilli())
		pipeline.Do(ctx, "ONEXPIRE", key, counter, 1)
		pipeline.Do(ctx, "EXEC")
	}
	_, err := pipeline.Exec(ctx)
	return err
}

func (r *expiryRun) probeWrites(ctx context.Context, name string, end time.Time) {
	runOpenLoop(ctx, probesPerSecond, end, func(index int) {
		site := index % len(r.clients)
		r.timeOperation(name, site, func() error { return r.clients[site].Set(ctx, r.prefix+strconv.Itoa(index), 0, time.Second).Err() })
	})
}

// pollCounters records the age of the oldest deadline whose refund one site does not show yet.
func (r *expiryRun) pollCounters(ctx context.Context, index int) {
	site, arguments := index%len(r.clients), []any{"STALEGET"}
	for counter := range min(r.CounterCount, maxPolledCounters) {
		arguments = append(arguments, r.formatCounterKey(counter))
	}
	values, err := r.clients[site].Do(ctx, arguments...).Int64Slice()
	if err != nil {
		r.addCount("failed: STALEGET of the counters")
		return
	}
	now, lag := time.Now(), time.Duration(0)
	for counter, value := range values {
		refundCount := (r.HoldCount-counter+r.CounterCount-1)/r.CounterCount + int(value)
		nextHold := counter + refundCount*r.CounterCount
		if nextHold < r.HoldCount {
			lag = max(lag, now.Sub(r.getDeadline(nextHold)))
		}
		if refundCount > 0 && r.getDeadline(nextHold-r.CounterCount).After(now.Add(clockTolerance)) {
			r.addViolation("counter %d has %d refunds before their deadlines", counter, refundCount)
		}
	}
	r.addDuration("age of the oldest missing refund", site, lag)
}

func (r *expiryRun) checkCounters(ctx context.Context) error {
	pipeline := r.clients[0].Pipeline()
	var reads []*redis.StringCmd
	for counter := range r.CounterCount {
		if reads = append(reads, pipeline.Get(ctx, r.formatCounterKey(counter))); pipeline.Len() == command.MaxWriteKeys || counter == r.CounterCount-1 {
			if _, err := pipeline.Exec(ctx); err != nil {
				return fmt.Errorf("read the counters: %w", err)
			}
		}
	}
	for counter, read := range reads {
		if read.Val() != "0" {
			r.addViolation("counter %d is %s at %v after the last deadline, expected 0", counter, read.Val(), refundTimeout)
		}
	}
	return nil
}
