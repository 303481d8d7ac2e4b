package partition

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// maxExemptCost is the cost of stored bytes that may be in flight beyond the limit. It exceeds the 8 MiB that
// the server allows a connection, so one pipeline is slowed down there, and never waits here to be shed.
const maxExemptCost = 12 << 20 / rowformat.LongValueBytes

// dryRunCharge is what a write in flight has paid for stored bytes.
type dryRunCharge struct {
	keys []order.KeyHash
	cost int
}

// chargeDryRun adds the stored bytes that a started write touches to its cost. They cross no link, so they cost less
// than those of a payload. Checkpoints coalesce the writes of a key, so only one write in flight pays for rewriting
// its value, but each pays for its own copies. The caller must pass the result to releaseCharge when the write finishes.
func (a *admission) chargeDryRun(started *submission, dryRun command.DryRun) (charge dryRunCharge) {
	rewrittenBytes := 0
	for key, length := range dryRun.RewrittenBytes {
		if a.rewrittenKeys.ChargeKey(key) {
			charge.keys, rewrittenBytes = append(charge.keys, key), rewrittenBytes+length
		}
	}
	charge.cost = (dryRun.ReplyBytes + max(rewrittenBytes, dryRun.CopiedBytes)) / rowformat.LongValueBytes
	started.cost += charge.cost
	a.Window.Charge(flowcontrol.Cost{Slot: started.operation.Slot, Total: charge.cost})
	a.addDryRunCost(charge.cost)
	return charge
}

func (a *admission) releaseCharge(charge dryRunCharge) {
	a.rewrittenKeys.ReleaseKeys(charge.keys)
	a.addDryRunCost(-charge.cost)
}

func (a *admission) addDryRunCost(cost int) {
	a.dryRunCost += cost
	a.ExemptCost = min(a.dryRunCost, maxExemptCost)
}

// findUndeclaredKeys implements replica.Options.FindUndeclaredKeys.
func (p *Partition) findUndeclaredKeys(payloads [][]byte) [][]order.KeyHash {
	undeclaredKeys, pending, now := make([][]order.KeyHash, len(payloads)), command.PendingRefunds{}, p.interval.Earliest
	var expiries command.ImmediateExpiries
	for index, payload := range payloads {
		undeclaredKeys[index] = slices.Concat(p.getDryRunner().DryRunWrite(now, payload).UndeclaredKeys, pending.AddPayload(now, payload),
			p.retriedRefunds.FindCounters(payload), p.concurrentRefunds.FindImmediateCounters(now, payload, &expiries), command.PredictSlotKeys(payload))
	}
	return undeclaredKeys
}
