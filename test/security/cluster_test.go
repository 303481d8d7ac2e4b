package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const progressTimeout = 45 * time.Second

// secureCluster is a local cluster with TLS and an admin user.
type secureCluster struct {
	*clustertest.Cluster
	t           *testing.T
	executable  string
	credentials security.Credentials
}

func startCluster(t *testing.T, options localcluster.Options) *secureCluster {
	options.IsSecure, options.Executable = true, clustertest.BuildExecutable(t)
	c := &secureCluster{Cluster: clustertest.Start(t, options), t: t, executable: options.Executable}
	var err error
	c.credentials, err = localcluster.LoadCredentials(c.GetDataDirectory())
	testutil.RequireNoError(c.t, err)
	return c
}

func (c *secureCluster) getPath(name string) string { return filepath.Join(c.GetDataDirectory(), name) }

func (c *secureCluster) readFile(name string) []byte {
	c.t.Helper()
	content, err := os.ReadFile(c.getPath(name))
	testutil.RequireNoError(c.t, err)
	return content
}

func (c *secureCluster) writeFile(name string, parts ...[]byte) {
	c.t.Helper()
	testutil.RequireNoError(c.t, os.WriteFile(c.getPath(name), bytes.Join(parts, nil), 0o600))
}

// runCommand runs onetrip in the data directory with the admin's credentials in the environment. ADMIN
// stands for an admin address. It returns the standard output, or an error with the standard error.
func (c *secureCluster) runCommand(line string) ([]byte, error) {
	line = strings.ReplaceAll(line, "ADMIN", c.GetFile().Nodes[0].AdminAddress)
	command := exec.CommandContext(c.t.Context(), c.executable, strings.Fields(line)...)
	command.Dir = c.GetDataDirectory()
	command.Env = append(os.Environ(), "ONETRIP_CA_FILE=certificates/ca.crt", "ONETRIP_USER=admin", "ONETRIP_PASSWORD_FILE=admin.password")
	output, err := command.Output()
	if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return nil, fmt.Errorf("onetrip %s: %s", line, failure.Stderr)
	}
	return output, err
}

func (c *secureCluster) expectSuccess(line string) []byte {
	c.t.Helper()
	output, err := c.runCommand(line)
	testutil.RequireNoError(c.t, err)
	return output
}

func (c *secureCluster) expectError(err error, expected string) {
	c.t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		c.t.Errorf("error %v, expected %q", err, expected)
	}
}

func (c *secureCluster) waitUntil(description string, attempt func() error) {
	c.t.Helper()
	for deadline := time.Now().Add(progressTimeout); ; time.Sleep(50 * time.Millisecond) {
		err := attempt()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout waiting for %s: %v", description, err)
		}
	}
}

func (c *secureCluster) getAdmin(nodeIndex int) admin.Client {
	return admin.Client{Address: c.GetFile().Nodes[nodeIndex].AdminAddress, Credentials: c.credentials}
}

func (c *secureCluster) waitUntilReady(nodeIndex int) {
	c.t.Helper()
	c.waitUntil("readiness", func() error { return c.getAdmin(nodeIndex).CheckReadiness(c.t.Context()) })
}

// waitForMetric waits until a metric, summed over its labels, has the expected value at a node.
func (c *secureCluster) waitForMetric(nodeIndex int, name string, expected float64) {
	c.t.Helper()
	c.waitUntil(name, func() error {
		metrics, err := c.getAdmin(nodeIndex).GetMetrics(c.t.Context())
		if value, exists := metrics[name]; err == nil && (!exists || value != expected) {
			return fmt.Errorf("it is %v, expected %v", value, expected)
		}
		return err
	})
}

// waitForCertificates waits until every node presents the certificate that is in its file.
func (c *secureCluster) waitForCertificates() {
	c.t.Helper()
	for _, node := range c.GetFile().Nodes {
		path := security.GetNodePath(c.getPath("certificates"), node.Name)
		expected, err := tls.LoadX509KeyPair(path, path)
		testutil.RequireNoError(c.t, err)
		for _, address := range []string{node.ClientAddress, node.AdminAddress} {
			c.waitUntil("the new certificate at "+address, func() error {
				presented, err := c.fetchCertificate(address)
				if err == nil && !presented.Equal(expected.Leaf) {
					return errors.New("it presents another")
				}
				return err
			})
		}
	}
}

func (c *secureCluster) fetchCertificate(address string) (*x509.Certificate, error) {
	connection, err := c.credentials.DialContext(c.t.Context(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return connection.(*tls.Conn).ConnectionState().PeerCertificates[0], connection.Close()
}

func (c *secureCluster) connectUser(name string, password []byte) *redis.Client {
	client := redis.NewClient(&redis.Options{
		Addr: c.GetFile().Nodes[0].ClientAddress, TLSConfig: c.credentials.TLS, Username: name, Password: strings.TrimSpace(string(password)),
	})
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}
