package telemetry

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

func TestOperationCountsOnceForEachTagDuringWindow(t *testing.T) {
	const weight = 95
	var tags HotTags
	var hold, read TagSample
	for index := range 100 {
		hold.AddKey(fmt.Appendf(nil, "{b}seat:%d", index), index == 50)
	}
	read.AddKey([]byte("b"), false)
	for _, sample := range []TagSample{hold, read, read} {
		tags.AddSample(sample, weight)
	}
	slots := slotmap.Table{{Last: slotmap.SlotCount - 1, Owner: 7, Version: 2}}
	for interval := range tagIntervalCount + 1 {
		expected := map[bool]string{true: "[{{b 3300 7 10 20} 2}]", false: "[]"}[interval < tagIntervalCount]
		if actual := fmt.Sprint(tags.GetBusiest(5, slots)); actual != expected {
			t.Fatalf("after %d intervals the tags are %s, expected %s", interval, actual, expected)
		}
		tags.StartInterval()
	}
}

func TestSelectBusiestKeepsTopWritersAndReadersWithLatestPartition(t *testing.T) {
	tags := []VersionedTag{
		{HotTag{"moved", 1, 4, 3, 0}, 2}, {HotTag{"moved", 1, 0, 3, 0}, 1}, {HotTag{"second", 2, 0, 5, 1}, 1}, {HotTag{"read", 3, 0, 0, 9}, 1},
	}
	if actual, expected := fmt.Sprint(SelectBusiest(tags, 1)), "[{{moved 1 4 6 0} 2} {{read 3 0 0 9} 1}]"; actual != expected {
		t.Errorf("the tags are %s, expected %s", actual, expected)
	}
}
