package replica

import (
	"testing"
	"time"
)

// In each case b and c execute x above the read upper bound of a. Site a then reads, with the reply of b alone,
// while it holds x but cannot execute it. A read that applied the read upper bound would miss x.
func TestReadReadUpperBoundAppliesOnlyWhileStreamIsOpen(t *testing.T) {
	for _, test := range []struct {
		name          string
		hasEarlyVotes bool
		executeWrite  func(a, b, c *testNode)
	}{
		{"closed by the replier", false, func(_, b, c *testNode) { passCloseDeadline(b, c) }},
		{"closed in entries that are lost", false, func(a, b, c *testNode) {
			passCloseDeadline(b, c)
			b.dropMessagesTo(a)
		}},
		{"frozen at the replier", false, func(a, b, c *testNode) {
			next := a.buildNextConfiguration()
			startSecondPhase(c, b, topicSeal)
			b.sendTo(c)
			c.sendTo()
			b.addConfiguration(next) // A replica whose latest epoch is frozen does not reply.
		}},
		{"excluded by early votes", true, func(_, b, c *testNode) { exchangeMessages(b, c) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			a, b, c := startNodes(t, buildTestPlan(test.hasEarlyVotes))
			b.submitRequest("x")
			b.sendTo(a, c)
			test.executeWrite(a, b, c)
			requireCondition(t, b.state.value == "x" || c.state.value == "x", "x is executed")

			read := a.submitRequest("")
			a.sendTo(b)
			b.sendTo(a)
			requireCondition(t, len(a.reads.barriers) == 0, "the barrier is complete")
			exchangeMessages(a, b, c)
			if string(read.Reply) != "x" {
				t.Errorf("the read returns %q; expected x", read.Reply)
			}
		})
	}
}

func TestReadIgnoresWriteAboveReadUpperBound(t *testing.T) {
	a, b, _ := startNodes(t, buildTestPlan(false))
	b.skew = time.Second
	b.submitRequest("x")
	read := a.submitRequest("")
	a.sendTo(b)
	b.sendTo(a)
	requireCondition(t, len(a.scheduler.GetQueue(1)) == 1 && read.Reply != nil, "the read is answered while x is pending")
}

// A replier that has finished the epoch, or has restarted since, does not report all of its closes.
func TestReplyWithoutEvidenceOfEpochIsNotOpen(t *testing.T) {
	a, b, _ := startNodes(t, buildTestPlan(false))
	a.submitRequest("")
	a.sendTo()
	sent, progressReports := a.reads.barriers[0], b.collectProgressReports()
	requireCondition(t, sent.isOpenAt(b.site, 1, progressReports), "a reply with evidence of epoch 1 is open")
	requireCondition(t, !sent.isOpenAt(b.site, 2, progressReports), "a reply with evidence from epoch 2 is not open")
	requireCondition(t, !sent.isOpenAt(b.site, 1, nil), "a reply without a holding is not open")
}

// Sites b and c seal epoch 1 with x and finish it, so the reply of b has no replication progress that names x. Site a
// knows epoch 2, and either lacks x or has seen every stream of epoch 1 end with x undecided.
func TestReadWaitsForEpochThatReplierFinished(t *testing.T) {
	for name, holdsWrite := range map[string]bool{"held": true, "not held": false} {
		t.Run(name, func(t *testing.T) {
			a, b, c := startNodes(t, buildTestPlan(false, 0b011, 0b110))
			b.submitRequest("x")
			b.sendTo()
			next := a.buildNextConfiguration()
			next.SwitchTime = 0
			for _, n := range []*testNode{a, b, c} {
				n.addConfiguration(next)
			}
			c.sendTo(a)
			b.sendTo()
			delayed := b.outboxes[a.site] // x and the end of its stream, which arrive after the barrier is sent
			exchangeMessages(b, c)
			b.startBallot(b.epochs.getEpoch(1), topicSeal)
			exchangeMessages(b, c)
			b.requireValue("x")

			read := a.submitRequest("")
			a.sendTo(b)
			b.dropMessagesTo(a)
			if holdsWrite {
				b.outboxes[a.site] = delayed
			}
			b.sendTo(a)
			requireCondition(t, a.state.value == "" && read.Reply == nil, "the read waits for x")
			exchangeMessages(a, b, c)
			requireCondition(t, string(read.Reply) == "x", "the read returns x")
		})
	}
}

func TestReplicaWithQueuedMessagesIsNeitherCurrentNorReady(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.makeDurable()
	a.SetQueuedMessages(true)
	currentAt := a.progress.currentAt
	b.submitRequest("x")
	exchangeMessages(a, b, c)
	a.requireValue("x")
	requireCondition(t, a.progress.currentAt == currentAt && !a.isReady(), "site a lags while its driver holds messages")
	a.SetQueuedMessages(false)
	exchangeMessages(a, b, c)
	requireCondition(t, a.progress.currentAt > currentAt && a.isReady(), "site a has caught up")
}

// The messages wait in the sockets of site a while it is paused.
func TestDelayedMessagesDoNotMakeReplicaCurrent(t *testing.T) {
	const pauseDuration = time.Minute
	a, b, c := startNodes(t, buildTestPlan(false))
	b.submitRequest("x")
	exchangeMessages(b, c)
	passCloseDeadline(b, c)
	b.requireValue("x")
	stable, resumed := a.positions.stable, a.getClock()
	resumed.Monotonic, resumed.Timestamp = resumed.Monotonic+pauseDuration, resumed.Timestamp.Add(pauseDuration)
	for _, sender := range []*testNode{b, c} {
		for _, encoded := range sender.outboxes[a.site] {
			a.receiveEncoded(resumed, sender.site, encoded)
		}
	}
	a.Step(resumed)
	requireCondition(t, stable.IsBefore(a.positions.stable) && a.links.hasQuorum(), "site a advances, and has a majority")
	requireCondition(t, a.GetStaleness(resumed) > pauseDuration-time.Second, "site a is as stale as the messages")
}
