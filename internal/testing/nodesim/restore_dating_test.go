//go:build linux

package nodesim

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkRestoreLacksLaterWrite follows source, calls beforeWrite, and sends a write of partition 0 to site 0.
// It returns an error if a restore to datingMargin before that request has the write.
func (p procedure) checkRestoreLacksLaterWrite(source *Machine, beforeWrite func()) error {
	time.Sleep(30 * time.Second) // The protocol clocks converge.
	counts := p.restoreCountersUntil(source, func() time.Time {
		beforeWrite()
		until := time.Now().Add(-datingMargin)
		p.requireFirstReply(p.Sites[0][0], "1", "INCR", counterKeys[0])
		return until
	})
	if counts[0] != "0" {
		return fmt.Errorf("the restore has a write that was sent %v after its time", datingMargin)
	}
	return nil
}

// The wall clock of the followed node differs from the other clocks of its partition.
func TestRestoreDatesWriteAlthoughFollowedNodeHasClockSkew(t *testing.T) {
	runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		source := p.Sites[2][0]
		source.SetClockSkew(400 * time.Millisecond)
		p.ChangeLinks(func(from, to int) bool { return (from == 2) != (to == 2) }, func(link *simnet.Condition) { link.Delay += 100 * time.Millisecond })
		p.bootstrapWithStoredKeys(latestVersion)
		testutil.RequireNoError(t, p.checkRestoreLacksLaterWrite(source, func() {}))
	})
}

// The write belongs to the leaderless epoch, and its checkpoint has the configuration of the next one.
func TestRestoreDatesWriteDuringSchemeChange(t *testing.T) {
	runWithLaggingOrigin(t, latestVersion, func(t *testing.T, p procedure) {
		source := p.Sites[2][0]
		var schemeChange sync.WaitGroup
		defer schemeChange.Wait()
		testutil.RequireNoError(t, p.checkRestoreLacksLaterWrite(source, func() {
			schemeChange.Go(func() {
				if err := source.GetAdminClient().SetScheme(t.Context(), "leader"); err != nil {
					t.Errorf("SetScheme(leader): %v", err)
				}
			})
			time.Sleep(500 * time.Millisecond) // SetScheme takes 1.4 s. Delays of 100 to 1,000 ms show the bug.
		}))
	})
}

// The skew of the origin's wall clock cancels the measured lag of its protocol clock.
func TestRestoreDatesWriteOfLaggingOriginWithClockSkew(t *testing.T) {
	runWithLaggingOrigin(t, latestVersion, func(t *testing.T, p procedure) {
		p.Sites[0][0].SetClockSkew(-400 * time.Millisecond)
		testutil.RequireNoError(t, p.checkRestoreLacksLaterWrite(p.Sites[1][0], func() {}))
	})
}
