package admin

import (
	"context"
	"fmt"
	"net/http"
)

// openedParameter makes a request for /healthz wait until the node has opened its data.
const openedParameter = "opened"

var errOpening = fmt.Errorf("%w: the node is opening its data", ErrUnavailable)

// StartupGate answers health checks while a node opens its data. Every other request waits for SetHandler.
type StartupGate struct {
	stopped <-chan struct{}
	opened  chan struct{}
	handler http.Handler
}

// NewStartupGate returns a gate that refuses its waiting requests when ctx ends.
func NewStartupGate(ctx context.Context) *StartupGate {
	return &StartupGate{stopped: ctx.Done(), opened: make(chan struct{})}
}

// SetHandler passes the waiting requests and all later ones to handler. It may be called once.
func (g *StartupGate) SetHandler(handler http.Handler) {
	g.handler = handler
	close(g.opened)
}

func (g *StartupGate) isOpen() bool {
	select {
	case <-g.opened:
		return true
	default:
		return false
	}
}

func (g *StartupGate) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch {
	case g.isOpen():
		g.handler.ServeHTTP(writer, request)
	case request.URL.Path == "/healthz" && !request.URL.Query().Has(openedParameter):
		writeResponse(writer, nil, nil)
	case request.URL.Path == "/readyz":
		writeResponse(writer, nil, errOpening)
	default:
		select {
		case <-g.opened:
			g.handler.ServeHTTP(writer, request)
			return
		case <-g.stopped:
		case <-request.Context().Done():
		}
		writeResponse(writer, nil, errOpening)
	}
}
