//go:build linux

package nodesim

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkCutDuringPause pauses the nodes of partition 1 before they reach a cut, and freezes their clocks if isFrozen.
// A client writes in partition 0 during that pause, and in partition 1 after it.
func (p procedure) checkCutDuringPause(isFrozen bool) error {
	const pauseDelay, pauseDuration, writeDelay = 400 * time.Millisecond, 2500 * time.Millisecond, time.Second
	time.Sleep(settlingDuration)
	var values map[string]any
	var reader errgroup.Group
	reader.Go(func() (err error) {
		values, err = readNewCut(p.t.Context(), p.Sites[0][0])
		return err
	})
	time.Sleep(pauseDelay)
	resumeTime := time.Now().Add(pauseDuration)
	for _, machines := range p.Sites {
		if machines[1].SetPaused(true); isFrozen {
			machines[1].clocks.frozenDuration.Add(int64(pauseDuration))
		}
	}
	time.Sleep(writeDelay)
	p.requireFirstReply(p.Sites[0][0], "1", "INCR", counterKeys[0])
	time.Sleep(time.Until(resumeTime))
	for _, machines := range p.Sites {
		machines[1].SetPaused(false)
	}
	p.requireFirstReply(p.Sites[0][1], "1", "INCR", counterKeys[1])
	testutil.RequireNoError(p.t, reader.Wait())
	if values[counterKeys[0]] == nil && values[counterKeys[1]] != nil {
		return errors.New("the cut has a client's second write without its first")
	}
	return nil
}

func TestBackupCutHasAPrefixOfUnrelatedWritesDuringAPause(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) { testutil.RequireNoError(t, p.checkCutDuringPause(false)) })
}

func TestBackupCutHasAPrefixOfUnrelatedWritesDuringAFreeze(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		knownissue.ExpectFailure(t, func() error { return p.checkCutDuringPause(true) })
	})
}
