package statemachine

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file implements replica.Backlog.

const (
	// maxSubmittedLargeValueBytes leaves room below maxUnappliedBytes for the largest checkpoint that a replica makes.
	maxSubmittedLargeValueBytes = maxUnappliedBytes / 4
	storeWaitTimeout            = time.Millisecond
	// maxLoadedBytes ends a call of LoadLongRows.
	maxLoadedBytes = 4 << 20
)

// GetJournalBytes returns the size of the long rows that were written above the last checkpoint.
func (m *Machine) GetJournalBytes() int { return m.overlay.journal.countedBytes }

// WaitForStore reports whether the values that the writer must still rewrite leave room for a checkpoint.
// It waits for that for up to storeWaitTimeout.
func (m *Machine) WaitForStore() bool {
	if m.unappliedBytes <= maxSubmittedLargeValueBytes {
		return true
	}
	for m.countSubmittedLargeValueBytes() > maxSubmittedLargeValueBytes {
		select {
		case <-m.submitted[0].applied:
			m.collectApplied(maxUnappliedBytes)
		case <-time.After(storeWaitTimeout):
			return false
		}
	}
	return true
}

func (m *Machine) countSubmittedLargeValueBytes() (byteCount int) {
	for _, b := range m.submitted {
		byteCount += b.largeValueBytes
	}
	return byteCount
}

// GetLengthTable returns the node's estimates of the lengths of long values.
func (m *Machine) GetLengthTable() *rowformat.LengthTable { return m.options.Cache.GetLengthTable() }

// LoadLongRows caches the heads of payload's long records from the index cursor on, until it has read maxLoadedBytes.
// It returns the index at which to continue, or 0 after the last record. It affects only latency.
func (m *Machine) LoadLongRows(keys []order.KeyHash, payload []byte, cursor int) (nextCursor int) {
	lengths := m.GetLengthTable()
	if lengths.IsEmpty() || !slices.ContainsFunc(keys, func(key order.KeyHash) bool { return lengths.GetLength(key) > 0 }) {
		return 0
	}
	index, loadedBytes := -1, 0
	command.VisitStorageKeys(payload, func(key []byte) {
		if index++; index < cursor || nextCursor > 0 {
			return
		}
		length := lengths.GetRowLength(key)
		if c, r := m.overlay.findKey(key); length == 0 || c != nil || r != nil && !r.isPending {
			return
		}
		m.overlay.getVersion(key)
		if loadedBytes += length; loadedBytes >= maxLoadedBytes {
			nextCursor = index + 1
		}
	})
	return nextCursor
}
