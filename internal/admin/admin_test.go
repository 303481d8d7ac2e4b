package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// fakeNode returns err from every operation that can fail.
type fakeNode struct {
	err            error
	scheme         string
	status         Status
	verification   Verification
	verifyDuration time.Duration
}

func (n *fakeNode) CheckReadiness() error {
	if !n.status.IsReady {
		return errors.New("not serving")
	}
	return nil
}

func (n *fakeNode) GetStatus(context.Context) Status { return n.status }
func (n *fakeNode) Initialize(context.Context) error { return n.err }
func (n *fakeNode) ReloadFaults() error              { return n.err }

func (n *fakeNode) Verify(context.Context) Verification {
	time.Sleep(n.verifyDuration)
	return n.verification
}

func (n *fakeNode) SetScheme(_ context.Context, name string) error {
	n.scheme = name
	return n.err
}

func startServer(t *testing.T, node *fakeNode) (Client, *httptest.Server) {
	registry := prometheus.NewRegistry()
	counters := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: "writes_total"}, []string{"attempts"})
	counters.WithLabelValues("first").Add(5)
	counters.WithLabelValues("retried").Add(2)
	server := httptest.NewServer(NewHandler(node, registry))
	t.Cleanup(server.Close)
	return Client{Address: server.Listener.Addr().String()}, server
}

// newVerification returns one partition with a replica for each digest. An empty digest is no answer.
func newVerification(digests ...string) Verification {
	var partition PartitionDigests
	for index, digest := range digests {
		replica := ReplicaDigest{Site: fmt.Sprint("site", index), Digest: digest}
		if digest == "" {
			replica.Error = "timeout"
		}
		partition.Replicas = append(partition.Replicas, replica)
	}
	return Verification{Partitions: []PartitionDigests{partition}}
}

func TestClientReceivesDocuments(t *testing.T) {
	node := &fakeNode{
		status:       Status{Cluster: "shop", IsReady: true, Partitions: []PartitionStatus{{Epoch: 3, LiveSites: []string{"tokyo"}}}},
		verification: newVerification("aa", "", "bb"),
	}
	client, _ := startServer(t, node)
	ctx := t.Context()
	if actual, err := client.GetStatus(ctx); err != nil || !reflect.DeepEqual(actual, node.status) {
		t.Errorf("GetStatus returned %+v, %v", actual, err)
	}
	if actual, err := client.Verify(ctx); err != nil || !reflect.DeepEqual(actual, node.verification) {
		t.Errorf("Verify returned %+v, %v", actual, err)
	}
	if actual, err := client.GetMetrics(ctx); err != nil || actual["writes_total"] != 7 {
		t.Errorf("GetMetrics returned %v, %v", actual, err)
	}
	if err := errors.Join(client.CheckReadiness(ctx), client.SetScheme(ctx, "leader")); err != nil || node.scheme != "leader" {
		t.Errorf("the scheme is %q and the error is %v", node.scheme, err)
	}
}

func TestErrorsKeepSentinelAndMessage(t *testing.T) {
	for _, cause := range []error{ErrInvalid, ErrForbidden, ErrInitialized, ErrUnavailable, errors.New("other")} {
		node := &fakeNode{err: fmt.Errorf("partition 2: %w", cause)}
		client, _ := startServer(t, node)
		err := client.Initialize(t.Context())
		if err == nil || err.Error() != node.err.Error() {
			t.Errorf("the error is %v, expected %v", err, node.err)
		}
		for sentinel := range errorStatuses {
			if errors.Is(err, sentinel) != errors.Is(cause, sentinel) {
				t.Errorf("errors.Is(%v, %v) is %v", err, sentinel, errors.Is(err, sentinel))
			}
		}
	}
}

func TestUnreadyAndStoppedNodesAreUnavailable(t *testing.T) {
	client, server := startServer(t, &fakeNode{})
	if health, readiness := client.CheckHealth(t.Context()), client.CheckReadiness(t.Context()); health != nil || !errors.Is(readiness, ErrUnavailable) {
		t.Errorf("the health of an unready node is %v and its readiness is %v", health, readiness)
	}
	server.Close()
	if err := client.CheckHealth(t.Context()); !errors.Is(err, ErrUnavailable) {
		t.Errorf("the health of a stopped node is %v", err)
	}
}

