package partition

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/operation"
)

// multiSlotState is the part of a Partition for operations on several slots. The zero value is ready for use.
type multiSlotState struct {
	watches        map[command.WatchID]readWatch
	refusals       map[operation.Session]*refusedKeys
	nextExpiryTime time.Duration
}

// readWatch belongs to this partition's part of a read of several partitions.
type readWatch struct {
	*replica.ReadWatch
	startTime time.Duration
}

// refusedKeys are those of a session's operations that its router will send again. Later operations on them, which it sent
// before it knew that, are returned too. The router would otherwise have to refuse the earlier ones as overtaken.
type refusedKeys struct {
	keys       map[order.KeyHash]bool
	hasScript  bool
	updateTime time.Duration
}

var replyWatchStarted = operation.NewExecutedReply([]byte(resp.OK))

func (s *submission) startsWatch() bool {
	return s.operation.Watch != 0 && s.operation.Kind == command.KindStaleRead
}

func (p *Partition) startReadWatch(submitted *submission) {
	compiled, m := &submitted.operation, &p.multiSlot
	p.endReadWatch(compiled.Watch) // A router may send a read twice.
	watch := p.replica.StartReadWatch(replica.Request{Keys: compiled.Keys, Payload: compiled.Payload, Claims: compiled.Claims})
	if watch == nil {
		submitted.done(operation.ReplyChanged)
		return
	}
	if m.watches == nil {
		m.watches = map[command.WatchID]readWatch{}
	}
	m.watches[compiled.Watch] = readWatch{watch, p.now.Monotonic}
	submitted.done(replyWatchStarted)
}

// endReadWatch reports whether a part that has just been evaluated may be inconsistent with the other parts.
func (p *Partition) endReadWatch(id command.WatchID) (hasChanged bool) {
	watch, isWatched := p.multiSlot.watches[id]
	delete(p.multiSlot.watches, id)
	return !isWatched || p.replica.EndReadWatch(watch.ReadWatch)
}

// checkReadPart makes request, a part of a read of several partitions, reply with ReplyChanged if the other parts may be inconsistent
// with it. Their partitions' lower ends may not have passed a tombstone of its keys, so it has none unless the router compares that.
func (p *Partition) checkReadPart(started *startedOperation, request *replica.Request, watch command.WatchID) {
	var observed atomic.Pointer[command.ExpiryBounds]
	payload, finish := request.Payload, request.Done
	request.ObserveRows = func() {
		bounds := p.options.Machine.FindExpiryBounds(p.overlap.machineInterval, payload)
		observed.Store(&bounds)
	}
	request.Done = func(result replica.Result) {
		bounds, isCompared := observed.Load(), watch&command.WatchWithExpiryBounds != 0
		switch {
		case p.endReadWatch(watch), bounds == nil, !isCompared && bounds.LatestTombstone != 0:
			result.Reply, started.reason = operation.ReplyChanged.Data, operation.ReasonChanged
		case isCompared && len(result.Reply) > 0 && resp.Type(result.Reply[0]) != resp.TypeError:
			result.Reply = command.AddExpiryBounds(result.Reply, *bounds)
		}
		finish(result)
	}
}

// interceptResult returns finish, or for an operation on several slots a function that also records its refusal.
// After such a refusal it does so for all operations of the session, since the replica may return those that are sent again.
func (p *Partition) interceptResult(submitted *submission, finish func(replica.Result)) func(replica.Result) {
	spansSlots := submitted.operation.Participation != nil || submitted.operation.HasKeysInSeveralSlots()
	if !spansSlots && p.multiSlot.findRefusals(submitted.session) == nil {
		return finish
	}
	session, operation := submitted.session, submitted.operation
	return func(result replica.Result) {
		if spansSlots && result.Outcome == replica.OutcomeMoved || result.Outcome == replica.OutcomeReturned {
			p.recordRefusal(session, &operation)
		}
		finish(result)
	}
}

// findRefusals returns nil unless session has had a refusal within about the last request timeout.
func (m *multiSlotState) findRefusals(session operation.Session) *refusedKeys {
	if len(m.refusals) == 0 {
		return nil
	}
	return m.refusals[session]
}

func (p *Partition) recordRefusal(session operation.Session, compiled *command.Operation) {
	m := &p.multiSlot
	if m.refusals == nil {
		m.refusals = map[operation.Session]*refusedKeys{}
	}
	if m.refusals[session] == nil {
		m.refusals[session] = &refusedKeys{keys: map[order.KeyHash]bool{}}
	}
	refused := m.refusals[session]
	refused.hasScript, refused.updateTime = refused.hasScript || compiled.HasScript, p.now.Monotonic
	for _, key := range compiled.Keys {
		refused.keys[key] = true
	}
}

// clearKnownRefusals must see each operation as it arrives. Unless it is pipelined, its router has received every refusal of the session.
func (p *Partition) clearKnownRefusals(submitted *submission) {
	if refused := p.multiSlot.findRefusals(submitted.session); refused != nil && !submitted.operation.IsPipelined {
		clear(refused.keys)
		refused.hasScript = false
	}
}

// followsRefusal reports whether submitted must be returned, because it would overtake an operation with refusedKeys.
func (p *Partition) followsRefusal(submitted *submission) bool {
	operation, refused := &submitted.operation, p.multiSlot.findRefusals(submitted.session)
	if refused == nil || len(refused.keys) == 0 {
		return false
	}
	isRefused := func(key order.KeyHash) bool { return refused.keys[key] }
	if !refused.hasScript && !operation.HasScript && !slices.ContainsFunc(operation.Keys, isRefused) {
		return false
	}
	p.recordRefusal(submitted.session, operation)
	return true
}

// expireMultiSlotState removes what no unanswered request can need.
func (p *Partition) expireMultiSlotState() {
	m, oldestStartTime := &p.multiSlot, p.now.Monotonic-operation.RequestTimeout
	if p.now.Monotonic < m.nextExpiryTime {
		return
	}
	m.nextExpiryTime = p.now.Monotonic + operation.RequestTimeout/4
	for id, watch := range m.watches {
		if watch.startTime < oldestStartTime {
			p.endReadWatch(id)
		}
	}
	maps.DeleteFunc(m.refusals, func(_ operation.Session, refused *refusedKeys) bool { return refused.updateTime < oldestStartTime })
}
