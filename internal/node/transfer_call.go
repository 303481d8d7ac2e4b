package node

import (
	"context"
	"io"
	"net"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/placement"
)

const methodSnapshot method = "snapshot"

// setUpStateTransfer registers the call method that sends a snapshot to another replica.
func (n *node) setUpStateTransfer() {
	addStreamMethod(n, methodSnapshot, func(ctx context.Context, id placement.PartitionID, stream io.ReadWriter) error {
		return n.sendSnapshot(ctx, id, stream)
	})
}

// openCall starts request.Method at the replica of request.Partition at site.
func (n *node) openCall(ctx context.Context, site knowledge.Site, request callRequest) (net.Conn, error) {
	target, err := n.findReplicaNode(request.Partition, site)
	if err != nil {
		return nil, err
	}
	return n.openStream(ctx, target, request.Method, request.Partition)
}
