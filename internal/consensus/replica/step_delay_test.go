package replica

import (
	"testing"
	"time"
)

func TestSlowestVoterLimitsAdmissionOnlyIfItCannotLeave(t *testing.T) {
	const slowestDelay, secondDelay = time.Second, time.Millisecond
	for name, test := range map[string]struct {
		voterCount               int
		areOthersBusy, isLeaving bool
		expected                 time.Duration
	}{
		"spare voters":   {voterCount: 6, expected: secondDelay},
		"no spare voter": {voterCount: 5, expected: slowestDelay},
		"busy voters":    {voterCount: 7, areOthersBusy: true, expected: slowestDelay},
		"leaving voter":  {voterCount: 7, areOthersBusy: true, isLeaving: true, expected: secondDelay},
	} {
		r := newSingaporeReplica(t, test.voterCount, 0)
		r.epochs.getLatest().configuration.Members = []Member{r.identity.member}
		for site := range r.peers {
			r.peers[site].header.isBusy = test.areOthersBusy || site == 1
		}
		r.peers[1].header.stepDelay, r.peers[1].header.isDraining, r.peers[2].header.stepDelay = slowestDelay, test.isLeaving, secondDelay
		if highest, _ := r.ShareStepDelay(0); highest != test.expected {
			t.Errorf("%s: the highest step delay is %v; expected %v", name, highest, test.expected)
		}
	}
}
