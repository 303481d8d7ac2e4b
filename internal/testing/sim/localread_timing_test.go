package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// measureSiteFault reads an unwritten key, and writes without conflicts, at the other sites of ring7.
func measureSiteFault(t *testing.T, maxClockError time.Duration, faulty knowledge.Site, injectFault func(script, *Node)) (reads []*Operation, slowestWrite time.Duration) {
	const roundCount = 60
	s := script{NewCluster(Options{RoundTrips: GetRing7().RoundTrips, Limits: replica.NewLimits(2 * time.Millisecond), KeyCount: 1 + roundCount*ringSiteCount, MaxClockError: maxClockError}), t}
	built, err := synthesis.Build(synthesis.Auto, synthesis.Input{RoundTrips: GetRing7().RoundTrips, Live: s.GetSites(), ConflictRate: 0.5, MaxClockError: maxClockError, ReadShare: 0.7})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, s.Bootstrap(replica.Plan{Policy: synthesis.Auto, Scheme: built}))
	s.submitWrite(0)
	s.runFor(time.Second)
	s.Schedule(200*time.Millisecond, func() { injectFault(s, s.nodes[faulty]) })
	var writes []*Operation
	for range roundCount {
		for site := range s.GetSites().Without(faulty).All() {
			reads, writes = append(reads, s.submitRead(site)), append(writes, s.nodes[site].Submit(Command{Keys: []Key{Key(1 + len(writes))}}))
		}
		s.runFor(23 * time.Millisecond)
	}
	s.requireExecuted(reads...)
	_, slowestWrite = getLatencies(t, s.Cluster, writes)
	return reads, slowestWrite
}

func TestLocalReadsAddLittleToAFault(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, injectFault := range map[string]func(script, *Node){
		"crash":   func(_ script, n *Node) { n.Crash(false) },
		"cut":     func(s script, n *Node) { s.isolateSite(n.site) },
		"stutter": func(s script, n *Node) { n.Pause(); s.Schedule(150*time.Millisecond, n.Resume) },
	} {
		for faulty := range knowledge.NewSiteSet(0, 5).All() {
			barrierReads, plainWrite := measureSiteFault(t, 0, faulty, injectFault)
			localReads, leasedWrite := measureSiteFault(t, time.Millisecond, faulty, injectFault)
			var readLoss time.Duration
			for index := range localReads {
				readLoss = max(readLoss, localReads[index].Latency-barrierReads[index].Latency)
			}
			writeLoss := leasedWrite - plainWrite
			t.Logf("%s of site %d: a read loses up to %v, and the slowest write %v", name, faulty, readLoss, writeLoss)
			if readLoss > 20*time.Millisecond || writeLoss > 150*time.Millisecond {
				t.Error("expected at most 20 ms and 150 ms")
			}
		}
	}
}
