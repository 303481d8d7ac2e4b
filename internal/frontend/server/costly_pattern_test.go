package server

import (
	"strings"
	"testing"
)

func TestCostlyPatternDisconnectsOnlyItsSubscriber(t *testing.T) {
	server, _ := startPubSubServer(t, newTestOptions())
	costly, ordinary, publisher := server.connectClient(), server.connectClient(), server.connectClient()
	costly.runScript("PSUBSCRIBE *" + strings.Repeat("?", 2000) + "[x] => [psubscribe ...")
	ordinary.runScript("PSUBSCRIBE *c*[d]x => [psubscribe ...")
	publisher.runScript("PUBLISH " + strings.Repeat("c", 2000) + "x first => 1")
	costly.expectReplies("[pmessage ... first]")
	publisher.runScript("PUBLISH " + strings.Repeat("c", 4000) + "dx second => 1")
	ordinary.expectReplies("[pmessage ... second]")
	costly.expectClosed()
}
