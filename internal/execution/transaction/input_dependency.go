package transaction

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A replay without the partners reaches a write only if the log has the inputs of each subtransaction that the write follows, directly or through
// other proposals. So its reply waits for their sync (rule X25).

// InputNumber counts the entries that the InputLog has had since the replica's start.
type InputNumber uint64

// dependencyBucketCount is about 20 times the number of keys that depend on the inputs of one sync at 2,000 subtransactions a second.
const dependencyBucketCount = 2048

// dependencyBucket has the inputs of the keys with one remainder. Its keys are never removed, since a synced input delays nothing.
type dependencyBucket struct {
	key   order.KeyHash
	input InputNumber
	// evictedInput is the latest input of the keys that key has replaced. It counts for every key of the bucket.
	evictedInput InputNumber
}

// inputDependencies has an upper bound of the latest unsynced input that a proposal would follow.
type inputDependencies struct {
	// synced <= logged <= retained. A reply waits for awaited.
	retained, logged, synced, awaited InputNumber
	buckets                           *[dependencyBucketCount]dependencyBucket
	// ofAllKeys is set by the proposals that also conflict with keys which they do not declare.
	ofAllKeys InputNumber
}

func (d *inputDependencies) addProposal(keys []order.KeyHash, isSubtransaction bool) InputNumber {
	if order.IsSlotWide(keys) || slices.Contains(keys, order.GlobalKey) {
		d.ofAllKeys = d.retained
	}
	if d.buckets == nil {
		d.buckets = new([dependencyBucketCount]dependencyBucket)
	}
	latest := d.ofAllKeys
	if isSubtransaction {
		latest = d.retained
	}
	for _, key := range keys {
		bucket := &d.buckets[key%dependencyBucketCount]
		if latest = max(latest, bucket.evictedInput); bucket.key == key {
			latest = max(latest, bucket.input)
		}
	}
	if latest <= d.synced {
		return 0
	}
	for _, key := range keys {
		bucket := &d.buckets[key%dependencyBucketCount]
		if bucket.key != key {
			bucket.key, bucket.evictedInput = key, max(bucket.evictedInput, bucket.input)
		}
		bucket.input = latest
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
func (l *InputLog) RecordSync() { l.dependencies.synced = l.dependencies.logged }
