package faults

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

// tokenRepeater resends one write for each key, so that each token is looked up while the bound passes it.
type tokenRepeater struct {
	keys      []string
	retention time.Duration
	counts    []int
	// sentAt is, for each key, the start of the first round that may have produced its count.
	sentAt []time.Time
}

func (r *tokenRepeater) runRound(ctx context.Context, client *redis.Client) error {
	var replies []redis.Cmder
	start := time.Now()
	err := pollUntil(ctx, func(ctx context.Context) (err error) {
		pipeline := client.Pipeline()
		for _, key := range r.keys {
			pipeline.Do(ctx, "ONCE", "token", "INCR", key)
		}
		replies, err = pipeline.Exec(ctx)
		return err
	})
	for index := 0; err == nil && index < len(replies); index++ {
		count, _ := replies[index].(*redis.Cmd).Int()
		increase, elapsed := count-r.counts[index], time.Since(r.sentAt[index])
		if increase < 0 || time.Duration(increase)*r.retention > elapsed {
			err = fmt.Errorf("%s went from %d to %d in %v, with a retention of %v", r.keys[index], r.counts[index], count, elapsed, r.retention)
		} else if increase > 0 {
			r.counts[index], r.sentAt[index] = count, start
		}
	}
	return err
}

func TestTokensExpireAlikeAtEveryReplicaAndNeverEarly(t *testing.T) {
	const retention, keyCount = time.Second, 100
	c := startCluster(t, 3, localcluster.Options{TokenRetention: retention})
	var rounds []func(int) error
	for siteIndex, site := range c.getOtherSites() {
		r, client := &tokenRepeater{retention: retention, counts: make([]int, keyCount), sentAt: make([]time.Time, keyCount)}, c.connectClient(site)
		for index := range keyCount {
			r.keys = append(r.keys, strconv.Itoa(siteIndex*keyCount+index)) // in distinct slots
		}
		rounds = append(rounds, func(int) error { return r.runRound(t.Context(), client) })
	}
	stop := c.repeatUntilStopped(rounds...)
	for _, site := range c.getOtherSites() {
		c.ApplyFault("kill", site)
		survivor := c.connectClient(c.getOtherSites(site)[0])
		c.waitUntil("the expiry of a token without "+site, func(ctx context.Context) error {
			if count, err := survivor.Do(ctx, "ONCE", "probe", "INCR", site).Int(); count < 2 {
				return fmt.Errorf("the count is %d, with the error %w", count, err)
			}
			return nil
		})
		c.ApplyFault("start", site)
		c.waitUntilReady(c.getOtherSites()...)
		c.checkDigests(c.getOtherSites()...)
	}
	stop()
}
