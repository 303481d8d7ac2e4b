package security

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestReloadKeepsACertificateThatCoversTheNodesHosts(t *testing.T) {
	cluster := newTestCluster(t)
	node := cluster.Nodes[0]
	identity, err := LoadIdentity(cluster.CertificateDirectory, cluster.Name, node.Name)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, identity.RequireHosts(node))
	valid := identity.current.Load()
	cluster.Nodes[0] = newTestNode(node.Name, "other.example")
	_, err = IssueCertificates(cluster, IssueOptions{})
	testutil.RequireNoError(t, err)
	if testutil.RequireError(t, identity.Reload(), "a.example"); identity.current.Load() != valid {
		t.Error("the node uses the certificate without its host")
	}
}
