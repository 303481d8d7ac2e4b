package node

import (
	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/limits"
)

// setUpAdminCalls registers the call methods behind the routes that admin.NewHandler has built in.
func (n *node) setUpAdminCalls() {
	addMethod(n, methodStatus, n.describePartition)
	addMethod(n, methodSetPolicy, n.serveSetPolicy)
}

func (n *node) newAdminServer() *admin.Server {
	handler := admin.NewHandler(n, n.metrics.registry, n.routes...)
	handler.Users, handler.RefusesHostNames = n.access.users, n.access.identity == nil && !n.access.isInsecure
	handler.GetFounding = n.formatFounding
	return admin.NewServer(handler, limits.GetDescriptors().AdminConnections, n.logger)
}
