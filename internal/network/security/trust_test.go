package security

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRenewedAuthorityKeepsItsConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t)
		directory, name := cluster.CertificateDirectory, cluster.Nodes[0].Name
		identity, err := LoadIdentity(directory, cluster.Name, name)
		testutil.RequireNoError(t, err)
		authority, err := tls.LoadX509KeyPair(GetAuthorityPath(directory), filepath.Join(directory, "ca.key"))
		testutil.RequireNoError(t, err)
		isRevoked := false
		watchPeer := func(issuer *tls.Certificate, validity time.Duration) {
			certificate, key, err := createCertificate(buildNodeTemplate(cluster.Name, name, nil), validity, issuer)
			testutil.RequireNoError(t, err)
			pair, err := tls.X509KeyPair(certificate, key)
			testutil.RequireNoError(t, err)
			t.Cleanup(identity.WatchTrust([]*x509.Certificate{pair.Leaf}, func() { isRevoked = true }))
		}
		watchPeer(&authority, time.Second) // It expires before the renewal.
		watchPeer(&authority, time.Hour)
		time.Sleep(time.Minute)

		template := *authority.Leaf
		template.NotBefore = time.Now()
		renewed, err := x509.CreateCertificate(rand.Reader, &template, &template, template.PublicKey, authority.PrivateKey)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, writeFile(GetAuthorityPath(directory), pem.EncodeToMemory(&pem.Block{Type: certificateType, Bytes: renewed}), 0o600))
		if testutil.RequireNoError(t, identity.Reload()); isRevoked {
			t.Fatal("the renewal of the CA revoked a connection")
		}

		otherDirectory := newTestCluster(t).CertificateDirectory
		other, err := tls.LoadX509KeyPair(GetAuthorityPath(otherDirectory), filepath.Join(otherDirectory, "ca.key"))
		testutil.RequireNoError(t, err)
		if watchPeer(&other, time.Hour); !isRevoked {
			t.Error("a connection with a certificate of another CA is not revoked")
		}
	})
}
