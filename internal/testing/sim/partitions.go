package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// FirstTransactionSeed starts the seeds that run several partitions, with transactions across them.
const FirstTransactionSeed = 1_000_000_000_000

// FirstVerdictSeed starts those of them in which most transactions use verdicts.
const FirstVerdictSeed = 2 * FirstTransactionSeed

// collectionInterval is the time between two steps of a replica.Collector.
const collectionInterval = 150 * time.Millisecond

// Partitions is several clusters with the same sites. Running any of them runs all.
type Partitions struct {
	Clusters []*Cluster
	// SiteLink applies between the replicas of one site. It uses only Delay, Jitter, LossRate, DuplicationRate and IsCut.
	SiteLink Link
	// UsesVerdicts applies to each further transaction of one round whose pieces are writes without padding.
	UsesVerdicts bool
	eventCount   uint64
}

// NewPartitions returns count clusters of running, empty replicas.
func NewPartitions(options Options, count int) *Partitions {
	p := &Partitions{SiteLink: Link{Delay: 100 * time.Microsecond}}
	for index := range count {
		c := newCluster(options, p, slotmap.PartitionID(index))
		c.Schedule(collectionInterval, c.collectInputs)
		p.Clusters = append(p.Clusters, c)
	}
	return p
}

// Submit sends each of pieces to the replica of its partition at site.
func (p *Partitions) Submit(site knowledge.Site, roundCount int, pieces map[slotmap.PartitionID]Command) (operations []*Operation) {
	t := &transaction{Transaction: replica.Transaction{ID: p.Clusters[0].random.Uint64()}, roundCount: roundCount, attempts: map[order.Timestamp][]publishedPiece{}}
	t.usesVerdicts = p.UsesVerdicts && roundCount == 1
	for _, c := range p.Clusters {
		if command, isParticipant := pieces[c.partition]; isParticipant {
			t.Partitions, t.usesVerdicts = append(t.Partitions, c.partition), t.usesVerdicts && command.PaddingBytes == 0 && !command.IsRead
		}
	}
	t.IsSeparable = t.usesVerdicts
	for _, partition := range t.Partitions {
		command := pieces[partition]
		command.transaction = t
		operations = append(operations, p.Clusters[partition].nodes[site].Submit(command))
	}
	t.pieces = operations
	return operations
}

// sendExchange implements replica.Options.SendExchange. Its messages may overtake each other.
func (n *Node) sendExchange(partition slotmap.PartitionID, site knowledge.Site, message []byte) bool {
	c, link := n.cluster, &n.cluster.partitions.SiteLink
	lag := c.partnerMessageLags[site]
	if site != n.site {
		link, lag = c.GetLink(n.site, site), 0
	} else if c.dropsPartnerMessages {
		return true
	}
	receiver, message := c.partitions.Clusters[partition].nodes[site], slices.Clone(message)
	for isSent, jitter := !link.IsCut && !c.drawBool(link.LossRate), link.Jitter; isSent; isSent, jitter = c.drawBool(link.DuplicationRate), maxReorderDelay {
		c.Schedule(link.Delay+lag+c.drawDuration(jitter), func() {
			receiver.deliverInput(func() {
				c.failOnError(receiver.replica.ReceiveExchange(receiver.getClock(), c.partition, n.site, message))
			})
		})
	}
	return receiver.IsRunning()
}

// reportRefusal tells the partners of a piece that it gets no further attempt.
func (o *Operation) reportRefusal() {
	for _, partition := range o.transaction.Partitions {
		if partition != o.node.cluster.partition {
			o.node.sendExchange(partition, o.node.site, replica.EncodeRefusal(o.transaction.ID, o.Result.Outcome))
		}
	}
}

func (c *Cluster) collectInputs() {
	c.Schedule(collectionInterval, c.collectInputs)
	for _, n := range c.nodes {
		if !n.GetStatus().ShouldSweep {
			continue
		}
		n.deliverInput(func() {
			if n.replica.CollectInputs(n.getClock(), &n.collector, func(slotmap.PartitionID) bool { return false }) {
				n.collector.ScanInputs(n.machine.ScanExchangeRows)
			}
		})
	}
}

// CheckConvergence is Cluster.CheckConvergence for all sites of each partition. Before that, each store must drop all exchange rows but the bounds.
func (p *Partitions) CheckConvergence() error {
	for _, c := range p.Clusters {
		hasInputs := func(n *Node) bool {
			return !n.IsRunning() || !c.history.isAppliedBy(n.machine) || len(n.machine.rowChanges) > 0 || len(n.machine.checkpoint.exchangeRows) >= len(p.Clusters)
		}
		if err := c.pollUntil("all inputs are collected", c.GetSites(), func() bool { return c.selectSites(hasInputs) == 0 }); err != nil {
			return err
		}
		if err := c.CheckConvergence(c.GetSites(), 300*time.Millisecond); err != nil {
			return err
		}
	}
	return p.checkTransactions()
}

