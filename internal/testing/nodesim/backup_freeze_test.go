//go:build linux

package nodesim

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkCutDuringPauses pauses the nodes of partition 1 before they reach each of the first pauseCount attempts of a cut, and freezes
// their clocks if isFrozen. A client writes in partition 0 during each pause, and in partition 1 after it.
func (p procedure) checkCutDuringPauses(pauseCount int, isFrozen bool) error {
	const pauseDelay, pauseDuration, writeDelay = 400 * time.Millisecond, 2500 * time.Millisecond, time.Second
	time.Sleep(settlingDuration)
	var values map[string]any
	var reader errgroup.Group
	reader.Go(func() (err error) {
		values, err = readNewCut(p.t.Context(), p.Sites[0][0])
		return err
	})
	const secondPauseDelay = 1200 * time.Millisecond // The frozen partition reaches the first attempt 0.7 s after its pause.
	for index, delay := range []time.Duration{pauseDelay, secondPauseDelay}[:pauseCount] {
		time.Sleep(delay)
		resumeTime := time.Now().Add(pauseDuration)
		for _, machines := range p.Sites {
			if machines[1].SetPaused(true); isFrozen {
				machines[1].clocks.frozenDuration.Add(int64(pauseDuration))
			}
		}
		time.Sleep(writeDelay)
		p.requireFirstReply(p.Sites[0][0], strconv.Itoa(index+1), "INCR", counterKeys[0])
		time.Sleep(time.Until(resumeTime))
		for _, machines := range p.Sites {
			machines[1].SetPaused(false)
		}
		p.requireFirstReply(p.Sites[0][1], strconv.Itoa(index+1), "INCR", counterKeys[1])
	}
	testutil.RequireNoError(p.t, reader.Wait())
	first, _ := strconv.Atoi(fmt.Sprint(values[counterKeys[0]]))
	if second, _ := strconv.Atoi(fmt.Sprint(values[counterKeys[1]])); first < second {
		return fmt.Errorf("the cut has the counts %d and %d, so it has a client's later write without its earlier one", first, second)
	}
	return nil
}

func TestBackupCutHasAPrefixOfUnrelatedWritesDuringAPause(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) { testutil.RequireNoError(t, p.checkCutDuringPauses(1, false)) })
}

func TestBackupCutHasAPrefixOfUnrelatedWritesDuringAFreeze(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) { testutil.RequireNoError(t, p.checkCutDuringPauses(1, true)) })
}

func TestBackupCutHasAPrefixOfUnrelatedWritesDuringTwoFreezes(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkCutDuringPauses(2, true))
	})
}
