package registry

import (
	"errors"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// ErrWrongType is the error for a key whose value has another type than the command needs.
var ErrWrongType = errors.New("WRONGTYPE Operation against a key holding the wrong kind of value")

// Collections is the part of a Transaction through which a Spec.Run accesses the collections at its keys.
//
// An Open method returns ErrWrongType for a value of another type, and an empty collection for an absent key. It returns
// the same collection for the same name, which is valid until it is saved or Run returns. Run returns any error of its methods.
type Collections interface {
	OpenList(name []byte) (*collection.List, error)
	OpenHash(name []byte) (*collection.Hash, error)
	OpenSet(name []byte) (*collection.Set, error)
	OpenSortedSet(name []byte) (*collection.SortedSet, error)
	OpenStream(name []byte) (*collection.Stream, error)
	// SaveCollection stores the modified collection that is open at name, if any, and invalidates each WATCH of it.
	// It keeps the deadline and the refunds, and deletes a key without members, except a stream. Unsaved modifications are discarded.
	SaveCollection(name []byte) error
	// ChargeBytes counts work that loads no page toward the transaction's limit, and fails above that limit.
	ChargeBytes(byteCount int) error
	// GetRemainingBytes returns the work that the transaction's limit still allows.
	GetRemainingBytes() int
	// GetRandomSeed returns another number at each call. In a proposal, that is the same at every replica.
	GetRandomSeed() uint64
	// GetUnixTime returns a lower bound of the present in milliseconds since 1970. In a proposal, that is the same at
	// every replica. A later proposal may have an earlier one.
	GetUnixTime() int64
}

// LoadString is Transaction.LoadKey, but returns ErrWrongType for a collection.
func LoadString(tx Transaction, name []byte) (Key, error) {
	key := tx.LoadKey(name)
	if key.GetType() != rowformat.TypeString {
		return nil, ErrWrongType
	}
	return key, nil
}
