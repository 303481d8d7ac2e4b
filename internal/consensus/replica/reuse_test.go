package replica

import (
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestBlockIsReusedUnlessOneOfItsProposalsIsListed(t *testing.T) {
	a, _, _ := startNodes(t, buildTestPlan(false))
	s := a.epochs.getLatest().getStream(0, mainLane)
	candidate, uncleared := &proposal{stream: s}, &proposal{stream: s}
	a.markCommitted(candidate)
	a.scheduler.OfferCandidate(candidate.getItem())
	a.markCommitted(uncleared)
	a.scheduler.AwaitEarlyVotes(uncleared.getItem())
	for index, first := range []proposal{{}, {schedule: candidate.schedule}, {schedule: uncleared.schedule}, {isInBatch: true}, {prefetchTicket: deferredTicket}, {request: &request{}}} {
		var pool proposalPool
		p := pool.allocateProposal(0)
		first.block = p.block
		*p = first
		pool.releaseProposal(p)
		for range proposalsPerBlock - 1 {
			pool.releaseProposal(pool.allocateProposal(0))
		}
		if isReused := pool.allocateProposal(1) == p; isReused != (index == 0) {
			t.Errorf("isReused is %t for %+v; expected %t", isReused, first, index == 0)
		}
	}
}

func TestArchiveKeepsOnlyAFrameThatProposalsFill(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	payloads := []string{strings.Repeat("x", 2000), "short", strings.Repeat("y", 3000), "last"}
	s := b.epochs.getLatest().getStream(a.site, mainLane)
	var frames [][]byte
	for _, payload := range payloads {
		a.submitRequest(payload)
		a.sendTo()
		frames = append(frames, a.outboxes[b.site][0])
		exchangeMessages(a, b, c)
	}
	b.epochs.archiveProposals(b.positions.stable, nil)
	requireCondition(t, s.archivedCount == 3 && b.epochs.freeProposals.last[s.id].releasedCount == 3, "three proposals are archived, and their objects released")
	for index, expected := range payloads[:s.archivedCount] {
		number := sequence(index + 1)
		chunk, _ := s.findArchived(number)
		isFrame := &chunk.bodies[0] == &frames[index][0]
		if p := s.getProposal(number); string(p.payload) != expected || len(p.keys) != 1 || p.keys[0] != 1 || isFrame == (expected == "short") {
			t.Errorf("proposal %d has keys %v, payload %.8q and isFrame=%t; expected key 1 and %.8q", number, p.keys, p.payload, isFrame, expected)
		}
		if isFrame && chunk.overheadBytes <= chunkOverheadBytes {
			t.Errorf("the chunk of proposal %d counts %d bytes of overhead; expected the frame's header too", number, chunk.overheadBytes)
		}
	}
}

func TestSteadyStateAllocatesLittleBesideTheFrames(t *testing.T) {
	testutil.SkipIfShort(t)
	const roundCount, maxBytesPerWrite = 400, 640
	c, runLoadedRound := startBookingShare(t)
	var byteCounts, writeCounts [2]uint64
	for period := range byteCounts {
		for range roundCount {
			runLoadedRound()
		}
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		byteCounts[period], writeCounts[period] = statistics.TotalAlloc, c.replicas[0].counters.Executions
	}
	if size := (byteCounts[1] - byteCounts[0]) / (writeCounts[1] - writeCounts[0]) / benchmarkSiteCount; size > maxBytesPerWrite {
		t.Errorf("a write allocates %d bytes at each replica; expected at most %d", size, maxBytesPerWrite)
	}
}

func TestFrameWithATransferIsNotArchivedInPlace(t *testing.T) {
	for _, transfers := range []*transferSection{nil, {}} {
		sent := Message{data: data{proposalRuns: []proposalRun{{proposals: []*proposal{{}}}}}, transfers: transfers}
		received, err := decodeTestMessage(codec.AppendEncoded(nil, &sent, format{siteCount: testSiteCount}.serializeMessage))
		requireCondition(t, err == nil && (received.proposalRuns[0].frame != nil) == (transfers == nil), "only a message without transfers offers its frame")
	}
}

func TestWriteIsNotReusedWhileASuccessorNamesIt(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	for _, keys := range [][]order.KeyHash{{1}, {2}, {1, 2}} {
		a.Submit(a.getClock(), Request{Session: SessionID{1, 1}, Keys: keys, Payload: []byte("x"), Done: func(Result) {}})
	}
	successor := a.requests.timeouts[2]
	exchangeMessages(a, b, c)
	a.requireValue("xxx")
	requireCondition(t, slices.Equal(a.requests.free, []*request{successor}), "only the write with two predecessors is reused")
}

func TestProposalFillsFourCacheLines(t *testing.T) {
	if size := reflect.TypeFor[proposal]().Size(); size != 4*64 {
		t.Errorf("a proposal takes %d bytes; expected 256, for which proposalsPerBlock and inlineKeyCount are chosen", size)
	}
}
