package rowformat

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// lastExpiryVersion replaces rowVersion in a horizon or a bound that has a LastExpiry, from cluster version 2 on.
const lastExpiryVersion = 2

// LastExpiry describes the youngest of a set of expired tokens. Each token that was created by CreatedAt is at least Retention
// old in real time, whatever the cluster time has done since (rule S11). It is zero if unknown.
type LastExpiry struct{ CreatedAt, Retention order.Milliseconds }

// Merge returns the LastExpiry of both sets.
func (e LastExpiry) Merge(other LastExpiry) LastExpiry {
	if other.CreatedAt > e.CreatedAt || other.CreatedAt == e.CreatedAt && other.Retention > e.Retention {
		return other
	}
	return e
}

func serializeLastExpiry(c *codec.Coder, e *LastExpiry) {
	codec.Signed(c, &e.CreatedAt, 0)
	codec.Signed(c, &e.Retention, 0)
}

// serializeExpiryHeader serializes the first byte of a horizon or a bound, and returns hasExpiry or its decoded value.
func serializeExpiryHeader(c *codec.Coder, formatName string, hasExpiry bool) bool {
	if c.IsDecoding() {
		hasExpiry = codec.HasVersion(c.GetBytes(), lastExpiryVersion)
	}
	codec.VersionAndFlags(c, formatName, max(rowVersion, codec.SelectFlag[uint8](hasExpiry, lastExpiryVersion)), 0)
	return hasExpiry
}

// Horizon describes the tokens that were removed from a slot.
type Horizon struct {
	// CreatedAt is the latest creation time of any of them.
	CreatedAt order.Milliseconds
	// LastExpiry omits internal tokens, and those that were removed before cluster version 2.
	LastExpiry LastExpiry
}

// Merge returns the horizon of both sets.
func (h Horizon) Merge(other Horizon) Horizon {
	return Horizon{max(h.CreatedAt, other.CreatedAt), h.LastExpiry.Merge(other.LastExpiry)}
}

// SerializeHorizon serializes the value of a horizon's row.
func SerializeHorizon(c *codec.Coder, h *Horizon) {
	hasExpiry := serializeExpiryHeader(c, "token horizon", h.LastExpiry != LastExpiry{})
	if codec.Signed(c, &h.CreatedAt, 0); hasExpiry {
		serializeLastExpiry(c, &h.LastExpiry)
	}
}

// EncodeHorizon returns the value of a horizon's row.
func EncodeHorizon(horizon Horizon) []byte {
	encoder := codec.NewEncoder(nil)
	SerializeHorizon(encoder, &horizon)
	return encoder.GetBytes()
}

// DecodeHorizon decodes the value of a valid horizon's row. It returns zero for an empty value.
func DecodeHorizon(value []byte) (horizon Horizon) {
	if len(value) > 0 {
		SerializeHorizon(codec.NewDecoder(value), &horizon)
	}
	return horizon
}

// GetExpiry returns the LastExpiry of the record, once that has expired.
func (r *TokenRecord) GetExpiry() LastExpiry {
	return LastExpiry{r.CreatedAt, r.Deadline - r.CreatedAt}
}
