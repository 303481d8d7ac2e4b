package server

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/slotmap"
	"github.com/vurelia/onetrip/internal/transport/transporttest"
)

func TestEverySlotIsShownOnOneServingNode(t *testing.T) {
	cluster := transporttest.NewConfig(1, 4)
	for name, test := range map[string]struct {
		slots    slotmap.Table
		unserved []placement.PartitionID
		expected []int
	}{
		"no hints":              {expected: []int{4096, 4096, 4096, 4096}},
		"moved":                 {slots: slotmap.Table{{Last: 95, Owner: 3, Version: 2}}, expected: []int{4000, 4096, 4096, 4192}},
		"unknown partition":     {slots: slotmap.Table{{Last: 95, Owner: 9, Version: 2}}, expected: []int{4000, 4096, 4192, 4096}},
		"stopped adjacent node": {unserved: []placement.PartitionID{0}, expected: []int{0, 4096, 8192, 4096}},
		"stopping itself":       {unserved: []placement.PartitionID{0, 2}, expected: []int{0, 12288, 0, 4096}},
	} {
		var slotCounts []int
		layout := Layout{Cluster: cluster, Placement: placement.New(cluster), Slots: test.slots, Unserved: test.unserved}
		for _, node := range layout.buildShards(config.NodeID(2)) {
			slotCounts = append(slotCounts, node.slotRanges.CountSlots())
		}
		if !slices.Equal(slotCounts, test.expected) {
			t.Errorf("%s: the nodes have %v slots; expected %v", name, slotCounts, test.expected)
		}
	}
}
