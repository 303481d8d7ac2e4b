//go:build linux

package nodesim

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkCartSettlement reboots five sites, of which four return, two with wrong clocks. The interval is open until those are repaired.
// applyFault follows that repair. The result is an error if a deadline is over maxLateness late.
func (p procedure) checkCartSettlement(maxLateness time.Duration, applyFault func()) (violation error) {
	const holdDuration = 10 * time.Minute
	m := p.Sites[2][0]
	for _, machine := range p.ListMachines() {
		machine.PowerOff()
	}
	for site, machines := range p.Sites[:4] {
		for _, machine := range machines {
			if site < 2 {
				machine.SetClockSkew(time.Minute)
			}
			machine.Start()
		}
	}
	p.requireStoredKeys(m)
	time.Sleep(settlingDuration)
	earliest := time.Now().Add(holdDuration)
	p.requireFirstReply(m, "[OK OK]", "FCALL", "onetrip_exec", 2, storedKeys[0], storedKeys[1],
		5, "SET", 1, "held", "PX", holdDuration.Milliseconds(), 5, "SET", 2, "held", "PX", holdDuration.Milliseconds())
	time.Sleep(20 * time.Second)
	p.requireFirstReply(m, "NOQUORUM", "PEXPIRETIME", storedKeys[0])
	for _, machine := range p.ListMachines() {
		if machine.SetClockSkew(0); !machine.IsRunning() {
			machine.Start()
		}
	}
	applyFault()
	time.Sleep(20 * time.Second)
	for _, key := range storedKeys {
		deadline, err := strconv.ParseInt(p.runCommand(m, "PEXPIRETIME", key), 10, 64)
		testutil.RequireNoError(p.t, err)
		if lateness := time.UnixMilli(deadline).Sub(earliest); lateness < 0 {
			p.t.Errorf("the deadline of %s is %v early", key, -lateness)
		} else if lateness > maxLateness {
			violation = fmt.Errorf("the deadline of %s is %v late; expected at most %v", key, lateness, maxLateness)
		}
	}
	return violation
}

func TestProvisionalDeadlinesOfACartAreSettledTogether(t *testing.T) {
	runBootstrappedProcedure(t, 5, 2, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkCartSettlement(time.Second, func() {}))
	})
}

// Site 0 coordinates partition 1, and only its node of partition 0 has probed the start.
func TestProvisionalDeadlinesOfACartAreSettledTogetherWhileANodeIsDown(t *testing.T) {
	runBootstrappedProcedure(t, 5, 2, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkCartSettlement(time.Second, p.Sites[0][0].Kill))
	})
}

// No node knows the start's process, so both deadlines count from their settlement, which is over 20 s after the cart.
func TestProvisionalDeadlinesWithUnknownStartAreSettledWhileANodeIsSilent(t *testing.T) {
	runBootstrappedProcedure(t, 5, 2, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkCartSettlement(35*time.Second, func() {
			for _, machine := range p.ListMachines() {
				machine.PowerOff()
			}
			for _, machine := range slices.Concat(p.Sites[:4]...) {
				machine.Start()
			}
		}))
	})
}
