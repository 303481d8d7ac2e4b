package localcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// The login and the files of a secure cluster, in its data directory.
const (
	AdminUserName            = "admin"
	PasswordFileName         = "admin.password"
	CertificateDirectoryName = "certificates"
	// passwordHashFileName marks the cluster as secure. The hash is stored because a new one would end
	// the user's sessions whenever the configuration is rewritten.
	passwordHashFileName = "admin.hash"
)

// readPasswordHash returns an empty hash for a cluster that is not secure.
func readPasswordHash(directory string) (config.PasswordHash, error) {
	hash, err := os.ReadFile(filepath.Join(directory, passwordHashFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return config.PasswordHash(hash), err
}

// createLogin writes the admin's password and its hash, and returns the hash.
func createLogin(directory string) (config.PasswordHash, error) {
	password, err := security.CreatePassword(filepath.Join(directory, PasswordFileName))
	if err != nil {
		return "", err
	}
	hash, err := password.ComputeHash()
	if err != nil {
		return "", err
	}
	return hash, diskfile.Replace(vfs.Default, filepath.Join(directory, passwordHashFileName), []byte(hash))
}

// encodeConfig returns the configuration file. For a secure cluster it adds TLS and the admin user, and
// creates the password and certificates that are missing.
func (m *manifest) encodeConfig(listed *memberList, directory string) ([]byte, error) {
	cluster := m.buildConfig(listed)
	if !m.IsSecure {
		return cluster.Encode()
	}
	hash, err := readPasswordHash(directory)
	if hash == "" && err == nil {
		hash, err = createLogin(directory)
	}
	if err != nil {
		return nil, err
	}
	cluster.CertificateDirectory = filepath.Join(directory, CertificateDirectoryName)
	if _, err := security.IssueCertificates(cluster, security.IssueOptions{}); err != nil {
		return nil, err
	}
	cluster.CertificateDirectory = CertificateDirectoryName
	cluster.Users = []config.User{{Name: AdminUserName, Role: config.RoleAdmin, PasswordHash: hash}}
	return cluster.Encode()
}

// LoadCredentials returns the admin's credentials for the cluster in directory, or the zero value if it is
// not secure.
func LoadCredentials(directory string) (credentials security.Credentials, err error) {
	if hash, err := readPasswordHash(directory); hash == "" || err != nil {
		return credentials, err
	}
	credentials.User = AdminUserName
	if credentials.Password, err = security.ReadPassword(filepath.Join(directory, PasswordFileName)); err == nil {
		credentials.TLS, err = security.NewClientConfig(security.GetAuthorityPath(filepath.Join(directory, CertificateDirectoryName)))
	}
	return credentials, err
}
