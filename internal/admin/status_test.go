package admin

import (
	"strings"
	"testing"
)

func TestStatusTableShowsDifferingReplicas(t *testing.T) {
	status := Status{Partitions: []PartitionStatus{{IsServing: true, Comparison: ComparisonStatus{DifferingSites: []string{"tokyo"}}}}}
	var table strings.Builder
	if err := status.WriteTable(&table); err != nil || !strings.Contains(table.String(), "DIFFERS at tokyo") {
		t.Errorf("the table is %q, %v; expected the site whose data differs", table.String(), err)
	}
}
