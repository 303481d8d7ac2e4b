package transport

import (
	"net"
	"testing"

	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startDuplicate starts a process with the configuration of node 0, which no peer can dial.
func startDuplicate(t *testing.T, network *transporttest.Network) *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	duplicate := newTestNode(network, 0)
	duplicate.changes = make(chan bool, 1<<16) // It redials without a delay for as long as it is admitted.
	duplicate.startServing(t, listener)
	return duplicate
}

func TestProcessAtPeerAddressKeepsItsConnection(t *testing.T) {
	network, dialer, acceptor := startPair(t, 0)
	startDuplicate(t, network).expectChanges(t, true, false)
	if count := len(acceptor.changes); count > 0 {
		t.Fatalf("the acceptor's connection has changed %d times, expected 0", count)
	}
	dialer.sendText(t, "kept")
	acceptor.expectText(t, "kept")
}

func TestProcessAtPeerAddressReplacesDuplicate(t *testing.T) {
	network := transporttest.NewNetwork(t, 2, 1, 0)
	clear(network.Injectors)
	dialer, acceptor := newTestNode(network, 0), newTestNode(network, 1)
	acceptor.startServing(t, network.Listeners[1])
	duplicate := startDuplicate(t, network)
	acceptor.expectChanges(t, true)
	dialer.startServing(t, network.Listeners[0])
	dialer.expectChanges(t, true)
	acceptor.expectChanges(t, false, true)
	duplicate.expectChanges(t, true, false, true, false)
	if count := len(acceptor.changes); count > 0 {
		t.Fatalf("the acceptor's connection has changed %d more times, expected 0", count)
	}
	dialer.sendText(t, "replaced")
	acceptor.expectText(t, "replaced")
}
