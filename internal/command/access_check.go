package command

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

// Replicas may reorder proposals that share no declared key, so an undeclared access makes them differ, but only under rare
// timing. The access check finds it in any execution. See docs/testing.md#declared-access.

// ErrUndeclaredAccess is wrapped by the error of Execute or ExecutePiece if the access check fails. The State may have changed.
var ErrUndeclaredAccess = errors.New("undeclared access")

var isAccessChecked atomic.Bool

// EnableAccessCheck applies the access check to every later execution of the process. It is for tests and simulations.
func EnableAccessCheck() { isAccessChecked.Store(true) }

// accessLog is a State that records the rows that one execution reads or writes.
type accessLog struct {
	State
	largeValues     LargeValueState // State, if it is one
	isClientCommand bool
	storageKeys     [][]byte
	// generations has the collections whose record or garbage row was accessed. That row's key orders their pages.
	generations map[rowformat.Generation]bool
}

// newAccessLog returns nil unless the access check is enabled.
func newAccessLog(state State, payload []byte) *accessLog {
	if !isAccessChecked.Load() {
		return nil
	}
	log := &accessLog{State: state, generations: map[rowformat.Generation]bool{}, isClientCommand: IsClientCommand(payload)}
	log.largeValues, _ = state.(LargeValueState)
	return log
}

// attachAccessLog routes the accesses of x through log, unless that is nil.
func (x *executor) attachAccessLog(log *accessLog) {
	if log == nil {
		return
	}
	if x.state = log; x.largeValues != nil {
		x.largeValues = log
	}
}

func (l *accessLog) recordAccess(storageKey, value []byte) {
	l.storageKeys = append(l.storageKeys, slices.Clone(storageKey))
	l.recordGeneration(storageKey, value)
}

func (l *accessLog) recordGeneration(storageKey, value []byte) {
	var stored rowformat.Record
	if storageKey[0] == rowformat.RowGarbage {
		_, generation := rowformat.SplitGarbageKey(storageKey)
		l.generations[generation] = true
	} else if storageKey[0] == rowformat.RowRecord && stored.DecodeRecord(value) == nil && stored.Type != rowformat.TypeString {
		l.generations[btree.DecodeSummary(stored.Value).Generation.EncodeBytes()] = true
	}
}

// recordInput adds the collections whose records an earlier call of ExecutePiece has read.
func (l *accessLog) recordInput(rounds []inputRound) {
	for _, round := range rounds {
		for _, row := range round.rows {
			l.recordGeneration(row.storageKey, row.value)
		}
	}
}

func (l *accessLog) Get(storageKey []byte) ([]byte, bool) {
	value, isStored := l.State.Get(storageKey)
	if string(storageKey) != rowformat.TokenBoundKey { // Rule 17 orders its reads.
		l.recordAccess(storageKey, value)
	}
	return value, isStored
}

func (l *accessLog) Set(storageKey, value []byte) {
	l.recordAccess(storageKey, value)
	l.State.Set(storageKey, value)
}

func (l *accessLog) Delete(storageKey []byte) {
	// A client's command has read each page that it deletes, or else created it, under a generation that no row may have.
	if storageKey[0] != rowformat.RowPage || !l.isClientCommand {
		l.recordAccess(storageKey, nil)
	}
	l.State.Delete(storageKey)
}

func (l *accessLog) GetRecord(row *rowkey.Lookup) (encoded []byte, largeValue *rowformat.LargeValue, isStored bool) {
	if encoded, largeValue, isStored = l.largeValues.GetRecord(row); string(row.Key) != rowformat.TokenBoundKey {
		l.recordAccess(row.Key, encoded)
	}
	return encoded, largeValue, isStored
}

func (l *accessLog) SetRecord(row *rowkey.Lookup, encoded []byte, largeValue *rowformat.LargeValue) {
	l.recordAccess(row.Key, encoded)
	l.largeValues.SetRecord(row, encoded, largeValue)
}

func (l *accessLog) GetStoredRow(storageKey []byte) []byte {
	l.recordAccess(storageKey, nil)
	return l.largeValues.GetStoredRow(storageKey)
}

func (l *accessLog) GetLookahead() *Lookahead { return l.largeValues.GetLookahead() }

// checkAccesses returns an error for the first row that declared does not order against all other proposals that may access it.
// l may be nil.
func (l *accessLog) checkAccesses(declared []order.KeyHash, payload []byte) error {
	if l == nil {
		return nil
	}
	declared, slots := sortDistinct(slices.Clone(declared)), ListSlots(payload)
	isDeclared := func(hash order.KeyHash) bool {
		_, isFound := slices.BinarySearch(declared, hash)
		return isFound
	}
	for _, storageKey := range l.storageKeys {
		if !l.isRowDeclared(storageKey, isDeclared, slots) {
			return fmt.Errorf("%w to the row %.200q", ErrUndeclaredAccess, storageKey)
		}
	}
	return nil
}

// isRowDeclared applies the table of storage keys in package rowformat. slots is the result of ListSlots.
func (l *accessLog) isRowDeclared(storageKey []byte, isDeclared func(order.KeyHash) bool, slots []uint16) bool {
	var isOwnerDeclared bool
	switch storageKey[0] {
	case rowformat.IndexPrefix:
		return l.isRowDeclared(storageKey[rowformat.ExpiryPrefixBytes:], isDeclared, slots)
	case rowformat.TokenBoundKey[0]:
		return isDeclared(order.GlobalKey)
	case rowformat.RowRecord:
		isOwnerDeclared = isDeclared(order.HashKey(rowformat.GetClientKey(storageKey)))
	case rowformat.RowGarbage:
		name, _ := rowformat.SplitGarbageKey(storageKey)
		isOwnerDeclared = isDeclared(order.HashKey(name))
	case rowformat.RowPage:
		isOwnerDeclared = l.generations[rowformat.Generation(storageKey[rowformat.SlotPrefixBytes:])]
	default:
		if isDeclared(order.HashKey(rowformat.ConvertToTokenKey(storageKey))) {
			return true
		}
		if isOwnerDeclared = rowformat.IsExpirySuspension(storageKey); !isOwnerDeclared { // Its writes are slot-wide.
			return false
		}
	}
	// A slot-wide proposal is ordered only against those that list its slot (rule 20).
	slot := rowformat.DecodeSlot(storageKey)
	_, isListed := slices.BinarySearch(slots, slot)
	return isDeclared(order.GetSlotKey(slot)) || isOwnerDeclared && isListed
}
