package admin

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/admin/health"
)

func TestStatusCheckFailsIfAnyNodeReportsDifferingReplicas(t *testing.T) {
	for kind, shouldFail := range map[health.Kind]bool{health.KindReplicasDiffer: true, health.KindHalted: true, health.KindSitesDown: false} {
		status := Status{
			Partitions: []PartitionStatus{{IsServing: true}},
			Health:     &health.Cluster{Conditions: []health.Condition{{Kind: kind, Summary: "the summary"}}},
		}
		if err := status.Check(); (err != nil) != shouldFail || shouldFail && !strings.Contains(err.Error(), "the summary") {
			t.Errorf("the check with the condition %s returned %v, although shouldFail = %t", kind, err, shouldFail)
		}
	}
}
