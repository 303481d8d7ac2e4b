package transport

import (
	"testing"

	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestFramesPassOnlyWithinOneFounding(t *testing.T) {
	drops := make(chan config.NodeID, 1)
	_, receiver, sender := startPair(t, 0, func(dialer *testNode) {
		dialer.HandleOtherFounding(func(from config.NodeID) { drops <- from })
	})
	for _, test := range []struct{ sent, own FoundingID }{{1, 2}, {1, 0}, {0, 2}} {
		sender.SetFounding(test.sent)
		receiver.SetFounding(test.own)
		sender.sendText(t, "other founding")
		if from := testutil.ReceiveValue(t, drops); from != receiver.peer {
			t.Errorf("dropped a frame from node %d; expected node %d", from, receiver.peer)
		}
		sender.SetFounding(test.own)
		sender.sendText(t, "same founding")
		receiver.expectText(t, "same founding")
	}
}
