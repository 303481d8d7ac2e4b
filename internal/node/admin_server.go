package node

import (
	"log/slog"
	"net/http"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
)

const (
	adminHeaderTimeout = 10 * time.Second
	adminIdleTimeout   = 2 * time.Minute
	maxAdminHeaderSize = 64 << 10
)

// setUpAdminCalls registers the call methods behind the routes that admin.NewHandler has built in.
func (n *node) setUpAdminCalls() {
	addMethod(n, methodStatus, n.describePartition)
	addMethod(n, methodSetPolicy, n.serveSetPolicy)
}

// newAdminServer returns the server for the listener of accessControl.wrapListener.
func (n *node) newAdminServer() *http.Server {
	handler := admin.NewHandler(n, n.metrics.registry, n.routes...)
	handler.Users, handler.RefusesHostNames = n.access.users, n.access.identity == nil && !n.access.isInsecure
	return &http.Server{
		Handler: handler, ReadHeaderTimeout: adminHeaderTimeout, IdleTimeout: adminIdleTimeout, MaxHeaderBytes: maxAdminHeaderSize,
		ErrorLog: slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug), // Anyone can cause a handshake error.
	}
}
