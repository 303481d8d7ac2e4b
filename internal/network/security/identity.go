package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// nodeUnit is the organizational unit that distinguishes a node's certificate from others of the same CA.
const nodeUnit = "onetrip-node"

// ErrUntrusted is wrapped by the error for a certificate that is not that of the expected node.
var ErrUntrusted = errors.New("untrusted certificate")

// Identity is a node's certificate and the CAs that it trusts. It is safe for concurrent use. Every
// handshake uses the files as of the last successful Reload.
type Identity struct {
	directory, clusterName, nodeName string
	current                          atomic.Pointer[keyMaterial]
	requiredAddresses                []string
	peers                            trustWatches
}

type keyMaterial struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	expiryTime  time.Time // the earliest in the chain
}

// LoadIdentity reads and verifies a node's files in a certificate directory.
func LoadIdentity(directory, clusterName, nodeName string) (*Identity, error) {
	identity := &Identity{directory: directory, clusterName: clusterName, nodeName: nodeName, peers: trustWatches{watches: map[*trustWatch]bool{}}}
	if err := identity.Reload(); err != nil {
		return nil, err
	}
	return identity, nil
}

// ListFiles returns the paths that Reload reads.
func (i *Identity) ListFiles() []string {
	return []string{GetAuthorityPath(i.directory), GetNodePath(i.directory, i.nodeName)}
}

// Reload reads the files again. After an error the previous certificate stays in use.
func (i *Identity) Reload() error {
	authorities, err := loadAuthorities(GetAuthorityPath(i.directory))
	if err != nil {
		return err
	}
	path := GetNodePath(i.directory, i.nodeName)
	loaded := &keyMaterial{authorities: authorities}
	if loaded.certificate, err = LoadKeyPair(path, path); err != nil {
		return fmt.Errorf("load the node certificate %s: %w", path, err)
	}
	presented, err := x509.ParseCertificates(slices.Concat(loaded.certificate.Certificate...))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	chain, err := i.verifyChain(authorities, presented, time.Now())
	if err = errors.Join(err, VerifyNodeName(presented, i.nodeName)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if err := i.verifyHosts(loaded, i.requiredAddresses); err != nil {
		return err
	}
	loaded.expiryTime = slices.MinFunc(chain, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) }).NotAfter
	i.current.Store(loaded)
	for _, watch := range i.peers.listWatches() {
		i.verifyWatch(watch)
	}
	return nil
}

// GetExpiryTime returns when the node's certificate or its CA expires.
func (i *Identity) GetExpiryTime() time.Time { return i.current.Load().expiryTime }

// verifyChain returns the chain to a CA, if presented identifies any node of the cluster.
func (i *Identity) verifyChain(authorities *x509.CertPool, presented []*x509.Certificate, now time.Time) (chain []*x509.Certificate, err error) {
	options := x509.VerifyOptions{
		Roots: authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, CurrentTime: now,
	}
	for _, intermediate := range presented[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := presented[0].Verify(options)
	switch subject := presented[0].Subject; {
	case err != nil:
		return nil, fmt.Errorf("%w %q: %w", ErrUntrusted, subject, err)
	case !slices.Equal(subject.OrganizationalUnit, []string{nodeUnit}):
		return nil, fmt.Errorf("%w %q: a node's certificate has OU=%s", ErrUntrusted, subject, nodeUnit)
	case !slices.Equal(subject.Organization, []string{i.clusterName}):
		return nil, fmt.Errorf("%w %q: it is not of cluster %q", ErrUntrusted, subject, i.clusterName)
	}
	return chains[0], nil
}

// VerifyNodeName returns an error unless the first of the presented certificates names the node.
func VerifyNodeName(presented []*x509.Certificate, nodeName string) error {
	if subject := presented[0].Subject; subject.CommonName != nodeName {
		return fmt.Errorf("%w %q: it is not of node %q", ErrUntrusted, subject, nodeName)
	}
	return nil
}

// NewServerConfig returns the TLS configuration of the client and admin addresses.
func (i *Identity) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS12,
		DynamicRecordSizingDisabled: true,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &i.current.Load().certificate, nil },
	}
}

// NewPeerConfig returns the configuration for either end of one connection between nodes. The handshake
// succeeds with any node of the cluster, so the caller must then call VerifyNodeName.
func (i *Identity) NewPeerConfig() *tls.Config {
	material := i.current.Load()
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true,
		SessionTicketsDisabled:      true,
		Certificates:                []tls.Certificate{material.certificate},
		// These two replace the check of host names by VerifyConnection. Both ends still prove their keys.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := i.verifyChain(material.authorities, state.PeerCertificates, time.Now())
			return err
		},
	}
}
