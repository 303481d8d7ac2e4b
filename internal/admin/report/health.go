package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// maxVoterLag is how far behind the protocol clock a caught-up replica's stable position may be.
const maxVoterLag = 2 * time.Second

// IsBehind also holds for a replica whose loop is blocked, since its status then ages. The lag is negative at the end of
// an epoch, until the next makes progress.
func (r *Reporter) IsBehind(status *replica.Status) bool {
	return r.clock.Now().Sub(status.Stable.Timestamp).Abs() > maxVoterLag
}

// describeReplica returns the report of one of v.Partitions, and the status that it derives from.
func (r *Reporter) describeReplica(v View, id placement.PartitionID) (health.Replica, *replica.Status) {
	local := v.Partitions[id]
	isServing, status, isBlocked := local.IsServing(), local.GetStatus(), local.IsBlocked() // The status can be older than the last change of isServing.
	described := health.Replica{IsHalted: status.IsHalted, SuspendedCount: status.SuspendedCount, DifferingSites: r.node.GetComparisonStatus(id).DifferingSites}
	described.Connected, described.IsServing = status.Connected, isServing && status.Configuration != nil
	switch {
	case v.IsDraining:
		described.UnusableReason = "is stopping"
	case local.IsRedirecting():
		described.UnusableReason = "is slow, and redirects its clients"
	case !isServing && !isBlocked:
		described.UnusableReason = health.ReasonNotVoting
	case r.IsBehind(status):
		described.UnusableReason = fmt.Sprintf("is more than %v behind", maxVoterLag)
	case isBlocked:
		described.UnusableReason = "is blocked"
	}
	configuration := status.Configuration
	if configuration == nil {
		described.Refusal = "no epoch is known: the cluster is not initialized, or this replica is empty and has not caught up"
		return described, status
	}
	described.Epoch, described.Scheme, described.Voters = configuration.Epoch, configuration.Scheme.Name, configuration.Scheme.Live
	described.HasLostDisk = configuration.Members[v.Cluster.GetSite(v.Self)].Incarnation != status.Member.Incarnation
	if !isServing {
		described.Refusal = local.DescribeRefusal(status)
	}
	restoreRefusal := describeRestore(configuration)
	described.IsRestoring, described.Refusal = restoreRefusal != "" && described.Refusal == "", cmp.Or(described.Refusal, restoreRefusal)
	return described, status
}

func describeRestore(configuration *replica.Configuration) string {
	switch {
	case configuration.IsRestoring():
		return "clients are refused until the restore has finished; if it is not running, run 'onetrip restore' again, which resumes it or names the remedy"
	case configuration.IsRestoreUnknown():
		return "after the upgrade, clients wait until the partition with slot 0 has confirmed that no restore is unfinished"
	}
	return ""
}

// DescribeNode returns the reports of this node's replicas.
func (r *Reporter) DescribeNode() health.NodeReport {
	v := r.node.GetView()
	report := health.NodeReport{Replicas: map[int]health.Replica{}, PendingClockStep: r.clock.GetPendingStep()}
	if r.clock.IsSynchronized() {
		report.ClockError = r.clock.GetWallClockError()
	}
	report.ClockDoubt = r.node.GetClockDoubt()
	for id := range v.Partitions {
		report.Replicas[int(id)], _ = r.describeReplica(v, id)
	}
	return report
}

// CheckReadiness returns the result of health.CheckReadiness for this node.
func (r *Reporter) CheckReadiness() error {
	v := r.node.GetView()
	own := v.Membership.FindNode(v.Cluster.Nodes[v.Self].Name)
	readiness := health.Readiness{
		IsMember: own != nil && !own.IsLeaving && v.Membership.Version > 0, IsDraining: v.IsDraining, HasServingRoute: r.node.HasServingRoute(),
	}
	for id := range v.Partitions {
		described, status := r.describeReplica(v, id)
		if !v.IsJoining(id) && (!described.IsServing || status.Configuration.IsRestoreUnknown()) {
			readiness.StoppedPartitions = append(readiness.StoppedPartitions, int(id))
		}
		readiness.IsRestoring = readiness.IsRestoring || described.IsRestoring
	}
	for _, id := range v.Placement.GetPartitions(v.Self) {
		if assignment := v.Membership.FindPartition(id); v.Partitions[id] == nil && assignment != nil && !assignment.IsMoving(v.Cluster.GetSite(v.Self)) {
			readiness.StoppedPartitions = append(readiness.StoppedPartitions, int(id)) // Its store is malformed, or not open yet.
		}
	}
	return health.CheckReadiness(readiness)
}

// AssessLocalPartitions returns the health of this node's partitions, without a call to another node.
func (r *Reporter) AssessLocalPartitions() health.Cluster {
	v := r.node.GetView()
	input := r.buildInput(v, slices.Sorted(maps.Keys(v.Partitions)))
	input.Observations = map[string]health.Observation{v.Cluster.Nodes[v.Self].Name: {NodeReport: r.DescribeNode(), Round: 1}}
	return health.AssessCluster(input)
}

// buildInput returns an input for the partitions ids that has no observations yet.
func (r *Reporter) buildInput(v View, ids []placement.PartitionID) health.Input {
	getNames := func(nodes []config.NodeID) (names []string) {
		for _, node := range nodes {
			names = append(names, v.Cluster.Nodes[node].Name)
		}
		return names
	}
	input := health.Input{OwnSite: v.Cluster.GetSite(v.Self), Delays: r.getDelays()}
	for index, site := range v.Cluster.Sites {
		input.Sites = append(input.Sites, site.Name)
		input.Nodes = append(input.Nodes, getNames(v.Placement.GetSiteNodes(knowledge.Site(index))))
	}
	for _, id := range ids {
		input.Partitions = append(input.Partitions, health.Placement{ID: int(id), Nodes: getNames(v.Placement.GetReplicaNodes(id))})
	}
	return input
}
