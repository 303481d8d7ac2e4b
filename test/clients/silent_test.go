package clients

import (
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkSilentMasterFailover returns an error unless ioredis commits a write within timeout of its master's pause.
func checkSilentMasterFailover(t *testing.T, redisOptions string, timeout time.Duration) error {
	cluster, processIDs := clustertest.Start(t, localcluster.Options{NodesPerSite: 2}), map[string]int{}
	nodes := cluster.GetFile().Nodes
	for index, node := range nodes {
		_, port, err := net.SplitHostPort(node.ClientAddress)
		testutil.RequireNoError(t, err)
		processIDs[port], _ = cluster.GetProcessID(index)
	}
	encoded, err := json.Marshal(processIDs)
	testutil.RequireNoError(t, err)
	output := runNodeScript(t, "silent.js", "ioredis-cluster", nodes[0].ClientAddress, string(encoded), redisOptions, fmt.Sprint(timeout.Milliseconds()))
	if !strings.HasSuffix(output, "committed\n") {
		return fmt.Errorf("no write committed within %v of the master's pause: %s", timeout, output)
	}
	return nil
}

func TestClusterClientLeavesSilentMasterWithSocketTimeout(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, checkSilentMasterFailover(t, `{"socketTimeout":5000}`, 45*time.Second))
}

func TestClusterClientKeepsSilentMasterWithDefaultSettings(t *testing.T) {
	t.Parallel()
	if err := checkSilentMasterFailover(t, "{}", 20*time.Second); !strings.Contains(fmt.Sprint(err), "timed out") {
		t.Errorf("the failover gave %v, expected a write that waits for the paused node", err)
	}
}
