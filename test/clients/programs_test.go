package clients

import (
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// runNodeScript runs a script of the directory node with the arguments library, host and port.
func runNodeScript(t *testing.T, script, library, address string, arguments ...string) string {
	t.Helper()
	if _, err := os.Stat("node_modules"); err != nil {
		t.Skip("the Node.js libraries are not installed: run 'npm ci' in test/clients")
	}
	host, port, _ := net.SplitHostPort(address)
	return runProgram(t, "", "node", append([]string{"node/" + script, library, host, port}, arguments...)...)
}

func runNodeClients(t *testing.T, script, address string, arguments ...string) {
	for _, library := range []string{"ioredis", "ioredis-cluster", "node-redis", "node-redis-cluster"} {
		t.Run(library, func(t *testing.T) { runNodeScript(t, script, library, address, arguments...) })
	}
}

func skipWithoutPythonModule(t *testing.T, module string) {
	t.Helper()
	if err := exec.CommandContext(t.Context(), "python3", "-c", "import "+module).Run(); err != nil {
		t.Skipf("python3 on PATH cannot import %s: %v", module, err)
	}
}

func runPythonCheck(t *testing.T, mode, checkName, address string, arguments ...string) string {
	t.Helper()
	skipWithoutPythonModule(t, "redis")
	host, port, _ := net.SplitHostPort(address)
	return runProgram(t, "", "env", append([]string{"PYTHONPATH=../../examples/onetripexec", "python3", "python/redis_py.py", mode, host, port, checkName}, arguments...)...)
}

// runPythonClients runs a check of python/redis_py.py with the plain and the cluster client.
func runPythonClients(t *testing.T, checkName, address string, arguments ...string) {
	for _, mode := range []string{"plain", "cluster"} {
		t.Run("redis-py-"+mode, func(t *testing.T) {
			runPythonCheck(t, mode, checkName, address, arguments...)
		})
	}
}

func runRedisProgram(t *testing.T, input, name, address string, arguments ...string) string {
	t.Helper()
	host, port, _ := net.SplitHostPort(address)
	return runProgram(t, input, name, append([]string{"-h", host, "-p", port}, arguments...)...)
}

func testRedisCLI(t *testing.T, address string) {
	for _, test := range []struct{ arguments, input, expected string }{
		{"SET cli 1", "", "OK\n"},
		{"-c INCR cli", "", "2\n"},
		{"-3 --no-raw MGET cli cli-missing", "", "1) \"2\"\n2) (nil)\n"},
		{"--raw", "WATCH cli\nMULTI\nINCR cli\nEXEC\n", "OK\nOK\nQUEUED\n3\n"},
		{"--pipe", strings.Repeat("INCR cli\r\n", 1000), "errors: 0, replies: 1000\n"},
		{"GET cli", "", "1003\n"},
		{"--scan --pattern cli", "", "cli\n"},
	} {
		if output := runRedisProgram(t, test.input, "redis-cli", address, strings.Fields(test.arguments)...); !strings.HasSuffix(output, test.expected) {
			t.Errorf("redis-cli %s printed %q, expected the suffix %q", test.arguments, output, test.expected)
		}
	}
}

func testRedisBenchmark(t *testing.T, address string) {
	output := runRedisProgram(t, "", "redis-benchmark", address, "-t", "set,get,incr", "-n", "1000", "--csv")
	for _, name := range []string{`"SET"`, `"GET"`, `"INCR"`} {
		if !strings.Contains(output, name) || strings.Contains(output, "WARNING") {
			t.Errorf("redis-benchmark printed %q, expected a row %s and no warning", output, name)
		}
	}
	if count := runRedisProgram(t, "", "redis-cli", address, "GET", "counter:__rand_int__"); count != "1000\n" {
		t.Errorf("the benchmark's counter is %q, expected 1000", count)
	}
}

func TestRedisCLIClusterInfoCountsEachKeyOnce(t *testing.T) {
	nodes := clustertest.Start(t, localcluster.Options{NodesPerSite: 2}).GetFile().Nodes
	client := newPlainClient(t, &redis.Options{Addr: nodes[0].ClientAddress})
	for _, key := range []string{"a", "b"} { // one in each partition
		testutil.WaitUntil(t, "SET succeeds", func() bool { return client.Set(t.Context(), key, 1, 0).Err() == nil })
	}
	for _, node := range nodes[:2] {
		if output := runProgram(t, "", "redis-cli", "--cluster", "info", node.ClientAddress); !strings.Contains(output, " 2 keys in 1 masters") {
			t.Errorf("redis-cli printed %q at %s, expected 2 keys", output, node.Name)
		}
	}
}
