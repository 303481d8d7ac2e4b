package transport

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestFramesPassOnlyWithinOneBootstrap(t *testing.T) {
	type drop struct {
		from      config.NodeID
		bootstrap BootstrapID
	}
	drops := make(chan drop, 1)
	_, receiver, sender := startPair(t, 0, func(dialer *testNode) {
		dialer.HandleOtherBootstrap(func(from config.NodeID, bootstrap BootstrapID) { drops <- drop{from, bootstrap} })
	})
	for _, test := range []struct{ sent, own BootstrapID }{{1, 2}, {1, 0}, {0, 2}} {
		sender.SetBootstrap(test.sent)
		receiver.SetBootstrap(test.own)
		sender.sendText(t, "other founding")
		if dropped, expected := testutil.ReceiveValue(t, drops), (drop{receiver.peer, test.sent}); dropped != expected {
			t.Errorf("dropped the frame %+v; expected %+v", dropped, expected)
		}
		sender.SetBootstrap(test.own)
		sender.sendText(t, "same founding")
		receiver.expectText(t, "same founding")
	}
}
