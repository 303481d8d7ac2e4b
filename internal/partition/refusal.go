package partition

import (
	"context"
	"fmt"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// This file has the states in which a replica refuses service until an operator acts.

// DescribeRefusal returns the cause of such a state and its remedy, or the empty string.
func (p *Partition) DescribeRefusal(status *replica.Status) string {
	const runbook = `; keep every data directory, and follow "Replicas differ" in docs/backup.md`
	switch cluster := p.getNamedCluster(); {
	case status.HasWrongRows:
		return "this replica's rows differ from the others'" + runbook
	case status.DisputedSites == knowledge.NewSiteSet(p.options.Site):
		return "this replica's history contradicts the one that a quorum has recovered, as after a rollback of most disks" + runbook
	case status.DisputedSites != 0:
		return fmt.Sprintf("this replica's history contradicts that of %v%s", cluster.GetSiteNames(status.DisputedSites.Without(p.options.Site)), runbook)
	case status.IsHalted:
		return "the histories of other replicas contradict each other" + runbook
	case status.UnverifiedSites != 0 && !status.IsServing:
		remedy := "run 'onetrip trust-disk' at each rebooted site whose disk was not restored from a copy"
		if absent := knowledge.NewFullSiteSet(len(cluster.Sites)) &^ status.Connected; absent.Count() >= status.MissingSiteCount {
			remedy = fmt.Sprintf("start or reconnect %d of the sites %v, or %s", status.MissingSiteCount, cluster.GetSiteNames(absent), remedy)
		}
		return fmt.Sprintf("a rollback of the disks of %v cannot be ruled out after their reboot; %s", cluster.GetSiteNames(status.UnverifiedSites), remedy)
	}
	return ""
}

// TrustDisk calls replica.Replica.TrustDisk.
func (p *Partition) TrustDisk(ctx context.Context) error {
	return p.callOnLoop(ctx, func() error { p.replica.TrustDisk(); return nil })
}

// HaltForWrongRows calls replica.Replica.HaltForWrongRows.
func (p *Partition) HaltForWrongRows(ctx context.Context) error {
	return p.callOnLoop(ctx, func() error { p.replica.HaltForWrongRows(); return nil })
}
