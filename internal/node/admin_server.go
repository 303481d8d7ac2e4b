package node

import (
	"context"
	"log/slog"
	"net"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/platform/limits"
)

// setUpAdminCalls registers the call methods behind the routes that admin.NewHandler has built in.
func (n *node) setUpAdminCalls() {
	rpc.AddMethod(n.calls, methodSetPolicy, n.serveSetPolicy)
}

// adminServer runs before the node exists, so that a liveness probe does not end a node that is opening its data.
type adminServer struct {
	*admin.Server
	address net.Addr
	gate    *admin.StartupGate
	// result receives the error of Serve.
	result chan error
}

func startAdminServer(listener net.Listener, access accessControl, logger *slog.Logger) adminServer {
	ctx, cancel := context.WithCancel(context.Background())
	gate := admin.NewStartupGate(ctx)
	s := adminServer{admin.NewServer(gate, limits.GetDescriptors().AdminConnections, logger), listener.Addr(), gate, make(chan error, 1)}
	go func() {
		defer cancel()
		s.result <- s.Serve(listener, access.serverTLS)
	}()
	return s
}

func (n *node) newAdminHandler() *admin.Handler {
	handler := admin.NewHandler(n, n.metrics, n.routes...)
	handler.Users, handler.RefusesHostNames = n.access.users, n.access.identity == nil && !n.access.isInsecure
	handler.GetBootstrap = n.views.FormatBootstrap
	return handler
}

// Initialize implements admin.Node.
func (n *node) Initialize(ctx context.Context) error { return n.bootstrapper.BootstrapCluster(ctx, 0) }

// Verify implements admin.Node.
func (n *node) Verify(ctx context.Context) admin.Verification { return n.comparator.Verify(ctx) }
