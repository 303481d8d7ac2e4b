package hash

import (
	"errors"
	"strconv"

	"github.com/vurelia/onetrip/internal/command/counter"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

var (
	errNotInteger    = errors.New("ERR hash value is not an integer")
	errNotFloat      = errors.New("ERR hash value is not a float")
	errNotFinite     = registry.Refuse(errors.New("ERR value is NaN or Infinity"))
	errMissingFields = registry.Refuse(errors.New("ERR Mandatory argument FIELDS is missing or not at the right position"))
	errFieldCount    = registry.Refuse(errors.New("ERR Number of fields must be a positive integer"))
	errFieldMismatch = registry.Refuse(errors.New("ERR The `numfields` parameter must match the number of arguments"))
)

// storePairs sets the fields and values that alternate in pairs, and saves the hash.
func storePairs(tx registry.Transaction, key []byte, pairs ...[]byte) (addedCount int64, err error) {
	hash, err := tx.OpenHash(key)
	if err != nil {
		return 0, err
	}
	for ; len(pairs) > 0; pairs = pairs[2:] {
		if isAdded, err := hash.SetValue(pairs[0], pairs[1]); err != nil {
			return 0, err
		} else if isAdded {
			addedCount++
		}
	}
	return addedCount, tx.SaveCollection(key)
}

func runSet(tx registry.Transaction, arguments [][]byte) error {
	if len(arguments)%2 != 0 {
		return registry.Refuse(registry.NewArityError("hset"))
	}
	addedCount, err := storePairs(tx, arguments[1], arguments[2:]...)
	tx.GetReply().WriteInteger(addedCount)
	return err
}

func runMultiSet(tx registry.Transaction, arguments [][]byte) error {
	if len(arguments)%2 != 0 {
		return registry.Refuse(registry.NewArityError("hmset"))
	}
	tx.NameEvent("hset")
	_, err := storePairs(tx, arguments[1], arguments[2:]...)
	tx.GetReply().WriteConstant(resp.OK)
	return err
}

func runSetIfAbsent(tx registry.Transaction, arguments [][]byte) error {
	_, isFound, err := findField(tx, arguments)
	if err == nil && !isFound {
		tx.NameEvent("hset")
		_, err = storePairs(tx, arguments[1], arguments[2:]...)
	}
	tx.GetReply().WriteBoolean(!isFound)
	return err
}

// loadNumber returns the value for the arguments "key field", or "0" if there is none.
func loadNumber(tx registry.Transaction, arguments [][]byte) ([]byte, error) {
	hash, err := tx.OpenHash(arguments[1])
	if err != nil {
		return nil, err
	}
	value, isFound, err := hash.GetValue(arguments[2])
	if !isFound {
		value = []byte("0")
	}
	return value, err
}

// runIncrement runs HINCRBY key field increment.
func runIncrement(tx registry.Transaction, arguments [][]byte) error {
	increment, err := registry.ParseInteger(arguments[3])
	if err != nil {
		return err
	}
	text, err := loadNumber(tx, arguments)
	if err != nil {
		return err
	}
	current, isInteger := integer.ParseCanonical(text)
	if !isInteger {
		return errNotInteger
	}
	sum, isExact := integer.AddSaturating(current, increment)
	if !isExact {
		return registry.ErrOverflow
	}
	tx.GetReply().WriteInteger(sum)
	_, err = storePairs(tx, arguments[1], arguments[2], strconv.AppendInt(nil, sum, 10))
	return err
}

// runFloatIncrement runs HINCRBYFLOAT key field increment.
func runFloatIncrement(tx registry.Transaction, arguments [][]byte) error {
	if err := tx.ChargeBytes(counter.FloatCostBytes); err != nil {
		return err
	}
	increment, isValid := counter.ParseLongDouble(arguments[3])
	if !isValid {
		return registry.Refuse(registry.ErrNotFloat)
	} else if increment.IsInf() {
		return errNotFinite
	}
	text, err := loadNumber(tx, arguments)
	if err != nil {
		return err
	}
	current, isValid := counter.ParseLongDouble(text)
	if !isValid {
		return errNotFloat
	}
	if text, err = counter.AddLongDoubles(current, increment); err != nil {
		return err
	}
	tx.GetReply().WriteBulk(text)
	_, err = storePairs(tx, arguments[1], arguments[2], text)
	return err
}

// runGetDelete runs HGETDEL key FIELDS numfields field [field ...].
func runGetDelete(tx registry.Transaction, arguments [][]byte) error {
	hash, err := tx.OpenHash(arguments[1])
	if err != nil {
		return err
	}
	switch fieldCount, err := registry.ParseAtLeast(arguments[3], 1, errFieldCount); {
	case !registry.IsKeyword(arguments[2], "fields"):
		return errMissingFields
	case err != nil:
		return err
	case fieldCount != len(arguments)-4:
		return errFieldMismatch
	}
	tx.GetReply().WriteArrayHeader(len(arguments) - 4)
	tx.NameEvent("hdel")
	previousCount := hash.GetCount()
	for _, field := range arguments[4:] {
		value, isFound, _ := hash.GetValue(field) // The error is sticky.
		tx.GetReply().WriteOptionalBulk(value, isFound)
		if _, err := hash.RemoveField(field); err != nil {
			return err
		}
	}
	return registry.SaveIfModified(tx, arguments[1], hash.GetCount() < previousCount)
}
