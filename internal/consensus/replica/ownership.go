package replica

import (
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// ClaimStatus is the result of comparing a request's claims with the partition's slots.
type ClaimStatus uint8

// The results of CheckClaims and CheckRestore.
const (
	// ClaimValid means that the partition serves the slots, and this replica has their imported rows.
	ClaimValid ClaimStatus = iota
	// ClaimPending means that the request must wait, since the slots are still arriving.
	ClaimPending
	// ClaimMoved means that a slot has been fenced. The claim never becomes valid again.
	ClaimMoved
	// ClaimRestoring means that a client's command must be refused, since a restore is unfinished.
	ClaimRestoring
	// ClaimPaused means that a client's write must be refused, since writes are paused.
	ClaimPaused
)

// CheckClaims applies rule 10 to claims, each of which names this partition as its owner. With
// needsCheckpoint, an import counts only once it is at or below the stable position.
func (r *Replica) CheckClaims(claims slotmap.Table, needsCheckpoint bool) ClaimStatus {
	if len(claims) == 0 {
		return ClaimValid
	}
	r.epochs.fenced = max(r.epochs.fenced, r.epochs.issuing, r.positions.frontier.Epoch)
	if r.epochs.getEpoch(r.epochs.fenced) == nil {
		return ClaimPending
	}
	if r.GetSlotTable().Supersedes(claims) {
		return ClaimMoved
	}
	stable := r.epochs.getSlotTableAt(r.positions.stable.Epoch)
	through := order.Position{Epoch: math.MaxUint64}
	if needsCheckpoint {
		through = r.positions.stable
	}
	for _, claim := range claims {
		// A claim can span thousands of adopted slots, whose markers need not be read.
		for slots := claim; slots.First <= claim.Last; slots.First = slots.Last + 1 {
			adopted := stable.FindRun(slots.First)
			slots.Last = min(adopted.Last, claim.Last)
			if adopted.Version < claim.Version && !r.executor.hasImported(slots, through, r.now.Monotonic) {
				return ClaimPending
			}
		}
	}
	return ClaimValid
}

// GetSlotTable returns the table by which CheckClaims last found a claim moved, or a later one.
func (r *Replica) GetSlotTable() slotmap.Table { return r.epochs.getSlotTableAt(r.epochs.fenced) }

func (l *epochLog) getSlotTableAt(number order.Epoch) slotmap.Table {
	if e := l.getEpoch(number); e != nil && e.configuration.Ownership != nil {
		return e.configuration.Ownership.Table
	}
	return nil
}

// isPaused reports whether the latest epoch refuses the writes of clients. So none is proposed in such an epoch before a later one is chosen.
func (r *Replica) isPaused() bool {
	latest := r.epochs.getLatest()
	return latest != nil && latest.configuration.Ownership != nil && latest.configuration.Ownership.PausePhase.IsPaused()
}

func (r *Replica) checkRequest(q *request) ClaimStatus {
	if status := r.CheckRestore(); status != ClaimValid && len(q.Claims) > 0 && r.isClientCommand(q.Payload) {
		return status
	}
	if !q.IsRead && len(q.Claims) > 0 && r.isPaused() && r.isClientWrite(q.Payload) {
		return ClaimPaused
	}
	status := r.CheckClaims(q.Claims, q.IsRead && len(q.Keys) == 0)
	q.hasAwaitedClaim = q.hasAwaitedClaim || status == ClaimPending && r.IsServing()
	return status
}

// SettleOwnership returns the Ownership of the latest epoch that every later barrier reveals and whose
// predecessors are finished here (rule 11), or nil. It writes a checkpoint, which therefore holds the
// final rows of the slots that the result has fenced.
func (r *Replica) SettleOwnership() *slotmap.Ownership {
	return r.settleThrough(r.GetCompletePosition())
}

// SettleFence is SettleOwnership for a caller that needs only the rows of some slots. It waits only for the suspended
// proposals that mayAccessSlots (rule X14).
func (r *Replica) SettleFence(mayAccessSlots func(payload []byte) bool) *slotmap.Ownership {
	return r.settleThrough(r.findCompletePosition(mayAccessSlots))
}

func (r *Replica) settleThrough(complete order.Position) *slotmap.Ownership {
	for _, e := range slices.Backward(r.epochs.retained) {
		issuers := r.selectEstablishedSites(func(h *header) bool {
			return h.issuingEpoch >= e.number && slices.Contains(r.epochs.getLatest().configuration.Members, h.member)
		})
		if issuers.Count() >= r.getMajority() && !complete.IsBefore(order.Position{Epoch: e.number - 1, Timestamp: order.MaxTimestamp}) {
			r.writeCheckpoint()
			return e.configuration.Ownership
		}
	}
	return nil
}

// selectEstablishedSites returns the sites whose last header satisfies isSelected, and is from the
// incarnation that the latest epoch names, which is not a joining member.
func (r *Replica) selectEstablishedSites(isSelected func(*header) bool) (selected knowledge.SiteSet) {
	configuration := r.epochs.getLatest().configuration
	for site := range (knowledge.NewFullSiteSet(r.siteCount) &^ configuration.JoiningMembers).All() {
		h := &r.peers[site].header
		if site == r.site {
			h = &header{member: r.identity.member, latestEpoch: configuration.Epoch, issuingEpoch: r.epochs.issuing}
		}
		if h.member.Incarnation == configuration.Members[site].Incarnation && isSelected(h) {
			selected = selected.With(site)
		}
	}
	return selected
}

// getBlockedJoiningMembers returns the sites that must not vote in the next epoch, because the incarnations that
// they replace could still complete a barrier (rule 6).
func (r *Replica) getBlockedJoiningMembers() knowledge.SiteSet {
	configuration := r.epochs.getLatest().configuration
	if configuration.JoiningMembers == 0 ||
		r.selectEstablishedSites(func(h *header) bool { return h.latestEpoch >= configuration.Epoch }).Count() >= r.getMajority() {
		return 0
	}
	return configuration.JoiningMembers
}

// findJoiningMembers returns the value of JoiningMembers for next, the successor of c.
func (c *Configuration) findJoiningMembers(next *Configuration) knowledge.SiteSet {
	joiningMembers := c.JoiningMembers
	for site := range next.Members {
		if next.Members[site].Incarnation != c.Members[site].Incarnation {
			joiningMembers = joiningMembers.With(knowledge.Site(site))
		}
	}
	return joiningMembers &^ next.Scheme.Live
}
