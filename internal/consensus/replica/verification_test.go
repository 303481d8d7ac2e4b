package replica

import (
	"slices"
	"testing"
)

func TestRule14ProofVerifiesOnlyItsOwnLog(t *testing.T) {
	for name, test := range map[string]struct {
		applyFault               func(*testNode)
		isVerified, isRolledBack bool
	}{
		"restart":                {applyFault: func(*testNode) {}, isVerified: true},
		"crash before the send":  {applyFault: func(n *testNode) { n.proof.Version-- }, isVerified: true},
		"outdated proof":         {applyFault: func(n *testNode) { n.proof.Version -= 2 }},
		"lost last record":       {applyFault: func(n *testNode) { n.records = n.records[:len(n.records)-1] }, isRolledBack: true},
		"reboot":                 {applyFault: func(n *testNode) { n.proof = DiskProof{} }},
		"restart after a reboot": {applyFault: rebootNode},
		"copy whose last version a later boot has reused": {applyFault: func(n *testNode) {
			image, version := slices.Clone(n.records), n.proof.Version
			n.records, n.proof.Version = n.records[:len(n.records)-1], version-1
			n.startReplica(n.site)
			n.sendTo()
			n.records, n.proof.Version = image, version
		}},
		"two crashes before the first send": {isVerified: true, applyFault: func(n *testNode) {
			proof := n.proof
			for range 2 {
				n.startReplica(n.site)
				n.sendTo()
				n.proof = proof
			}
		}},
		"trusted after a reboot": {isVerified: true, applyFault: func(n *testNode) {
			rebootNode(n)
			n.proof, _ = trustNodeLog(n)
		}},
		"trusted, and then rolled back": {isRolledBack: true, applyFault: func(n *testNode) {
			n.proof, _ = trustNodeLog(n)
			n.records = n.records[:len(n.records)-1]
		}},
		"rolled back, and then trusted": {isRolledBack: true, applyFault: func(n *testNode) {
			n.records = n.records[:len(n.records)-1]
			var err error
			if n.proof, err = trustNodeLog(n); err == nil {
				t.Error("TrustLog accepted a log that is behind its proof")
			}
		}},
		"copy from before a reboot": {applyFault: func(n *testNode) {
			image := slices.Clone(n.records)
			rebootNode(n)
			n.records = image
		}},
	} {
		t.Run(name, func(t *testing.T) {
			_, b, _ := startNodes(t, buildTestPlan(false))
			incarnation := b.identity.member.Incarnation
			test.applyFault(b)
			b.startReplica(b.site)
			isRolledBack := b.identity.member.Incarnation != incarnation
			if isVerified := !isRolledBack && b.isVerified(b.site, b.epochs.getEpoch(1)); isVerified != test.isVerified || isRolledBack != test.isRolledBack {
				t.Errorf("isVerified is %t and isRolledBack is %t; expected %t and %t", isVerified, isRolledBack, test.isVerified, test.isRolledBack)
			}
		})
	}
}

func trustNodeLog(n *testNode) (DiskProof, error) {
	var records [][]byte
	for _, record := range n.records {
		records = append(records, record.Data)
	}
	return TrustLog(records, n.siteCount, n.proof)
}

func rebootNode(n *testNode) {
	n.proof = DiskProof{}
	n.startReplica(n.site)
	n.sendTo()
}

func TestRule14RebootedReplicaIsVerifiedFromItsNextEpoch(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	rebootNode(b)
	exchangeMessages(a, b, c)
	b.startReplica(b.site)
	requireCondition(t, !b.isVerified(b.site, b.epochs.getEpoch(1)), "site b stays unverified for the epoch before its reboot")
	requireCondition(t, b.isVerified(b.site, b.epochs.getLatest()), "site b is verified for the epoch that named it afterwards")
}

func TestRule6PeerRetiresIncarnationOfRolledBackDisk(t *testing.T) {
	a, b, _ := startNodes(t, buildTestPlan(false))
	b.records = b.records[:len(b.records)-1]
	rebootNode(b)
	exchangeMessages(a, b)
	requireCondition(t, b.counters.Rollbacks == 1 && b.links.isChecked(), "site b is a new incarnation that a majority has checked")
	a.startBallot(a.epochs.getEpoch(1), topicSeal)
	exchangeMessages(a, b)
	requireCondition(t, a.epochs.getEpoch(1).isFrozen() && !b.epochs.getEpoch(1).isFrozen(), "only site a promises")
}

func TestRule6RetiredIncarnationDoesNotCountItsSyncingPromise(t *testing.T) {
	_, b, _ := startNodes(t, buildTestPlan(false))
	b.startBallot(b.epochs.getEpoch(1), topicSeal)
	b.sendTo()
	b.startFlush()
	b.startIncarnation()
	b.NotifySynced(b.getClock(), LogOffset(len(b.records)+1))
	requireCondition(t, b.epochs.getEpoch(1).instances[topicSeal].proposer.Promisers.Sites == 0, "the promise of the rolled-back disk is not counted")
}

func TestRule15SiteIsLostUntilItHasCaughtUp(t *testing.T) {
	a, b, _ := startNodes(t, buildTestPlan(false))
	e, h := a.epochs.getEpoch(1), &a.peers[b.site].header
	requireCondition(t, a.findLostSites(e) == 0, "no member is lost")
	h.member.Incarnation++
	requireCondition(t, a.findLostSites(e).Has(b.site), "a site with a later incarnation is lost")
	h.latestEpoch = 0
	requireCondition(t, a.findLostSites(e) == 0, "the header of an earlier incarnation shows no loss")
	h.latestEpoch, h.durable.Epoch = 2, 2
	requireCondition(t, a.findLostSites(e) == 0, "a site whose store covers the epoch has recovered")
}
