package backup

import (
	"bytes"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const redisPassword = "source-secret"

// prepareRedis skips the test without redis-server, and returns a directory with the servers' certificates.
func prepareRedis(t *testing.T) (certificateDirectory string) {
	if _, err := exec.LookPath("redis-server"); err != nil {
		t.Skipf("the import test needs redis-server on PATH: %v", err)
	}
	certificates := &config.Cluster{Name: "source", Nodes: []config.Node{{Name: "redis"}}}
	securitytest.IssueCertificates(t, certificates)
	return certificates.CertificateDirectory
}

// testRedis listens in clear text on port, for cluster traffic on the next port, and with TLS on the one after.
type testRedis struct {
	*redis.Client
	t             *testing.T
	port          int
	dataDirectory string
	arguments     []string
	process       *exec.Cmd
}

func startRedis(t *testing.T, certificateDirectory string, arguments ...string) *testRedis {
	port := clustertest.ReservePorts(t, 3)
	identityPath := security.GetNodePath(certificateDirectory, "redis")
	s := &testRedis{t: t, port: port, dataDirectory: t.TempDir(), arguments: append([]string{
		"--bind", "127.0.0.1", "--port", fmt.Sprint(port), "--cluster-port", fmt.Sprint(port + 1), "--tls-port", fmt.Sprint(port + 2),
		"--tls-cert-file", identityPath, "--tls-key-file", identityPath, "--tls-ca-cert-file", security.GetAuthorityPath(certificateDirectory),
		"--save", "", "--requirepass", redisPassword, "--masterauth", redisPassword, "--enable-debug-command", "local",
		"--repl-diskless-sync-delay", "0", "--repl-ping-replica-period", "1"}, arguments...)}
	s.Client = redis.NewClient(&redis.Options{Addr: fmt.Sprint("127.0.0.1:", port), Password: redisPassword, ReadTimeout: waitTimeout})
	t.Cleanup(func() { _, _ = s.Close(), s.process.Wait() }) // The end of t.Context kills it.
	s.startProcess()
	return s
}

func (s *testRedis) startProcess() {
	s.process = exec.CommandContext(s.t.Context(), "redis-server", s.arguments...)
	s.process.Dir = s.dataDirectory
	testutil.RequireNoError(s.t, s.process.Start())
	waitUntil(s.t, func() error { return s.DBSize(s.t.Context()).Err() })
}

func (s *testRedis) killProcess() {
	testutil.RequireNoError(s.t, s.process.Process.Kill())
	_ = s.process.Wait() // It reports the signal.
}

func (s *testRedis) runCommand(arguments ...any) {
	s.t.Helper()
	testutil.RequireNoError(s.t, s.Do(s.t.Context(), arguments...).Err())
}

// waitForReply waits until the reply to a command contains expected.
func (s *testRedis) waitForReply(expected string, arguments ...any) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		if reply := fmt.Sprint(s.Do(s.t.Context(), arguments...).Result()); !strings.Contains(reply, expected) {
			return fmt.Errorf("%v replied %q, expected %q", arguments, reply, expected)
		}
		return nil
	})
}

// startReplica returns once both servers have finished the full synchronization. The replica reports its link as up
// before the primary has reaped the child process that sent the snapshot, and until then the primary refuses SAVE.
func startReplica(t *testing.T, certificateDirectory string, primary *testRedis) *testRedis {
	replica := startRedis(t, certificateDirectory, "--replicaof", "127.0.0.1", fmt.Sprint(primary.port))
	replica.waitForReply("master_link_status:up", "INFO")
	primary.waitForReply(fmt.Sprintf("port=%d,state=online", replica.port), "INFO")
	primary.waitForReply("rdb_bgsave_in_progress:0", "INFO")
	return replica
}

// startRedisCluster returns two primaries with half of the slots each, followed by spareCount without slots.
func startRedisCluster(t *testing.T, certificateDirectory string, spareCount int) (servers []*testRedis, client *redis.ClusterClient) {
	for index := range 2 + spareCount {
		server := startRedis(t, certificateDirectory, "--cluster-enabled", "yes")
		if server.runCommand("CLUSTER", "SET-CONFIG-EPOCH", index+1); index < 2 {
			server.runCommand("CLUSTER", "ADDSLOTSRANGE", index*slotmap.SlotCount/2, (index+1)*slotmap.SlotCount/2-1)
		}
		for _, other := range servers {
			server.runCommand("CLUSTER", "MEET", "127.0.0.1", other.port, other.port+1)
		}
		servers = append(servers, server)
	}
	for _, server := range servers {
		server.waitForReply("cluster_state:ok", "CLUSTER", "INFO")
		for _, other := range servers {
			server.waitForReply(other.getNodeID(), "CLUSTER", "NODES")
		}
	}
	client = redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{servers[0].Options().Addr}, Password: redisPassword})
	t.Cleanup(func() { _ = client.Close() })
	return servers, client
}

func (s *testRedis) getNodeID() string { return s.ClusterMyID(s.t.Context()).Val() }

// storeStrings stores keys with binary values, half of them with a deadline, and returns their sorted export lines.
func storeStrings(t *testing.T, client redis.UniversalClient, prefix string, keyCount int) (lines []string) {
	pipeline := client.Pipeline()
	for index := range keyCount {
		key := rowformat.Key{Name: fmt.Append(nil, prefix, index), Value: []byte{byte(index), byte(index >> 8)}}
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

// redisProxy forwards each new connection to the current backend, as a load balancer does.
type redisProxy struct {
	backend atomic.Pointer[testRedis]
	// onSecondScan, unless nil, is called before the second SCAN is forwarded, whose connection is then closed.
	onSecondScan func()
	scanCount    atomic.Int64
	// backendMutex delays new connections during onSecondScan. Otherwise a client can exhaust its retries while the backend restarts.
	backendMutex sync.Mutex
	// oldText in a reply is replaced by newText, which must have the same size.
	oldText, newText string
}

func (p *redisProxy) startProxy(t *testing.T, backend *testRedis) (address string) {
	p.backend.Store(backend)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	var goroutines sync.WaitGroup
	t.Cleanup(func() { _ = listener.Close(); goroutines.Wait() })
	goroutines.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			p.backendMutex.Lock()
			server, err := net.Dial("tcp", p.backend.Load().Options().Addr)
			p.backendMutex.Unlock()
			if err != nil {
				_ = client.Close()
				continue
			}
			goroutines.Go(func() { p.forwardBytes(client, server) })
			goroutines.Go(func() { p.forwardBytes(server, client) })
		}
	})
	return listener.Addr().String()
}

func (p *redisProxy) forwardBytes(from, to net.Conn) {
	defer func() { _, _ = from.Close(), to.Close() }()
	buffer := make([]byte, 64<<10)
	for size, err := from.Read(buffer); err == nil; size, err = from.Read(buffer) {
		if p.onSecondScan != nil && bytes.Contains(buffer[:size], []byte("$4\r\nscan\r\n")) && p.scanCount.Add(1) == 2 {
			p.backendMutex.Lock()
			defer p.backendMutex.Unlock()
			p.onSecondScan()
			return
		}
		if _, err := to.Write([]byte(strings.ReplaceAll(string(buffer[:size]), p.oldText, p.newText))); err != nil {
			return
		}
	}
}
