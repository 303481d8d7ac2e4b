package clock

import (
	"testing"
	"time"
)

// Node 6 learns an epoch of the rebooted majority while its samples from before the reboot still count.
func TestLowerEndIsUnconfirmedUntilAMajorityAnswersLaterProbes(t *testing.T) {
	for _, step := range []time.Duration{-largeSkew, -20 * time.Second} {
		s := newRunningSimulation(t)
		s.isMajorityWrong, s.nodes[6].isCutOff = true, true
		s.stopNodes(allNodes[:6]...)
		for id := range 6 {
			s.nodes[id].wallSkew, s.nodes[id].storedBound = step, initialWall.Add(-boundSaveInterval)
		}
		s.startNodes(allNodes[:6]...)
		s.runFor(observationLifetime / 2)
		isolated := &s.nodes[6]
		if isolated.readInterval(s.readClocks(6)).Latest == 0 {
			t.Fatal("node 6 has no upper end; expected one from its earlier samples")
		}
		isolated.isCutOff = false
		isolated.recheckLowerEnd(s.readClocks(6).monotonic)
		for range startDuration / simulatedStep {
			interval, latest := isolated.readInterval(s.readClocks(6)), s.nodes[0].readInterval(s.readClocks(0)).Latest
			if !interval.IsEarliestUnconfirmed && latest != 0 && interval.Earliest > latest {
				t.Fatalf("after a step of %v the confirmed lower end is %v beyond the majority's upper end", step, interval.Earliest.Sub(latest))
			}
			s.runFor(simulatedStep)
		}
		if isolated.lowerEndCheck.isPending {
			t.Errorf("after a step of %v the check is still pending", step)
		}
	}
}

func TestWrongMinorityDelaysNoConfirmation(t *testing.T) {
	for _, skew := range []time.Duration{0, -largeSkew, -MaxFollowedStep * 9 / 10, largeSkew} {
		s := newRunningSimulation(t)
		s.stopNodes(allNodes[majorityCount:]...)
		s.stepWallClocks(skew, majorityCount-1)
		s.runFor(2 * startDuration)
		for _, id := range allNodes[:majorityCount] {
			s.nodes[id].recheckLowerEnd(s.readClocks(id).monotonic)
			s.runFor(simulatedStep)
			for _, peer := range s.nodes[id].peers {
				s.sendProbe(id, peer.id, true)
			}
		}
		s.runFor(getBaseRoundTrip(0, majorityCount-1) + 2*simulatedStep)
		for _, id := range allNodes[:majorityCount] {
			if s.nodes[id].lowerEndCheck.isPending {
				t.Errorf("with a skew of %v the check of node %d is still pending", skew, id)
			}
		}
	}
}
