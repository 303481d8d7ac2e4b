package monitoring

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"os/exec"
	"sync"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	roundTrip   = 60 * time.Millisecond
	waitTimeout = time.Minute
)

// secureCluster has TLS and a login. Its default topology has three sites roundTrip apart.
type secureCluster struct {
	*clustertest.Cluster
	t           *testing.T
	credentials security.Credentials
}

func startCluster(t *testing.T, options localcluster.Options) *secureCluster {
	t.Helper()
	options.Topology, options.IsSecure = cmp.Or(options.Topology, clustertest.NewTopology(3, roundTrip)), true
	cluster := clustertest.Start(t, options)
	credentials, err := localcluster.LoadCredentials(cluster.GetDataDirectory())
	testutil.RequireNoError(t, err)
	return &secureCluster{cluster, t, credentials}
}

// getAdmin returns a client of the first node, which all tests observe.
func (c *secureCluster) getAdmin() admin.Client {
	return admin.Client{Address: c.GetFile().Nodes[0].AdminAddress, Credentials: c.credentials}
}

func (c *secureCluster) newClient(nodeIndex int) *redis.Client {
	client := redis.NewClient(&redis.Options{
		Addr: c.GetFile().Nodes[nodeIndex].ClientAddress, Dialer: c.credentials.DialContext,
		Username: c.credentials.User, Password: string(c.credentials.Password), MaxRetries: -1, ReadTimeout: waitTimeout,
	})
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

// startLoad increments keys at a node until the test ends. It ignores errors, which faults cause.
func (c *secureCluster) startLoad(nodeIndex int, keys ...string) {
	client, ctx := c.newClient(nodeIndex), c.t.Context()
	var writers sync.WaitGroup
	for _, key := range keys {
		writers.Go(func() {
			for ticks := time.Tick(roundTrip); ctx.Err() == nil; <-ticks {
				client.Incr(ctx, key)
			}
		})
	}
	c.t.Cleanup(writers.Wait)
}

// families is one scrape, by metric name.
type families map[string]*dto.MetricFamily

func (c *secureCluster) scrapeText() *bytes.Buffer {
	c.t.Helper()
	text := new(bytes.Buffer)
	testutil.RequireNoError(c.t, c.getAdmin().Call(c.t.Context(), http.MethodGet, "/metrics", nil, text))
	return text
}

func (c *secureCluster) scrapeNode() families {
	c.t.Helper()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	parsed, err := parser.TextToMetricFamilies(c.scrapeText())
	testutil.RequireNoError(c.t, err)
	return parsed
}

// sumSeries sums a metric's series that have a label with labelValue, or all if that is empty. For a
// histogram it sums the counts.
func (f families) sumSeries(name, labelValue string) (sum float64) {
	for _, metric := range f[name].GetMetric() {
		isSelected := labelValue == ""
		for _, label := range metric.GetLabel() {
			isSelected = isSelected || label.GetValue() == labelValue
		}
		if isSelected {
			sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
		}
	}
	return sum
}

// waitForMetrics returns the first scrape of the first node that satisfies condition.
func (c *secureCluster) waitForMetrics(description string, condition func(families) bool) families {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if scraped := c.scrapeNode(); condition(scraped) {
			return scraped
		}
	}
	c.t.Fatalf("timed out until %s; the metrics are:\n%s", description, c.scrapeText())
	return nil
}

// findProgram returns the path of a program on PATH, or skips the test.
func findProgram(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("%s is not on PATH", name)
	}
	return path
}

// runProgram fails the test, with the program's output, unless the program succeeds.
func runProgram(t *testing.T, input []byte, name string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, findProgram(t, name), arguments...)
	command.Stdin = bytes.NewReader(input)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}
