package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startTLSPair connects the first two nodes of a cluster of three.
func startTLSPair(t *testing.T) (network *transporttest.Network, nodes [2]*testNode) {
	network = transporttest.NewNetwork(t, 3, 1, 0)
	securitytest.IssueCertificates(t, network.Cluster)
	for id := range config.NodeID(2) {
		nodes[id] = newTestNode(network, id)
		nodes[id].options.Identity = securitytest.LoadIdentity(t, network.Cluster, id)
		nodes[id].startServing(t, network.Listeners[id])
	}
	for _, node := range nodes {
		node.expectChanges(t, true)
	}
	return network, nodes
}

// The receiver is not read until everything is sent, so the socket fills and TryWrite is partial.
func TestTLSCarriesFramesAndStreams(t *testing.T) {
	_, nodes := startTLSPair(t)
	random := rand.NewChaCha8([32]byte{})
	payloads := make([][]byte, 400)
	for index := range payloads {
		payloads[index] = make([]byte, random.Uint64()%(1<<(index%20)))
		_, _ = random.Read(payloads[index])
		nodes[0].sendText(t, string(payloads[index]))
	}
	for index, expected := range payloads {
		if actual := testutil.ReceiveValue(t, nodes[1].payloads); !bytes.Equal(actual, expected) {
			t.Fatalf("frame %d has %d bytes that differ from the %d sent", index, len(actual), len(expected))
		}
	}

	opened, err := nodes[1].OpenStream(t.Context(), 0)
	testutil.RequireNoError(t, err)
	_, err = io.WriteString(opened, "streamed")
	testutil.RequireNoError(t, errors.Join(err, opened.Close()))
	if content, err := io.ReadAll(testutil.ReceiveValue(t, nodes[0].streams)); err != nil || string(content) != "streamed" {
		t.Errorf("read %q with error %v from the stream", content, err)
	}
}

func TestTLSRefusesTheWrongIdentity(t *testing.T) {
	network, nodes := startTLSPair(t)
	// A node of this cluster of the same name trusts both CAs, so only the acceptor can refuse it.
	foreign := *network.Cluster
	securitytest.IssueCertificates(t, &foreign)
	var authorities []byte
	for _, cluster := range []*config.Cluster{network.Cluster, &foreign} {
		content, err := os.ReadFile(security.GetAuthorityPath(cluster.CertificateDirectory))
		testutil.RequireNoError(t, err)
		authorities = append(authorities, content...)
	}
	distrusting := securitytest.LoadIdentity(t, &foreign, 0)
	testutil.RequireNoError(t, os.WriteFile(security.GetAuthorityPath(foreign.CertificateDirectory), authorities, 0o600))

	for _, test := range []struct {
		identity *security.Identity
		to       config.NodeID // always reaches node 1
		expected string
	}{
		{nil, 1, "only one of the two nodes has a certificate_directory"},
		{distrusting, 1, "unknown authority"},
		{securitytest.LoadIdentity(t, &foreign, 0), 1, "remote error: tls: bad certificate"},
		{securitytest.LoadIdentity(t, network.Cluster, 2), 1, `it is not of node "site0/0"`},
		{securitytest.LoadIdentity(t, network.Cluster, 0), 2, `it is not of node "site2/0"`},
	} {
		dialer := New(Options{Cluster: network.Cluster, Identity: test.identity, Dial: func(ctx context.Context, _ config.NodeID) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", network.Cluster.Nodes[1].PeerAddress)
		}})
		if _, err := dialer.OpenStream(t.Context(), test.to); !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v; expected it to contain %q", err, test.expected)
		}
	}
	nodes[0].sendText(t, "unharmed")
	nodes[1].expectText(t, "unharmed")
	if len(nodes[1].streams) > 0 {
		t.Error("a refused stream reached the handler")
	}
}
