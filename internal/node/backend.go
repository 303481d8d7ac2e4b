package node

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/router"
)

// backend is the server.Backend of a node. A KEYS or DBSIZE of several partitions reads a cut, and the router takes any other operation.
type backend struct {
	*router.Router
	node *node
}

// readListing implements router.Options.ReadListing. The router is created before the data server.
func (n *node) readListing(operation command.Operation, done func(reply []byte)) {
	n.dataServer.SubmitListing(operation, done)
}

func (b backend) SubmitFrom(connection *router.Connection, operation command.Operation, done func(reply []byte)) {
	if operation.Kind == command.KindPartitionRead && len(b.node.views.GetPlacement().GetPartitionIDs()) > 1 && operation.ListsAllSlots() {
		b.SubmitListing(connection, operation, done)
	} else {
		b.Router.SubmitFrom(connection, operation, done)
	}
}
