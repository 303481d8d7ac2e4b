//go:build linux

package nodesim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkTransactionBesideSuspendedPiece reboots partition 0 under max_clock_error, while it has a suspended piece with partition 1,
// whose clocks have partnerSkew. It returns an error if a transaction across the partitions 0 and 2 then gets NOQUORUM.
func (p procedure) checkTransactionBesideSuspendedPiece(partnerSkew time.Duration) error {
	p.scenario.MaxClockError = time.Millisecond
	testutil.RequireNoError(p.t, p.bootstrapCluster(p.t.Context()))
	p.restartSecondPartition(partnerSkew)
	time.Sleep(settlingDuration)
	source := p.Sites[0][0]
	suspendedTransaction := []any{"MSET", partitionTags[0], 1, partitionTags[1], 1}
	p.waitForReply(source, "OK", suspendedTransaction...)
	p.blockKey(partitionTags[0], suspendedTransaction...)
	for _, machines := range p.Sites {
		machines[0].PowerOff()
	}
	for _, machines := range p.Sites {
		machines[0].Start()
	}
	time.Sleep(settlingDuration)
	key := listKeysInSlots(1, slotmap.SlotCount/3-1)[0]
	p.waitForReply(source, "OK", "SET", key, 0)
	p.waitForReply(source, "OK", "SET", partitionTags[2], 0)
	transaction := []any{"MSET", key, 1, partitionTags[2], 1}
	p.runCommand(source, transaction...) // The transaction that causes a clock step can be refused.
	time.Sleep(2 * time.Second)
	reply := p.runCommand(source, transaction...)
	if reply == "OK" {
		return nil
	}
	err := fmt.Errorf("%v replies %q, expected OK", transaction, reply)
	if !strings.HasPrefix(reply, "NOQUORUM") {
		p.t.Fatal(err)
	}
	return err
}

func TestSuspendedPieceBlocksNoOtherTransactionAfterARebootWithLocalReads(t *testing.T) {
	runProcedure(t, 3, len(partitionTags), func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkTransactionBesideSuspendedPiece(0))
	})
}

func TestSuspendedPieceUnderAMinuteAheadBlocksNoOtherTransactionWithLocalReads(t *testing.T) {
	runProcedure(t, 3, len(partitionTags), func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkTransactionBesideSuspendedPiece(40*time.Second))
	})
}
