//go:build linux

package nodesim

import (
	"testing"
	"time"
)

// sleepDuringSlew waits for a duration of the true time.
func sleepDuringSlew(duration time.Duration) { time.Sleep(duration * slewDivisor / (slewDivisor - 1)) }

func TestSlewOfAllClocksEndsNoHoldEarly(t *testing.T) {
	t.Parallel()
	const holdDuration, margin = 2 * time.Minute, 2 * time.Second
	for _, variant := range []string{"running", "killed", "open interval"} {
		t.Run(variant, func(t *testing.T) {
			runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
				machines, first := p.ListMachines(), p.Sites[0][0]
				if variant == "open interval" {
					for _, m := range machines {
						m.PowerOff()
					}
					machines = machines[:2]
					first.SetClockSkew(clockStep)
					startMachines(machines...)
					for _, m := range machines {
						p.waitForSuccess(m.GetAdminClient().TrustDisk)
					}
					p.requireStoredKeys(first)
				}
				startTime := time.Now()
				for _, m := range machines {
					m.clocks.slewStart.Store(&startTime)
				}
				p.requireFirstReply(first, "OK", "SET", "hold", "held", "EX", holdDuration.Seconds())
				if variant == "killed" {
					for _, m := range machines {
						m.Kill()
					}
					sleepDuringSlew(holdDuration * 3 / 4)
					startMachines(machines...)
				}
				sleepDuringSlew(holdDuration - margin - time.Since(startTime) + first.clocks.ReadSlew())
				p.requireFirstReply(first, "held", "GET", "hold")
				sleepDuringSlew(2 * margin)
				p.requireFirstReply(first, "0", "EXISTS", "hold")
				if variant != "open interval" {
					p.requireFirstReply(first, pendingStepRefusal, "EXPIREAT", "hold", startTime.Add(time.Hour).Unix())
				}
			})
		})
	}
}
