package faults

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkResidentBytes returns the resident memory of the largest node.
func (c *testCluster) checkResidentBytes() (largestBytes int) {
	const maxResidentBytes = 500 << 20
	for _, site := range c.sites {
		largestBytes = max(largestBytes, int(c.getMetric(site, "process_resident_memory_bytes")))
	}
	if largestBytes > maxResidentBytes {
		c.t.Errorf("a node has %d resident bytes, expected at most %d", largestBytes, maxResidentBytes)
	}
	return largestBytes
}

func TestSmallCommandsOnLargeValueTakeBoundedMemoryLiveAndInReplay(t *testing.T) {
	c, ctx := startCluster(t, 3, localcluster.Options{}), t.Context()
	value := strings.Repeat("v", rowformat.MaxValueBytes)
	checkReplicas := func() {
		for _, site := range c.sites {
			if actual, err := c.connectClient(site).Get(ctx, "big").Result(); actual != value {
				t.Errorf("GET at %s returned %d bytes and the error %v", site, len(actual), err)
			}
		}
		c.checkResidentBytes()
	}
	c.waitForCommits(c.sites...)
	testutil.RequireNoError(t, c.connectClient(c.sites[0]).Set(ctx, "big", value, 0).Err())
	pipeline := c.connectClient(c.sites[1]).Pipeline()
	for range 8000 {
		pipeline.Expire(ctx, "big", time.Hour)
	}
	pipeline.Exists(ctx, slices.Repeat([]string{"big"}, command.MaxReadKeys)...)
	_, err := pipeline.Exec(ctx)
	testutil.RequireNoError(t, err)
	checkReplicas()
	c.ApplyFault("kill", c.sites...)
	c.ApplyFault("start", c.sites...)
	c.waitForCommits(c.sites...)
	checkReplicas()
	c.checkDigests(c.sites...)
}

var largeValueCount = flag.Int("large-value-count", 0, "number of 1 MiB values in TestBurstsOnManyEvictedValues; 0 skips it")
var largeValueSiteCount = flag.Int("large-value-sites", 3, "number of sites in TestBurstsOnManyEvictedValues")

// runBurst sends commands 0 to count-1 in one pipeline for each of sites, and fails on an error reply.
func (c *testCluster) runBurst(name string, sites []string, count int, buildCommands func(index int) [][]any) {
	start := time.Now()
	var clients sync.WaitGroup
	for siteIndex, site := range sites {
		pipeline := c.connectClient(site).WithTimeout(5 * time.Minute).Pipeline()
		for index := siteIndex; index < count; index += len(sites) {
			for _, arguments := range buildCommands(index) {
				pipeline.Do(c.t.Context(), arguments...)
			}
		}
		clients.Go(func() {
			if replies, err := pipeline.Exec(c.t.Context()); err != nil {
				failed := slices.DeleteFunc(replies, func(reply redis.Cmder) bool { return reply.Err() == nil })
				c.t.Errorf("%s at %s: %d commands failed, the first with %v", name, site, len(failed), err)
			}
		})
	}
	clients.Wait()
	c.t.Logf("%s took %v; the largest node has %d MiB", name, time.Since(start).Round(time.Millisecond), c.checkResidentBytes()>>20)
}

func TestBurstsOnManyEvictedValues(t *testing.T) {
	if *largeValueCount == 0 {
		t.Skip("writes gigabytes and needs an idle machine; set -large-value-count")
	}
	c, count := startCluster(t, *largeValueSiteCount, localcluster.Options{CacheBytes: 32 << 20}), *largeValueCount
	c.waitForCommits(c.sites...)
	client, value, keys := c.connectClient(c.sites[0]), strings.Repeat("v", rowformat.MaxValueBytes-1), make([]any, count)
	var loaders errgroup.Group
	loaders.SetLimit(8)
	for index := range keys {
		keys[index] = fmt.Sprint("{k}", index)
		loaders.Go(func() error { return client.Do(t.Context(), "SET", keys[index], value).Err() })
	}
	testutil.RequireNoError(t, loaders.Wait())
	c.waitForStoreFlush(c.sites...)
	restartNodes := func() {
		c.ApplyFault("kill", c.sites...)
		c.ApplyFault("start", c.sites...)
		c.waitForCommits(c.sites...)
		t.Logf("after a restart the largest node has %d MiB", c.checkResidentBytes()>>20)
	}
	restartNodes()
	for _, name := range []string{"EXPIRE", "APPEND"} {
		c.runBurst(name, c.sites, count, func(index int) [][]any {
			return [][]any{{name, keys[index], map[string]int{"EXPIRE": 3600, "APPEND": 1}[name]}}
		})
	}
	c.runBurst("MULTI of PERSISTs", c.sites, count/16, func(index int) [][]any {
		commands := [][]any{{"MULTI"}}
		for _, key := range keys[16*index:][:16] {
			commands = append(commands, []any{"PERSIST", key})
		}
		return append(commands, []any{"EXEC"})
	})
	for _, name := range []string{"STALEGET", "MGET"} {
		c.runBurst(name, c.sites[1:2], min(count/4, 300), func(index int) [][]any { return [][]any{append([]any{name}, keys[4*index:][:4]...)} })
	}
	c.runBurst("ONCE GETEX", c.sites, count, func(index int) [][]any { return [][]any{{"ONCE", index, "GETEX", keys[0]}} })
	restartNodes()
	c.runBurst("DEL", c.sites[:1], 1, func(int) [][]any { return [][]any{append([]any{"DEL"}, keys[:min(count, command.MaxWriteKeys)-1]...)} })
	c.checkDigests(c.sites...)
}
