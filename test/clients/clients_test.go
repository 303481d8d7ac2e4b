package clients

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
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
	t.Run("diagnosis", func(t *testing.T) { testDiagnosis(t, address) })
	t.Run("redis-benchmark", func(t *testing.T) { testRedisBenchmark(t, address) })
}

// checkRedisPyFailover returns an error unless redis-py's cluster client commits a write after its master has died.
func checkRedisPyFailover(t *testing.T, arguments ...string) error {
	address, _ := startCluster(t)
	if output := runPythonCheck(t, "cluster", "failover", address, arguments...); !strings.HasSuffix(output, "committed\n") {
		return fmt.Errorf("every attempt of %v went to the dead node: %s", arguments, output)
	}
	return nil
}

func TestRedisPyClusterLeavesItsDeadMaster(t *testing.T) {
	t.Run("ONCE", func(t *testing.T) { testutil.RequireNoError(t, checkRedisPyFailover(t, "ONCE")) })
	t.Run("FCALL", func(t *testing.T) { testutil.RequireNoError(t, checkRedisPyFailover(t, "FCALL")) })
	t.Run("TOKEN with reinitialize_steps=1", func(t *testing.T) { testutil.RequireNoError(t, checkRedisPyFailover(t, "TOKEN", "1")) })
}

func TestRedisPyMSetExLeavesDeadMaster(t *testing.T) {
	testutil.RequireNoError(t, checkRedisPyFailover(t, "MSETEX", "1"))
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
