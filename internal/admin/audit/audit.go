// Package audit writes logins, refusals and administrative actions to a node's log. It writes an event's first
// occurrence at once, and sums the repetitions that its Aggregation allows. See journal/design/diagnosis.md.
package audit

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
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
	// OutcomeStarted is the Outcome of the record that precedes an action.
	OutcomeStarted = "started"
	// UnknownUser replaces a name that is not configured, since it may be a password in the wrong argument.
	UnknownUser = "(unknown)"
)

// Aggregation selects the repetitions of a KindAction that share one record.
type Aggregation uint8

const (
	// AggregateAll sums all repetitions in a summaryInterval, as for every other Kind.
	AggregateAll Aggregation = iota
	// AggregateConsecutive sums the polls of one action, until a different action without AggregateAll occurs.
	AggregateConsecutive
	// AggregateNone writes each occurrence. The caller must bound their rate, for example with WriteEvent.
	AggregateNone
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
	Detail string
	// HasBoundedDetail exempts Detail from maxDetailBytes. No client may control it.
	HasBoundedDetail bool
	Outcome          string
	Aggregation      Aggregation
}

// group is a number of events that differ at most in their port.
type group struct {
	Event
	count    int
	lastTime time.Time
}

// summary counts the repetitions of the events whose first occurrence is recorded.
type summary struct {
	groups  []group
	indexes map[Event]int // of groups
}

// drainGroups appends the groups with repetitions to records, and empties s.
func (s *summary) drainGroups(records []group) []group {
	for _, repeated := range s.groups {
		if repeated.count > 0 {
			records = append(records, repeated)
		}
	}
	s.groups = nil
	clear(s.indexes)
	return records
}

// Log is safe for concurrent use.
type Log struct {
	handler slog.Handler
	// outputMutex orders the writes. It is locked before mutex.
	outputMutex sync.Mutex
	// writeStartTime is nil unless writeGroups is writing.
	writeStartTime atomic.Pointer[time.Time]

	// mutex is never held during a write.
	mutex             sync.Mutex
	pending           []group
	actions, accesses summary // of KindAction, and of the other kinds
	// lastAction is the latest one without AggregateAll. It has no port and no Outcome.
	lastAction   Event
	groupCounts  map[Kind]int
	summaryTimer *time.Timer // nil until the first event of a summaryInterval
	// batchWritten is closed after the next batch of failed logins. It is nil until that has a waiter.
	batchWritten chan struct{}
	batchLimiter *rate.Limiter
}

// New returns a Log that writes to logger, whatever its level. The output of logger must block until it has a record, and may not drop one.
func New(logger *slog.Logger) *Log {
	return &Log{
		handler: logger.Handler(), groupCounts: map[Kind]int{}, batchLimiter: rate.NewLimiter(rate.Every(batchInterval), maxBatchBurst),
		actions: summary{indexes: map[Event]int{}}, accesses: summary{indexes: map[Event]int{}},
	}
}

// RecordEvent never waits for the output, so a fiber may call it.
func (l *Log) RecordEvent(event Event) {
	if len(event.Detail) > maxDetailBytes && !event.HasBoundedDetail {
		event.Detail = event.Detail[:maxDetailBytes] + "..."
	}
	key, now := event, time.Now()
	key.Address, _, _ = net.SplitHostPort(event.Address) // An empty address has an empty host.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	repetitions, hasWriter := &l.accesses, len(l.pending) > 0
	if event.Kind == KindAction {
		repetitions = &l.actions
		l.beginActionLocked(key)
	}
	index, isRepeated := repetitions.indexes[key]
	if !isRepeated && event.Kind != KindAction && l.groupCounts[event.Kind] >= maxGroupCount {
		key.Address = otherHosts
		index, isRepeated = repetitions.indexes[key]
	}
	if isRepeated {
		repetitions.groups[index].count++
		repetitions.groups[index].lastTime = now
		return
	}
	repetitions.indexes[key], repetitions.groups = len(repetitions.groups), append(repetitions.groups, group{Event: key})
	l.groupCounts[event.Kind]++
	if l.summaryTimer == nil {
		l.summaryTimer = time.AfterFunc(summaryInterval, l.endInterval)
	}
	if l.pending = append(l.pending, group{event, 1, now}); !hasWriter {
		go l.writePending()
	}
}

// beginActionLocked ends the groups of earlier actions unless action may join them, so that the records keep their order.
func (l *Log) beginActionLocked(action Event) {
	action.Outcome = ""
	if action.Aggregation == AggregateNone || action.Aggregation == AggregateConsecutive && action != l.lastAction {
		l.pending, l.lastAction = l.actions.drainGroups(l.pending), action
	}
}

// writePending returns once the first occurrences of all recorded events are written.
func (l *Log) writePending() { l.writeGroups(func() {}) }

// endInterval is writePending for the repetitions too, and ends the summaryInterval.
func (l *Log) endInterval() { l.writeGroups(l.endIntervalLocked) }

func (l *Log) endIntervalLocked() {
	l.pending = l.actions.drainGroups(l.accesses.drainGroups(l.pending))
	if l.summaryTimer != nil {
		l.summaryTimer.Stop()
	}
	l.summaryTimer = nil
	clear(l.groupCounts)
}

// writeGroups calls prepareLocked under both mutexes. So no interval ends while the output blocks, which bounds pending.
func (l *Log) writeGroups(prepareLocked func()) {
	l.outputMutex.Lock()
	defer l.outputMutex.Unlock()
	now := time.Now()
	l.writeStartTime.Store(&now)
	defer l.writeStartTime.Store(nil)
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
