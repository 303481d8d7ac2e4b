package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Only one partition has large inputs, but the other's truncation position retains them too.
func TestInputsForAnAbsentSiteAreBounded(t *testing.T) {
	const retainedBytes, inputBytes, transactionCount = 1 << 20, 128 << 10, 24
	p := startPartitionPair(t, func(limits *replica.Limits, _ *replica.Plan) { limits.RetainedBytes = retainedBytes })
	p.own.inputPaddingBytes = inputBytes
	for _, c := range p.Clusters {
		c.GetNode(2).Crash(false)
	}
	p.runFor(time.Second)
	for range transactionCount {
		p.requireOutcome(p.submitTransfer(0), replica.OutcomeExecuted, time.Second)
	}
	p.runFor(10 * time.Second)
	storedBytes := 0
	p.own.GetNode(0).machine.ScanExchangeRows([]byte("i"), []byte("j"), func(_, value []byte) bool {
		storedBytes += len(value)
		return true
	})
	if storedBytes > retainedBytes {
		t.Errorf("%d bytes of inputs remain, expected at most %d", storedBytes, retainedBytes)
	}
	for _, c := range p.Clusters {
		c.GetNode(2).Start()
	}
	testutil.RequireNoError(t, p.CheckConvergence())
}
