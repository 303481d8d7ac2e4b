package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return content
}

func newTestNode(name, host string) config.Node {
	return config.Node{Name: name, ClientAddress: host + ":1", PeerAddress: host + ":2", AdminAddress: host + ":3"}
}

func expectIssued(t *testing.T, cluster *config.Cluster, options IssueOptions, expected ...string) {
	t.Helper()
	paths, err := IssueCertificates(cluster, options)
	testutil.RequireNoError(t, err)
	for index, path := range paths {
		paths[index] = filepath.Base(path)
	}
	if !slices.Equal(paths, expected) {
		t.Fatalf("wrote %q, expected %q", paths, expected)
	}
}

func newTestCluster(t *testing.T) *config.Cluster {
	t.Helper()
	cluster := &config.Cluster{Name: "test", CertificateDirectory: t.TempDir(), Nodes: []config.Node{newTestNode("東京/0", "a.example")}}
	expectIssued(t, cluster, IssueOptions{}, "ca.key", "ca.crt", "node-%E6%9D%B1%E4%BA%AC%2F0.pem")
	return cluster
}

func TestIssueAddsAndRenewsWithoutReplacingTheAuthority(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.Nodes[0].Name = "a"
	authority := readFile(t, GetAuthorityPath(cluster.CertificateDirectory))
	expectIssued(t, cluster, IssueOptions{}, "node-a.pem")
	expectIssued(t, cluster, IssueOptions{})
	cluster.Nodes = append(cluster.Nodes, newTestNode("b", "[2001:db8::1]"))
	expectIssued(t, cluster, IssueOptions{Validity: -time.Hour}, "node-b.pem")
	expectIssued(t, cluster, IssueOptions{}, "node-b.pem")
	cluster.Nodes[0] = newTestNode("a", "moved.example")
	expectIssued(t, cluster, IssueOptions{}, "node-a.pem")
	cluster.CertificateHosts = []string{"balancer.example"}
	expectIssued(t, cluster, IssueOptions{}, "node-a.pem", "node-b.pem")
	expectIssued(t, cluster, IssueOptions{ShouldRenew: true}, "node-a.pem", "node-b.pem")
	for _, name := range []string{"ca.key", "node-a.pem"} {
		if info, err := os.Stat(filepath.Join(cluster.CertificateDirectory, name)); err != nil || info.Mode() != 0o600 {
			t.Errorf("%s: %v with error %v, expected mode 0600", name, info, err)
		}
	}

	testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.CertificateDirectory, "ca.key")))
	if paths, err := IssueCertificates(cluster, IssueOptions{ShouldRenew: true}); err == nil || len(paths) > 0 {
		t.Errorf("without the CA's key: wrote %q with error %v, expected only an error", paths, err)
	}
	if !bytes.Equal(readFile(t, GetAuthorityPath(cluster.CertificateDirectory)), authority) {
		t.Error("the CA was replaced")
	}
}

// TestOnlyANodeCertificateOfTheClusterIsTrusted covers the node's own file and a peer's certificate.
func TestOnlyANodeCertificateOfTheClusterIsTrusted(t *testing.T) {
	cluster := newTestCluster(t)
	directory, name := cluster.CertificateDirectory, cluster.Nodes[0].Name
	identity, err := LoadIdentity(directory, cluster.Name, name)
	testutil.RequireNoError(t, err)
	valid := identity.current.Load()
	for _, test := range []struct {
		expected, issuerDirectory string
		validity                  time.Duration
		changeTemplate            func(*x509.Certificate)
	}{
		{"unknown authority", newTestCluster(t).CertificateDirectory, time.Hour, func(*x509.Certificate) {}},
		{"expired", directory, -time.Hour, func(*x509.Certificate) {}},
		{`not of cluster "test"`, directory, time.Hour, func(c *x509.Certificate) { c.Subject.Organization = []string{"other"} }},
		{"has OU=onetrip-node", directory, time.Hour, func(c *x509.Certificate) { c.Subject.OrganizationalUnit = []string{"client"} }},
		{"key usage", directory, time.Hour, func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} }},
		{"not of node", directory, time.Hour, func(c *x509.Certificate) { c.Subject.CommonName = "other" }},
	} {
		issuer, err := tls.LoadX509KeyPair(GetAuthorityPath(test.issuerDirectory), filepath.Join(test.issuerDirectory, "ca.key"))
		testutil.RequireNoError(t, err)
		template := buildNodeTemplate(cluster.Name, name, nil)
		test.changeTemplate(template)
		certificate, key, err := createCertificate(template, test.validity, &issuer)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, writeFile(GetNodePath(directory, name), append(certificate, key...), 0o600))
		pair, err := tls.X509KeyPair(certificate, key)
		testutil.RequireNoError(t, err)
		presented := []*x509.Certificate{pair.Leaf}
		peerError := errors.Join(identity.NewPeerConfig().VerifyConnection(tls.ConnectionState{PeerCertificates: presented}), VerifyNodeName(presented, name))
		for _, err := range []error{identity.Reload(), peerError} {
			if !errors.Is(err, ErrUntrusted) || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("error %v, expected %q", err, test.expected)
			}
		}
		if identity.current.Load() != valid {
			t.Fatalf("%s: a failed reload replaced the certificate", test.expected)
		}
	}
}

func TestWatcherReportsEachSettledChangeOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "watched")
	watcher := NewFileWatcher(path)
	for index, step := range []struct {
		content  string
		expected bool
	}{{"a", false}, {"", true}, {"", false}, {"ab", false}, {"abc", false}, {"", true}, {"", false}} {
		if step.content != "" {
			testutil.RequireNoError(t, os.WriteFile(path, []byte(step.content), 0o600))
		}
		if hasChanged := watcher.PollChange(); hasChanged != step.expected {
			t.Errorf("poll %d returned %t, expected %t", index, hasChanged, step.expected)
		}
	}
}

func TestFailedReloadIsRetriedUntilItSucceeds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "watched")
	watcher := NewFileWatcher(path)
	for index, step := range []struct {
		content                       string
		result                        error
		expectsCall, expectsNewResult bool
	}{
		{"a", nil, false, false}, {"", os.ErrPermission, true, true}, {"", os.ErrPermission, true, false},
		{"ab", nil, false, false}, {"", os.ErrPermission, true, true}, {"", nil, true, true}, {"", nil, false, false},
	} {
		if step.content != "" {
			testutil.RequireNoError(t, os.WriteFile(path, []byte(step.content), 0o600))
		}
		wasCalled := false
		isNewResult, err := watcher.PollAndReload(func() error {
			wasCalled = true
			return step.result
		})
		if wasCalled != step.expectsCall || isNewResult != step.expectsNewResult || !errors.Is(err, step.result) {
			t.Errorf("poll %d: wasCalled is %t, isNewResult %t and the error %v; expected %+v", index, wasCalled, isNewResult, err, step)
		}
	}
}
