package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// maxErrorBytes bounds the text of an error response. The rest is dropped.
const maxErrorBytes = 128 << 10

// Client calls the API at one admin address.
type Client struct {
	// Address has the form host:port.
	Address string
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
	err = c.Call(ctx, http.MethodGet, "/status", nil, &status)
	return status, err
}

// CheckHealth returns nil if the node's process answers.
func (c Client) CheckHealth(ctx context.Context) error {
	return c.Call(ctx, http.MethodGet, "/healthz", nil, nil)
}

// CheckReadiness returns nil if every partition of the node serves.
func (c Client) CheckReadiness(ctx context.Context) error {
	return c.Call(ctx, http.MethodGet, "/readyz", nil, nil)
}

// Initialize founds the cluster.
func (c Client) Initialize(ctx context.Context) error {
	return c.Call(ctx, http.MethodPost, "/init", nil, nil)
}

// SetScheme switches every partition to the named policy, and returns once that is in force.
func (c Client) SetScheme(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodPost, "/scheme", schemeRequest{Name: name}, nil)
}

// Verify returns the digests of all replicas.
func (c Client) Verify(ctx context.Context) (verification Verification, err error) {
	err = c.Call(ctx, http.MethodPost, "/verify", nil, &verification)
	return verification, err
}

// ReloadFaults has the node read its fault file again.
func (c Client) ReloadFaults(ctx context.Context) error {
	return c.Call(ctx, http.MethodPost, "/faults/reload", nil, nil)
}

// GetMetrics returns the node's counters and gauges by name, each summed over its labels.
func (c Client) GetMetrics(ctx context.Context) (map[string]float64, error) {
	var text bytes.Buffer
	if err := c.Call(ctx, http.MethodGet, "/metrics", nil, &text); err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(&text)
	sums := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			sums[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return sums, err
}

// Call sends body as JSON, and decodes the response into result or copies it there if result is an
// io.Writer. Either may be nil. A failure to reach the address wraps ErrUnavailable.
func (c Client) Call(ctx context.Context, method, path string, body, result any) error {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return err
		}
	}
	if _, _, err := net.SplitHostPort(c.Address); err != nil {
		return fmt.Errorf("admin address %q must have the form HOST:PORT", c.Address)
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.Address+path, &encoded)
	if err != nil {
		return fmt.Errorf("admin address %q: %w", c.Address, err)
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
		return &responseError{response.StatusCode, cmp.Or(strings.TrimSpace(string(message)), response.Status)}
	}
	switch result := result.(type) {
	case nil:
	case io.Writer:
		_, err = io.Copy(result, response.Body)
	default:
		err = json.NewDecoder(response.Body).Decode(result)
	}
	return err
}
