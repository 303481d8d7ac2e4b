package clients

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/localcluster"
	"github.com/vurelia/onetrip/internal/localcluster/clustertest"
)

const programTimeout = time.Minute

// startCluster starts three sites of two nodes, and returns a client address at the first site and
// one at the last.
func startCluster(t *testing.T) (address, remoteAddress string) {
	nodes := clustertest.Start(t, localcluster.Options{NodesPerSite: 2}).GetFile().Nodes
	return nodes[0].ClientAddress, nodes[len(nodes)-1].ClientAddress
}

func TestStockClients(t *testing.T) {
	address, remoteAddress := startCluster(t)
	t.Run("go-redis", func(t *testing.T) { testGoRedis(t, address, remoteAddress) })
	runNodeClients(t, "commands.js", address)
	runPythonClients(t, "commands", address)
	t.Run("redis-cli", func(t *testing.T) { testRedisCLI(t, address) })
	t.Run("redis-benchmark", func(t *testing.T) { testRedisBenchmark(t, address) })
}

func TestRedisPyClusterSendsOnceToAnotherNodeAfterItsMasterDies(t *testing.T) {
	address, _ := startCluster(t)
	runPythonCheck(t, "cluster", "failover", address)
}

// runProgram returns the combined output of a program on PATH, or skips the test if there is none.
func runProgram(t *testing.T, input, name string, arguments ...string) string {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		t.Skipf("%s is not on PATH", name)
	}
	ctx, cancel := context.WithTimeout(t.Context(), programTimeout)
	defer cancel()
	program := exec.CommandContext(ctx, name, arguments...)
	program.Stdin = strings.NewReader(input)
	output, err := program.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}
