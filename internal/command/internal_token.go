package command

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// A restore or an import keeps its state in tokens with reserved names. They are replicated, move with
// their slots and expire by the sweep, and are neither client keys nor part of a backup.
const (
	internalTokenPrefix = "\x00onetrip:"

	internalBatch = "batch:" // makes a row write take effect at most once
	internalJob   = "job:"   // holds the progress of a restore or an import
	internalPause = "pause"  // excludes the keys of its slot from the sweep
)

// JobSlot is the hash slot of every job row.
const JobSlot = 0

func buildInternalTokenKey(slot uint16, name string) []byte {
	return buildTokenKey(slot, []byte(internalTokenPrefix+name))
}

func isInternalToken[Key string | []byte](storageKey Key) bool {
	const prefixEnd = slotPrefixBytes + len(internalTokenPrefix)
	return len(storageKey) >= prefixEnd && storageKey[0] == rowToken && string(storageKey[slotPrefixBytes:prefixEnd]) == internalTokenPrefix
}

// newInternalRow returns a token without a creation time, whose removal does not advance the horizon.
func newInternalRow(slot uint16, name string, content []byte, deadlineMilliseconds int64) Row {
	encoder := codec.NewEncoder(nil)
	serializeTokenRecord(encoder, &tokenRecord{deadline: milliseconds(deadlineMilliseconds), isCommitted: true, reply: content})
	return Row{StorageKey: buildInternalTokenKey(slot, name), Value: encoder.GetBytes()}
}

// NewJobRow returns the row that holds the state of the named job until a deadline.
func NewJobRow(name string, state []byte, deadlineMilliseconds int64) Row {
	return newInternalRow(JobSlot, internalJob+name, state, deadlineMilliseconds)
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
	scanner.Scan(buildInternalTokenKey(JobSlot, internalJob+fromName), buildInternalTokenKey(JobSlot, internalJob+toName), func(_, value []byte) bool {
		var token tokenRecord
		decoder := codec.NewDecoder(value)
		serializeTokenRecord(decoder, &token)
		states, err = append(states, bytes.Clone(token.reply)), decoder.Finish()
		return err == nil
	})
	return states, err
}

// NewSweepPauseRow returns a row that keeps CollectExpired from removing the keys of slot, until the
// row is deleted or reaches its deadline. A command that accesses an expired key still removes it.
func NewSweepPauseRow(slot uint16, deadlineMilliseconds int64) Row {
	return newInternalRow(slot, internalPause, nil, deadlineMilliseconds)
}

func isSweepPaused(rows RowReader, slot uint16) bool {
	_, isPaused := rows.Get(buildInternalTokenKey(slot, internalPause))
	return isPaused
}

func omitPausedSlots(rows RowReader, recordKeys [][]byte) [][]byte {
	return slices.DeleteFunc(recordKeys, func(recordKey []byte) bool { return isSweepPaused(rows, decodeSlot(recordKey)) })
}

// IsTransient reports whether the row has meaning only in its own cluster: an internal token, or the
// watch marker of an absent key.
func (r Row) IsTransient() bool {
	if r.StorageKey[0] == rowRecord {
		return !r.hasRecordFlag(recordHasValue)
	}
	return isInternalToken(r.StorageKey)
}
