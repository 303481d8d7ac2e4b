//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkSeatMapReads sends 100 MGETs of 5,000 seats and 100 SETs a second, all in one slot. The written keys start with writtenPrefix.
// It returns an error if any of them gets -OVERLOADED. The links carry many times the writes, but not the keys of the reads.
func checkSeatMapReads(t *testing.T, seed uint64, writtenPrefix string) error {
	t.Helper()
	const seatCount, readCount, interval, linkBytesPerSecond = 5000, 200, 10 * time.Millisecond, 1_000_000
	seats := make([]string, seatCount)
	for index := range seats {
		seats[index] = fmt.Sprint("{map}:seat:", index)
	}
	var refusedReadCount, refusedWriteCount atomic.Int64
	load := keepFirstSites(newBookingLoad(t, 4*time.Second), 3)
	runScenario(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(ctx context.Context, c *Cluster) error {
		c.ChangeLinks(func(from, to int) bool { return from != to }, func(link *simnet.Condition) { link.BytesPerSecond = linkBytesPerSecond })
		var group errgroup.Group
		sendCommand := func(site int, refusalCount *atomic.Int64, send func(*redis.Client) error) {
			group.Go(func() error {
				client := c.newSiteClient(site)
				defer func() { _ = client.Close() }()
				if err := send(client); !redis.HasErrorPrefix(err, "OVERLOADED") {
					return err
				}
				refusalCount.Add(1)
				return nil
			})
		}
		for index := range readCount {
			c.SleepUntil(time.Duration(index) * interval)
			site := index % len(c.Sites)
			sendCommand(site, &refusedReadCount, func(client *redis.Client) error { return client.MGet(ctx, seats...).Err() })
			sendCommand(site, &refusedWriteCount, func(client *redis.Client) error {
				return client.Set(ctx, fmt.Sprint(writtenPrefix, index), "sold", 0).Err()
			})
		}
		return group.Wait()
	}})
	if reads, writes := refusedReadCount.Load(), refusedWriteCount.Load(); reads+writes > 0 {
		return fmt.Errorf("of %d MGETs and as many SETs, %d and %d got -OVERLOADED; expected none", readCount, reads, writes)
	}
	return nil
}

func TestSeatMapReadsAreNotRefusedWhileOtherKeysAreWritten(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		testutil.RequireNoError(t, checkSeatMapReads(t, seed, "{map}:order:"))
	})
}

func TestSeatMapReadsAreNotRefusedWhileSeatsAreWritten(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		knownissue.ExpectFailure(t, func() error { return checkSeatMapReads(t, seed, "{map}:seat:") })
	})
}
