package partition

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/order"
)

// chargePreview adds the stored bytes that a started write touches to its cost. They cross no link, so they cost less
// than those of a payload. Checkpoints coalesce the writes of a key, so only one write in flight pays for rewriting
// its value. The caller must pass the result to releaseKeys when the write finishes.
func (a *admission) chargePreview(started *submission, preview command.Preview) (chargedKeys []order.KeyHash) {
	touchedBytes := preview.ReplyBytes
	for key, length := range preview.RewrittenBytes {
		if a.rewrittenKeys.ChargeKey(key) {
			chargedKeys, touchedBytes = append(chargedKeys, key), touchedBytes+length
		}
	}
	cost := touchedBytes / command.LongValueBytes
	started.cost += cost
	a.inFlightCost += cost
	return chargedKeys
}

func (a *admission) releaseKeys(chargedKeys []order.KeyHash) {
	a.rewrittenKeys.ReleaseKeys(chargedKeys)
}
