package localcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	pollInterval     = 20 * time.Millisecond
	maxResponseBytes = 128 << 10
)

// httpClient uses no proxy and keeps no connections, which would be stale after a node's restart.
var httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// statusError is an HTTP response with a status other than 2xx.
type statusError struct {
	code int
	body string
}

func (e *statusError) Error() string { return fmt.Sprintf("HTTP status %d: %s", e.code, e.body) }

// getStatusCode returns the status of a statusError, and 0 for any other error.
func getStatusCode(err error) int {
	var status *statusError
	if errors.As(err, &status) {
		return status.code
	}
	return 0
}

// sendRequest sends body, unless it is nil, as JSON. It returns nil for a 2xx response.
func sendRequest(ctx context.Context, method, address, path string, body any) error {
	var content bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&content).Encode(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, &content)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if response.StatusCode/100 != 2 {
		return &statusError{code: response.StatusCode, body: strings.TrimSpace(string(text))}
	}
	return err
}

// waitUntil polls condition until it returns true or an error, or ctx ends.
func waitUntil(ctx context.Context, condition func() (bool, error)) error {
	for {
		if isMet, err := condition(); isMet || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}
