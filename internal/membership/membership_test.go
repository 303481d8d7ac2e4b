package membership

import (
	"fmt"
	"testing"
)

func TestOldestNodesChangeOnlyByRemoval(t *testing.T) {
	current := New(buildCluster("a:12", "b:0", "c:0"), 1)
	for _, test := range []struct{ site, expected string }{
		{"a:0123", "[a1 a2]"}, {"a:0234", "[a2]"}, {"a:01234", "[a2]"}, {"a:0134", "[a0 a3]"},
	} {
		steps := current.PlanSteps(NewTarget(buildCluster(test.site, "b:0", "c:0")), isAlwaysReachable)
		current = steps[len(steps)-1].Next
		if actual := fmt.Sprint(current.ListOldestNodes(0)); actual != test.expected {
			t.Errorf("with the nodes %s the oldest are %s, expected %s", test.site, actual, test.expected)
		}
	}
}
