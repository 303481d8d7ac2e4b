package security

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// GetAuthorityPath returns the file of the trusted CA certificates in a certificate directory.
func GetAuthorityPath(directory string) string { return filepath.Join(directory, "ca.crt") }

// GetNodePath returns the file of a node's certificate and private key. One file holds both, so that a
// rename replaces them together.
func GetNodePath(directory, nodeName string) string {
	return filepath.Join(directory, "node-"+url.PathEscape(nodeName)+".pem")
}

// decodeText returns the content of the file at path as UTF-8, without a leading byte-order mark.
func decodeText(path string, content []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil || bytes.IndexByte(text, 0) >= 0 {
		return nil, fmt.Errorf("%s is binary, or has UTF-16 without a leading byte-order mark; save it as UTF-8 text", path)
	}
	return text, nil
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
