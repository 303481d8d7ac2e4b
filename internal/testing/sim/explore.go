package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

const (
	exploredSiteCount = 3
	// roundDuration is the time between two flushes of an explored replica.
	roundDuration = 50 * time.Millisecond
	// outageDuration is long enough for the other sites to seal the epoch and choose its successor.
	outageDuration = 16 * roundDuration
)

// ExploredSchemes names the schemes that Explore accepts.
var ExploredSchemes = []string{"majority", "early-votes", "witness", "delegate"}

// buildScheme returns a plan in which each site is its own origin and commits on any majority.
func buildScheme(siteCount int, closeSlack time.Duration) replica.Plan {
	template := scheme.Scheme{Name: "majority", Roles: make([]scheme.Role, siteCount), CloseSlack: closeSlack, RetryLead: 2 * roundDuration}
	return replica.Plan{Scheme: template.DeriveFallback(knowledge.NewFullSiteSet(siteCount))}
}

func buildExploredPlan(name string) (replica.Plan, error) {
	plan := buildScheme(exploredSiteCount, 0)
	plan.Scheme.Name = name
	roles := plan.Scheme.Roles
	switch name {
	case "majority":
	case "early-votes":
		plan.Scheme.EarlyVotes = true
	case "witness": // Each site needs the next one's acceptance, and the third site's knowledge of it.
		plan.Scheme.EarlyVotes = true
		for site := range knowledge.Site(exploredSiteCount) {
			acceptor, witness := (site+1)%exploredSiteCount, (site+2)%exploredSiteCount
			roles[site].Requirement = knowledge.Requirement{{Acceptors: knowledge.NewSiteSet(site, acceptor)}}
			roles[site].Requirement[0].Witnesses[witness] = knowledge.NewSiteSet(acceptor)
		}
	case "delegate":
		roles[1] = roles[2]
	default:
		return plan, fmt.Errorf("scheme %q is not one of %v", name, ExploredSchemes)
	}
	return plan, nil
}

// Bound limits an exploration to the schedules with at most DeviationCount deviations, at most one of
// them a crash, all within RoundCount rounds of the writes.
type Bound struct {
	RoundCount, DeviationCount int
}

// deviationKind is one way to depart from the synchronous schedule. Each is also a name in Counts.
type deviationKind string

const (
	dropMessage      deviationKind = "DroppedMessages"
	delayMessage     deviationKind = "DelayedMessages" // by one round
	holdMessage      deviationKind = "HeldMessages"    // and all later ones on its link, for outageDuration
	delaySync        deviationKind = "DelayedSyncs"    // by one round
	crashBeforeSync  deviationKind = "CrashesBeforeSync"
	crashAfterSync   deviationKind = "CrashesAfterSync" // and before the flush's messages are sent
	outageBeforeSync deviationKind = "OutagesBeforeSync"
	outageAfterSync  deviationKind = "OutagesAfterSync" // a crash whose restart takes outageDuration
)

var (
	messageDeviations = []deviationKind{dropMessage, delayMessage, holdMessage}
	flushDeviations   = []deviationKind{delaySync, crashBeforeSync, crashAfterSync, outageBeforeSync, outageAfterSync}
)

// deviation applies kind at the message or flush with the given index in a run.
type deviation struct {
	index int
	kind  deviationKind
}

// schedule replays a list of deviations, and collects those that could follow its last one.
type schedule struct {
	cluster    *Cluster
	pending    []deviation
	extensions []deviation
	nextIndex  int
	end        time.Duration // of the period in which deviations occur
	repairedAt time.Duration // when every deviation has ended
	hasCrashed bool
}

// chooseDeviation returns the deviation at the next choice point, or "" for none. s may be nil.
func (s *schedule) chooseDeviation(kinds []deviationKind, sites ...knowledge.Site) deviationKind {
	if s == nil || s.cluster.now > s.end {
		return ""
	}
	s.nextIndex++
	if len(s.pending) == 0 {
		for _, kind := range kinds {
			s.extensions = append(s.extensions, deviation{s.nextIndex, kind})
		}
		return ""
	}
	if s.pending[0].index != s.nextIndex {
		return ""
	}
	kind := s.pending[0].kind
	s.pending = s.pending[1:]
	s.cluster.recordEvent(string(kind), sites...)
	return kind
}

// applyToMessage applies the deviation for a message that is being sent, and reports whether it is dropped.
func (s *schedule) applyToMessage(from, to knowledge.Site) bool {
	kind := s.chooseDeviation(messageDeviations, from, to)
	if kind == delayMessage || kind == holdMessage {
		link, delay := s.cluster.GetLink(from, to), roundDuration
		if kind == holdMessage {
			delay = outageDuration
		}
		link.lastArrival = max(link.lastArrival, s.cluster.now+link.Delay) + delay
		s.repairedAt = max(s.repairedAt, link.lastArrival)
	}
	return kind == dropMessage
}

