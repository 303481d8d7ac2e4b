package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/replica"
	"github.com/vurelia/onetrip/internal/synthesis"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestSuddenBandwidthLossGivesNoUnknownOutcome(t *testing.T) {
	t.Parallel()
	c := startRing(t, synthesis.Leader)
	c.SetBandwidth(c.GetSites(), c.GetSites(), limitedBandwidth/10)
	writes := submitLargeWrites(t, c, c.GetSites(), time.Second)
	testutil.RequireNoError(t, c.RunFor(c.options.Limits.RequestTimeout))
	knownissue.ExpectFailure(t, func() error {
		unknown := slices.DeleteFunc(writes, func(write *Operation) bool { return write.Result.Outcome != replica.OutcomeUnknown })
		if len(unknown) > 0 {
			return fmt.Errorf("%d of %d writes have an unknown outcome; expected only successes and refusals", len(unknown), len(writes))
		}
		return nil
	})
}
