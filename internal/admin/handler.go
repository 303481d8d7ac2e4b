// Package admin is the HTTP API of a node's admin address: its handler, its client and its documents.
package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"net/url"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vurelia/onetrip/internal/admin/audit"
	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/network/security"
)

// The errors that cross the API, each with an HTTP status of its own.
var (
	ErrInvalid         = errors.New("invalid request")
	ErrUnauthenticated = errors.New("a login is required")
	ErrForbidden       = errors.New("forbidden")
	ErrInitialized     = errors.New("the cluster is already initialized")
	ErrUnavailable     = errors.New("unavailable")
)

var errorStatuses = map[error]int{
	ErrInvalid:         http.StatusBadRequest,
	ErrUnauthenticated: http.StatusUnauthorized,
	ErrForbidden:       http.StatusForbidden,
	ErrInitialized:     http.StatusConflict,
	ErrCutLost:         http.StatusGone,
	ErrUnavailable:     http.StatusServiceUnavailable,
}

const maxRequestBytes = 1 << 16

// bootstrapHeader names the bootstrap for which a request is meant. A node of that bootstrap repeats it in the response.
const bootstrapHeader = "Onetrip-Founding"

var errOtherBootstrap = fmt.Errorf("%w: the node is not a member of the cluster at which the command began", ErrUnavailable)

// Node is the server behind the API.
type Node interface {
	// CheckReadiness returns why the node should get no clients, or nil.
	CheckReadiness() error
	GetStatus(ctx context.Context) Status
	Initialize(ctx context.Context) error
	SetScheme(ctx context.Context, name string) error
	Verify(ctx context.Context) Verification
	ReloadFaults() error
}

type schemeRequest struct {
	Name string `json:"name"`
}

// Handler serves the API, and enforces the access level of each route. Set its fields before the first request.
type Handler struct {
	// Users is nil if no login is required.
	Users *security.Users
	// RefusesHostNames keeps a web page from reaching a loopback address by pointing its own host name at
	// it, which would make its requests same-origin. TLS prevents that too.
	RefusesHostNames bool
	// GetBootstrap returns the node's DataTarget.Bootstrap. If it is nil, the node has none.
	GetBootstrap func() string
	// Audit receives the logins, refusals and actions. NewHandler sets one without output.
	Audit *audit.Log

	mux http.ServeMux
}

// NewHandler returns the API of node with further routes.
func NewHandler(node Node, metrics prometheus.Gatherer, routes ...Route) *Handler {
	h := &Handler{Audit: audit.New(slog.New(slog.DiscardHandler))}
	for _, route := range append(listBuiltInRoutes(node, metrics), routes...) {
		limited := http.MaxBytesHandler(h.auditActions(route), cmp.Or(route.MaxBodyBytes, maxRequestBytes))
		h.mux.HandleFunc(route.Pattern, func(writer http.ResponseWriter, request *http.Request) {
			account, err := h.authorizeRequest(request, route.Access)
			if h.auditAccess(request, route.Access, err); err != nil {
				refuseRequest(writer, err)
				return
			}
			if account != nil {
				writer = authorizedResponse{writer, account, &route}
			}
			limited.ServeHTTP(writer, h.addKeyVisibility(request))
		})
	}
	return h
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("X-Frame-Options", "DENY")
	if bootstrap := request.Header.Get(bootstrapHeader); bootstrap != "" {
		if h.GetBootstrap == nil || bootstrap != h.GetBootstrap() {
			writeResponse(writer, nil, errOtherBootstrap)
			return
		}
		writer.Header().Set(bootstrapHeader, bootstrap)
	}
	h.mux.ServeHTTP(writer, request)
}

func refuseRequest(writer http.ResponseWriter, err error) {
	if errors.Is(err, ErrUnauthenticated) {
		writer.Header().Set("WWW-Authenticate", `Basic realm="onetrip", charset="UTF-8"`)
	}
	writeResponse(writer, nil, err)
}

func listBuiltInRoutes(node Node, metrics prometheus.Gatherer) []Route {
	newRoute := func(pattern string, access Access, serve func(context.Context) (any, error)) Route {
		return NewJSONRoute(pattern, access, func(ctx context.Context, _ struct{}) (any, error) { return serve(ctx) })
	}
	return []Route{
		newRoute("GET /healthz", AccessPublic, func(context.Context) (any, error) { return nil, nil }),
		NewQueryRoute("GET /readyz", AccessPublic, func(_ context.Context, query url.Values) (any, error) {
			if err := node.CheckReadiness(); err != nil && (query.Get("exclude") != "restore" || !errors.Is(err, health.ErrRestoring)) {
				return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
			}
			return nil, nil
		}),
		newRoute("GET /status", AccessReadOnly, func(ctx context.Context) (any, error) { return node.GetStatus(ctx), nil }),
		{Pattern: "POST /verify", Access: AccessAdmin, Handler: newVerifyHandler(node)},
		newRoute("POST /init", AccessAdmin, func(ctx context.Context) (any, error) { return nil, node.Initialize(ctx) }),
		newRoute("POST /faults/reload", AccessAdmin, func(context.Context) (any, error) { return nil, node.ReloadFaults() }),
		NewJSONRoute("POST /scheme", AccessAdmin, func(ctx context.Context, body schemeRequest) (any, error) {
			return nil, node.SetScheme(ctx, body.Name)
		}),
		{Pattern: "GET /metrics", Access: AccessReadOnly, Handler: promhttp.HandlerFor(metrics, promhttp.HandlerOpts{})},
		{Pattern: "GET /debug/pprof/", Access: AccessAdmin, Handler: http.HandlerFunc(pprof.Index)},
		{Pattern: "GET /debug/pprof/profile", Access: AccessAdmin, Handler: http.HandlerFunc(pprof.Profile)},
		{Pattern: "GET /debug/pprof/trace", Access: AccessAdmin, Handler: http.HandlerFunc(pprof.Trace)},
	}
}

// newVerifyHandler answers with a Verification, after white space that restarts the client's idle timeout.
func newVerifyHandler(node Node) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		verification, err := RunWithKeepAlive(flushingWriter{writer}, func() Verification { return node.Verify(request.Context()) })
		if err == nil {
			writeResponse(writer, verification, nil)
		}
	}
}

func getErrorStatus(err error) int {
	for sentinel, status := range errorStatuses {
		if errors.Is(err, sentinel) {
			return status
		}
	}
	return http.StatusInternalServerError
}

// writeResponse writes err as text, a nil document as "ok", and any other as JSON.
func writeResponse(writer http.ResponseWriter, document any, err error) {
	switch {
	case err != nil:
		http.Error(writer, err.Error(), getErrorStatus(err))
	case document == nil:
		_, _ = fmt.Fprintln(writer, "ok")
	default:
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(document)
	}
}
