package node

import (
	"context"

	"github.com/vurelia/onetrip/internal/admin"
)

func (n *node) setUpDiskTrust() {
	n.addRoutes(admin.NewJSONRoute("POST /trust-disk", admin.AccessAdmin, func(ctx context.Context, _ struct{}) (struct{}, error) {
		n.logger.Warn("an operator states that this disk was not rolled back")
		for _, local := range n.getPartitions() {
			if err := local.TrustDisk(ctx); err != nil {
				return struct{}{}, err
			}
		}
		return struct{}{}, nil
	}))
}
