package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/vurelia/onetrip/internal/network/security"
)

// maxErrorBytes bounds the text of an error response. The rest is dropped.
const maxErrorBytes = 128 << 10

// defaultRequestTimeout exceeds the time of a request of callWithTimeout at a node that is not paused.
const defaultRequestTimeout = time.Minute

// clearTextRefusal is the answer of net/http to a request without TLS at an address with it.
const clearTextRefusal = "Client sent an HTTP request to an HTTPS server"

// Client calls the API at one admin address.
type Client struct {
	// Address has the form host:port.
	Address string
	security.Credentials
	// Bootstrap, unless empty, is a DataTarget.Bootstrap. A node of any other bootstrap refuses the requests.
	Bootstrap string
	// requestTimeout defaults to defaultRequestTimeout, and for Verify to IdleTimeout.
	requestTimeout time.Duration
}

// responseError is an error that a node returned. It matches the sentinel of its HTTP status.
type responseError struct {
	status  int
	message string
}

func (e *responseError) Error() string        { return e.message }
func (e *responseError) Is(target error) bool { return errorStatuses[target] == e.status }

// GetStatus returns the cluster's status.
func (c Client) GetStatus(ctx context.Context) (status Status, err error) {
	err = c.callWithTimeout(ctx, http.MethodGet, "/status", nil, &status)
	return status, err
}

// CheckHealth returns nil if the node's process answers. It waits until the node has opened its data.
func (c Client) CheckHealth(ctx context.Context) error {
	return c.callWithTimeout(ctx, http.MethodGet, "/healthz?"+openedParameter, nil, nil)
}

// CheckReadiness returns nil if every partition of the node serves.
func (c Client) CheckReadiness(ctx context.Context) error {
	return c.callWithTimeout(ctx, http.MethodGet, "/readyz", nil, nil)
}

// Initialize bootstraps the cluster.
func (c Client) Initialize(ctx context.Context) error {
	return c.callWithTimeout(ctx, http.MethodPost, "/init", nil, nil)
}

// SetScheme switches every partition to the named policy, and returns once that is in force.
func (c Client) SetScheme(ctx context.Context, name string) error {
	return c.callWithTimeout(ctx, http.MethodPost, "/scheme", schemeRequest{Name: name}, nil)
}

// Verify returns the digests of all replicas. Its duration depends on the amount of data, so it has an idle timeout.
func (c Client) Verify(ctx context.Context) (verification Verification, err error) {
	timeout := cmp.Or(c.requestTimeout, IdleTimeout)
	timeoutErr := fmt.Errorf("%w: the node at %s sent no response within %v; it may be paused or unreachable, so use the address of another node",
		ErrUnavailable, c.Address, timeout)
	ctx, activity, cancel := WithIdleTimeout(ctx, timeout, timeoutErr)
	defer cancel()
	var response bytes.Buffer
	err = c.Call(ctx, http.MethodPost, "/verify", nil, io.MultiWriter(&response, activity))
	switch {
	case err == nil:
		err = json.Unmarshal(response.Bytes(), &verification)
	case errors.Is(context.Cause(ctx), timeoutErr):
		err = timeoutErr
	case response.Len() > 0:
		err = fmt.Errorf("%w: the response of the node at %s ended without a result: %w", ErrUnavailable, c.Address, err)
	}
	return verification, err
}

// TrustDisk states that the node's disk was not rolled back.
func (c Client) TrustDisk(ctx context.Context) error {
	return c.callWithTimeout(ctx, http.MethodPost, "/trust-disk", struct{}{}, nil)
}

// ReloadFaults has the node read its fault file again.
func (c Client) ReloadFaults(ctx context.Context) error {
	return c.callWithTimeout(ctx, http.MethodPost, "/faults/reload", nil, nil)
}

// GetMetrics returns the node's counters and gauges by name, each summed over its labels, and for each
// label's value as `name{label="value"}`.
func (c Client) GetMetrics(ctx context.Context) (map[string]float64, error) {
	var text bytes.Buffer
	if err := c.callWithTimeout(ctx, http.MethodGet, "/metrics", nil, &text); err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(&text)
	sums := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			value := metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + metric.GetUntyped().GetValue()
			sums[name] += value
			for _, label := range metric.GetLabel() {
				sums[fmt.Sprintf("%s{%s=%q}", name, label.GetName(), label.GetValue())] += value
			}
		}
	}
	return sums, err
}

// callWithTimeout is Call for a request whose duration does not depend on the amount of data.
func (c Client) callWithTimeout(ctx context.Context, method, path string, body, result any) error {
	timeout := cmp.Or(c.requestTimeout, defaultRequestTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no response within %v", timeout))
	defer cancel()
	return c.Call(ctx, method, path, body, result)
}

// Call sends body as JSON, or unchanged if it is an io.Reader. It decodes the response into result, or
// copies it there if result is an io.Writer. Either may be nil.
func (c Client) Call(ctx context.Context, method, path string, body, result any) error {
	input, isReader := body.(io.Reader)
	if body != nil && !isReader {
		encoded, err := json.Marshal(body)
		if err != nil {
			return err
		}
		input = bytes.NewReader(encoded)
	}
	response, err := c.SendRequest(ctx, method, path, input)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	switch result := result.(type) {
	case nil:
	case io.Writer:
		_, err = io.Copy(result, response.Body)
	default:
		err = json.NewDecoder(response.Body).Decode(result)
	}
	return err
}

// SendRequest returns a response with status 200, whose body the caller must close. A failure to reach
// the address wraps ErrUnavailable; one that a retry cannot resolve, such as a wrong CA, does not.
func (c Client) SendRequest(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	if _, _, err := net.SplitHostPort(c.Address); err != nil {
		return nil, fmt.Errorf("admin address %q must have the form HOST:PORT", c.Address)
	}
	scheme := "http://"
	if c.TLS != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+c.Address+path, body)
	if err != nil {
		return nil, fmt.Errorf("admin address %q: %w", c.Address, err)
	}
	if c.Password != "" {
		request.SetBasicAuth(c.GetUser(), string(c.Password))
	}
	if c.Bootstrap != "" {
		request.Header.Set(bootstrapHeader, c.Bootstrap)
	}
	// RoundTrip follows no redirect and uses no proxy, so the login goes only to Address.
	transport := &http.Transport{DialContext: c.DialContext, DialTLSContext: c.DialContext, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	transport.CloseIdleConnections() // Only this ends a dial that has outlived ctx.
	switch {
	case security.IsPermanentError(err):
		return nil, fmt.Errorf("admin address %s: %w", c.Address, err)
	case err != nil:
		return nil, fmt.Errorf("%w: %s %s%s: %w", ErrUnavailable, method, c.Address, path, err)
	case response.Header.Get(bootstrapHeader) != c.Bootstrap && response.StatusCode < http.StatusInternalServerError:
		_ = response.Body.Close() // The server has not proved that it belongs to this cluster.
		return nil, fmt.Errorf("%s: %w", c.Address, errOtherBootstrap)
	case response.StatusCode == http.StatusOK:
		return response, nil
	}
	defer func() { _ = response.Body.Close() }()
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	if bytes.HasPrefix(message, []byte(clearTextRefusal)) {
		return nil, fmt.Errorf("admin address %s requires TLS; pass --ca-file", c.Address)
	}
	return nil, &responseError{response.StatusCode, cmp.Or(strings.TrimSpace(string(message)), response.Status)}
}
