package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// transactionHost implements transaction.ExchangeHost and transaction.NegotiatorHost, without adding their methods to the Replica.
type transactionHost struct{ replica *Replica }

func (h transactionHost) GetMonotonic() time.Duration        { return h.replica.now.Monotonic }
func (h transactionHost) GetTimestamp() order.Timestamp      { return h.replica.now.Timestamp }
func (h transactionHost) GetRoundTimeout() time.Duration     { return h.replica.roundTimeout }
func (h transactionHost) GetFrontier() order.Position        { return h.replica.positions.frontier }
func (h transactionHost) GetDurablePosition() order.Position { return h.replica.positions.durable }
func (h transactionHost) GetFloor() order.Position           { return h.replica.getFloor() }

// GetDecidedPosition is zero while rule L1 stops execution, and below a truncation position, up to which a seal decides nothing (rule 5).
func (h transactionHost) GetDecidedPosition() order.Position {
	if r := h.replica; r.positions.frontier.Timestamp <= r.getFrontierLimit() && !r.isBelowTruncationPosition() {
		return r.getDecidedPosition()
	}
	return order.Position{}
}

func (h transactionHost) MaySend() bool { return !h.replica.isHalted() && h.replica.maySendInputs() }

func (h transactionHost) MayProgress() bool {
	return h.replica.links.hasQuorum() && (!h.replica.isSuspensionStalled() || h.replica.selectStallOutcome() == OutcomeOverloaded)
}

func (h transactionHost) HasLinkBudget(site knowledge.Site) bool {
	return h.replica.getSendBudget == nil || h.replica.peers[site].linkBudget > 0
}

func (h transactionHost) GetRoundTrip(site knowledge.Site) time.Duration {
	return h.replica.peers[site].delay.GetRoundTrip()
}

func (h transactionHost) ListPeersByDistance() []knowledge.Site {
	r := h.replica
	return slices.SortedStableFunc(r.links.getConnectedPeers().All(), func(a, b knowledge.Site) int {
		return cmp.Compare(r.peers[a].delay.GetRoundTrip(), r.peers[b].delay.GetRoundTrip())
	})
}

// HastenFrontier ends quiescence, and ends the latest epoch if a clock error has put position far ahead (rule X12).
func (h transactionHost) HastenFrontier(position order.Position) {
	r := h.replica
	r.quiescence.restartDelay(r.now)
	if position.Epoch == r.epochs.getLatestNumber() && r.now.Timestamp != 0 && position.Timestamp.Sub(r.now.Timestamp) > r.limits.RequestTimeout {
		r.reconfiguration.hasTimedOutRequest = true
	}
}

// ReceiveExchange takes a message of another replica's Options.SendExchange, and keeps references into it. It ignores
// a malformed item, and those after it.
func (r *Replica) ReceiveExchange(now Clock, partition slotmap.PartitionID, site knowledge.Site, encoded []byte) error {
	r.transactions.isUsed = true
	return r.transactions.exchange.ReceiveMessage(&r.transactions.negotiator, now.Monotonic, partition, site, encoded)
}

// restoreExchangeRows follows the restoration of a checkpoint.
func (r *Replica) restoreExchangeRows() error {
	r.dropSuspendedProposals()
	r.transactions.exchange.RepeatForecast()
	hasInputs, err := r.transactions.exchange.RestoreRows(r.executor.machine.ScanExchangeRows)
	if err != nil {
		return err
	}
	r.transactions.isUsed, r.positions.needsSnapshot = r.transactions.isUsed || hasInputs, false
	return r.restoreSuspendedProposals()
}
