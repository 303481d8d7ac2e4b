//go:build linux

package nodesim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestListingsBetweenWritesAreAnsweredWithin4Seconds(t *testing.T) {
	const pairCount, roundTrip, maxDuration = 25, 124 * time.Millisecond, 4 * time.Second
	forEachSeed(t, func(t *testing.T, seed uint64) {
		var duration time.Duration
		load := keepFirstSites(newBookingLoad(t, 3*time.Second), 3)
		load.Topology.RoundTrips = [][]time.Duration{{0, roundTrip, roundTrip}, {roundTrip, 0, roundTrip}, {roundTrip, roundTrip, 0}}
		runScenario(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(ctx context.Context, c *Cluster) error {
			client, start := c.newSiteClient(0), time.Now()
			pipeline := client.Pipeline()
			for index := range pairCount {
				pipeline.Do(ctx, "SET", fmt.Sprint("listed:", index), 1)
				pipeline.Do(ctx, "SCAN", 0)
			}
			_, err := pipeline.Exec(ctx)
			duration = time.Since(start)
			return errors.Join(err, client.Close())
		}})
		if duration > maxDuration {
			t.Errorf("%d pairs of SET and SCAN took %v, expected at most %v", pairCount, duration, maxDuration)
		}
	})
}

// The callers of a multiplexing client send 90 SETs and 10 listings a second.
func TestSharedConnectionWithListingsIsAnsweredWithin4Seconds(t *testing.T) {
	const commandCount, interval, maxLatency = 1500, 10 * time.Millisecond, 4 * time.Second
	runOnEquidistantSites(t, 150*time.Millisecond, func(t *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "{a}", "cart", "{b}", "cart")
		for _, listing := range [][]string{{"SCAN", "0"}, {"DBSIZE"}} {
			client := p.newSiteClient(0)
			connection, err := client.Options().Dialer(t.Context(), "tcp", p.Sites[0][0].ClientAddress)
			testutil.RequireNoError(t, errors.Join(err, client.Close()))
			start := time.Now()
			go func() {
				for index := range commandCount {
					arguments := []string{"SET", fmt.Sprint("listed:", index), "1"}
					if index%10 == 0 {
						arguments = listing
					}
					time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
					_, _ = connection.Write(resp.AppendRequest(nil, arguments...)) // The reader reports a failure.
				}
			}()
			replies := resp.NewReplyReader(connection)
			for index := range commandCount {
				reply, err := replies.ReadEncoded()
				testutil.RequireNoError(t, err)
				isRefusedCount := listing[0] == "DBSIZE" && index%10 == 0 && bytes.HasPrefix(reply, []byte("-OVERLOADED the listings"))
				if latency := time.Since(start) - time.Duration(index)*interval; latency > maxLatency || reply[0] == '-' && !isRefusedCount {
					t.Fatalf("beside %v, command %d got %q after %v, expected its result within %v", listing, index, reply, latency, maxLatency)
				}
			}
			testutil.RequireNoError(t, connection.Close())
		}
	})
}
