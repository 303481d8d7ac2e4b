package command

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Key is the content of a row that holds a client key.
type Key struct {
	Name, Value []byte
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
func (k Key) GetInteger() (value int64, isInteger bool) { return parseInteger(k.Value) }

// HashContent identifies the name, the value and the deadline of the key. Logs and the records of imports store its results.
func (k Key) HashContent() uint64 {
	var buffer [24]byte
	for index, field := range [...]uint64{xxhash.Sum64(k.Name), xxhash.Sum64(k.Value), uint64(k.DeadlineMilliseconds)} {
		binary.LittleEndian.PutUint64(buffer[8*index:], field)
	}
	return xxhash.Sum64(buffer[:])
}

func (r Row) hasRecordFlag(flag uint8) bool {
	return r.StorageKey[0] == rowRecord && len(r.Value) > 0 && r.Value[0]&flag != 0
}

// IsKey reports whether the row holds a client key with a value.
func (r Row) IsKey() bool { return r.hasRecordFlag(recordHasValue) }

// HasRefunds reports whether the row holds a key with an ONEXPIRE refund.
func (r Row) HasRefunds() bool { return r.hasRecordFlag(recordHasRefunds) }

// GetKeyName returns the client key of a row for which IsKey holds.
func (r Row) GetKeyName() []byte { return r.StorageKey[recordPrefixBytes:] }

// DecodeKey decodes a row for which IsKey holds. The result aliases the row.
func (r Row) DecodeKey() (Key, error) {
	var stored record
	err := stored.decodeRecord(r.Value)
	key := Key{Name: r.GetKeyName(), Value: stored.value, DeadlineMilliseconds: int64(stored.deadline)}
	for _, refund := range stored.refunds {
		key.Refunds = append(key.Refunds, Refund{Counter: refund.counter, Amount: refund.amount, IsBound: refund.isBound()})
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
	if err := CheckKeySize(len(key.Name), len(key.Value)); err != nil {
		return Row{}, err
	}
	if len(key.Refunds) > maxRefunds {
		return Row{}, fmt.Errorf("the key has %d refunds; the limit is %d", len(key.Refunds), maxRefunds)
	}
	stored := record{hasValue: true, value: key.Value, deadline: milliseconds(key.DeadlineMilliseconds)}
	for _, added := range key.Refunds {
		isRepeated := slices.ContainsFunc(stored.refunds, func(r refund) bool { return bytes.Equal(r.counter, added.Counter) })
		if isRepeated || len(added.Counter) > MaxKeyBytes || bytes.Equal(added.Counter, key.Name) || GetSlot(added.Counter) != GetSlot(key.Name) {
			return Row{}, fmt.Errorf("counter %.64q must be another key of the same hash slot, of at most %d bytes, and be named once", added.Counter, MaxKeyBytes)
		}
		stored.refunds = append(stored.refunds, refund{counter: added.Counter, amount: added.Amount, incarnation: selectFlag(added.IsBound, pendingIncarnation)})
	}
	const overheadBytes = 12 // of a record without refunds
	buffer := make([]byte, 0, recordPrefixBytes+len(key.Name)+len(key.Value)+overheadBytes)
	storageKey := appendRecordKey(buffer, key.Name, order.HashKey(key.Name))
	return Row{StorageKey: slices.Clip(storageKey), Value: stored.appendTo(storageKey[len(storageKey):])}, nil
}
