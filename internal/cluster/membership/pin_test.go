package membership

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func buildPinnedMembership(t *testing.T, pins ...Pin) *Membership {
	current := New(buildCluster("a:012", "b:012", "c:012"), 1)
	for _, pin := range pins {
		var err error
		current, err = current.WithPin(pin)
		testutil.RequireNoError(t, err)
	}
	return current
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected %q", err, expected)
	}
}

func TestConflictingPinsAreRefused(t *testing.T) {
	current := buildPinnedMembership(t, Pin{"final", 2, true}, Pin{"encore", 1, true})
	sameSlotTag := "0"
	for index := 0; (Pin{Tag: sameSlotTag}).GetSlot() != current.FindPin("final").GetSlot(); index++ {
		sameSlotTag = formatList("tag", []int{index})
	}
	for pin, expected := range map[Pin]string{
		{"tour", 0, true}:       "last shared partition",
		{"tour", 3, false}:      "the cluster has partitions 0, 1, 2",
		{sameSlotTag, 0, false}: `with the tag "final", which is pinned to partition 2`,
		{sameSlotTag, 2, false}: "",
		{"tour", 0, false}:      "",
		{"final", 0, true}:      "",
	} {
		_, err := current.WithPin(pin)
		requireErrorText(t, err, expected)
	}
	if len(current.Pins) != 2 || *current.FindPin("final") != (Pin{"final", 2, true}) {
		t.Errorf("the successors changed the pins of their predecessor to %v", current.Pins)
	}
}

func TestMalformedTagsAreRefused(t *testing.T) {
	for tag, expected := range map[string]string{"": "0 bytes", "{final}": "brace", "\xff": "UTF-8", strings.Repeat("x", 257): "257 bytes", "fête 7": ""} {
		requireErrorText(t, CheckTag(tag), expected)
	}
}

func TestShrinkKeepsPinnedAndSharedPartitions(t *testing.T) {
	for _, test := range []struct {
		pins           []Pin
		nodes          string
		partitionCount int
		expected       string
	}{
		{[]Pin{{"final", 2, false}}, "01", 2, `retire partition 2, to which the tag "final" is pinned`},
		{[]Pin{{"final", 2, true}}, "2", 1, "last shared partition"},
		{[]Pin{{"final", 2, true}}, "02", 2, ""},
		{[]Pin{{"final", 2, true}}, "012", 2, ""},
		{[]Pin{{"final", 2, true}}, "345", 3, ""},
	} {
		current, target := buildPinnedMembership(t, test.pins...), NewTarget(buildCluster("a:"+test.nodes, "b:"+test.nodes, "c:"+test.nodes))
		target.PartitionCount = test.partitionCount
		if requireErrorText(t, current.CheckTarget(target), test.expected); test.expected == "" {
			steps := current.PlanSteps(target, isAlwaysReachable)
			if last := steps[len(steps)-1].Next; last.FindPartition(2) == nil || !last.IsExclusive(2) {
				t.Errorf("the nodes %s end with %+v, expected the exclusive partition 2", test.nodes, last)
			}
		}
	}
}
