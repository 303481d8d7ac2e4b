//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The third site gets a position of the corrected protocol clock without a majority.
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
		testutil.RequireNoError(t, p.checkSalvageTime())
	})
}

// An earlier time would make the operator prefer a backup that lacks the write.
func TestSalvageTimeCoversWriteReceivedWithoutService(t *testing.T) {
	testutil.SkipIfShort(t)
	runBootstrappedProcedure(t, 5, 1, func(t *testing.T, p procedure) {
		survivor := p.Sites[4][0]
		survivor.Kill()
		time.Sleep(storeFlushDuration)
		writeTime := time.Now()
		p.waitForReply(p.Sites[3][0], "OK", "SET", "later", "sold")
		time.Sleep(time.Second)
		for _, m := range p.ListMachines(0, 1, 2) {
			m.Kill()
		}
		stopTime := time.Now()
		survivor.Start()
		time.Sleep(settlingDuration)
		p.Sites[3][0].Kill()
		survivors, err := survivor.GetAdminClient().FindSurvivors(t.Context())
		testutil.RequireNoError(t, err)
		if actual := survivors[0]; actual.KeyCount != int64(len(storedKeys)+1) || actual.CompleteTime.Before(writeTime.Add(-time.Second)) || actual.CompleteTime.After(stopTime) {
			t.Errorf("the survivor is %+v, expected %d keys and a time from a second before %v to %v", actual, len(storedKeys)+1, writeTime, stopTime)
		}
	})
}
