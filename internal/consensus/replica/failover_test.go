package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

func TestQueueToStoppedSiteDoesNotPreventRelayOfItsData(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.submitRequest("x")
	exchangeMessages(a, b, c)
	a.peers[c.site].receivedAt -= 2 * testCloseSlack
	queueEnd := a.now.Monotonic + slowLinksMemory
	a.cadence.slowLinksUntil, a.peers[c.site].queuedUntil = queueEnd, queueEnd
	requireCondition(t, a.findStoppedSources(a.epochs.getLatest()) == knowledge.NewSiteSet(c.site), "the data of site 2 is relayed")
	a.peers[b.site].queuedUntil = queueEnd
	requireCondition(t, a.findStoppedSources(a.epochs.getLatest()) == 0, "nothing is relayed while the link to site 1 has a queue")
}

func TestSplitVoteOnProposalOfFailedSiteShortensStallTimeout(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		a, b, c := startNodes(t, buildTestPlan(false))
		s := a.epochs.getLatest().getStream(c.site, mainLane)
		p := &proposal{timestamp: a.now.Timestamp, stream: s, sequence: 1}
		if isSplit {
			p.rejected, s.voted[b.site] = knowledge.NewSiteSet(b.site), 1
		}
		s.proposals, s.voted[a.site] = append(s.proposals, p), 1
		a.positions.frontier = a.positions.stable
		a.progress.restartTimeout(a.now.Monotonic - a.getStallTimeout()/3 - time.Millisecond)
		selected := a.selectEpochsToSeal(membership{failed: knowledge.NewSiteSet(c.site), live: knowledge.NewSiteSet(a.site, b.site), isViable: true})
		if (len(selected) > 0) != isSplit {
			t.Errorf("with isSplit=%t, %d epochs are selected for a seal", isSplit, len(selected))
		}
	}
}

func TestSplitVoteIsSealedAtOnceAfterItsFailedSiteIsDropped(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		a, b, c := startNodes(t, buildTestPlan(false))
		first, survivors := a.epochs.getLatest(), knowledge.NewSiteSet(a.site, b.site)
		s := first.getStream(c.site, mainLane)
		p := &proposal{timestamp: a.now.Timestamp, stream: s, sequence: 1}
		if isSplit {
			p.rejected, s.voted[b.site] = knowledge.NewSiteSet(b.site), 1
		}
		s.proposals, s.voted[a.site] = append(s.proposals, p), 1
		a.links.setSites(survivors, survivors, a.now.Monotonic)
		next := *first.configuration
		next.Epoch, next.Scheme = first.number+1, next.Scheme.DeriveFallback(survivors)
		a.addConfiguration(&next)
		if selected := a.selectEpochsToSeal(membership{live: survivors, isViable: true}); slices.Contains(selected, first) != isSplit {
			t.Errorf("with isSplit=%t, %d epochs are selected for a seal", isSplit, len(selected))
		}
	}
}

func TestSlowLinksEndWithTheOnlySiteThatHadAQueue(t *testing.T) {
	for _, hasOtherQueue := range []bool{false, true} {
		a, b, c := startNodes(t, buildTestPlan(false))
		queueEnd := a.now.Monotonic + slowLinksMemory
		a.cadence.slowLinksUntil, a.peers[c.site].queuedUntil = queueEnd, queueEnd
		if hasOtherQueue {
			a.peers[b.site].queuedUntil = queueEnd
		}
		a.peers[c.site].receivedAt -= 2 * a.limits.SilenceTimeout
		if a.updateConnectivity(); a.hasSlowLinks() != hasOtherQueue {
			t.Errorf("with hasOtherQueue=%t, hasSlowLinks is %t", hasOtherQueue, a.hasSlowLinks())
		}
	}
}
