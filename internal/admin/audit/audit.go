// Package audit writes logins, refusals and administrative actions to a node's log. It writes an event's first
// occurrence in each summaryInterval at once, and the repetitions as one record. See journal/design/diagnosis.md.
package audit

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	summaryInterval = time.Minute
	// maxGroupCount bounds the groups with a host of each Kind but KindAction, in one summaryInterval.
	maxGroupCount = 1024
	// maxDetailBytes bounds Event.Detail in a record.
	maxDetailBytes = 512
	// otherHosts replaces the address of an event beyond maxGroupCount.
	otherHosts = "(other)"
)

// Kind classifies an Event.
type Kind string

// The kinds of events.
const (
	KindLogin       Kind = "login"
	KindFailedLogin Kind = "failed_login"
	KindRefusal     Kind = "refusal"
	KindAction      Kind = "action"
)

const (
	// OutcomeOK is the Outcome of a success.
	OutcomeOK = "ok"
	// UnknownUser replaces a name that is not configured, since it may be a password in the wrong argument.
	UnknownUser = "(unknown)"
)

// Event must contain no password, key or value. User, Action and Outcome must come from bounded sets.
type Event struct {
	Kind Kind
	// User is empty without a login.
	User string
	// Address is the client's host and port. It is empty for an action of the node itself.
	Address string
	// Action is the name of a command, or the pattern of a route.
	Action string
	// Detail has the parameters of a KindAction.
	Detail  string
	Outcome string
}

// group is a number of events that differ at most in their port.
type group struct {
	Event
	count    int
	lastTime time.Time
}

// Log is safe for concurrent use.
type Log struct {
	handler slog.Handler
	// outputMutex orders the writes. It is locked before mutex.
	outputMutex sync.Mutex

	// mutex is never held during a write.
	mutex        sync.Mutex
	pending      []group
	repetitions  []group
	groupIndexes map[Event]int // of repetitions
	groupCounts  map[Kind]int
	summaryTimer *time.Timer // nil while repetitions is empty
}

// New returns a Log that writes to logger, whatever its level.
func New(logger *slog.Logger) *Log {
	return &Log{handler: logger.Handler(), groupIndexes: map[Event]int{}, groupCounts: map[Kind]int{}}
}

// RecordEvent never waits for the output, so a fiber may call it.
func (l *Log) RecordEvent(event Event) {
	if len(event.Detail) > maxDetailBytes {
		event.Detail = event.Detail[:maxDetailBytes] + "..."
	}
	key, now := event, time.Now()
	key.Address, _, _ = net.SplitHostPort(event.Address) // An empty address has an empty host.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index, isRepeated := l.groupIndexes[key]
	if !isRepeated && event.Kind != KindAction && l.groupCounts[event.Kind] >= maxGroupCount {
		key.Address = otherHosts
		index, isRepeated = l.groupIndexes[key]
	}
	if isRepeated {
		l.repetitions[index].count++
		l.repetitions[index].lastTime = now
		return
	}
	l.groupIndexes[key], l.repetitions = len(l.repetitions), append(l.repetitions, group{Event: key})
	l.groupCounts[event.Kind]++
	if l.summaryTimer == nil {
		l.summaryTimer = time.AfterFunc(summaryInterval, l.WriteSummary)
	}
	if l.pending = append(l.pending, group{event, 1, now}); len(l.pending) == 1 {
		go l.WritePending()
	}
}

// WritePending returns once the first occurrences of all recorded events are written.
func (l *Log) WritePending() { l.writeGroups(func() {}) }

// WriteSummary is WritePending for the repetitions too, and ends the summaryInterval. A node calls it before it exits.
func (l *Log) WriteSummary() { l.writeGroups(l.endIntervalLocked) }

func (l *Log) endIntervalLocked() {
	for _, repeated := range l.repetitions {
		if repeated.count > 0 {
			l.pending = append(l.pending, repeated)
		}
	}
	if l.summaryTimer != nil {
		l.summaryTimer.Stop()
	}
	l.repetitions, l.summaryTimer = nil, nil
	clear(l.groupIndexes)
	clear(l.groupCounts)
}

// writeGroups calls prepareLocked under both mutexes. So no interval ends while the output blocks, which bounds pending.
func (l *Log) writeGroups(prepareLocked func()) {
	l.outputMutex.Lock()
	defer l.outputMutex.Unlock()
	l.mutex.Lock()
	prepareLocked()
	groups := l.pending
	l.pending = nil
	l.mutex.Unlock()
	for _, g := range groups {
		record := slog.NewRecord(g.lastTime, slog.LevelInfo, "audit", 0)
		record.Add("event", string(g.Kind), "user", g.User, "client", g.Address, "action", g.Action, "outcome", g.Outcome, "count", g.count)
		if g.Detail != "" {
			record.Add("detail", g.Detail)
		}
		_ = l.handler.Handle(context.Background(), record) // No other output exists for this error.
	}
}
