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

func TestStatusCheckFailsUnlessEveryPartitionServesClients(t *testing.T) {
	healthy := PartitionStatus{IsServing: true}
	if err := (&Status{Partitions: []PartitionStatus{healthy}}).Check(); err != nil {
		t.Errorf("the check of a serving partition returned %v", err)
	}
	for expected, failed := range map[string]PartitionStatus{
		"no replica is serving": {ID: 1},
		"restore":               {ID: 1, IsServing: true, Error: "restore"},
		"THE DATA DIFFERS":      {ID: 1, IsServing: true, Comparison: ComparisonStatus{DifferingSites: []string{"tokyo"}}},
	} {
		if err := (&Status{Partitions: []PartitionStatus{healthy, failed}}).Check(); err == nil || !strings.Contains(err.Error(), "partition 1: "+expected) {
			t.Errorf("the check returned %v; expected %q", err, expected)
		}
	}
}
