package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/synthesis"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestRecurringStallsDoNotExtendSilenceTimeout(t *testing.T) {
	t.Parallel()
	const site, silence = 2, 600 * time.Millisecond
	c := startRing(t, synthesis.AdvanceClose)
	pauseSiteTwice(t, c, site, 1100*time.Millisecond)
	c.GetNode(site).Crash(false)
	testutil.RequireNoError(t, c.RunFor(silence))
	knownissue.ExpectFailure(t, func() error {
		if c.GetNode(0).GetStatus().Connected.Has(site) {
			return fmt.Errorf("site %d counts as connected %v after its crash", site, silence)
		}
		return nil
	})
}

func TestStallingReplicaStandsByUnderAuto(t *testing.T) {
	t.Parallel()
	const duration = 4 * time.Second
	checkStandby := func(c *Cluster) error {
		s := stutter{4, 120 * time.Millisecond, 300 * time.Millisecond}
		s.schedulePauses(c)
		submitWrites(t, c, knowledge.NewSiteSet(0), duration)
		if c.GetServingSites().Has(s.site) {
			return fmt.Errorf("%v, and still serves after %v", s, duration)
		}
		return nil
	}
	testutil.RequireNoError(t, checkStandby(startRing(t, synthesis.AdvanceClose)))
	knownissue.ExpectFailure(t, func() error { return checkStandby(startRing(t, synthesis.Auto)) })
}
