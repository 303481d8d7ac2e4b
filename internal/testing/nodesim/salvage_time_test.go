//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// The third site gets a position of the corrected protocol clock, and keeps its offset of the earlier one.
func TestSalvageTimeFollowsCatchUpWithoutService(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.killWithSkewedProtocolClock()
		for _, m := range p.ListMachines(0, 1) {
			m.Start()
		}
		p.waitForReply(p.Sites[1][0], "OK", "SET", "seat", "sold")
		time.Sleep(settlingDuration)
		for _, m := range p.ListMachines(0, 1) {
			m.Kill()
		}
		p.Sites[2][0].memory = &diskproof.Memory{} // After this reboot, two sites cannot serve.
		for _, m := range p.ListMachines(1, 2) {
			m.Start()
		}
		time.Sleep(settlingDuration)
		knownissue.ExpectFailure(t, p.checkSalvageTime)
	})
}
