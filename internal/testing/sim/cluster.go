// Package sim is a deterministic simulator for package replica. It drives real replicas, with their
// real encodings, over a simulated network, disks and clocks, and checks every execution and answer
// against the promises of docs/safety.md.
//
// A Cluster is scripted with Submit, the fault methods and RunUntil. RunSeed generates such a script
// from a seed, and Explore enumerates schedules up to a bound. The first violation stops a Cluster,
// and every later Run method returns it.
package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// ErrTimeout is wrapped by the error of a RunUntil whose condition did not become true.
var ErrTimeout = errors.New("condition not met")

// Options configure a Cluster.
type Options struct {
	Seed uint64
	// RoundTrips is the square matrix of round trips between sites. Its size is the site count.
	RoundTrips [][]time.Duration
	Limits     replica.Limits
	// KeyCount is the number of keys of the model state machine.
	KeyCount int
	// AllowsDivergence turns off the checks of agreement, for a script with a fault outside the model.
	AllowsDivergence bool
	// PausesSteps makes each replica pause at about half of its opportunities, until its next step.
	PausesSteps bool
	// HasLongRows makes a few writes fill a replica's journal, and its store delay execution at random.
	HasLongRows bool
	// HasDeadlines gives random commands a Timeout, checks the order of those that time out, and lets only a minority of the clocks jump, forward.
	HasDeadlines bool
	// MaxClockError is that of replica.Options.
	MaxClockError time.Duration
	// Trace, unless nil, receives one line for each fault, request, answer and status change.
	Trace io.Writer
}

// Counts holds how often each named event occurred: replica.Counters, faults and outcomes.
type Counts map[string]uint64

// Add adds other to c.
func (c Counts) Add(other Counts) {
	for name, count := range other {
		c[name] += count
	}
}

func (c Counts) addReplicaCounters(counters replica.Counters) {
	value := reflect.ValueOf(counters)
	for index := range value.NumField() {
		c[value.Type().Field(index).Name] += value.Field(index).Uint()
	}
}

// Cluster is one partition's replicas and their environment. It is not safe for concurrent use.
type Cluster struct {
	// inputPaddingBytes lengthens each round of the inputs of this partition.
	inputPaddingBytes int
	// dropsPartnerMessages loses the exchange messages from this partition to the others.
	dropsPartnerMessages bool
	// partnerMessageLags is added to their delay, by site.
	partnerMessageLags [knowledge.MaxSites]time.Duration

	options Options
	// partitions is nil unless the cluster is one of several.
	partitions *Partitions
	partition  slotmap.PartitionID
	random     *rand.Rand
	now        time.Duration
	events     eventQueue
	nodes      []*Node
	links      [knowledge.MaxSites][knowledge.MaxSites]Link
	history    history
	counts     Counts // excludes the counters of running replicas
	digest     uint64
	err        error

	configurations map[order.Epoch]*replica.Configuration
	superseded     supersededNode
	// outdatedTimeBoundsRate is the probability that a replica rejects a proposal over which it has not closed (rule T9).
	outdatedTimeBoundsRate float64

	// schedule, unless nil, chooses a deviation for each message and flush.
	schedule *schedule
	// onFirstExecution, unless nil, is called after each event in which a write first takes effect.
	onFirstExecution func()
}

// NewCluster returns a cluster of running, empty replicas. Bootstrap initializes it.
func NewCluster(options Options) *Cluster { return newCluster(options, nil, 0) }

func newCluster(options Options, partitions *Partitions, partition slotmap.PartitionID) *Cluster {
	c := &Cluster{options: options, partitions: partitions, partition: partition, random: rand.New(rand.NewPCG(options.Seed, 1+uint64(partition))), counts: Counts{}}
	c.history, c.configurations = newHistory(c, options.KeyCount), map[order.Epoch]*replica.Configuration{}
	for from, roundTrips := range options.RoundTrips {
		for to, roundTrip := range roundTrips {
			c.links[from][to].Delay = roundTrip / 2
		}
		c.nodes = append(c.nodes, &Node{cluster: c, site: knowledge.Site(from)})
	}
	for _, n := range c.nodes {
		n.Start()
	}
	return c
}

// Bootstrap creates the first epoch with plan, and runs until every live site of its scheme serves.
func (c *Cluster) Bootstrap(plan replica.Plan) error {
	bootstrapMember := c.nodes[0]
	if err := c.pollUntil("site 0 founds the cluster", c.GetSites(), func() bool { return c.attemptBootstrap(plan) }); err != nil {
		return err
	}
	return c.RunUntil("all live sites serve", 10*time.Second, func() bool {
		return bootstrapMember.GetStatus().IsBootstrapped && c.selectSites((*Node).canServe).HasAll(plan.Scheme.Live)
	})
}

// GetTime returns the simulated time since NewCluster.
func (c *Cluster) GetTime() time.Duration { return c.now }

// GetNode returns the node of site.
func (c *Cluster) GetNode(site knowledge.Site) *Node { return c.nodes[site] }

