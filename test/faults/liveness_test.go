package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin/statuspage"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// waitForRefund sets a short hold through target, and waits for the sweep to refund it. It never names the
// expired hold, which would cause the refund.
func (c *testCluster) waitForRefund(target, tag string) {
	c.t.Helper()
	client, hold, counter := c.connectClient(target), "{"+tag+"}hold", "{"+tag+"}counter"
	c.waitUntil("the write of "+hold, func(ctx context.Context) error {
		transaction := client.TxPipeline()
		transaction.Do(ctx, "SET", hold, 1, "PX", 200)
		transaction.Do(ctx, "ONEXPIRE", hold, counter, 1)
		_, err := transaction.Exec(ctx)
		return err
	})
	c.waitForPositiveCounter(target, counter)
}

// waitForPositiveCounter waits for a refund to a counter that ONEXPIRE has created as 0.
func (c *testCluster) waitForPositiveCounter(target, counter string) {
	c.t.Helper()
	client := c.connectClient(target)
	c.waitUntil("the refund to "+counter, func(ctx context.Context) error {
		value, err := client.Get(ctx, counter).Int()
		if err == nil && value <= 0 {
			return fmt.Errorf("%s is %d; expected a positive value", counter, value)
		}
		return err
	})
}

// waitForDelegate waits until the first site's writes are issued by delegate. Delays that were measured during a stall can select another at first.
func (c *testCluster) waitForDelegate(delegate string) {
	c.t.Helper()
	c.waitUntil(delegate+" to be the delegate", func(ctx context.Context) error {
		var trace statuspage.SchemeTrace
		if err := c.getAdmin(c.sites[0]).Call(ctx, http.MethodGet, "/spread?partition=0&node="+c.getNode(c.sites[0]).Name, nil, &trace); err != nil {
			return err
		}
		if spread := trace.Spreads[0]; spread.Site != 0 || c.sites[spread.Origin] != delegate {
			return fmt.Errorf("the delegate of %s is %s", c.sites[spread.Site], c.sites[spread.Origin])
		}
		return nil
	})
}

func TestFault18CutFromDelegateStopsNeitherWritesNorRefunds(t *testing.T) {
	// Tokyo is the first coordinator. Singapore lies between the other two sites, so it is the leader.
	c := startCluster(t, 3, localcluster.Options{Scheme: "leader"})
	toDelegate, fromDelegate := []string{"tokyo", "singapore"}, []string{"singapore", "tokyo"}
	waitForFallback := func(expected bool) {
		c.waitUntil(fmt.Sprintf("IsFallback to be %t with all sites live", expected), func(context.Context) error {
			if status := c.getStatus("tokyo"); status.IsFallback != expected || len(status.LiveSites) != len(c.sites) {
				return errors.New(status.Reason)
			}
			return nil
		})
	}
	c.runUnderLoad(6*time.Second, func() {
		for name, links := range map[string][][]string{"to": {toDelegate}, "from": {fromDelegate}, "both": {toDelegate, fromDelegate}} {
			c.waitForDelegate("singapore")
			for _, link := range links {
				c.ApplyFault("cut", link...)
			}
			waitForFallback(true)
			c.waitUntilReady(c.sites...)
			c.waitForCommits(c.sites...)
			c.waitForRefund("tokyo", name)
			c.ApplyFault("heal")
			waitForFallback(false)
			c.waitUntilReady(c.sites...)
		}
	})
}

func TestFault14ProtocolClockAheadBlocksNoOtherSite(t *testing.T) {
	// The other sites reboot with wall clocks that were set back, so the protocol clock of Singapore is 10 min ahead of
	// theirs, and slews back for hours. Singapore lies between Tokyo and Mumbai, so the fixed quorum includes it.
	c := startCluster(t, 3, localcluster.Options{Scheme: "fixed-quorum"})
	others := c.getOtherSites("singapore")
	c.ApplyFault("partition", "singapore")
	c.ApplyFault("power-off", others...)
	for _, site := range others { // With a holdover or a stored bound, they would compensate the step.
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(c.getNode(site).DataDirectory, "time-bound")))
	}
	c.ApplyFault("skew-clock", append([]string{"-600000"}, others...)...)
	c.ApplyFault("start", others...)
	c.trustDisks(others...)
	c.waitForCommits(others...)
	if lag := time.Since(time.Unix(0, int64(c.getStatus("tokyo").ProtocolTime))); lag < 9*time.Minute {
		t.Fatalf("the protocol clock of Tokyo is %v behind; expected 10m", lag)
	}
	c.ApplyFault("heal")
	c.waitUntil("a fixed quorum among all sites", func(context.Context) error {
		if status := c.getStatus("tokyo"); len(status.LiveSites) != len(c.sites) || status.IsFallback {
			return errors.New(status.Reason)
		}
		return nil
	})
	// A seal lets single batches commit even if Singapore rejects every proposal.
	const keyCount, batchCount = 20, 50
	c.waitUntil("consecutive commits", func(context.Context) error {
		for batch := range batchCount {
			if counts := c.writeAtTargets(keyCount, others...); counts[outcomeAcknowledged] != keyCount*len(others) {
				return fmt.Errorf("the outcomes of batch %d are %v", batch, counts)
			}
		}
		return nil
	})
	c.checkWrites(others...)
}
