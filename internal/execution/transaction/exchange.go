package transaction

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Options configure an Exchange. Only Partition, Site and SiteCount affect safety.
type Options struct {
	Partition slotmap.PartitionID
	Site      knowledge.Site
	SiteCount int
	// Send passes a message to another replica of this site or this partition, and returns false if that is disconnected.
	// It neither blocks nor retains message.
	Send func(partition slotmap.PartitionID, site knowledge.Site, message []byte) bool
	// IsRetired reports whether a partition has left the cluster. It may be nil.
	IsRetired func(slotmap.PartitionID) bool
	Random    func() uint64
	// CacheBytes bounds each of the two generations of the caches of offers, early answers and finished subtransactions.
	CacheBytes int
	// An input above LongInputBytes is not relayed unasked, and is not sent again within LongInputDelay.
	LongInputBytes int
	LongInputDelay time.Duration
	// SnapshotDelay is how long a peer waits for an input that this replica cannot get, before it is told to take a snapshot.
	SnapshotDelay time.Duration
}

// ExchangeHost is what an Exchange needs of its replica.
type ExchangeHost interface {
	// GetMonotonic returns the time of the current or last step.
	GetMonotonic() time.Duration
	GetRoundTimeout() time.Duration
	// GetFrontier returns the position through which each proposal is held or aborted.
	GetFrontier() order.Position
	// GetDecidedPosition returns one at or below the frontier, through which each proposal is committed or aborted and may execute.
	GetDecidedPosition() order.Position
	// GetDurablePosition returns that of the last checkpoint that survives a power loss.
	GetDurablePosition() order.Position
	// GetFloor returns the position through which this partition needs no input (rule X10).
	GetFloor() order.Position
	// ListPeersByDistance returns the other sites that are connected, the nearest first.
	ListPeersByDistance() []knowledge.Site
	GetRoundTrip(site knowledge.Site) time.Duration
	// HasLinkBudget is false if a further message to site would delay a vote.
	HasLinkBudget(site knowledge.Site) bool
	// MaySend is false while no message may leave (rules 16 and L7).
	MaySend() bool
	// MayProgress reports whether this replica has a majority, and is not stalled by a partner that may lack one.
	MayProgress() bool
	// HastenFrontier reports that a partner waits for the frontier to reach position.
	HastenFrontier(position order.Position)
	// ResumeSubtransaction reports that a pending subtransaction may have become runnable or void.
	ResumeSubtransaction(*Subtransaction)
}

// Exchange has the subtransactions of one replica, and exchanges their inputs with partners and peers. A partner is another
// partition's replica at this site, and a peer is this partition's replica at another site.
type Exchange struct {
	Rows      Rows
	Retention InputRetention

	options Options
	host    ExchangeHost
	table   subtransactionTable
	// usesVerdicts is set by the first subtransaction that does, which shows that every node reads reports.
	usesVerdicts bool
	ownReport    report
	// hasNewReport is set if a report or a provisional answer has arrived since the last ConfirmVerdicts.
	provisionalAnswers []provisionalAnswer
	hasNewReport       bool

	// Apart from the partners' reports, none of these affects safety.
	links       map[address]*link
	unsentLinks []*link
	partners    map[slotmap.PartitionID]*partner
	// rowQueries wait for AnswerRowQueries.
	rowQueries []query
	schedule   forecastSchedule

	relayedInputCount uint64
}

// partner is what this replica knows of another partition.
type partner struct {
	answeredAt time.Duration // by its replica at this site
	// inputAt is the arrival of that replica's last input, or zero.
	inputAt time.Duration
	// suppliedAt is the arrival of the last new answer from any site, or zero.
	suppliedAt time.Duration
	// majorityAt is the arrival of its last answerMajority, or zero.
	majorityAt time.Duration
	floor      order.Position
	report     report
	// evaluated is that of the last report of its replica at this site.
	evaluated order.Position
	// sentReport is the last own report to that replica, without its dependencies.
	sentReport report

	subscriptions [knowledge.MaxSites]subscription
	// relayUntil is the latest of subscriptions. examinedAt is the last tick at which a subtransaction lacked an input of the partner.
	relayUntil, examinedAt time.Duration
}

// NewExchange returns an Exchange without subtransactions. RestoreRows must precede its use.
func NewExchange(options Options, host ExchangeHost) Exchange {
	return Exchange{
		options: options, host: host, links: map[address]*link{}, partners: map[slotmap.PartitionID]*partner{},
		table: subtransactionTable{pending: map[AttemptID]*Subtransaction{}, lastPositions: map[slotmap.PartitionID]order.Position{}},
	}
}

// ExpireCaches runs at each tick. A finished subtransaction is kept for one to two requestTimeout.
func (x *Exchange) ExpireCaches(requestTimeout time.Duration) {
	now := x.host.GetMonotonic()
	x.table.earlyAnswers.expireEntries(now, x.host.GetRoundTimeout())
	x.table.finished.expireEntries(now, requestTimeout)
}

func (x *Exchange) getPartner(partition slotmap.PartitionID) *partner {
	if x.partners[partition] == nil {
		x.partners[partition] = &partner{}
	}
	return x.partners[partition]
}

func (p *partner) hasInputSince(since time.Duration) bool {
	return p.inputAt != 0 && p.inputAt >= since
}

// ArePartnersExecuting reports whether each other one of partitions has sent an input at or after since. A wait for them is then due
// to a queue, not to a failure.
func (x *Exchange) ArePartnersExecuting(partitions []slotmap.PartitionID, since time.Duration) bool {
	return !slices.ContainsFunc(partitions, func(partition slotmap.PartitionID) bool {
		return partition != x.options.Partition && !x.getPartner(partition).hasInputSince(since)
	})
}

// IsAnyPartnerExecuting reports whether some partner has sent an input at or after since.
func (x *Exchange) IsAnyPartnerExecuting(since time.Duration) bool {
	for _, p := range x.partners {
		if p.hasInputSince(since) {
			return true
		}
	}
	return false
}
