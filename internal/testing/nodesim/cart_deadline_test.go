//go:build linux

package nodesim

import (
	"strconv"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Four of five sites return from a reboot, two of them with wrong clocks. The interval is open until those are repaired.
func TestProvisionalDeadlinesOfACartAreSettledTogether(t *testing.T) {
	const holdDuration, maxLateness = 10 * time.Minute, time.Second
	runBootstrappedProcedure(t, 5, 2, func(t *testing.T, p procedure) {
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
		time.Sleep(20 * time.Second)
		for _, key := range storedKeys {
			deadline, err := strconv.ParseInt(p.runCommand(m, "PEXPIRETIME", key), 10, 64)
			testutil.RequireNoError(t, err)
			if lateness := time.UnixMilli(deadline).Sub(earliest); lateness < 0 || lateness > maxLateness {
				t.Errorf("the deadline of %s is %v late; expected 0 to %v", key, lateness, maxLateness)
			}
		}
	})
}
