package synthesis

import (
	"slices"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

// getKnowDelay returns how long after subject logs a fact the learner knows that witness has logged
// it too. A know fact is only an index, so the learner also needs the subject's own message.
func (n *network) getKnowDelay(subject, witness, learner knowledge.Site) time.Duration {
	return max(n.delays[subject][witness]+n.delays[witness][learner], n.delays[subject][learner])
}

// getCommitDelay returns how long after role's origin issues a proposal the learner knows it committed.
func (n *network) getCommitDelay(role *scheme.Role, learner knowledge.Site) time.Duration {
	earliest := never
	for index := range role.Requirement {
		alternative := &role.Requirement[index]
		var latest time.Duration
		for acceptor := range alternative.Acceptors.All() {
			latest = max(latest, n.delays[role.Origin][acceptor]+n.delays[acceptor][learner])
		}
		for witness, subjects := range alternative.Witnesses[:n.siteCount] {
			for acceptor := range subjects.All() {
				latest = max(latest, n.delays[role.Origin][acceptor]+n.getKnowDelay(acceptor, knowledge.Site(witness), learner))
			}
		}
		earliest = min(earliest, latest)
	}
	return earliest
}

// getKnownFacts returns what the learner knows at time now, if each site logs one fact at logTimes[site].
func (n *network) getKnownFacts(logTimes *siteTimes, learner knowledge.Site, now time.Duration) knowledge.Matrix {
	var facts knowledge.Matrix
	for witness := range n.live.All() {
		for subject := range n.live.All() {
			if logTimes[subject]+n.getKnowDelay(subject, witness, learner) <= now {
				facts[witness] = facts[witness].With(subject)
			}
		}
	}
	return facts
}

// getEventTimes returns from, then each later time at which the result of getKnownFacts changes.
func (n *network) getEventTimes(logTimes *siteTimes, learner knowledge.Site, from time.Duration) []time.Duration {
	times := append(make([]time.Duration, 0, n.siteCount*n.siteCount+1), from)
	for witness := range n.live.All() {
		for subject := range n.live.All() {
			times = append(times, max(from, logTimes[subject]+n.getKnowDelay(subject, witness, learner)))
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// getRuleOutTime returns the earliest time, from notBefore on, at which the learner rules out a
// possible proposal of role, if each site closes over it at closeTimes[site]: either the origin's
// own close arrives, or the proposal is excluded.
func (n *network) getRuleOutTime(s *scheme.Scheme, role *scheme.Role, closeTimes *siteTimes, learner knowledge.Site, notBefore time.Duration) time.Duration {
	originClose := closeTimes[role.Origin] + n.delays[role.Origin][learner]
	isExcludedAt := func(now time.Duration) bool {
		blocks := n.getKnownFacts(closeTimes, learner, now)
		return s.IsExcludedByEarlyVotes(role.Requirement, &blocks)
	}
	if originClose <= notBefore || !isExcludedAt(originClose) {
		return max(notBefore, originClose)
	}
	times := n.getEventTimes(closeTimes, learner, notBefore)
	return times[sort.Search(len(times), func(index int) bool { return isExcludedAt(times[index]) })]
}

// getArrivalTimes returns how long after its client's request a write of site reaches each site.
func (n *network) getArrivalTimes(s *scheme.Scheme, site knowledge.Site) siteTimes {
	origin := s.Roles[site].Origin
	var arrivals siteTimes
	for acceptor := range n.live.All() {
		arrivals[acceptor] = n.linkDelays[site][origin] + n.delays[origin][acceptor]
	}
	return arrivals
}

// getCloseTimes returns when each site closes the stream of other over a write of role, which reaches
// the sites at arrivals. lastIssue is when the stream's clock passes the write's timestamp.
func (n *network) getCloseTimes(s *scheme.Scheme, role, other *scheme.Role, arrivals *siteTimes) (closeTimes siteTimes, lastIssue time.Duration) {
	lastIssue = arrivals[role.Origin] + role.Offset - other.Offset
	for closer := range n.live.All() {
		closeTimes[closer] = lastIssue
		if closer != other.Origin {
			closeTimes[closer] += n.delays[other.Origin][closer] + s.CloseSlack
		}
		if s.EarlyVotes {
			closeTimes[closer] = min(closeTimes[closer], arrivals[closer])
		}
	}
	return closeTimes, lastIssue
}

// getLatencies returns each live site's write latency without conflicts (cold), and on a key that
// every site writes continuously (contended), where no replica votes early.
func (n *network) getLatencies(s *scheme.Scheme) (cold, contended siteTimes) {
	for site := range n.live.All() {
		role := &s.Roles[site]
		arrivals := n.getArrivalTimes(s, site)
		cold[site] = arrivals[role.Origin] + n.getCommitDelay(role, site)
		for stream := range n.live.All() {
			other := &s.Roles[stream]
			closeTimes, lastIssue := n.getCloseTimes(s, role, other, &arrivals)
			contended[site] = max(contended[site], lastIssue+n.getCommitDelay(other, site))
			cold[site] = n.getRuleOutTime(s, other, &closeTimes, site, cold[site])
		}
		if s.Leases.IsEnabled() {
			visible := arrivals[role.Origin] + role.Offset + s.Leases.VisibilityDelay + s.Leases.MaxClockError - commitOverhead
			cold[site], contended[site] = max(cold[site], visible), max(contended[site], visible)
		}
	}
	return cold, contended
}
