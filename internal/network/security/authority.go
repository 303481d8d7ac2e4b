package security

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

const (
	// DefaultValidity is the lifetime of a node's certificate.
	DefaultValidity   = 365 * 24 * time.Hour
	authorityValidity = 20 * DefaultValidity
	// clockSkewAllowance backdates certificates, so that a machine whose clock is behind accepts them.
	clockSkewAllowance = 24 * time.Hour
)

// IssueOptions configures IssueCertificates.
type IssueOptions struct {
	// KeyPath is the CA's private key. It defaults to ca.key in the certificate directory.
	KeyPath string
	// Validity defaults to DefaultValidity.
	Validity time.Duration
	// ShouldRenew replaces the certificates that are still valid, too.
	ShouldRenew bool
}

// IssueCertificates creates the CA if the cluster's certificate directory has none. It then writes a
// certificate for each node that has no valid one for all its hosts with a third of its lifetime left.
// It returns the paths that it wrote, and never replaces a CA.
func IssueCertificates(cluster *config.Cluster, options IssueOptions) (paths []string, err error) {
	directory := cluster.CertificateDirectory
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	certificatePath, keyPath := GetAuthorityPath(directory), cmp.Or(options.KeyPath, filepath.Join(directory, "ca.key"))
	nodePaths := make([]string, len(cluster.Nodes))
	for index, node := range cluster.Nodes {
		nodePaths[index] = GetNodePath(directory, node.Name)
	}
	if !slices.ContainsFunc(append(nodePaths, certificatePath, keyPath), isPresent) {
		if err := createAuthority(cluster.Name, certificatePath, keyPath); err != nil {
			return nil, err
		}
		paths = append(paths, keyPath, certificatePath)
	}
	authority, err := LoadKeyPair(certificatePath, keyPath)
	if err != nil {
		return paths, fmt.Errorf("load the existing CA from %s and %s: %w", certificatePath, keyPath, err)
	}
	for index, node := range cluster.Nodes {
		hosts := listHosts(cluster, node)
		if !options.ShouldRenew && isCertificateCurrent(cluster, node, hosts) {
			continue
		}
		template := buildNodeTemplate(cluster.Name, node.Name, hosts)
		certificate, key, err := createCertificate(template, cmp.Or(options.Validity, DefaultValidity), &authority)
		if err == nil {
			err = writeFile(nodePaths[index], append(certificate, key...), 0o600)
		}
		if err != nil {
			return paths, fmt.Errorf("issue the certificate of node %s: %w", node.Name, err)
		}
		paths = append(paths, nodePaths[index])
	}
	return paths, nil
}

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func createAuthority(clusterName, certificatePath, keyPath string) error {
	certificate, key, err := createCertificate(&x509.Certificate{
		// The serial number distinguishes two CAs of one cluster during a rotation.
		Subject:  pkix.Name{Organization: []string{clusterName}, CommonName: "Onetrip CA", SerialNumber: rand.Text()},
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	}, authorityValidity, nil)
	if err == nil {
		err = writeFile(keyPath, key, 0o600)
	}
	if err != nil {
		return fmt.Errorf("create the CA: %w", err)
	}
	return writeFile(certificatePath, certificate, 0o644)
}

// listHosts returns the names and IP addresses at which clients may reach a node.
func listHosts(cluster *config.Cluster, node config.Node) []string {
	hosts := append([]string{"localhost", "127.0.0.1", "::1"}, cluster.CertificateHosts...)
	listened := node.GetListenAddresses()
	for _, address := range append(listened[:], node.PeerAddress, node.ClientAddress, node.AdminAddress, node.ShardAddress) {
		if host, _, err := net.SplitHostPort(address); err == nil && !net.ParseIP(host).IsUnspecified() {
			hosts = append(hosts, host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// VerifyCertificate returns a node's certificate, or an error if it is invalid or lacks one of the
// node's hosts.
func VerifyCertificate(cluster *config.Cluster, node config.Node) (*x509.Certificate, error) {
	identity, err := LoadIdentity(cluster.CertificateDirectory, cluster.Name, node.Name)
	if err != nil {
		return nil, err
	}
	if err := identity.RequireHosts(node); err != nil {
		return nil, err
	}
	return identity.current.Load().certificate.Leaf, nil
}

// RequireHosts returns an error if the certificate lacks a host at which clients reach node. Otherwise Reload refuses such
// a certificate from now on. It must not be called concurrently with Reload.
func (i *Identity) RequireHosts(node config.Node) error {
	addresses := []string{node.ClientAddress, node.AdminAddress, cmp.Or(node.ShardAddress, node.ClientAddress)}
	err := i.verifyHosts(i.current.Load(), addresses)
	if err == nil {
		i.requiredAddresses = addresses
	}
	return err
}

func (i *Identity) verifyHosts(material *keyMaterial, addresses []string) error {
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address) // Cluster.Validate has checked the address.
		if err := material.certificate.Leaf.VerifyHostname(host); err != nil {
			return fmt.Errorf("%s: %w", GetNodePath(i.directory, i.nodeName), err)
		}
	}
	return nil
}

func isCertificateCurrent(cluster *config.Cluster, node config.Node, hosts []string) bool {
	leaf, err := VerifyCertificate(cluster, node)
	return err == nil && time.Until(leaf.NotAfter) > (leaf.NotAfter.Sub(leaf.NotBefore)-clockSkewAllowance)/3 &&
		!slices.ContainsFunc(hosts, func(host string) bool { return leaf.VerifyHostname(host) != nil })
}

func buildNodeTemplate(clusterName, nodeName string, hosts []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{Organization: []string{clusterName}, OrganizationalUnit: []string{nodeUnit}, CommonName: nodeName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// createCertificate generates a key and returns it with its certificate, in PEM. A nil issuer self-signs.
func createCertificate(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	now := time.Now()
	template.NotBefore, template.NotAfter, template.BasicConstraintsValid = now.Add(-clockSkewAllowance), now.Add(validity), true
	issuer = cmp.Or(issuer, &tls.Certificate{Leaf: template, PrivateKey: key})
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: certificateType, Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), err
}
