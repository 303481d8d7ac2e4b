package rowformat

import (
	"bytes"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// Every later release must decode these rows, which have lastExpiryVersion.
func TestRowsWithALastExpiryKeepTheirEncoding(t *testing.T) {
	const horizonRow, boundRow = "\x20\xd0\x0f\x88\x0e\xc0\xa9\x07", "\x20\x02\x02\x06\x02\x05\x0c\x0e\x10\x12\x14"
	horizon := Horizon{CreatedAt: 1000, LastExpiry: LastExpiry{CreatedAt: 900, Retention: 60_000}}
	if encoded, decoded := EncodeHorizon(horizon), DecodeHorizon([]byte(horizonRow)); string(encoded) != horizonRow || decoded != horizon {
		t.Errorf("the horizon's row is %+q and its decoded value %+v; expected %+q and %+v", encoded, decoded, horizonRow, horizon)
	}
	bound := BoundRecord{
		Dropped: TokenLifetime{CreatedAt: 1, Deadline: 2}, Next: TokenLifetime{CreatedAt: 3, Deadline: 4}, SwitchPosition: order.Position{Epoch: 5, Timestamp: 6},
		DroppedExpiry: LastExpiry{CreatedAt: 7, Retention: 8}, NextExpiry: LastExpiry{CreatedAt: 9, Retention: 10},
	}
	var decoded BoundRecord
	encoder := codec.NewEncoder(nil)
	SerializeBoundRecord(encoder, &bound)
	SerializeBoundRecord(codec.NewDecoder([]byte(boundRow)), &decoded)
	if !bytes.Equal(encoder.GetBytes(), []byte(boundRow)) || decoded != bound {
		t.Errorf("the bound's row is %+q and its decoded value %+v; expected %+q and %+v", encoder.GetBytes(), decoded, boundRow, bound)
	}
}
