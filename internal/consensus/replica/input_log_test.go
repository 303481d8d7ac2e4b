package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// listLoggedInputs returns the input of participant 1 for each piece in the records of n from the offset releasedBelow on.
func (n *testNode) listLoggedInputs(t *testing.T, releasedBelow LogOffset) (inputs []string) {
	for _, written := range n.records[releasedBelow-1:] {
		var decoded record
		testutil.RequireNoError(t, codec.DecodeInto(written.Data, &decoded, n.format.serializeRecord))
		for _, encoded := range decoded.inputs {
			var logged transaction.PartnerInputs
			testutil.RequireNoError(t, codec.DecodeInto(encoded, &logged, transaction.SerializePartnerInputs))
			inputs = append(inputs, strings.TrimSpace(string(logged.Inputs[1])))
		}
	}
	return inputs
}

func TestRuleX25LogHasPartnerInputsUntilTheirResultsAreDurable(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false, 0b011))
	padding := strings.Repeat(" ", a.limits.WindowBytes/8) // A record then has the inputs of one piece.
	addPiece := func(input string) {
		a.retainPartnerInputs(transaction.PartnerInputs{Attempt: order.KeyHash(len(input)), Inputs: [][]byte{nil, []byte(input + padding)}}, genesis)
	}
	releasedBelow := LogOffset(1)
	requireInputs := func(step string, expected ...string) {
		t.Helper()
		for range 4 {
			a.markMetadataChanged()
			a.sendTo()
			releasedBelow = max(releasedBelow, a.flush.output.ReleaseBelow)
		}
		if actual := a.listLoggedInputs(t, releasedBelow); !slices.Equal(actual, expected) {
			t.Fatalf("%s, the log has the inputs %q; expected %q", step, actual, expected)
		}
	}
	a.format.readClusterVersion = func() formats.Cluster { return formats.FirstCluster }
	addPiece("unlogged")
	requireInputs("under cluster version 1")
	a.format.readClusterVersion = func() formats.Cluster { return formats.MaxCluster }
	addPiece("first")
	addPiece("second")
	requireInputs("after their execution", "first", "second")
	a.RewriteLog()
	requireInputs("after a rewrite", "first", "second")
	a.submitRequest("x")
	exchangeMessages(a, b, c)
	passCloseDeadline(a, b, c)
	a.makeDurable()
	a.RewriteLog()
	requireInputs("after a store flush and a rewrite")
}
