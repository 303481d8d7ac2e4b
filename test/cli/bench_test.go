package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestBenchBookingExitsWithItsVerdict(t *testing.T) {
	d := startDeployment(t)
	file := clusterfile.File{Sites: siteNames}
	for index, site := range siteNames {
		file.Nodes = append(file.Nodes, clusterfile.Node{Name: site + "-0", Site: site, ClientAddress: d.connectClient(index).Options().Addr})
	}
	writeClusterFile := func() {
		content, err := json.Marshal(file)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(d.directory, clusterfile.Name), content, 0o600))
	}
	bench := []string{"bench", "booking", "--cluster", clusterfile.Name, "--duration", "1s", "--rate", "50", "--seats", "200", "--hold-duration", "500ms", "--refund-timeout", "1m"}
	writeClusterFile()
	d.expectOutput(1, "expected positive values", append(bench, "--rate", "0")...)
	d.expectOutput(0, `"verdict": "passed"`, append(bench, "--json")...)

	// A site of another cluster has none of the writes.
	file.Nodes[2].ClientAddress = clustertest.Start(t, localcluster.Options{}).GetFile().Nodes[0].ClientAddress
	writeClusterFile()
	d.expectOutput(1, "the cluster gave wrong answers", bench...)
}
