package monitoring

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/admin/statuspage"
	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var screenshotDirectory = flag.String("screenshots", "", "`directory` that receives a screenshot of each browser scenario")

// markupKeys must appear on the page as these very characters.
var markupKeys = []string{
	`<img src=x onerror="document.title='changed'">`,
	`</td></table><script>document.title='changed'</script>`,
	`"><b id="injected">&amp;</b>`,
}

// scenario is the input of browser.js.
type scenario struct {
	Name                string   `json:"name"`
	URL                 string   `json:"url"`
	User                string   `json:"user"`
	Password            string   `json:"password"`
	Texts               []string `json:"texts"`
	Chromium            string   `json:"chromium"`
	ScreenshotDirectory string   `json:"screenshot_directory"`
}

func requirePackages(t *testing.T) {
	t.Helper()
	if _, err := os.Stat("node_modules"); err != nil {
		t.Skip("playwright-core and typescript are not installed: run 'npm ci' in test/monitoring")
	}
}

func runScenario(t *testing.T, input scenario) string {
	t.Helper()
	requirePackages(t)
	input.Chromium, input.ScreenshotDirectory = findProgram(t, "chromium"), *screenshotDirectory
	encoded, err := json.Marshal(input)
	testutil.RequireNoError(t, err)
	return runProgram(t, encoded, "node", "browser.js")
}

func TestScriptTypes(t *testing.T) {
	requirePackages(t)
	runProgram(t, nil, "node", "node_modules/typescript/bin/tsc", "--project", ".")
}

// checkPage runs the named scenario of browser.js on the page of the first node, and returns its output.
func (c *secureCluster) checkPage(name string, texts ...string) string {
	c.t.Helper()
	client := c.getAdmin()
	return runScenario(c.t, scenario{Name: name, URL: "https://" + client.Address + "/", User: client.User, Password: string(client.Password), Texts: texts})
}

func TestPageOfARunningCluster(t *testing.T) {
	c := startCluster(t, localcluster.Options{PartitionCount: 2, Scheme: "leader"})
	keys := append(slices.Clone(markupKeys), strings.Repeat("{show}:seat:", 9))
	c.startLoad(1, keys...) // The page is that of another site.
	client := c.getAdmin()
	anonymous := client
	anonymous.Password = ""
	for _, path := range []string{"/", "/health", "/overview", "/spread?node=site0-0&partition=0", "/assets/main.js"} {
		if err := anonymous.Call(t.Context(), http.MethodGet, path, nil, io.Discard); !errors.Is(err, admin.ErrUnauthenticated) {
			t.Errorf("GET %s without a login returned %v; expected %v", path, err, admin.ErrUnauthenticated)
		}
	}
	for query, cause := range map[string]string{"node=site0-0": "partition", "node=site0-0&partition=9": "no replica", "node=other&partition=0": "no node named"} {
		if err := client.Call(t.Context(), http.MethodGet, "/spread?"+query, nil, nil); !errors.Is(err, admin.ErrInvalid) || !strings.Contains(err.Error(), cause) {
			t.Errorf("GET /spread?%s returned %v; expected an invalid request that mentions %q", query, err, cause)
		}
	}
	c.checkPage("healthy", keys...)
	c.checkPage("refresh")
	c.checkPage("login")
}

// The nodes are stand-ins, since 994 processes are too many for a test. The poller and the schemes are real.
func TestPageOfALargeCluster(t *testing.T) {
	testutil.SkipIfShort(t)
	const nodesPerSite, restoringPartition, differingPartition = 142, 100, 120
	ring, err := topology.Load("../../topologies/ring7.json")
	testutil.RequireNoError(t, err)
	layout := health.Layout{Sites: slices.Concat(ring.Sites[:6], markupKeys[2:]), Nodes: make([][]string, len(ring.Sites))}
	allSites, replicas := knowledge.NewFullSiteSet(len(ring.Sites)), map[string]map[int]health.Replica{}
	for id := range nodesPerSite {
		replica := health.Replica{VoterState: health.VoterState{IsServing: true, Connected: allSites}, Epoch: 1, Voters: allSites}
		switch id {
		case restoringPartition:
			replica.IsRestoring, replica.Refusal = true, "clients are refused until the restore has finished"
		case differingPartition:
			replica.DifferingSites = layout.Sites[:1]
		}
		placement := health.Placement{ID: id}
		for site, name := range layout.Sites {
			node := fmt.Sprint(name, "-", id)
			layout.Nodes[site], placement.Nodes = append(layout.Nodes[site], node), append(placement.Nodes, node)
			replicas[node] = map[int]health.Replica{id: replica}
		}
		layout.Partitions = append(layout.Partitions, placement)
	}
	poller := statuspage.Poller{FetchReport: func(_ context.Context, node string) (statuspage.Report, error) {
		return statuspage.Report{NodeReport: health.NodeReport{Replicas: replicas[node]}}, nil
	}}
	overview := statuspage.Overview{Cluster: markupKeys[0], Node: layout.Nodes[0][0], Site: layout.Sites[0]}
	for _, row := range ring.RoundTrips {
		var milliseconds []float64
		for _, delay := range row {
			milliseconds = append(milliseconds, float64(delay.Milliseconds()))
		}
		overview.RoundTrips = append(overview.RoundTrips, milliseconds)
	}
	input := synthesis.Input{RoundTrips: ring.RoundTrips, Live: allSites}
	built, err := synthesis.Build("witness", input)
	testutil.RequireNoError(t, err)
	mux := http.NewServeMux()
	for _, route := range statuspage.NewRoutes(
		admin.NewJSONRoute("GET /overview", admin.AccessReadOnly, func(ctx context.Context, _ struct{}) (statuspage.Overview, error) {
			current := overview
			current.Summary = poller.GetSummary(ctx, health.Input{Layout: layout})
			current.BaselineRoundTrips = overview.RoundTrips
			return current, nil
		}),
		admin.NewJSONRoute("GET /spread", admin.AccessReadOnly, func(context.Context, struct{}) (statuspage.SchemeTrace, error) {
			return statuspage.SchemeTrace{Epoch: 1, Scheme: built.Name, Policy: built.Name, Spreads: synthesis.TraceWrites(&built, input)}, nil
		}),
	) {
		mux.Handle(route.Pattern, route.Handler)
	}
	server := httptest.NewServer(mux)
	defer server.Close()
	runScenario(t, scenario{Name: "large", URL: server.URL + "/", Texts: markupKeys})
}
