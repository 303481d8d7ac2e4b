package transfer

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/security"
	"github.com/vurelia/onetrip/internal/security/securitytest"
	"github.com/vurelia/onetrip/internal/slotmap"
	"github.com/vurelia/onetrip/internal/testutil"
)

const redisPassword = "source-secret"

// redisServer listens in clear text on port, for cluster traffic on the next port, and with TLS on the one after.
type redisServer struct {
	*redis.Client
	port int
}

func startRedis(t *testing.T, certificateDirectory string, arguments ...string) redisServer {
	port := clustertest.ReservePorts(t, 3)
	identityPath := security.GetNodePath(certificateDirectory, "redis")
	process := exec.CommandContext(t.Context(), "redis-server", append([]string{
		"--bind", "127.0.0.1", "--port", fmt.Sprint(port), "--cluster-port", fmt.Sprint(port + 1), "--tls-port", fmt.Sprint(port + 2),
		"--tls-cert-file", identityPath, "--tls-key-file", identityPath, "--tls-ca-cert-file", security.GetAuthorityPath(certificateDirectory),
		"--save", "", "--requirepass", redisPassword}, arguments...)...)
	process.Dir = t.TempDir()
	testutil.RequireNoError(t, process.Start())
	server := redisServer{redis.NewClient(&redis.Options{Addr: fmt.Sprint("127.0.0.1:", port), Password: redisPassword}), port}
	t.Cleanup(func() { _, _ = server.Close(), process.Wait() }) // The end of t.Context kills it.
	waitUntil(t, func() error { return server.Ping(t.Context()).Err() })
	return server
}

// storeStrings stores keys with binary values, half of them with a deadline, and returns their sorted export lines.
func storeStrings(t *testing.T, client redis.UniversalClient, prefix string, keyCount int) (lines []string) {
	pipeline := client.Pipeline()
	for index := range keyCount {
		key := command.Key{Name: fmt.Append(nil, prefix, index), Value: []byte{byte(index), byte(index >> 8)}}
		if pipeline.Set(t.Context(), string(key.Name), key.Value, 0); index%2 == 0 {
			key.DeadlineMilliseconds = 4e12 + int64(index)
			pipeline.Do(t.Context(), "PEXPIREAT", string(key.Name), key.DeadlineMilliseconds)
		}
		lines = append(lines, string(appendLine(nil, key)))
	}
	_, err := pipeline.Exec(t.Context())
	testutil.RequireNoError(t, err)
	slices.Sort(lines)
	return lines
}

func TestRedisImport(t *testing.T) {
	if _, err := exec.LookPath("redis-server"); err != nil {
		t.Skipf("the import test needs redis-server on PATH: %v", err)
	}
	certificates := &config.Cluster{Name: "source", Nodes: []config.Node{{Name: "redis"}}}
	securitytest.IssueCertificates(t, certificates)
	directory := certificates.CertificateDirectory
	c := startCluster(t, 1)

	t.Run("standalone with TLS and a password", func(t *testing.T) {
		server := startRedis(t, directory)
		expected := storeStrings(t, server.Client, "single", 5000)
		testutil.RequireNoError(t, server.HSet(t.Context(), "profile\n", "name", "alice").Err())
		testutil.RequireNoError(t, server.Set(t.Context(), "large", make([]byte, command.MaxValueBytes+1), 0).Err())
		testutil.RequireNoError(t, server.Copy(t.Context(), "single1", "elsewhere", 3, false).Err())
		arguments := []string{"import", "--from-redis", fmt.Sprint("127.0.0.1:", server.port+2),
			"--redis-ca", security.GetAuthorityPath(directory), "--redis-certificate", security.GetNodePath(directory, "redis")}
		requireContains(t, c.runExecutable(1, arguments...), "NOAUTH")
		requireContains(t, c.runExecutable(1, "import", "--from-redis", fmt.Sprint("rediss://127.0.0.1:", server.port+2)), "certificate")
		requireContains(t, c.runExecutable(1, append(arguments, "--redis-password-file", writeInput(t, redisPassword+"\r\n"))...),
			`key "profile\n": its type is hash`, `key "large": the value has 1048577 bytes`, "database 3: ", "imported 5000 keys; 0 had expired; 3 entries were rejected")
		requireEqualLines(t, c.exportLines("single"), expected)

		t.Setenv("REDISCLI_AUTH", redisPassword)
		requireContains(t, c.runExecutable(0, "import", "--from-redis", fmt.Sprintf("redis://127.0.0.1:%d/3", server.port)), "imported 1 keys")
	})

	t.Run("cluster, interrupted and resumed", func(t *testing.T) {
		const keyCount = 20000
		servers := []redisServer{startRedis(t, directory, "--cluster-enabled", "yes"), startRedis(t, directory, "--cluster-enabled", "yes")}
		for index, server := range servers {
			testutil.RequireNoError(t, server.ClusterAddSlotsRange(t.Context(), index*slotmap.SlotCount/2, (index+1)*slotmap.SlotCount/2-1).Err())
		}
		testutil.RequireNoError(t, servers[0].Do(t.Context(), "CLUSTER", "MEET", "127.0.0.1", servers[1].port, servers[1].port+1).Err())
		for _, server := range servers {
			waitUntil(t, func() error {
				if info := server.ClusterInfo(t.Context()).Val(); !strings.Contains(info, "cluster_state:ok") {
					return fmt.Errorf("CLUSTER INFO replied %q", info)
				}
				return nil
			})
		}
		clusterClient := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{servers[0].Options().Addr}, Password: redisPassword})
		defer func() { _ = clusterClient.Close() }()
		expected := storeStrings(t, clusterClient, "sharded", keyCount)

		var counts ImportCounts
		runImport := func(ctx context.Context, options Options) error {
			source, err := OpenRedisSource(ctx, &redis.Options{Addr: servers[1].Options().Addr, Password: redisPassword}, false)
			testutil.RequireNoError(t, err)
			defer func() { _ = source.Close() }()
			options.windowCost = 1
			counts, err = Import(ctx, options, source, io.Discard)
			return err
		}
		client := c.connectClient()
		initialCount := client.DBSize(t.Context()).Val()
		c.interruptTransfer(func() bool { return client.DBSize(t.Context()).Val() > initialCount+keyCount*2/3 }, runImport)
		var notices strings.Builder
		options := c.getOptions(1)
		options.Progress = &notices
		if err := runImport(t.Context(), options); err != nil || counts.ImportedCount != keyCount || strings.Contains(notices.String(), "after 0 keys") {
			t.Fatalf("the resumed import returned %+v, %v, with the notices %q", counts, err, notices.String())
		}
		requireContains(t, notices.String(), "resuming the import")
		requireEqualLines(t, c.exportLines("sharded"), expected)
	})
}
