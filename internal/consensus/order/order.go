// Package order defines the execution order of a partition and the identity of a key in conflicts.
package order

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// Epoch numbers the configurations of a partition, from 1.
type Epoch uint64

// Timestamp is a reading of a clock, in nanoseconds since the Unix epoch.
type Timestamp int64

// MaxTimestamp is above the timestamp of every proposal.
const MaxTimestamp Timestamp = math.MaxInt64

// TimestampStep separates the timestamps of one stream. The bits below it name the stream.
const TimestampStep = 1 << 5

// Add returns the timestamp that is duration later.
func (t Timestamp) Add(duration time.Duration) Timestamp { return t + Timestamp(duration) }

// Sub returns the duration from earlier to t.
func (t Timestamp) Sub(earlier Timestamp) time.Duration { return time.Duration(t - earlier) }

// Position is a point in a partition's execution order. No two proposals share a position.
// The zero Position precedes every proposal.
type Position struct {
	Epoch     Epoch     `json:"epoch"`
	Timestamp Timestamp `json:"timestamp"`
}

// Compare returns -1, 0 or +1 as p is before, equal to or after other.
func (p Position) Compare(other Position) int {
	if p.Epoch != other.Epoch {
		return cmp.Compare(p.Epoch, other.Epoch)
	}
	return cmp.Compare(p.Timestamp, other.Timestamp)
}

// IsBefore reports whether p is strictly before other.
func (p Position) IsBefore(other Position) bool {
	return p.Epoch < other.Epoch || p.Epoch == other.Epoch && p.Timestamp < other.Timestamp
}

// SerializePosition codes position, with its timestamp relative to base.
func SerializePosition(c *codec.Coder, position *Position, base Timestamp) {
	codec.Unsigned(c, &position.Epoch)
	codec.Signed(c, &position.Timestamp, base)
}

// String formats the position as epoch@timestamp.
func (p Position) String() string { return fmt.Sprintf("%d@%d", p.Epoch, p.Timestamp) }

// KeyHash identifies a key in conflict detection. Two keys with one hash are ordered as if they
// were one key, which can delay a command but never changes its result.
type KeyHash uint64

// HashKey returns the KeyHash of key. The function is part of the wire and log formats.
func HashKey(key []byte) KeyHash { return KeyHash(xxhash.Sum64(key)) }
