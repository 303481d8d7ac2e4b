// Package securitytest creates certificates and users for tests.
package securitytest

import (
	"crypto/tls"
	"testing"

	"golang.org/x/crypto/bcrypt"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/security"
)

// IssueCertificates gives cluster a new certificate directory, with a new CA.
func IssueCertificates(t testing.TB, cluster *config.Cluster) {
	t.Helper()
	cluster.CertificateDirectory = t.TempDir()
	if _, err := security.IssueCertificates(cluster, security.IssueOptions{}); err != nil {
		t.Fatal(err)
	}
}

// LoadIdentity returns the identity of a node of cluster.
func LoadIdentity(t testing.TB, cluster *config.Cluster, id config.NodeID) *security.Identity {
	t.Helper()
	identity, err := security.LoadIdentity(cluster.CertificateDirectory, cluster.Name, cluster.Nodes[id].Name)
	if err != nil {
		t.Fatal(err)
	}
	return identity
}

// NewConfigPair returns the TLS configurations of a server on 127.0.0.1, and of a client that trusts it.
func NewConfigPair(t testing.TB) (server, client *tls.Config) {
	t.Helper()
	cluster := &config.Cluster{Name: "test", Nodes: []config.Node{{Name: "server"}}}
	IssueCertificates(t, cluster)
	client, err := security.NewClientConfig(security.GetAuthorityPath(cluster.CertificateDirectory))
	if err != nil {
		t.Fatal(err)
	}
	client.ServerName = "127.0.0.1"
	return LoadIdentity(t, cluster, 0).NewServerConfig(), client
}

// NewUser returns a user whose password is name followed by "-password", with the cheapest hash.
func NewUser(t testing.TB, name string, role config.Role) config.User {
	t.Helper()
	hash, err := bcrypt.GenerateFromPassword([]byte(name+"-password"), bcrypt.MinCost)
	if err != nil {
		t.Fatal(err)
	}
	return config.User{Name: name, Role: role, PasswordHash: config.PasswordHash(hash)}
}