// runTransactionSeed gives each partition its own scheme, commands and faults, so that partners often lack a majority.
func runTransactionSeed(seed uint64, trace io.Writer) Report {
	random := rand.New(rand.NewPCG(seed, 0))
	options := drawOptions(random, 3)
	options.Seed, options.Trace, options.KeyCount = seed, trace, drawElement(random, 1, 4, 8, 16)
	options.PausesSteps, options.HasLongRows = random.IntN(2) == 0, random.IntN(4) == 0
	maxPartitionCount := 3
	if seed >= FirstVerdictSeed {
		maxPartitionCount = 4
	}
	p := NewPartitions(options, 2+random.IntN(maxPartitionCount-1))
	p.UsesVerdicts = seed >= FirstVerdictSeed
	var scenarios []*scenario
	for _, c := range p.Clusters {
		scenarios = append(scenarios, &scenario{Cluster: c, globalRate: drawElement(random, 0, 0, 0.1), scriptRate: drawElement(random, 0, 0, 0.2)})
	}
	err, report := p.runPhases(scenarios), Report{Counts: Counts{}}
	for _, s := range scenarios {
		if err == nil {
			err = s.recheckSnapshots()
		}
		report.Counts.Add(s.GetCounts())
		report.Digest += s.GetDigest()
	}
	if err != nil {
		report.Failures = []Failure{{seed, err}}
	}
	return report
}

func (p *Partitions) runPhases(scenarios []*scenario) error {
	for _, s := range scenarios {
		if err := s.Bootstrap(drawPlan(s.random, len(s.nodes), s.GetSites())); err != nil {
			return err
		}
	}
	for _, s := range scenarios {
		if s.drawBool(0.5) {
			s.degradeEnvironment()
		}
		if s.drawBool(0.7) {
			s.startFaults()
		}
		if interval := drawMilliseconds(s.random, 0, 0, 1500, 300); interval > 0 {
			s.repeatAction(interval, s.requestRandomSwitch)
		}
		s.repeatAction(drawMilliseconds(s.random, 40, 100, 400), s.submitCommands)
	}
	first, healthyLink := scenarios[0], p.SiteLink
	p.SiteLink.Jitter, p.SiteLink.LossRate = drawMilliseconds(first.random, 0, 1, 10), drawElement(first.random, 0, 0, 0.1)
	p.SiteLink.DuplicationRate = p.SiteLink.LossRate
	first.repeatAction(drawMilliseconds(first.random, 20, 50, 150), func() { p.submitTransactions(first) })
	if err := first.RunFor(drawMilliseconds(first.random, 2000, 4000, 8000)); err != nil {
		return err
	}
	for _, s := range scenarios {
		s.isHealed, p.SiteLink = true, healthyLink
		s.Heal(s.GetSites())
		s.trustDisksIfNeeded(s.GetSites())
	}
	return p.CheckConvergence()
}

// submitTransactions submits a pipeline of random transactions on one session.
func (p *Partitions) submitTransactions(s *scenario) {
	site, session := s.drawNode().site, s.random.Uint64N(3)
	count := drawElement(s.random, 1, 1, 2, 4)
	if p.UsesVerdicts { // Early verdicts need queues.
		count *= drawElement(s.random, 1, 2, 4)
	}
	for range count {
		pieces := map[slotmap.PartitionID]Command{}
		for _, partition := range s.random.Perm(len(p.Clusters))[:2+s.random.IntN(len(p.Clusters)-1)] {
			command := Command{Session: session}
			for _, key := range s.random.Perm(s.options.KeyCount)[:min(1+s.random.IntN(2), s.options.KeyCount)] {
				command.Keys = append(command.Keys, Key(key))
			}
			if s.drawBool(0.1) {
				command.Keys, command.UndeclaredKeys = command.Keys[:1], command.Keys[1:]
			}
			if s.drawBool(0.005) {
				command.PaddingBytes = 17_000
			}
			pieces[slotmap.PartitionID(partition)] = command
		}
		if p.UsesVerdicts {
			p.Submit(site, drawElement(s.random, 1, 1, 1, 1, 1, 1, 1, 3), pieces)[0].transaction.needsRows = s.drawBool(0.05)
		} else {
			p.Submit(site, drawElement(s.random, 1, 1, 1, 3), pieces)
		}
	}
}
