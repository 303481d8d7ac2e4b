package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/network/accesscontrol"
	"github.com/vurelia/onetrip/internal/platform/limits"
)

// adminServer runs before the node exists, so that a liveness probe does not end a node that is opening its data.
type adminServer struct {
	*admin.Server
	address net.Addr
	gate    *admin.StartupGate
	// result receives the error of Serve.
	result chan error
}

func startAdminServer(listener net.Listener, access accesscontrol.Credentials, logger *slog.Logger) adminServer {
	ctx, cancel := context.WithCancel(context.Background())
	gate := admin.NewStartupGate(ctx)
	s := adminServer{admin.NewServer(gate, limits.GetDescriptors().AdminConnections, logger), listener.Addr(), gate, make(chan error, 1)}
	go func() {
		defer cancel()
		s.result <- s.Serve(listener, access.ServerTLS)
	}()
	return s
}

func (n *node) newAdminHandler() *admin.Handler {
	handler := admin.NewHandler(n, n.metrics, n.routes...)
	handler.Users, handler.RefusesHostNames = n.access.Users, n.access.Identity == nil && !n.access.IsInsecure
	handler.GetBootstrap = n.views.FormatBootstrap
	handler.Audit = n.auditLog
	return handler
}

// Initialize implements admin.Node.
func (n *node) Initialize(ctx context.Context) error { return n.bootstrapper.BootstrapCluster(ctx, 0) }

// Verify implements admin.Node.
func (n *node) Verify(ctx context.Context) admin.Verification { return n.comparator.Verify(ctx) }

// ReloadFaults reads the fault file again.
func (n *node) ReloadFaults() error {
	if n.injector == nil {
		return fmt.Errorf("%w: fault injection is off in the configuration", admin.ErrInvalid)
	}
	return n.injector.Reload()
}

// SetScheme implements admin.Node.
func (n *node) SetScheme(ctx context.Context, name string) error {
	return n.schemeSwitch.SetScheme(ctx, name)
}
