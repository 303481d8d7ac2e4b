package registry

import (
	"math"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// WriteMember is WriteBulk as the visitor of a collection. It stops the iteration once the reply is oversized.
func (w *Reply) WriteMember(member []byte) (shouldContinue bool) {
	w.WriteBulk(member)
	return !w.IsOversized()
}

// WriteOptionalBulk writes value if isFound, and otherwise null.
func (w *Reply) WriteOptionalBulk(value []byte, isFound bool) {
	if isFound {
		w.WriteBulk(value)
	} else {
		w.WriteConstant(resp.Null)
	}
}

// SaveIfModified saves the collection at name only if isModified, so that a command without effect invalidates no WATCH.
func SaveIfModified(tx Transaction, name []byte, isModified bool) error {
	if !isModified {
		return nil
	}
	return tx.SaveCollection(name)
}

// ChargeMembers charges costBytes for each of memberCount members, without overflow.
func ChargeMembers(tx Transaction, memberCount, costBytes int) error {
	return tx.ChargeBytes(min(memberCount, math.MaxInt32) * costBytes)
}

// StartSample seeds a result of ParseSample, charges for it, and writes what precedes its members in the reply.
// optionCount is the number of arguments after the key.
func StartSample(tx Transaction, sample *collection.Sample, memberCount, optionCount int) error {
	if sample.Seed = tx.GetRandomSeed(); !sample.AllowsRepeats || memberCount == 0 {
		sample.Count = min(sample.Count, memberCount)
	}
	switch reply := tx.GetReply(); {
	case optionCount == 2:
		reply.WritePairsHeader(sample.Count)
	case optionCount == 1:
		reply.WriteArrayHeader(sample.Count)
	case memberCount == 0:
		reply.WriteConstant(resp.Null)
	}
	return ChargeMembers(tx, sample.Count, LookupCostBytes)
}

// NewCountCommand returns the Spec.Run that replies with the number of members.
func NewCountCommand[C collection.Collection](open func(Transaction, []byte) (C, error)) RunFunction {
	return func(tx Transaction, arguments [][]byte) error {
		opened, err := open(tx, arguments[1])
		if err == nil {
			tx.GetReply().WriteInteger(int64(opened.GetCount()))
		}
		return err
	}
}

// NewUpdateCommand returns the Spec.Run that calls update for each argument after the key, and replies with the number of modifications.
func NewUpdateCommand[C any](open func(Transaction, []byte) (C, error), update func(C, []byte) (isModified bool, err error)) RunFunction {
	return func(tx Transaction, arguments [][]byte) error {
		opened, err := open(tx, arguments[1])
		if err != nil {
			return err
		}
		modifiedCount := int64(0)
		for _, member := range arguments[2:] {
			if isModified, err := update(opened, member); err != nil {
				return err
			} else if isModified {
				modifiedCount++
			}
		}
		tx.GetReply().WriteInteger(modifiedCount)
		return SaveIfModified(tx, arguments[1], modifiedCount > 0)
	}
}

// OpenFirstNonEmpty returns the first of keys that has members. If there is none, it replies with a null array, and index is -1.
func OpenFirstNonEmpty[C collection.Collection](tx Transaction, open func(Transaction, []byte) (C, error), keys [][]byte) (opened C, index int, err error) {
	for index, key := range keys {
		if opened, err = open(tx, key); err != nil || opened.GetCount() > 0 {
			return opened, index, err
		}
	}
	tx.GetReply().WriteConstant(resp.NullArray)
	return opened, -1, nil
}
