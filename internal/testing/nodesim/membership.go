//go:build linux

package nodesim

import (
	"context"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/membership"
)

// Reconfigure does what 'onetrip reconfigure' does with a file that lists every machine except removed. It then stops
// those, also after an error, since the cluster no longer lists them.
func (c *Cluster) Reconfigure(ctx context.Context, removed ...*Machine) error {
	for site := range c.Sites {
		c.Sites[site] = slices.DeleteFunc(c.Sites[site], func(m *Machine) bool { return slices.Contains(removed, m) })
	}
	change := admin.Reconfiguration{
		Client: admin.Client{Credentials: c.getCredentials()}, Timeout: readinessTimeout, OnProgress: admin.NewProgressPrinter(c.scenario.Log),
	}
	change.Target = *membership.NewTarget(c.GetConfiguration())
	_, err := change.Run(ctx)
	for _, m := range removed {
		if m.IsRunning() {
			m.Stop()
		}
	}
	return err
}
