package monitoring

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/admin/statuspage"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkOverviews returns the first error of check on the next three rounds of the first node's page.
func (c *secureCluster) checkOverviews(t *testing.T, check func(*statuspage.Overview) error) (err error) {
	for round := 0; round < 3 && err == nil; round++ {
		time.Sleep(2 * time.Second)
		var overview statuspage.Overview
		testutil.RequireNoError(t, c.getAdmin().Call(t.Context(), http.MethodGet, "/overview", nil, &overview))
		err = check(&overview)
	}
	return err
}

func checkKeyIsNotWritten(name string) func(*statuspage.Overview) error {
	return func(overview *statuspage.Overview) error {
		for _, key := range overview.HotKeys {
			if key.Name == name && key.WriteRate > 0 {
				return fmt.Errorf("%s has %.0f writes a second, expected 0", name, key.WriteRate)
			}
		}
		return nil
	}
}

// repeatCommand sends arguments once a round trip until the end of t, and ignores the replies.
func repeatCommand(t *testing.T, client *redis.Client, arguments ...any) {
	var sender sync.WaitGroup
	sender.Go(func() {
		for ticks := time.Tick(roundTrip); t.Context().Err() == nil; <-ticks {
			client.Do(context.WithoutCancel(t.Context()), arguments...)
		}
	})
	t.Cleanup(sender.Wait)
}

func TestOverviewIsTrueDuringFaults(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	t.Run("a key that a transaction only reads", func(t *testing.T) {
		repeatCommand(t, c.newClient(0), "FCALL", "onetrip_exec", 2, "{s}read", "{s}written", 2, "GET", 1, 2, "INCR", 2)
		testutil.RequireNoError(t, c.checkOverviews(t, checkKeyIsNotWritten("{s}read")))
	})
	t.Run("floors after a restart during loss", func(t *testing.T) {
		c.ApplyFault("loss", "20", "site0")
		defer c.ApplyFault("loss", "0", "site0")
		c.ApplyFault("kill", "site0")
		c.ApplyFault("start", "site0")
		testutil.RequireNoError(t, c.checkOverviews(t, func(overview *statuspage.Overview) error {
			if floor := overview.Sites[0].Floor; floor > 1.5*float64(roundTrip.Milliseconds()) {
				return fmt.Errorf("the floor is %.0f ms, expected about %v", floor, roundTrip)
			}
			return nil
		}))
	})
	c.ApplyFault("kill", "site1", "site2")
	t.Run("refused writes", func(t *testing.T) {
		repeatCommand(t, c.newClient(0), "INCR", "refused")
		testutil.RequireNoError(t, c.checkOverviews(t, checkKeyIsNotWritten("refused")))
	})
	t.Run("clocks after a restart without a majority", func(t *testing.T) {
		c.ApplyFault("kill", "site0")
		c.ApplyFault("start", "site0")
		testutil.RequireNoError(t, c.checkOverviews(t, func(overview *statuspage.Overview) error {
			for _, condition := range overview.Health.Conditions {
				if condition.Kind == health.KindWrongClocks {
					return fmt.Errorf("the page says %q, although every clock is right", condition.Summary)
				}
			}
			return nil
		}))
	})
}

func TestPageIsNotGreenAfterThreeMissedRefreshes(t *testing.T) {
	output := startCluster(t, localcluster.Options{}).checkPage("paused-node")
	if strings.Contains(output, "verdict: good") {
		t.Error("the verdict is green 6 s after the node's last response; expected another colour")
	}
}

func TestPageDoesNotCountARunningSiteBehindACutLinkAsDown(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.ApplyFault("cut", "site0", "site1")
	c.checkPage("unreachable-site")
}
