//go:build linux

package nodesim

import (
	"slices"
	"testing"
	"time"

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
