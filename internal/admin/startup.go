package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
)

// openedParameter makes a request for /healthz wait until the node has opened its data.
const openedParameter = "opened"

var errOpening = fmt.Errorf("%w: the node is opening its data", ErrUnavailable)

// StartupGate answers health checks while a node opens its data. Every other request waits for SetHandler.
type StartupGate struct {
	stopped <-chan struct{}
	opened  chan struct{}
	handler http.Handler
	// interim is set during RefuseRequests.
	interim        atomic.Pointer[http.HandlerFunc]
	interimStarted chan struct{}
}

// NewStartupGate returns a gate that refuses its waiting requests when ctx ends.
func NewStartupGate(ctx context.Context) *StartupGate {
	return &StartupGate{stopped: ctx.Done(), opened: make(chan struct{}), interimStarted: make(chan struct{})}
}

// SetHandler passes the waiting requests and all later ones to handler. It may be called once.
func (g *StartupGate) SetHandler(handler http.Handler) {
	g.handler = handler
	close(g.opened)
}

// RefuseRequests passes the requests for allowedPaths to handler, and refuses the others with cause, until the result is called.
// It may be called once.
func (g *StartupGate) RefuseRequests(cause error, handler http.Handler, allowedPaths ...string) (resume func()) {
	g.interim.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if slices.Contains(allowedPaths, request.URL.Path) {
			handler.ServeHTTP(writer, request)
		} else {
			writeResponse(writer, nil, fmt.Errorf("%w: %w", ErrUnavailable, cause))
		}
	})))
	close(g.interimStarted)
	return func() { g.interim.Store(nil) }
}

func isClosed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}

func (g *StartupGate) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	interimStarted := g.interimStarted
	if isClosed(interimStarted) {
		interimStarted = nil
	}
	switch interim := g.interim.Load(); {
	case isClosed(g.opened):
		g.handler.ServeHTTP(writer, request)
	case request.URL.Path == "/healthz" && !request.URL.Query().Has(openedParameter):
		writeResponse(writer, nil, nil)
	case interim != nil:
		interim.ServeHTTP(writer, request)
	case request.URL.Path == "/readyz":
		writeResponse(writer, nil, errOpening)
	default:
		select {
		case <-g.opened:
			g.handler.ServeHTTP(writer, request)
			return
		case <-interimStarted:
			g.ServeHTTP(writer, request)
			return
		case <-g.stopped:
		case <-request.Context().Done():
		}
		writeResponse(writer, nil, errOpening)
	}
}
