package faults

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

// replyTimeout exceeds the 4 s within which a running node answers every command.
const replyTimeout = 10 * time.Second

func init() { logging.Disable() }

type outcome string

const (
	outcomeAcknowledged outcome = "acknowledged"
	outcomeRefused      outcome = "refused"
	outcomeUnknown      outcome = "unknown"
	outcomeUnanswered   outcome = "unanswered"
)

// writeRecord holds the outcome of each write that the test sent. Each has a key of its own, which is also its value.
type writeRecord struct {
	lastNumber atomic.Int64
	mutex      sync.Mutex
	outcomes   map[string]outcome
}

func (r *writeRecord) listKeys() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.outcomes))
}

// connectClient returns a client that never resends a command.
func (c *testCluster) connectClient(target string) *redis.Client {
	client := redis.NewClient(&redis.Options{
		Addr: c.getNode(target).ClientAddress, MaxRetries: -1, DialerRetries: 1, ReadTimeout: replyTimeout, PoolSize: 64,
	})
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

func classifyReply(reply *redis.StatusCmd) outcome {
	switch {
	case reply.Val() == "OK":
		return outcomeAcknowledged
	case redis.HasErrorPrefix(reply.Err(), "NOQUORUM"), redis.HasErrorPrefix(reply.Err(), "OVERLOADED"):
		return outcomeRefused
	case redis.HasErrorPrefix(reply.Err(), "UNKNOWN"):
		return outcomeUnknown
	}
	return outcomeUnanswered
}

// writeKeys pipelines writes of keyCount new keys, records their outcomes and counts them.
// It may be called from any goroutine.
func (c *testCluster) writeKeys(client *redis.Client, keyCount int) map[outcome]int {
	ctx, pipeline, replies := c.t.Context(), client.Pipeline(), map[string]*redis.StatusCmd{}
	for range keyCount {
		key := "recorded:" + strconv.FormatInt(c.writes.lastNumber.Add(1), 10)
		replies[key] = pipeline.Set(ctx, key, key, 0)
	}
	_, _ = pipeline.Exec(ctx) // Each reply has its own error.
	c.writes.mutex.Lock()
	defer c.writes.mutex.Unlock()
	if c.writes.outcomes == nil {
		c.writes.outcomes = map[string]outcome{}
	}
	counts := map[outcome]int{}
	for key, reply := range replies {
		c.writes.outcomes[key] = classifyReply(reply)
		counts[classifyReply(reply)]++
	}
	return counts
}

// writeAtTargets writes keyCount keys through each of targets at once, and counts the outcomes.
func (c *testCluster) writeAtTargets(keyCount int, targets ...string) map[outcome]int {
	var writers sync.WaitGroup
	results := make([]map[outcome]int, len(targets))
	for index, target := range targets {
		writers.Go(func() { results[index] = c.writeKeys(c.connectClient(target), keyCount) })
	}
	writers.Wait()
	totals := map[outcome]int{}
	for _, counts := range results {
		for kind, count := range counts {
			totals[kind] += count
		}
	}
	return totals
}

// waitForCommits waits until each of targets has acknowledged a whole batch of writes over many slots.
func (c *testCluster) waitForCommits(targets ...string) {
	c.t.Helper()
	const keyCount = 20
	c.waitUntil("commits at "+strings.Join(targets, ", "), func(context.Context) error {
		if counts := c.writeAtTargets(keyCount, targets...); counts[outcomeAcknowledged] != keyCount*len(targets) {
			return fmt.Errorf("the outcomes are %v", counts)
		}
		return nil
	})
}

// checkRefusals checks that targets answer writes but acknowledge none, and waits until they refuse all.
// A write is -UNKNOWN only while its node has not noticed the loss of the majority.
func (c *testCluster) checkRefusals(targets ...string) {
	c.t.Helper()
	c.waitUntil("refusals at "+strings.Join(targets, ", "), func(context.Context) error {
		counts := c.writeAtTargets(20, targets...)
		if counts[outcomeAcknowledged]+counts[outcomeUnanswered] > 0 {
			c.t.Fatalf("without a majority, the outcomes at %v are %v", targets, counts)
		}
		if counts[outcomeUnknown] > 0 {
			return fmt.Errorf("the outcomes are %v", counts)
		}
		return nil
	})
}

// readKeys returns the values of keys, nil for a missing one. It repeats a read that is refused.
func (c *testCluster) readKeys(target string, keys ...string) (values []any) {
	c.t.Helper()
	client := c.connectClient(target)
	for batch := range slices.Chunk(keys, 8192) {
		c.waitUntil("a read at "+target, func(ctx context.Context) error {
			batchValues, err := client.MGet(ctx, batch...).Result()
			values = append(values, batchValues...)
			return err
		})
	}
	return values
}

// checkWrites checks that each of targets has every acknowledged write and no refused one, and that
// they agree on all others.
func (c *testCluster) checkWrites(targets ...string) {
	c.t.Helper()
	keys := c.writes.listKeys()
	var firstValues []any
	for _, target := range targets {
		values := c.readKeys(target, keys...)
		if firstValues == nil {
			firstValues = values
		}
		for index, key := range keys {
			expected := firstValues[index]
			switch recorded := c.writes.outcomes[key]; {
			case recorded == outcomeRefused:
				expected = nil
			case recorded == outcomeAcknowledged, expected != nil:
				expected = key
			}
			if values[index] != expected {
				c.t.Fatalf("%s, whose write was %s, is %v at %s; expected %v", key, c.writes.outcomes[key], values[index], target, expected)
			}
		}
	}
}

// killWithWritesInFlight sends writeCount writes to site, kills it once waitForCrash returns, and returns the
// time of the kill and the number of writes without an answer.
func (c *testCluster) killWithWritesInFlight(site string, writeCount int, waitForCrash func()) (killTime time.Time, unansweredCount int) {
	c.t.Helper()
	const connectionCount = 40
	counted := make(chan map[outcome]int)
	go func() {
		counted <- c.writeAtTargets(writeCount/connectionCount, slices.Repeat([]string{site}, connectionCount)...)
	}()
	waitForCrash()
	killTime = time.Now()
	c.ApplyFault("kill", site)
	return killTime, (<-counted)[outcomeUnanswered]
}
