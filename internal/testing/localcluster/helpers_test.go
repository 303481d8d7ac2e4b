package localcluster_test

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// newOptions returns the options of three sites with two fake nodes each.
func newOptions(t *testing.T) localcluster.Options {
	t.Helper()
	executable, err := os.Executable()
	testutil.RequireNoError(t, err)
	return localcluster.Options{
		DataDirectory: t.TempDir(),
		Executable:    executable,
		Topology:      clustertest.NewTopology(3, 10*time.Millisecond),
		NodesPerSite:  2,
		BasePort:      clustertest.ReservePorts(t, localcluster.GetPortCount(6)),
	}
}

// startAndStop returns the error of Start or else that of Stop.
func startAndStop(ctx context.Context, options localcluster.Options) error {
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	return cluster.Stop()
}

func createFile(t *testing.T, elements ...string) string {
	t.Helper()
	path := filepath.Join(elements...)
	testutil.RequireNoError(t, os.WriteFile(path, nil, 0o644))
	return path
}

func hasFile(elements ...string) bool {
	_, err := os.Stat(filepath.Join(elements...))
	return err == nil
}

func getStatus(t *testing.T, node clusterfile.Node) fakeStatus {
	t.Helper()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 30 * time.Second}
	response, err := client.Get("http://" + node.AdminAddress + "/status")
	testutil.RequireNoError(t, err)
	var status fakeStatus
	testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(&status))
	testutil.RequireNoError(t, response.Body.Close())
	return status
}

func isListening(node clusterfile.Node) bool {
	connection, err := net.Dial("tcp", node.AdminAddress)
	return err == nil && connection.Close() == nil
}
