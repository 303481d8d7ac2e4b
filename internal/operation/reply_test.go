package operation

import (
	"bytes"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

func transferReply(t *testing.T, sent Reply) (received Reply) {
	t.Helper()
	encoder := codec.NewEncoder(nil)
	SerializeReply(encoder, &sent)
	decoder := codec.NewDecoder(encoder.GetBytes())
	SerializeReply(decoder, &received)
	if err := decoder.Finish(); err != nil || received.Outcome != sent.Outcome || !bytes.Equal(received.Data, sent.Data) {
		t.Fatalf("sent %+v, received %+v with error %v", sent, received, err)
	}
	return received
}

func TestRefusalKeepsItsReasonBetweenNodes(t *testing.T) {
	for reason := ReasonNoQuorum; reason <= ReasonChanged; reason++ {
		for _, sent := range []Reply{reason.GetReply(), NewReturnedReply(reason.GetReply())} {
			if received := transferReply(t, sent); received.Reason != reason || IsRefusalReply(received.Data) != (reason != ReasonChanged) {
				t.Errorf("reason %d arrived as %+v, with IsRefusalReply %t", reason, received, IsRefusalReply(received.Data))
			}
		}
	}
}

func TestScriptResultWithTheTextOfARefusalIsNoRefusal(t *testing.T) {
	for _, imitated := range []Reply{ReplyNoQuorum, ReplyOverloaded, ReplyUnknown} {
		if received := transferReply(t, NewExecutedReply(bytes.Clone(imitated.Data))); received.Reason != NotRefused || IsRefusalReply(received.Data) {
			t.Errorf("the result %q arrived as a refusal: %+v", imitated.Data, received)
		}
	}
}
