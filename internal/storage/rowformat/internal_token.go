package rowformat

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// A restore or an import keeps its state in tokens with reserved names. They are replicated, move with
// their slots and expire by the sweep, and are neither client keys nor part of a backup.
const (
	InternalTokenPrefix = "\x00onetrip:"

	InternalBatch = "batch:" // makes a row write take effect at most once
	InternalJob   = "job:"   // holds the progress of a restore or an import
	InternalPause = "pause"  // excludes the keys of its slot from the sweep
	// InternalSuspension keeps the keys of its slot beyond their deadlines, from cluster version 3 on.
	InternalSuspension = "suspension"
	// InternalNotifications holds the value of notify-keyspace-events, which a backup does have.
	InternalNotifications = "notifications"
)

// JobSlot is the hash slot of every job row.
const JobSlot = 0

// BuildInternalTokenKey returns the storage key of the internal token with this name.
func BuildInternalTokenKey(slot uint16, name string) []byte {
	return BuildTokenKey(slot, []byte(InternalTokenPrefix+name))
}

// IsInternalToken reports whether storageKey is a result of BuildInternalTokenKey.
func IsInternalToken[Key string | []byte](storageKey Key) bool {
	const prefixEnd = SlotPrefixBytes + len(InternalTokenPrefix)
	return len(storageKey) >= prefixEnd && storageKey[0] == RowToken && string(storageKey[SlotPrefixBytes:prefixEnd]) == InternalTokenPrefix
}

// NewInternalRow returns a token without a creation time, whose removal does not advance the horizon.
func NewInternalRow(slot uint16, name string, content []byte, deadlineMilliseconds int64) Row {
	encoder := codec.NewEncoder(nil)
	SerializeTokenRecord(encoder, &TokenRecord{Deadline: order.Milliseconds(deadlineMilliseconds), IsCommitted: true, Reply: content})
	return Row{StorageKey: BuildInternalTokenKey(slot, name), Value: encoder.GetBytes()}
}

// NewJobRow returns the row that holds the state of the named job until a deadline.
func NewJobRow(name string, state []byte, deadlineMilliseconds int64) Row {
	return NewInternalRow(JobSlot, InternalJob+name, state, deadlineMilliseconds)
}

// FindJobState returns a copy of the state in the named job's row, or nil if there is no such row.
func FindJobState(scanner RowScanner, name string) ([]byte, error) {
	states, err := scanJobStates(scanner, name, name+"\x00")
	if len(states) == 0 {
		return nil, err
	}
	return states[0], err
}

// ListJobStates returns copies of the states in the job rows whose names, which are UTF-8, start with prefix.
func ListJobStates(scanner RowScanner, prefix string) ([][]byte, error) {
	return scanJobStates(scanner, prefix, prefix+"\xff")
}

func scanJobStates(scanner RowScanner, fromName, toName string) (states [][]byte, err error) {
	scanner.Scan(BuildInternalTokenKey(JobSlot, InternalJob+fromName), BuildInternalTokenKey(JobSlot, InternalJob+toName), func(_, value []byte) bool {
		var token TokenRecord
		decoder := codec.NewDecoder(value)
		SerializeTokenRecord(decoder, &token)
		states, err = append(states, bytes.Clone(token.Reply)), decoder.Finish()
		return err == nil
	})
	return states, err
}

// NewSweepPauseRow returns a row that keeps CollectExpired from removing the keys of slot, until the
// row is deleted or reaches its deadline. A command that accesses an expired key still removes it.
func NewSweepPauseRow(slot uint16, deadlineMilliseconds int64) Row {
	return NewInternalRow(slot, InternalPause, nil, deadlineMilliseconds)
}

// NewExpirySuspensionRow returns a row that keeps each key of slot with an absolute deadline from expiring, and pauses
// the sweep there, until the row is deleted or reaches its own deadline.
func NewExpirySuspensionRow(slot uint16, deadlineMilliseconds int64) Row {
	return NewInternalRow(slot, InternalSuspension, nil, deadlineMilliseconds)
}

// IsExpirySuspension reports whether storageKey is that of a result of NewExpirySuspensionRow.
func IsExpirySuspension(storageKey []byte) bool {
	return IsInternalToken(storageKey) && string(storageKey[SlotPrefixBytes+len(InternalTokenPrefix):]) == InternalSuspension
}

// IsNotificationSetting reports whether the row is the internal token InternalNotifications.
func (r Row) IsNotificationSetting() bool {
	return IsInternalToken(r.StorageKey) && string(r.StorageKey[SlotPrefixBytes+len(InternalTokenPrefix):]) == InternalNotifications
}

// IsTransient reports whether the row has meaning only in its own cluster: an internal token of a restore or an
// import, or the watch marker of an absent key.
func (r Row) IsTransient() bool {
	if r.StorageKey[0] == RowRecord {
		return !r.hasRecordFlag(recordHasValue)
	}
	return IsInternalToken(r.StorageKey) && !r.IsNotificationSetting()
}
