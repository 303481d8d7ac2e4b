package transport

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestFramesPassOnlyWithinOneFounding(t *testing.T) {
	type drop struct {
		from     config.NodeID
		founding FoundingID
	}
	drops := make(chan drop, 1)
	_, receiver, sender := startPair(t, 0, func(dialer *testNode) {
		dialer.HandleOtherFounding(func(from config.NodeID, founding FoundingID) { drops <- drop{from, founding} })
	})
	for _, test := range []struct{ sent, own FoundingID }{{1, 2}, {1, 0}, {0, 2}} {
		sender.SetFounding(test.sent)
		receiver.SetFounding(test.own)
		sender.sendText(t, "other founding")
		if dropped, expected := testutil.ReceiveValue(t, drops), (drop{receiver.peer, test.sent}); dropped != expected {
			t.Errorf("dropped the frame %+v; expected %+v", dropped, expected)
		}
		sender.SetFounding(test.own)
		sender.sendText(t, "same founding")
		receiver.expectText(t, "same founding")
	}
}
