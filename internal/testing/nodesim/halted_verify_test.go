//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// A wrongly trusted snapshot of a volume lacks a write of the first site, whose return halts the partition.
func TestVerifyDoesNotWaitForHaltedReplicas(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		first, second, third := p.Sites[0][0], p.Sites[1][0], p.Sites[2][0]
		third.Kill()
		p.waitForReply(first, "OK", "SET", "seat", "old")
		image, err := second.disk.cloneAfterCrash(100, second.random)
		testutil.RequireNoError(t, err)
		p.waitForReply(first, "OK", "SET", "seat", "new")
		time.Sleep(settlingDuration)
		first.Kill()
		second.PowerOff()
		second.disk = image
		second.Start()
		third.Start()
		time.Sleep(settlingDuration)
		p.waitForSuccess(func(ctx context.Context) error { return second.GetAdminClient().TrustDisk(ctx) })
		p.waitForReply(second, "old", "GET", "seat")
		first.Start()
		time.Sleep(settlingDuration)

		start := time.Now()
		verification, err := first.GetAdminClient().Verify(t.Context())
		testutil.RequireNoError(t, err)
		for _, site := range p.GetConfiguration().Sites {
			p.requireError(verification.Check(), site.Name+" has halted")
		}
		if duration := time.Since(start); duration > ReplyLimit {
			t.Errorf("verify took %v, expected at most %v", duration, ReplyLimit)
		}
	})
}
