package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A replay without the partners reaches a write only if the log has the inputs of each piece that the write follows, directly or through
// other proposals. So its reply waits for their sync (rule X25).

// InputNumber counts the entries that the inputLog has had since the replica's start.
type InputNumber uint64

// inputDependencies has the latest unsynced input that a proposal would follow.
type inputDependencies struct {
	// synced <= logged <= retained. A reply waits for awaited.
	retained, logged, synced, awaited InputNumber
	byKey                             map[order.KeyHash]InputNumber
	keys                              []order.KeyHash // of byKey
	// ofAllKeys is set by the proposals that also conflict with keys which they do not declare.
	ofAllKeys InputNumber
}

// addProposal follows the final state of p. It returns the latest input that p follows or has, or zero if all are synced.
func (d *inputDependencies) addProposal(p *proposal) InputNumber {
	if d.synced == d.retained {
		return 0
	}
	if len(order.SelectSlotKeys(p.keys)) > 0 || slices.Contains(p.keys, order.GlobalKey) {
		d.ofAllKeys = d.retained
	}
	latest := d.ofAllKeys
	if p.isPiece {
		latest = d.retained
	}
	for _, key := range p.keys {
		latest = max(latest, d.byKey[key])
	}
	if latest > max(d.synced, d.ofAllKeys) {
		for _, key := range p.keys {
			if d.byKey[key] == 0 {
				d.keys = append(d.keys, key)
			}
			putEntry(&d.byKey, key, latest)
		}
	}
	return latest
}

func (d *inputDependencies) needsRecord() bool { return d.awaited > d.logged }

func (d *inputDependencies) recordSync() {
	if d.synced < d.logged {
		d.synced = d.logged
		d.keys = slices.DeleteFunc(d.keys, func(key order.KeyHash) bool {
			isSynced := d.byKey[key] <= d.synced
			if isSynced {
				delete(d.byKey, key)
			}
			return isSynced
		})
	}
}

// IsInputSynced reports whether a Result with this RequiredInput may be sent.
func (r *Replica) IsInputSynced(required InputNumber) bool {
	return required <= r.transactions.inputLog.dependencies.synced
}