// applyToFlush applies the deviation for a flush of n, and returns the extra latency of its sync.
func (s *schedule) applyToFlush(n *Node) time.Duration {
	kinds := flushDeviations
	if s != nil && s.hasCrashed {
		kinds = kinds[:1]
	}
	kind := s.chooseDeviation(kinds, n.site)
	if kind == "" {
		return 0
	}
	if kind != delaySync {
		restartDelay := roundDuration
		if kind == outageBeforeSync || kind == outageAfterSync {
			restartDelay = outageDuration
		}
		s.hasCrashed, s.repairedAt = true, max(s.repairedAt, s.cluster.now+restartDelay)
		// The sync stays in progress for half a round, so that the replica takes inputs meanwhile.
		s.cluster.Schedule(roundDuration/2, func() { n.Crash(kind == crashAfterSync || kind == outageAfterSync) })
		s.cluster.Schedule(restartDelay, n.Start)
	}
	return roundDuration
}

// runSchedule runs conflicting writes of sites 0 and 1 under deviations. Each site reads when a write is
// first executed. It returns the deviations that can extend the schedule.
func runSchedule(plan replica.Plan, roundCount int, deviations []deviation, trace io.Writer) (*Cluster, []deviation, error) {
	limits := replica.NewLimits(roundDuration)
	limits.SilenceTimeout, limits.StallRounds, limits.SwitchRounds = 3*roundDuration, 1.25, 0.5 // A round timeout is 4*roundDuration.
	limits.StoreFlushInterval = 4 * roundDuration
	roundTrips := buildRoundTrips(exploredSiteCount, func(int, int) time.Duration { return roundDuration / 2 })
	c := NewCluster(Options{RoundTrips: roundTrips, Limits: limits, KeyCount: 1, Trace: trace})
	if err := c.Bootstrap(plan); err != nil {
		return c, nil, err
	}
	if err := c.RunFor(2 * roundDuration); err != nil {
		return c, nil, err
	}
	s := &schedule{cluster: c, pending: deviations, end: c.now + time.Duration(roundCount)*roundDuration}
	c.schedule, c.onFirstExecution = s, func() {
		for _, n := range c.nodes {
			n.Submit(Command{Keys: []Key{0}, IsRead: true})
		}
	}
	c.nodes[0].Submit(Command{Keys: []Key{0}})
	c.nodes[1].Submit(Command{Keys: []Key{0}})
	if err := c.RunFor(s.end - c.now); err != nil {
		return c, nil, err
	}
	if len(s.pending) > 0 {
		return c, nil, fmt.Errorf("the replay is not deterministic: it did not reach deviations %v", s.pending)
	}
	if err := c.RunFor(max(s.repairedAt-c.now, 0) + roundDuration); err != nil {
		return c, nil, err
	}
	c.onFirstExecution = nil
	return c, s.extensions, c.CheckConvergence(c.GetSites(), 0)
}

// Explore runs every schedule within bound under the named scheme, on workerCount goroutines. It returns
// the summed counts, with "Schedules" among them. It stops at a violation, whose error has the trace.
func Explore(schemeName string, bound Bound, workerCount int) (Counts, error) {
	plan, err := buildExploredPlan(schemeName)
	if err != nil {
		return nil, err
	}
	x := &explorer{plan: plan, bound: bound, counts: Counts{}, workerSlots: make(chan struct{}, workerCount-1)}
	x.visitSchedule(nil)
	x.workers.Wait()
	return x.counts, x.err
}

// explorer is a parallel depth-first search by stateless replay.
type explorer struct {
	plan        replica.Plan
	bound       Bound
	workerSlots chan struct{}
	workers     sync.WaitGroup

	mutex  sync.Mutex // guards the fields below
	counts Counts
	err    error
}

func (x *explorer) visitSchedule(deviations []deviation) {
	c, extensions, err := runSchedule(x.plan, x.bound.RoundCount, deviations, nil)
	counts := c.GetCounts()
	counts["Schedules"] = 1
	x.mutex.Lock()
	x.counts.Add(counts)
	if err != nil && x.err == nil {
		var trace strings.Builder
		_, _, err = runSchedule(x.plan, x.bound.RoundCount, deviations, &trace)
		x.err = fmt.Errorf("schedule %v: %w\n%s", deviations, err, &trace)
	}
	x.mutex.Unlock()
	for index := 0; index < len(extensions) && len(deviations) < x.bound.DeviationCount && !x.hasFailed(); index++ {
		extended := append(slices.Clip(deviations), extensions[index])
		select {
		case x.workerSlots <- struct{}{}:
			x.workers.Go(func() {
				x.visitSchedule(extended)
				<-x.workerSlots
			})
		default:
			x.visitSchedule(extended)
		}
	}
}

func (x *explorer) hasFailed() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.err != nil
}
