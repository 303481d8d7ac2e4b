package node

import (
	"context"

	"github.com/vurelia/onetrip/internal/admin"
)

// registry is what the node's features add to it before it serves.
type registry struct {
	routes []admin.Route
	// tasks run in goroutines of their own once the replicas are open, and return when their context ends.
	tasks []func(context.Context)
}

func (r *registry) addRoutes(routes ...admin.Route)    { r.routes = append(r.routes, routes...) }
func (r *registry) addTask(task func(context.Context)) { r.tasks = append(r.tasks, task) }

// setUpFeatures runs before any listener accepts a connection.
func (n *node) setUpFeatures() {
	n.setUpAdminCalls()
	n.setUpStateTransfer()
	n.setUpSecurity()
	n.setUpSlots()
	n.setUpMembership()
	n.setUpBackup()
	n.setUpMonitoring()
	n.setUpStopCheck()
	n.setUpDiskTrust()
	n.setUpClockSteps()
}
