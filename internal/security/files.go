package security

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/diskfile"
)

// GetAuthorityPath returns the file of the trusted CA certificates in a certificate directory.
func GetAuthorityPath(directory string) string { return filepath.Join(directory, "ca.crt") }

// GetNodePath returns the file of a node's certificate and private key. One file holds both, so that a
// rename replaces them together.
func GetNodePath(directory, nodeName string) string {
	return filepath.Join(directory, "node-"+url.PathEscape(nodeName)+".pem")
}

func loadAuthorities(path string) (*x509.CertPool, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the CA certificate: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return pool, nil
}

// writeFile replaces a file atomically and durably. Its content is never accessible beyond mode.
func writeFile(path string, content []byte, mode os.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".tmp-*")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return diskfile.SyncDirectory(vfs.Default, filepath.Dir(path))
}
