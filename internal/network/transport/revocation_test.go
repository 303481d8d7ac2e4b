package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRemovalOfAuthorityEndsItsConnections(t *testing.T) {
	network, nodes := startTLSPair(t)
	opened, err := nodes[1].OpenStream(t.Context(), 0)
	testutil.RequireNoError(t, err)
	accepted := testutil.ReceiveValue(t, nodes[0].streams)
	readFile := func(path string) []byte {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		return content
	}
	successor, directory, name := *network.Cluster, network.Cluster.CertificateDirectory, network.Cluster.Nodes[0].Name
	securitytest.IssueCertificates(t, &successor)
	authorityPath, newAuthority := security.GetAuthorityPath(directory), readFile(security.GetAuthorityPath(successor.CertificateDirectory))
	trustAuthorities := func(content []byte) {
		testutil.RequireNoError(t, os.WriteFile(authorityPath, content, 0o600))
		testutil.RequireNoError(t, nodes[0].options.Identity.Reload())
	}
	testutil.RequireNoError(t, os.WriteFile(security.GetNodePath(directory, name), readFile(security.GetNodePath(successor.CertificateDirectory, name)), 0o600))

	trustAuthorities(slices.Concat(readFile(authorityPath), newAuthority))
	nodes[0].sendText(t, "trusted")
	nodes[1].expectText(t, "trusted")
	_, err = io.WriteString(accepted, "trusted")
	testutil.RequireNoError(t, err)

	trustAuthorities(newAuthority)
	if _, err := io.WriteString(accepted, "revoked"); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("a write to the stream of the removed CA returned %v, expected %v", err, net.ErrClosed)
	}
	nodes[0].expectChanges(t, false)
	_, _ = opened.Close(), accepted.Close() // Their close alerts may fail.
}
