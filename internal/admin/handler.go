// Package admin is the HTTP API of a node's admin address: its handler, its client and its documents.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// The errors that cross the API, each with an HTTP status of its own.
var (
	ErrInvalid     = errors.New("invalid request")
	ErrForbidden   = errors.New("forbidden")
	ErrInitialized = errors.New("the cluster is already initialized")
	ErrUnavailable = errors.New("unavailable")
)

var errorStatuses = map[error]int{
	ErrInvalid:     http.StatusBadRequest,
	ErrForbidden:   http.StatusForbidden,
	ErrInitialized: http.StatusConflict,
	ErrUnavailable: http.StatusServiceUnavailable,
}

const maxRequestBytes = 1 << 16

// Node is the server behind the API.
type Node interface {
	IsReady() bool
	GetStatus(ctx context.Context) Status
	Initialize(ctx context.Context) error
	SetScheme(ctx context.Context, name string) error
	Verify(ctx context.Context) Verification
	ReloadFaults() error
}

type schemeRequest struct {
	Name string `json:"name"`
}

// NewHandler returns the API of node. It refuses state-changing requests that a browser sends on
// behalf of another site.
func NewHandler(node Node, metrics prometheus.Gatherer, routes ...Route) http.Handler {
	mux := http.NewServeMux()
	for _, route := range routes {
		mux.Handle(route.Pattern, route.Handler)
	}
	handle := func(pattern string, serve func(*http.Request) (any, error)) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			document, err := serve(request)
			writeResponse(writer, document, err)
		})
	}
	handle("GET /healthz", func(*http.Request) (any, error) { return nil, nil })
	handle("GET /readyz", func(*http.Request) (any, error) {
		if !node.IsReady() {
			return nil, fmt.Errorf("%w: a partition of this node is not serving", ErrUnavailable)
		}
		return nil, nil
	})
	handle("GET /status", func(request *http.Request) (any, error) { return node.GetStatus(request.Context()), nil })
	handle("POST /verify", func(request *http.Request) (any, error) { return node.Verify(request.Context()), nil })
	handle("POST /init", func(request *http.Request) (any, error) { return nil, node.Initialize(request.Context()) })
	handle("POST /faults/reload", func(*http.Request) (any, error) { return nil, node.ReloadFaults() })
	handle("POST /scheme", func(request *http.Request) (any, error) {
		var body schemeRequest
		if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		return nil, node.SetScheme(request.Context(), body.Name)
	})
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		status := node.GetStatus(request.Context())
		writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_ = status.WriteTable(writer)
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(mux, maxRequestBytes))
}

// writeResponse writes err as text, a nil document as "ok", and any other as JSON.
func writeResponse(writer http.ResponseWriter, document any, err error) {
	switch {
	case err != nil:
		status := http.StatusInternalServerError
		for sentinel, sentinelStatus := range errorStatuses {
			if errors.Is(err, sentinel) {
				status = sentinelStatus
			}
		}
		http.Error(writer, err.Error(), status)
	case document == nil:
		_, _ = fmt.Fprintln(writer, "ok")
	default:
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(document)
	}
}
