//go:build linux

package nodesim

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Partition 0 continues from its stored time bound. Partition 1 keeps the true time, since a majority of it does not reboot.
func TestTransactionsResumeAfterARebootWithLateClocksAndLocalReads(t *testing.T) {
	runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		p.scenario.MaxClockError = time.Millisecond
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		time.Sleep(15 * time.Second)
		p.Sites[1][1].Kill()
		p.Sites[2][1].Kill()
		p.rebootWithClockSkew(-time.Hour)
		time.Sleep(settlingDuration)
		for _, stopped := range slices.DeleteFunc(p.ListMachines(), (*Machine).IsRunning) {
			stopped.Start()
		}
		time.Sleep(settlingDuration)
		requireTransactions := func(value string) {
			p.runCommand(p.Sites[0][0], "MSET", "{b}", value, "{a}", value) // Its offer steps the clocks of partition 0.
			for range 6 {
				time.Sleep(2 * time.Second)
				p.requireFirstReply(p.Sites[0][0], "OK", "MSET", "{b}", value, "{a}", value)
			}
		}
		requireTransactions("held")
		_, err := p.Sites[0][0].GetAdminClient().AcceptTime(t.Context())
		testutil.RequireNoError(t, err)
		requireTransactions("sold")
	})
}

// Partition 0 steps to the clocks of partition 1, and suspends a piece with such a timestamp. Its restart undoes the step.
func TestSuspendedPieceOfLaterPartnerBlocksNoOtherTransactionWithLocalReads(t *testing.T) {
	runProcedure(t, 3, len(partitionTags), func(t *testing.T, p procedure) {
		p.scenario.MaxClockError = time.Millisecond
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		for _, machines := range p.Sites {
			machines[1].PowerOff()
		}
		for _, machines := range p.Sites {
			machines[1].SetClockSkew(2 * time.Hour)
			machines[1].Start()
		}
		time.Sleep(settlingDuration)
		transaction := []any{"MSET", partitionTags[0], 1, partitionTags[1], 1}
		p.waitForReply(p.Sites[0][0], "OK", transaction...)
		p.blockKey(partitionTags[0], transaction...)
		for _, machines := range p.Sites {
			machines[0].Kill()
		}
		for _, machines := range p.Sites {
			machines[0].Start()
		}
		time.Sleep(settlingDuration)
		p.waitForReply(p.Sites[0][0], "OK", "MSET", listKeysInSlots(1, slotmap.SlotCount/3-1)[0], 1, partitionTags[2], 1)
	})
}
