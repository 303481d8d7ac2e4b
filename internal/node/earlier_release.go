package node

import (
	"context"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/upgrade"
)

// leaveEarlierRelease returns nil once the node may change the formats of its data directory. Until then gate refuses
// all requests that need the data, but those with which a salvage begins.
func (n *node) leaveEarlierRelease(ctx context.Context, gate *admin.StartupGate) error {
	if !n.upgrader.NeedsConversion() {
		return nil
	}
	defer gate.RefuseRequests(upgrade.ErrNotJoined, n.newAdminHandler(), "/healthz", "/faults/reload", "/data/target", "/data/survivors")()
	return n.runUntilFailure(func() error {
		if err := n.storage.CheckMigrationSpace(); err != nil {
			return err
		}
		return n.upgrader.JoinMajority(ctx)
	})
}
