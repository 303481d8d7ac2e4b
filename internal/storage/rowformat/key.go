package rowformat

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// Key is the content of a row that holds a client key.
type Key struct {
	Name, Value []byte
	Type        ValueType
	// DeadlineMilliseconds counts from the Unix epoch, and is zero if the key does not expire.
	DeadlineMilliseconds int64
	Refunds              []Refund
}

// Refund is an amount that ONEXPIRE adds to a counter.
type Refund struct {
	Counter []byte
	Amount  int64
	// IsBound means that the refund ends with its counter (rule T15).
	IsBound bool
}

// GetInteger returns the value as a refund reads it.
func (k Key) GetInteger() (value int64, isInteger bool) { return integer.ParseCanonical(k.Value) }

// HashContent identifies the name, the type, the value and the deadline of the key. Logs and the records of imports store its results.
func (k Key) HashContent() uint64 {
	var buffer [24]byte
	for index, field := range [...]uint64{xxhash.Sum64(k.Name), xxhash.Sum64(k.Value) + uint64(k.Type), uint64(k.DeadlineMilliseconds)} {
		binary.LittleEndian.PutUint64(buffer[8*index:], field)
	}
	return xxhash.Sum64(buffer[:])
}

func (r Row) hasRecordFlag(flag uint8) bool {
	return r.StorageKey[0] == RowRecord && len(r.Value) > 0 && r.Value[0]&flag != 0
}

// IsKey reports whether the row holds a client key with a value.
func (r Row) IsKey() bool { return r.hasRecordFlag(recordHasValue) }

// IsCollection reports whether the row is the record of a collection.
func (r Row) IsCollection() bool {
	return r.IsKey() && (codec.HasVersion(r.Value, collectionRecordVersion) || codec.HasVersion(r.Value, absoluteCollectionRecordVersion))
}

// HasRefunds reports whether the row holds a key with an ONEXPIRE refund.
func (r Row) HasRefunds() bool { return r.hasRecordFlag(recordHasRefunds) }

// GetKeyName returns the client key of a row for which IsKey holds.
func (r Row) GetKeyName() []byte { return r.StorageKey[RecordPrefixBytes:] }

// DecodeKey decodes a row for which IsKey holds. The result aliases the row.
func (r Row) DecodeKey() (Key, error) {
	var stored Record
	err := stored.DecodeRecord(r.Value)
	key := Key{Name: r.GetKeyName(), Type: stored.Type, Value: stored.Value, DeadlineMilliseconds: int64(stored.Deadline)}
	for _, refund := range stored.Refunds {
		key.Refunds = append(key.Refunds, Refund{Counter: refund.Counter, Amount: refund.Amount, IsBound: refund.IsBound()})
	}
	return key, err
}

// CheckKeySize returns an error that names the limit if a key or its value is too large.
func CheckKeySize(nameSize, valueSize int) error {
	if nameSize > MaxKeyBytes {
		return fmt.Errorf("the key has %d bytes; the limit is %d", nameSize, MaxKeyBytes)
	}
	if valueSize > MaxValueBytes {
		return fmt.Errorf("the value has %d bytes; the limit is %d", valueSize, MaxValueBytes)
	}
	return nil
}

// EncodeKey returns a new row that holds key, or the reason why no command could have stored it.
func EncodeKey(key Key) (Row, error) {
	stringSize := 0
	if key.Type == TypeString {
		stringSize = len(key.Value)
	}
	if err := CheckKeySize(len(key.Name), stringSize); err != nil {
		return Row{}, err
	}
	if len(key.Refunds) > MaxRefunds {
		return Row{}, fmt.Errorf("the key has %d refunds; the limit is %d", len(key.Refunds), MaxRefunds)
	}
	stored := Record{HasValue: true, Type: key.Type, Value: key.Value, Deadline: order.Milliseconds(key.DeadlineMilliseconds)}
	for _, added := range key.Refunds {
		isRepeated := slices.ContainsFunc(stored.Refunds, func(r StoredRefund) bool { return bytes.Equal(r.Counter, added.Counter) })
		if isRepeated || len(added.Counter) > MaxKeyBytes || bytes.Equal(added.Counter, key.Name) || slotmap.GetSlot(added.Counter) != slotmap.GetSlot(key.Name) {
			return Row{}, fmt.Errorf("counter %.64q must be another key of the same hash slot, of at most %d bytes, and be named once", added.Counter, MaxKeyBytes)
		}
		stored.Refunds = append(stored.Refunds, StoredRefund{Counter: added.Counter, Amount: added.Amount, Incarnation: codec.SelectFlag(added.IsBound, PendingIncarnation)})
	}
	const overheadBytes = 12 // of a record without refunds
	buffer := make([]byte, 0, RecordPrefixBytes+len(key.Name)+len(key.Value)+overheadBytes)
	storageKey := AppendRecordKey(buffer, key.Name, order.HashKey(key.Name))
	return Row{StorageKey: slices.Clip(storageKey), Value: stored.AppendTo(storageKey[len(storageKey):])}, nil
}
