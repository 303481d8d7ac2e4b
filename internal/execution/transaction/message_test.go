package transaction

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

func TestItemsHaveTheReleasedEncoding(t *testing.T) {
	serialize := func(c *codec.Coder, coded *item) { serializeItem(c, coded, 3) }
	offer := Offer{Round: 1, Nonce: 2, VoidAttempt: 3, Epoch: 4, Time: 50, Minimum: 60, Delay: 7, RetryLead: 8}
	asked := query{attempt: 1, producer: Participant{0, 1}, consumer: Participant{1, 2}, timestamp: 64, site: 2, knownLength: 5, waitDuration: 3 << 17}
	for expected, sent := range map[string]item{
		"000700000000000000010200000000000000030464140e10": {kind: itemOffer, transaction: 7, offer: offer},
		"01070000000000000001":                             {kind: itemRefusal, transaction: 7, refusal: RefusalNoQuorum},
		"01070000000000000002":                             {kind: itemRefusal, transaction: 7, refusal: RefusalOverloaded},
		"01070000000000000005":                             {kind: itemRefusal, transaction: 7, refusal: RefusalRestoring},
		"01070000000000000006":                             {kind: itemRefusal, transaction: 7, refusal: RefusalReturned},
		"020100000000000000000101028001020506":             {kind: itemQuery, query: asked},
		"03000100000000000000010205696e707574":             {kind: itemAnswer, answer: answer{attempt: 1, producer: 1, site: 2, input: []byte("input")}},
		"030300000000000000000100000212":                   {kind: itemAnswer, answer: answer{kind: answerFloor, producer: 1, input: []byte{}, floor: order.Position{Epoch: 2, Timestamp: 9}}},
	} {
		var decoded item
		encoded := codec.AppendEncoded(nil, &sent, serialize)
		if err := codec.DecodeInto(encoded, &decoded, serialize); hex.EncodeToString(encoded) != expected || err != nil || !reflect.DeepEqual(decoded, sent) {
			t.Errorf("%+v is encoded as %x, and decoded as %+v with the error %v; expected %s", sent, encoded, decoded, err, expected)
		}
	}
}
