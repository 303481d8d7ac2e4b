package replica

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
)

// The assembler of a separable transaction may store its writes before it has the partners' results, which its reply and its token need.
// It is then applied: it counts as executed for rule 8, but stays pending on the keys of its token and its attempt (rule V7).

// listQueuedKeys returns the keys in whose queues the pending p is.
func (r *Replica) listQueuedKeys(p *proposal) []order.KeyHash {
	if !p.isApplied {
		return p.keys
	}
	keys := append(make([]order.KeyHash, 0, 2), transaction.DecodeAttemptID(p.payload))
	if tokenKey, hasToken := r.executor.machine.FindTokenKey(p.getCommand()); hasToken {
		keys = append(keys, tokenKey)
	}
	return normalizeKeys(keys)
}

// setApplied changes the queues of the pending p. It may have stopped leading them, since a later slot-wide proposal adds that of its slot.
func (r *Replica) setApplied(p *proposal, isApplied bool) {
	r.scheduler.Withdraw(&p.schedule)
	p.isApplied = isApplied
	r.markCommitted(p)
}

// finishApplication follows the task that has stored the writes of p.
func (r *Replica) finishApplication(p *proposal, c *transaction.Subtransaction) {
	r.counters.DeferredReplies++
	r.transactions.exchange.MarkApplied(c)
	r.retainPartnerInputs(c.GetPartnerInputs(), c.GetPosition())
	r.transactions.inputLog.AddProposal(p.keys, true)
	if p.isSuspended { // One checkpoint has the writes and this row.
		r.putSuspendedRow(&suspendedProposal{proposal: copyBody(p), id: p.getID(), appliedInput: c.GetOwnInput()})
	}
	r.resumePiece(p, c)
}

// revertApplications precedes the installation of a snapshot, which replaces the writes of the applied pieces.
func (r *Replica) revertApplications() {
	for _, c := range r.transactions.exchange.ListApplied() {
		if p := c.Proposal.(*proposal); !p.isSuspended {
			r.setApplied(p, false)
			r.addPiece(p)
		}
	}
}
