package clients

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
)

func TestStockClientsWithTLSAndLogin(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerSite: 2, IsSecure: true})
	address, directory := cluster.GetFile().Nodes[0].ClientAddress, cluster.GetDataDirectory()
	credentials, err := localcluster.LoadCredentials(directory)
	if err != nil {
		t.Fatal(err)
	}
	for name, options := range map[string]*redis.UniversalOptions{"plain": {}, "resp2": {Protocol: 2}, "cluster": {IsClusterMode: true}} {
		t.Run("go-redis/"+name, func(t *testing.T) {
			options.Addrs, options.TLSConfig = []string{address}, credentials.TLS
			options.Username, options.Password = credentials.User, string(credentials.Password)
			client := redis.NewUniversalClient(options)
			t.Cleanup(func() { _ = client.Close() })
			testPipeline(t, client)
			testTransaction(t, client)
		})
	}
	for _, library := range []string{"ioredis", "ioredis-cluster", "node-redis", "node-redis-cluster"} {
		t.Run(library, func(t *testing.T) { runNodeScript(t, "secure.js", library, address, directory) })
	}
	t.Run("redis-cli", func(t *testing.T) {
		flags := []string{"--tls", "--cacert", security.GetAuthorityPath(filepath.Join(directory, localcluster.CertificateDirectoryName))}
		if output := runRedisProgram(t, "INCR cli\n", "redis-cli", address, flags...); !strings.HasPrefix(output, "NOAUTH") {
			t.Errorf("without a login, redis-cli printed %q", output)
		}
		t.Setenv("REDISCLI_AUTH", string(credentials.Password))
		if output := runRedisProgram(t, "INCR cli\n", "redis-cli", address, append(flags, "--user", credentials.User)...); output != "1\n" {
			t.Errorf("redis-cli printed %q, expected 1", output)
		}
	})
}
