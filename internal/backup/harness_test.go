package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const waitTimeout = time.Minute

// runInParallel is the first call of a test whose clusters are mostly idle. Tests that saturate a cluster stay sequential.
var runInParallel = clustertest.NewParallelLimit(8).RunInParallel

type testCluster struct {
	*clustertest.Cluster
	t          *testing.T
	executable string
	// sourcePassword is the value of REDISCLI_AUTH for runExecutable.
	sourcePassword string
}

// startCluster starts three sites.
func startCluster(t *testing.T, nodesPerSite int) *testCluster {
	return startSites(t, 3, nodesPerSite)
}

func startSites(t *testing.T, siteCount, nodesPerSite int) *testCluster {
	options := localcluster.Options{NodesPerSite: nodesPerSite, Topology: clustertest.NewTopology(siteCount, 10*time.Millisecond), Executable: clustertest.BuildExecutable(t)}
	return &testCluster{Cluster: clustertest.Start(t, options), t: t, executable: options.Executable}
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", waitTimeout, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (c *testCluster) getOptions(nodeIndex int) Options {
	return Options{Client: admin.Client{Address: c.GetFile().Nodes[nodeIndex].AdminAddress}, Speed: 1, Progress: io.Discard}
}

// connectClient returns a client of the last node, which no test stops.
func (c *testCluster) connectClient() *redis.Client {
	nodes := c.GetFile().Nodes
	client := redis.NewClient(&redis.Options{Addr: nodes[len(nodes)-1].ClientAddress, MaxRetries: -1, ReadTimeout: waitTimeout})
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

// runCommands runs idempotent commands in order, and repeats each until it succeeds.
func (c *testCluster) runCommands(commands ...[]any) {
	c.t.Helper()
	client := c.connectClient()
	for batch := range slices.Chunk(commands, 1000) {
		waitUntil(c.t, func() error {
			pipeline := client.Pipeline()
			for _, arguments := range batch {
				pipeline.Do(c.t.Context(), arguments...)
			}
			_, err := pipeline.Exec(c.t.Context())
			return err
		})
	}
}

// readReply repeats a read while it is refused, since a node whose process is delayed can refuse any attempt.
// Any other error fails the test.
func readReply(t *testing.T, client *redis.Client, arguments ...any) (reply *redis.Cmd) {
	t.Helper()
	waitUntil(t, func() error {
		reply = client.Do(t.Context(), arguments...)
		if err := reply.Err(); redis.HasErrorPrefix(err, "NOQUORUM") || redis.HasErrorPrefix(err, "OVERLOADED") {
			return err
		}
		return nil
	})
	testutil.RequireNoError(t, reply.Err())
	return reply
}

// expectReply waits until a read gives the expected reply, as fmt prints it.
func (c *testCluster) expectReply(expected string, arguments ...any) {
	c.t.Helper()
	client := c.connectClient()
	waitUntil(c.t, func() error {
		if reply, err := client.Do(c.t.Context(), arguments...).Result(); err != nil || fmt.Sprint(reply) != expected {
			return fmt.Errorf("%.80v replied %.80v, %w; expected %.80s", arguments, fmt.Sprint(reply), err, expected)
		}
		return nil
	})
}

// exportLines returns the sorted lines of an export.
func (c *testCluster) exportLines(prefix string) []string {
	c.t.Helper()
	var output bytes.Buffer
	lineCount, err := Export(c.t.Context(), c.getOptions(len(c.GetFile().Nodes)-1), []byte(prefix), &output)
	testutil.RequireNoError(c.t, err)
	lines := slices.Sorted(strings.Lines(output.String()))
	if int64(len(lines)) != lineCount {
		c.t.Fatalf("the export has %d lines, but reports %d", len(lines), lineCount)
	}
	return lines
}

func requireEqualLines(t *testing.T, actual, expected []string) {
	t.Helper()
	for index := range min(len(actual), len(expected)) {
		if actual[index] != expected[index] {
			t.Fatalf("line %d is %.200q, expected %.200q", index, actual[index], expected[index])
		}
	}
	if len(actual) != len(expected) {
		t.Fatalf("there are %d lines, expected %d", len(actual), len(expected))
	}
}

// interceptResponses returns options that reach the first node through a proxy. It calls intercept, one call
// at a time, before it passes on a successful response to a request for path. No retry bypasses the proxy.
func (c *testCluster) interceptResponses(path string, intercept func(*http.Response)) Options {
	return c.disableFailover(c.interceptResponsesUntilFailover(path, intercept))
}

// interceptResponsesUntilFailover is interceptResponses for a test in which the transfer must continue at another node.
func (c *testCluster) interceptResponsesUntilFailover(path string, intercept func(*http.Response)) Options {
	return c.addResponseProxy(c.getOptions(0), path, intercept)
}

// disableFailover returns options whose retries all go to options.Client.Address. Otherwise one failed request
// moves the transfer to another node, and the later requests bypass a proxy at that address.
func (c *testCluster) disableFailover(options Options) Options {
	return c.addResponseProxy(options, "/data/target", func(response *http.Response) {
		var target admin.DataTarget
		var body bytes.Buffer
		decodeErr := json.NewDecoder(response.Body).Decode(&target)
		target.AdminAddresses = nil
		if errors.Join(decodeErr, response.Body.Close(), json.NewEncoder(&body).Encode(target)) != nil {
			response.StatusCode = http.StatusBadGateway
		}
		response.Body, response.ContentLength = io.NopCloser(&body), int64(body.Len())
		response.Header.Del("Content-Length")
	})
}

// addResponseProxy is interceptResponses for the server at options.Client.Address.
func (c *testCluster) addResponseProxy(options Options, path string, intercept func(*http.Response)) Options {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: options.Client.Address})
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	var mutex sync.Mutex
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path == path && response.StatusCode == http.StatusOK {
			mutex.Lock()
			defer mutex.Unlock()
			intercept(response)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	c.t.Cleanup(server.Close)
	options.Client.Address = server.Listener.Addr().String()
	return options
}

