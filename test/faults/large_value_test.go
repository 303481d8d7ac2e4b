package faults

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/localcluster"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestSmallCommandsOnLargeValueTakeBoundedMemoryLiveAndInReplay(t *testing.T) {
	const maxResidentBytes = 500 << 20
	c, ctx := startCluster(t, 3, localcluster.Options{}), t.Context()
	value := strings.Repeat("v", command.MaxValueBytes)
	checkReplicas := func() {
		for _, site := range c.sites {
			if actual, err := c.connectClient(site).Get(ctx, "big").Result(); actual != value {
				t.Errorf("GET at %s returned %d bytes and the error %v", site, len(actual), err)
			}
			if residentBytes := c.getMetric(site, "process_resident_memory_bytes"); residentBytes > maxResidentBytes {
				t.Errorf("%s has %.0f resident bytes, expected at most %d", site, residentBytes, maxResidentBytes)
			}
		}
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
