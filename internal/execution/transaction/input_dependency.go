package transaction

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A replay without the partners reaches a write only if the log has the inputs of each subtransaction that the write follows, directly or through
// other proposals. So its reply waits for their sync (rule X25).

// InputNumber counts the entries that the InputLog has had since the replica's start.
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

func (d *inputDependencies) addProposal(keys []order.KeyHash, isSubtransaction bool) InputNumber {
	if order.IsSlotWide(keys) || slices.Contains(keys, order.GlobalKey) {
		d.ofAllKeys = d.retained
	}
	latest := d.ofAllKeys
	if isSubtransaction {
		latest = d.retained
	}
	for _, key := range keys {
		latest = max(latest, d.byKey[key])
	}
	if latest > max(d.synced, d.ofAllKeys) {
		if d.byKey == nil {
			d.byKey = map[order.KeyHash]InputNumber{}
		}
		for _, key := range keys {
			if d.byKey[key] == 0 {
				d.keys = append(d.keys, key)
			}
			d.byKey[key] = latest
		}
	}
	return latest
}

// AddProposal follows the final state of a proposal on keys. It returns the latest input that the proposal follows or has,
// or zero if all are synced.
func (l *InputLog) AddProposal(keys []order.KeyHash, isSubtransaction bool) InputNumber {
	if l.dependencies.synced == l.dependencies.retained {
		return 0
	}
	return l.dependencies.addProposal(keys, isSubtransaction)
}

// AwaitInput records that a reply waits for a result of AddProposal.
func (l *InputLog) AwaitInput(required InputNumber) {
	l.dependencies.awaited = max(l.dependencies.awaited, required)
}

// NeedsRecord reports whether a reply waits for an input that no record has.
func (l *InputLog) NeedsRecord() bool { return l.dependencies.awaited > l.dependencies.logged }

// IsSynced reports whether a reply that requires an input may be sent.
func (l *InputLog) IsSynced(required InputNumber) bool { return required <= l.dependencies.synced }

// RecordSync follows the sync of the records so far.
func (l *InputLog) RecordSync() {
	if d := &l.dependencies; d.synced < d.logged {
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
