package replica

import (
	"testing"
)

func TestExecutedInputsDoNotEndTheRetentionForAConnectedSite(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.submitRequest("x")
	passCloseDeadline(a, b, c)
	peer, stable := &a.peers[c.site].header, a.positions.stable
	a.positions.durable, a.peers[b.site].header.durable = stable, stable
	a.transactions.exchange.Retention.AddInputs(stable, a.limits.GetConnectedRetentionBytes())
	peer.stable = stable
	requireCondition(t, a.chooseTruncationPosition().IsBefore(stable), "the log is kept until the site's store flush")
	peer.stable = peer.durable
	requireCondition(t, a.chooseTruncationPosition() == stable, "a site that lags by the limit is not waited for")
}