// GetSites returns the set of all sites.
func (c *Cluster) GetSites() knowledge.SiteSet { return knowledge.NewFullSiteSet(len(c.nodes)) }

// GetServingSites returns the sites whose replica runs and takes writes, and does not redirect its clients.
func (c *Cluster) GetServingSites() knowledge.SiteSet {
	return c.selectSites(func(n *Node) bool { return n.canServe() && !n.replica.IsRedirecting() })
}

func (n *Node) canServe() bool { return n.IsRunning() && n.replica.IsServing() }

func (c *Cluster) selectSites(isSelected func(*Node) bool) knowledge.SiteSet {
	var selected knowledge.SiteSet
	for _, n := range c.nodes {
		if isSelected(n) {
			selected = selected.With(n.site)
		}
	}
	return selected
}

// GetCounts returns the event counts so far, summed over all runs of all replicas.
func (c *Cluster) GetCounts() Counts {
	counts := Counts{}
	counts.Add(c.counts)
	for _, n := range c.nodes {
		counts.addReplicaCounters(n.GetStatus().Counters)
	}
	return counts
}

// GetDigest returns a hash of every log record so far and of its time.
func (c *Cluster) GetDigest() uint64 { return c.digest }

// Schedule calls action after delay. Actions with the same time run in the order scheduled.
func (c *Cluster) Schedule(delay time.Duration, action func()) { c.events.push(c.now+delay, action) }

// RunFor advances the simulated time by duration.
func (c *Cluster) RunFor(duration time.Duration) error {
	for end, isRunning := c.now+duration, true; isRunning; {
		isRunning = c.runNextEvent(end)
	}
	return c.err
}

// RunUntil runs until isMet, which it evaluates after each event, returns true. If that takes longer
// than timeout, it returns an error that wraps ErrTimeout and contains description.
func (c *Cluster) RunUntil(description string, timeout time.Duration, isMet func() bool) error {
	for end := c.now + timeout; c.err == nil && !isMet(); {
		if !c.runNextEvent(end) && c.err == nil {
			return fmt.Errorf("%w within %v: %s", ErrTimeout, timeout, description)
		}
	}
	return c.err
}

// runNextEvent runs the next event or replica timer. If there is none by end, it returns false.
func (c *Cluster) runNextEvent(end time.Duration) bool {
	if c.err != nil {
		return false
	}
	next, events, clusters := c.events.getNextTime(), &c.events, c.listClusters()
	var expired *Node
	var storage [knowledge.MaxSites + 1]*Node
	for _, cluster := range clusters {
		if cluster.events.getNextTime() < next {
			next, events, expired = cluster.events.getNextTime(), &cluster.events, nil
		}
		for _, n := range append(append(storage[:0], cluster.nodes...), cluster.superseded.node) {
			if n != nil && n.deadline < next && n.IsRunning() && !n.isPaused {
				next, expired = n.deadline, n
			}
		}
	}
	for _, cluster := range clusters {
		cluster.now = max(cluster.now, min(next, end))
	}
	switch {
	case next > end:
		return false
	case expired != nil:
		expired.deliverInput(nil)
	default:
		events.pop()()
	}
	return true
}

// failf records a violation, unless there is one already.
func (c *Cluster) failf(format string, arguments ...any) {
	if c.err == nil {
		err := fmt.Errorf("at %v: %s%w", c.now, c.formatPartition(), fmt.Errorf(format, arguments...))
		for _, cluster := range c.listClusters() {
			cluster.err = err
		}
	}
}

// listClusters returns those that share the simulated time of c.
func (c *Cluster) listClusters() []*Cluster {
	if c.partitions == nil {
		return []*Cluster{c}
	}
	return c.partitions.Clusters
}

func (c *Cluster) formatPartition() string {
	if c.partitions == nil {
		return ""
	}
	return fmt.Sprintf("partition %d: ", c.partition)
}

// reportDivergence records a violation of agreement.
func (c *Cluster) reportDivergence(format string, arguments ...any) {
	if !c.options.AllowsDivergence {
		c.failf(format, arguments...)
	}
}

func (c *Cluster) failOnError(err error) {
	if err != nil {
		c.failf("%w", err)
	}
}

func (c *Cluster) isTracing() bool { return c.options.Trace != nil }

func (c *Cluster) tracef(format string, arguments ...any) {
	if c.isTracing() {
		fmt.Fprintf(c.options.Trace, "%10.6f %s%s\n", c.now.Seconds(), c.formatPartition(), fmt.Sprintf(format, arguments...))
	}
}

// recordEvent counts and traces a named event that affects sites.
func (c *Cluster) recordEvent(name string, sites ...knowledge.Site) {
	c.counts[name]++
	c.tracef("%s %v", name, sites)
}

func (c *Cluster) drawBool(probability float64) bool {
	return probability > 0 && c.random.Float64() < probability
}

// drawDuration returns a uniform duration from 0 to limit.
func (c *Cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}