// The kernel accepts connections for a paused process, which then never responds.
func TestRequestToPausedNodeTimesOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer func() { _ = listener.Close() }()
	client, ctx := Client{Address: listener.Addr().String(), requestTimeout: 10 * time.Millisecond}, t.Context()
	for name, sendRequest := range map[string]func() error{
		"init":         func() error { return client.Initialize(ctx) },
		"scheme":       func() error { return client.SetScheme(ctx, "leader") },
		"status":       func() error { _, err := client.GetStatus(ctx); return err },
		"safe-to-stop": func() error { _, err := client.CheckStop(ctx); return err },
		"slots":        func() error { _, err := client.GetSlots(ctx); return err },
		"verify":       func() error { _, err := client.Verify(ctx); return err },
		"trust-disk":   func() error { return client.TrustDisk(ctx) },
		"accept-time":  func() error { _, err := client.AcceptTime(ctx); return err },
		"readiness":    func() error { return client.CheckReadiness(ctx) },
		"metrics":      func() error { _, err := client.GetMetrics(ctx); return err },
		"rebalance":    func() error { _, err := client.AdvanceRebalancing(ctx, RebalanceRequest{}); return err },
	} {
		errs := make(chan error, 1)
		go func() { errs <- sendRequest() }()
		if err := testutil.ReceiveValue(t, errs); !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "no response within 10ms") {
			t.Errorf("%s: the error is %v, expected ErrUnavailable with the timeout", name, err)
		}
	}
}

func TestVerifyOutlastsItsIdleTimeout(t *testing.T) {
	testutil.SkipIfShort(t)
	const idleTimeout = 3 * keepAliveInterval
	node := &fakeNode{verification: newVerification("aa", "aa", "aa"), verifyDuration: idleTimeout + 2*keepAliveInterval}
	client, _ := startServer(t, node)
	client.requestTimeout = idleTimeout
	if actual, err := client.Verify(t.Context()); err != nil || !reflect.DeepEqual(actual, node.verification) {
		t.Errorf("Verify returned %+v, %v", actual, err)
	}
}

func TestVerifyNamesANodeThatStopsDuringItsResponse(t *testing.T) {
	for expected, isPaused := range map[string]bool{"sent no response within 1s": true, "ended without a result": false} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if fmt.Fprintln(flushingWriter{writer}); isPaused {
				<-request.Context().Done()
			}
			panic(http.ErrAbortHandler)
		}))
		client := Client{Address: server.Listener.Addr().String(), requestTimeout: time.Second}
		if _, err := client.Verify(t.Context()); !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), client.Address+" "+expected) {
			t.Errorf("the error is %v, expected ErrUnavailable with the address and %q", err, expected)
		}
		server.Close()
	}
}

func TestHandlerRefusesInvalidSchemeRequests(t *testing.T) {
	const valid = `{"name": "leader"}`
	for _, test := range []struct {
		method, body, fetchSite string
		expected                int
	}{
		{http.MethodPost, "{", "", http.StatusBadRequest},
		{http.MethodPost, strings.Repeat(" ", maxRequestBytes) + valid, "", http.StatusBadRequest},
		{http.MethodPost, valid, "cross-site", http.StatusForbidden},
		{http.MethodGet, valid, "", http.StatusMethodNotAllowed},
	} {
		node, response := &fakeNode{}, httptest.NewRecorder()
		request := httptest.NewRequest(test.method, "/scheme", strings.NewReader(test.body))
		request.Header.Set("Sec-Fetch-Site", test.fetchSite)
		NewHandler(node, prometheus.NewRegistry()).ServeHTTP(response, request)
		if response.Code != test.expected || node.scheme != "" {
			t.Errorf("%s %.20q: status %d and scheme %q, expected %d and none", test.method, test.body, response.Code, node.scheme, test.expected)
		}
	}
}

func TestVerificationNeedsAgreementOfMajority(t *testing.T) {
	for _, test := range []struct {
		digests                    []string
		expectedError, expectedRow string
	}{
		{[]string{"aa", "aa", "aa"}, "<nil>", "site0, site1, site2"},
		{[]string{"aa", "", "aa"}, "<nil>", "site1 (timeout)"},
		{[]string{"aa", "bb", "aa"}, "replicas differ", "site0, site2"},
		{[]string{"", "", "aa"}, "only 1 of 3 replicas answered; no digest from site0, site1 (site0: timeout)", "site2"},
	} {
		verification := newVerification(test.digests...)
		if err := verification.Check(); !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("digests %q: error %v, expected %s", test.digests, err, test.expectedError)
		}
		var table strings.Builder
		if err := verification.WriteTable(&table); err != nil || !strings.Contains(table.String(), test.expectedRow) {
			t.Errorf("digests %q: error %v, expected %q in:\n%s", test.digests, err, test.expectedRow, &table)
		}
	}
}
