package faults

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const localReadKey = "{local}counter"

// localReadForms read localReadKey, or a key that a write sets with it.
var localReadForms = map[string]func(context.Context, *redis.Client) (string, error){
	"GET": func(ctx context.Context, client *redis.Client) (string, error) {
		return client.Get(ctx, localReadKey).Result()
	},
	"MGET": func(ctx context.Context, client *redis.Client) (string, error) {
		values, err := client.MGet(ctx, localReadKey, "{local}absent").Result()
		if err != nil {
			return "", err
		}
		return fmt.Sprint(values[0]), nil
	},
	"MULTI": func(ctx context.Context, client *redis.Client) (string, error) {
		transaction := client.TxPipeline()
		transaction.Exists(ctx, "{local}absent")
		value := transaction.Get(ctx, localReadKey)
		_, err := transaction.Exec(ctx)
		return value.Val(), err
	},
	"EVAL_RO": func(ctx context.Context, client *redis.Client) (string, error) {
		return client.EvalRO(ctx, "return redis.call('GET', KEYS[1])", []string{localReadKey}).Text()
	},
}

// readAtAcknowledgement sends a read the moment that a write is acknowledged, and fails the test if it is stale.
func (c *testCluster) readAtAcknowledgement(ctx context.Context, writer, reader *redis.Client, form string) error {
	written, err := writer.Incr(ctx, localReadKey).Result()
	if err != nil {
		return err
	}
	value, err := redis.NewStringResult(localReadForms[form](ctx, reader)).Int64()
	if (err == nil || errors.Is(err, redis.Nil)) && value < written {
		c.t.Fatalf("%s at %s is stale: it returned %d after %d was acknowledged", form, reader.Options().Addr, value, written)
	}
	return err
}

// waitForLocalReads repeats readAtAcknowledgement until a read of each form was local.
func (c *testCluster) waitForLocalReads(writerSite, readerSite string) {
	c.t.Helper()
	writer, reader := c.connectClient(writerSite), c.connectClient(readerSite)
	for form := range localReadForms {
		c.waitUntil("a local "+form+" at "+readerSite, func(ctx context.Context) error {
			before := c.getMetric(readerSite, "onetrip_local_reads_total")
			if err := c.readAtAcknowledgement(ctx, writer, reader, form); err != nil {
				return err
			}
			// The metric follows within 100 ms, which is less than a write takes at the distant site.
			if err := reader.Incr(ctx, localReadKey).Err(); err != nil || c.getMetric(readerSite, "onetrip_local_reads_total") > before {
				return err
			}
			return errors.New("the read was not local")
		})
	}
}

// A write commits long before it has reached the reader, whose weight makes the scheme favor its reads.
func TestLocalReadsAtDistantSiteSeeAcknowledgedWrites(t *testing.T) {
	const writerSite, readerSite = "site0", "site2"
	acquireClusterSlot(t)
	layout := clustertest.NewTopology(3, 200*time.Millisecond)
	layout.RoundTrips[0][1], layout.RoundTrips[1][0], layout.Weights[2] = 10*time.Millisecond, 10*time.Millisecond, 1000*layout.Weights[2]
	c := startWorkloadCluster(t, &workload.Workload{Topology: layout}, localcluster.Options{MaxClockError: new(5 * time.Millisecond), Scheme: "advance-close"})
	c.waitForLocalReads(writerSite, readerSite)

	writer, reader := c.connectClient(writerSite), c.connectClient(readerSite)
	for site, skew := range map[string]string{readerSite: "-400", writerSite: "400"} {
		c.ApplyFault("skew-clock", skew, site)
		c.waitUntil("a read after a step at "+site, func(ctx context.Context) error { return c.readAtAcknowledgement(ctx, writer, reader, "GET") })
		if c.getMetric(site, "onetrip_clock_doubted") != 1 {
			t.Errorf("%s trusts its clock after a step of %s ms", site, skew)
		}
		c.ApplyFault("skew-clock", "0", site)
	}

	c.ApplyFault("pause", readerSite)
	c.waitForCommits(writerSite)
	c.ApplyFault("resume", readerSite)
	c.waitForLocalReads(writerSite, readerSite)
}
