package partition

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// maxExemptCost is the cost of stored bytes that may be in flight beyond the limit. It exceeds the 8 MiB that
// the server allows a connection, so one pipeline is slowed down there, and never waits here to be shed.
const maxExemptCost = 12 << 20 / command.LongValueBytes

// previewCharge is what a write in flight has paid for stored bytes.
type previewCharge struct {
	keys []order.KeyHash
	cost int
}

// chargePreview adds the stored bytes that a started write touches to its cost. They cross no link, so they cost less
// than those of a payload. Checkpoints coalesce the writes of a key, so only one write in flight pays for rewriting
// its value. The caller must pass the result to releaseCharge when the write finishes.
func (a *admission) chargePreview(started *submission, preview command.Preview) (charge previewCharge) {
	touchedBytes := preview.ReplyBytes
	for key, length := range preview.RewrittenBytes {
		if a.rewrittenKeys.ChargeKey(key) {
			charge.keys, touchedBytes = append(charge.keys, key), touchedBytes+length
		}
	}
	charge.cost = touchedBytes / command.LongValueBytes
	started.cost += charge.cost
	a.inFlightCost += charge.cost
	a.previewCost += charge.cost
	return charge
}

func (a *admission) releaseCharge(charge previewCharge) {
	a.rewrittenKeys.ReleaseKeys(charge.keys)
	a.previewCost -= charge.cost
}

func (a *admission) getAvailableCost() int {
	return a.limiter.getAvailableCost() + min(a.previewCost, maxExemptCost)
}

// findHiddenKeys implements replica.Options.FindHiddenKeys.
func (p *Partition) findHiddenKeys(payloads [][]byte) [][]order.KeyHash {
	hiddenKeys, pending, now := make([][]order.KeyHash, len(payloads)), command.PendingRefunds{}, p.interval.Earliest
	var expiries command.ImmediateExpiries
	for index, payload := range payloads {
		hiddenKeys[index] = slices.Concat(p.getPreviewer().PreviewWrite(now, payload).HiddenKeys, pending.AddPayload(now, payload),
			p.retriedRefunds.FindCounters(payload), p.concurrentRefunds.FindImmediateCounters(now, payload, &expiries))
	}
	return hiddenKeys
}
