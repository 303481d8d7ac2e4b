// Package rowformat defines the storage keys and the encodings of stored rows. The executor writes rows in these
// formats, and the store, snapshots, slot migrations and backups read them.
package rowformat

import (
	"bytes"
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// rowVersion is the first format version of every kind of row.
const rowVersion = 1

// SerializeHeader serializes the first byte of a row.
func SerializeHeader(c *codec.Coder, formatName string) {
	codec.VersionAndFlags(c, formatName, rowVersion, 0)
}

// Row is a record, a page, a garbage row, a token or a token horizon in its stored form. The rows of a slot are its
// whole state: the expiry index and the key count are derived from them when they are written.
type Row struct {
	StorageKey []byte
	// Value is empty in a row that CompileRows is to delete.
	Value []byte
}

// GetSlot returns the hash slot of a row that was scanned or has passed Validate.
func (r Row) GetSlot() uint16 { return DecodeSlot(r.StorageKey) }

// GetSize returns the bytes of the row's storage key and value.
func (r Row) GetSize() int { return len(r.StorageKey) + len(r.Value) }

// Clone returns a copy of the row in one allocation.
func (r Row) Clone() Row {
	buffer := append(append(make([]byte, 0, r.GetSize()), r.StorageKey...), r.Value...)
	return Row{StorageKey: buffer[:len(r.StorageKey):len(r.StorageKey)], Value: buffer[len(r.StorageKey):]}
}

// Validate returns an error unless the storage key is well formed and this binary reads the value.
func (r Row) Validate() error {
	if err := ValidateStorageKey(r.StorageKey); err != nil || len(r.Value) == 0 {
		return err
	}
	decoder := codec.NewDecoder(r.Value)
	switch r.StorageKey[0] {
	case RowRecord:
		var buffer [128]byte
		if key := r.StorageKey[RecordPrefixBytes:]; !bytes.Equal(AppendRecordKey(buffer[:0], key, order.HashKey(key)), r.StorageKey) {
			return fmt.Errorf("storage key %.64q has the slot or hash prefix of another key", r.StorageKey)
		}
		serializeRecord(decoder, new(Record))
	case RowPage: // Package btree checks a page when it loads it.
		return nil
	case RowGarbage:
		if !bytes.Equal(BuildGarbageKey(SplitGarbageKey(r.StorageKey)), r.StorageKey) {
			return fmt.Errorf("storage key %.64q has the slot of another key", r.StorageKey)
		}
		SerializeGarbage(decoder, new(Garbage))
	case RowCompactToken:
		if !bytes.Equal(AppendCompactTokenKey(nil, ConvertToTokenKey(r.StorageKey)), r.StorageKey) {
			return fmt.Errorf("storage key %.64q has the hash prefix of another token", r.StorageKey)
		}
		fallthrough
	case RowToken:
		SerializeTokenRecord(decoder, new(TokenRecord))
	default:
		SerializeHorizon(decoder, new(Horizon))
	}
	return decoder.Finish()
}

// ConvertToUnixTime returns a stored row as a backup has it. unixOffset is that of order.Interval.
func (r Row) ConvertToUnixTime(unixOffset time.Duration) Row {
	offset := order.ConvertDuration(unixOffset)
	return r.rebaseDeadline(offset, false).ShiftTimes(offset)
}

// ShiftTimes returns the row with offset added to each instant. It returns a deletion or a malformed row unchanged.
func (r Row) ShiftTimes(offset order.Milliseconds) Row {
	if offset == 0 || r.StorageKey[0] == RowPage {
		return r
	}
	var stored Record
	var token TokenRecord
	var horizon Horizon
	var garbage Garbage
	serializeRow := func(c *codec.Coder) {
		switch r.StorageKey[0] {
		case RowRecord:
			serializeRecord(c, &stored)
		case RowToken, RowCompactToken:
			SerializeTokenRecord(c, &token)
		case RowGarbage:
			SerializeGarbage(c, &garbage)
		case RowHorizon:
			SerializeHorizon(c, &horizon)
		}
	}
	decoder, encoder := codec.NewDecoder(r.Value), codec.NewEncoder(nil)
	if serializeRow(decoder); decoder.Finish() != nil {
		return r
	}
	stored.UnixOffset -= offset // An absolute deadline keeps its Unix time.
	token.TimeShift += token.CreatedAt.ShiftBy(offset) - token.CreatedAt
	for _, instant := range [...]*order.Milliseconds{&garbage.StagingDeadline, &stored.Deadline, &stored.Provisional.Minimum, &stored.Tombstone, &token.CreatedAt, &token.Deadline, &horizon.CreatedAt, &horizon.LastExpiry.CreatedAt} {
		*instant = instant.ShiftBy(offset)
	}
	serializeRow(encoder)
	return Row{StorageKey: r.StorageKey, Value: encoder.GetBytes()}
}
