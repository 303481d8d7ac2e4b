package faults

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

// incrementSource also stores a random number, on which the replicas' digests must agree.
const incrementSource = `redis.call('SET', KEYS[2], math.random(1e9)) return redis.call('INCR', KEYS[1])`

// counterHistory checks that increments have distinct results, each above those acknowledged before its start.
type counterHistory struct {
	mutex   sync.Mutex
	results map[int]bool
	maximum int
}

func (h *counterHistory) getMaximum() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.maximum
}

func (h *counterHistory) runIncrement(ctx context.Context, client *redis.Client, token string) error {
	result, lowerBound := 0, h.getMaximum()
	err := pollUntil(ctx, func(ctx context.Context) (err error) {
		result, err = client.Do(ctx, "ONCE", token, "EVALSHA", redis.NewScript(incrementSource).Hash(), 2, "{s}count", "{s}"+token).Int()
		if redis.HasErrorPrefix(err, "NOSCRIPT") {
			result, err = client.Do(ctx, "ONCE", token, "EVAL", incrementSource, 2, "{s}count", "{s}"+token).Int()
		}
		return err
	})
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil && (result <= lowerBound || h.results[result]) {
		err = fmt.Errorf("token %s got the result %d, expected a new one above %d", token, result, lowerBound)
	}
	h.results[result], h.maximum = true, max(h.maximum, result)
	return err
}

func TestScriptsRunOnceAndAlikeWhileSitesCrash(t *testing.T) {
	c, history := startCluster(t, 3, localcluster.Options{}), counterHistory{results: map[int]bool{}}
	var rounds []func(int) error
	for _, site := range c.sites {
		client, roundCount := c.connectClient(site), 0
		rounds = append(rounds, func(int) error {
			roundCount++
			return history.runIncrement(t.Context(), client, fmt.Sprint(site, roundCount))
		})
	}
	stop := c.repeatUntilStopped(rounds...)
	for _, site := range c.sites {
		c.ApplyFault("kill", site)
		time.Sleep(time.Second)
		c.ApplyFault("start", site)
		c.waitUntilReady(c.sites...)
	}
	stop()
	t.Logf("%d increments", len(history.results))
	for _, site := range c.sites {
		c.waitUntil("a read of the counter at "+site, func(ctx context.Context) error {
			count, err := c.connectClient(site).EvalRO(ctx, "return redis.call('GET', KEYS[1])", []string{"{s}count"}).Int()
			if err == nil && count != len(history.results) {
				t.Errorf("%s has the count %d, expected %d", site, count, len(history.results))
			}
			return err
		})
	}
	c.checkDigests(c.sites...)
}
