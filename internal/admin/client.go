package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
)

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
	err = c.call(ctx, http.MethodGet, "/status", nil, &status)
	return status, err
}

// CheckHealth returns nil if the node's process answers.
func (c Client) CheckHealth(ctx context.Context) error {
	return c.call(ctx, http.MethodGet, "/healthz", nil, nil)
}

// CheckReadiness returns nil if every partition of the node serves.
func (c Client) CheckReadiness(ctx context.Context) error {
	return c.call(ctx, http.MethodGet, "/readyz", nil, nil)
}

// Initialize founds the cluster.
func (c Client) Initialize(ctx context.Context) error {
	return c.call(ctx, http.MethodPost, "/init", nil, nil)
}

// SetScheme switches every partition to the named policy, and returns once that is in force.
func (c Client) SetScheme(ctx context.Context, name string) error {
	return c.call(ctx, http.MethodPost, "/scheme", schemeRequest{Name: name}, nil)
}

// Verify returns the digests of all replicas.
func (c Client) Verify(ctx context.Context) (verification Verification, err error) {
	err = c.call(ctx, http.MethodPost, "/verify", nil, &verification)
	return verification, err
}

// ReloadFaults has the node read its fault file again.
func (c Client) ReloadFaults(ctx context.Context) error {
	return c.call(ctx, http.MethodPost, "/faults/reload", nil, nil)
}

// call sends body and decodes the response into result. Either may be nil. A failure to reach the
// node wraps ErrUnavailable.
func (c Client) call(ctx context.Context, method, path string, body, result any) error {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return err
		}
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
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxRequestBytes))
		return &responseError{response.StatusCode, strings.TrimSpace(string(message))}
	}
	if result == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(result)
}