// interruptTransfer runs a transfer, and cancels it after the first write that makes shouldInterrupt hold.
// The transfer does not get the reply to that write.
func (c *testCluster) interruptTransfer(shouldInterrupt func() bool, run func(context.Context, Options) error) {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	err := run(ctx, c.interceptResponses("/data/write", func(response *http.Response) {
		if ctx.Err() != nil || shouldInterrupt() {
			cancel()
			response.StatusCode = http.StatusBadGateway
		}
	}))
	if testutil.RequireError(c.t, err, "run the same command again"); !errors.Is(err, context.Canceled) {
		c.t.Fatal(err)
	}
}

// runExecutable runs the onetrip binary against the cluster, and returns its output.
func (c *testCluster) runExecutable(expectedStatus int, arguments ...string) string {
	c.t.Helper()
	arguments = append(arguments, "--address", c.getOptions(0).Client.Address)
	process := exec.CommandContext(c.t.Context(), c.executable, arguments...)
	process.Env = append(process.Environ(), "REDISCLI_AUTH="+c.sourcePassword)
	output, err := process.CombinedOutput()
	if process.ProcessState.ExitCode() != expectedStatus {
		c.t.Fatalf("onetrip %v: %v, expected status %d\n%s", arguments, err, expectedStatus, output)
	}
	return string(output)
}

func requireContains(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, fragment := range expected {
		if !strings.Contains(text, fragment) {
			t.Fatalf("%q is missing from:\n%.2000s", fragment, text)
		}
	}
}

// runSubtest passes to run a view of the cluster whose failures belong to the subtest.
func (c *testCluster) runSubtest(name string, run func(*testing.T, *testCluster)) {
	c.t.Run(name, func(t *testing.T) {
		view := *c
		view.t = t
		run(t, &view)
	})
}
