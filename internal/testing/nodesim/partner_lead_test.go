//go:build linux

package nodesim

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkCartsWithPartnerLead reboots partition 1 under max_clock_error with clocks that are ahead by lead, and then sends 30 carts
// a second on one pair of keys. It returns an error if over maxRefusedPercent of them get OVERLOADED.
func (p procedure) checkCartsWithPartnerLead(lead time.Duration, maxRefusedPercent int64) error {
	const cartCount = 600
	p.scenario.MaxClockError = time.Millisecond
	testutil.RequireNoError(p.t, p.bootstrapCluster(p.t.Context()))
	p.restartSecondPartition(lead)
	time.Sleep(settlingDuration)
	p.waitForReply(p.Sites[0][0], "OK", "MSET", "{a}", 0, "{b}", 0)
	time.Sleep(3 * time.Second)
	var running sync.WaitGroup
	var refusedCount atomic.Int64
	for index := range cartCount {
		running.Go(func() {
			if reply := p.runCommand(p.Sites[index%len(p.Sites)][0], "MSET", "{a}", index, "{b}", index); strings.HasPrefix(reply, "OVERLOADED") {
				refusedCount.Add(1)
			} else if reply != "OK" {
				p.t.Errorf("cart %d replies %q, expected OK or OVERLOADED", index, reply)
			}
		})
		time.Sleep(time.Second / 30)
	}
	running.Wait()
	if 100*refusedCount.Load() > maxRefusedPercent*cartCount {
		return fmt.Errorf("%d of %d carts got OVERLOADED with a lead of %v, expected at most %d%%", refusedCount.Load(), cartCount, lead, maxRefusedPercent)
	}
	return nil
}

// Partition 0 returns to its wall clocks between its steps, so the lead periodically reaches that of the expected failure below.
func TestPartnerLeadUnderASecondRefusesFewCartsWithLocalReads(t *testing.T) {
	runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkCartsWithPartnerLead(950*time.Millisecond, 10))
	})
}

func TestPartnerLeadBelowTheBacklogLimitRefusesNoCart(t *testing.T) {
	runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkCartsWithPartnerLead(100*time.Millisecond, 0))
	})
}

func TestPartnerLeadBelowTheStepThresholdRefusesNoCart(t *testing.T) {
	runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		knownissue.ExpectFailure(t, func() error { return p.checkCartsWithPartnerLead(240*time.Millisecond, 0) })
	})
}
