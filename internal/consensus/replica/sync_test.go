package replica

import (
	"testing"
)

// postponeRecord keeps Limits.IdleInterval from forcing a record at the next flush.
func (n *testNode) postponeRecord() { n.cadence.syncs.recordAt = n.monotonic + flushInterval }

// sendUnsyncedTo is like sendTo, but fails the test if the flush has a record.
func (n *testNode) sendUnsyncedTo(receivers ...*testNode) {
	n.network.t.Helper()
	n.postponeRecord()
	n.sendTo(receivers...)
	if size := len(n.records[len(n.records)-1].Data); size > 0 {
		n.network.t.Fatalf("the flush of site %d has a record of %d bytes; expected none", n.site, size)
	}
	n.records = n.records[:len(n.records)-1]
}

func requireValues(expected string, nodes ...*testNode) {
	for _, n := range nodes {
		n.requireValue(expected)
	}
}

func TestUnsyncedCloseOrdersWriteAndOutlivesRestart(t *testing.T) {
	for name, fault := range map[string]struct {
		losesProof      bool
		lostRecordCount int
	}{"crash": {}, "power loss": {true, 0}, "rollback": {false, 3}, "power loss and rollback": {true, 3}} {
		t.Run(name, func(t *testing.T) {
			a, b, c := startNodes(t, buildTestPlan(false))
			first := a.submitRequest("a")
			a.sendTo(b)
			b.sendTo(a)
			a.sendUnsyncedTo(b)
			requireCondition(t, first.Reply == nil, "the write waits for the close of site 2")
			c.skew = testCloseSlack / 2
			c.sendUnsyncedTo(a)
			requireCondition(t, first.Reply != nil, "the unsynced close lets the write execute")
			c.skew, c.records = 0, c.records[:len(c.records)-fault.lostRecordCount]
			if fault.losesProof {
				c.proof = DiskProof{}
			}
			c.startReplica(c.site)
			for range 3 { // A new incarnation votes only once its store is durable.
				exchangeMessages(a, b, c)
				if fault.lostRecordCount == 0 {
					break
				}
				c.makeDurable()
			}
			c.submitRequest("c")
			exchangeMessages(a, b, c)
			passCloseDeadline(a, b, c)
			requireValues("ac", a, b, c)
		})
	}
}

func TestUnsyncedCloseDoesNotExcludeLostProposal(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.submitRequest("a")
	a.sendTo(c)
	a.dropMessagesTo(b)
	a.sendUnsyncedTo(b, c)
	exchangeMessages(a, b, c)
	requireValues("a", a, b, c)
}

func TestOriginIssuesAboveItsUnsyncedClose(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.skew = 10 * flushInterval
	a.sendUnsyncedTo(b, c)
	a.skew = 0
	a.submitRequest("a")
	exchangeMessages(a, b, c)
	requireValues("a", a, b, c)
}

func TestMetadataAndPaxosMessagesNeedRecord(t *testing.T) {
	a, b, _ := startNodes(t, buildTestPlan(false))
	a.flush.isMetadataChanged = true
	b.peers[a.site].outbox = []paxosMessage{{epoch: 1}}
	for _, n := range []*testNode{a, b} {
		if n.postponeRecord(); len(n.startFlush().Record) == 0 {
			t.Errorf("the flush of site %d has no record", n.site)
		}
	}
}
