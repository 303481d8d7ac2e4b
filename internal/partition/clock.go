package partition

import (
	"context"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// Monitor is the part of clock.Monitor that a partition uses.
type Monitor interface {
	Now() order.Timestamp
	IsSynchronized() bool
	ReadInterval() order.Interval
	ReadUptime() time.Duration
	GetAcceptance() clock.Acceptance
	RequestSamples()
	RecheckLowerEnd()
	WaitForLowerEnd(ctx context.Context) (order.Timestamp, error)
	BoundTime(instant order.Uptime) order.Timestamp
	ConfirmBounds(ctx context.Context) func(order.Uptime) order.Timestamp
	GetRoundTrips() (matrix, jitter [][]time.Duration, measured knowledge.SiteSet)
}

// timedMachine is the replica's state machine: a Machine, and the interval of the loop's current step. That is read
// after the step's requests and proposals arrived (rules T4 and T9).
type timedMachine struct {
	*statemachine.Machine
	now            *order.Interval
	readTime       *order.Interval // now, or during a batch that of the step which started it
	boundTime      func(order.Uptime) order.Timestamp
	requestSamples func()
	clusterVersion *version.Active
}

// timeJump follows the lower end on the loop. The token clock does that only while its site sweeps.
type timeJump struct {
	// lowerEnd is the first one of the process, or that after its last forward jump.
	lowerEnd order.Timestamp
	// lastOffset is the last lower end minus the monotonic clock.
	lastOffset time.Duration
}

func (j *timeJump) observeLowerEnd(lowerEnd order.Timestamp, monotonic time.Duration) {
	offset := time.Duration(lowerEnd) - monotonic
	if j.lowerEnd == 0 || offset > j.lastOffset+rowformat.MaxTokenTimeJump {
		j.lowerEnd = lowerEnd
	}
	j.lastOffset = offset
}

// Read implements replica.StateMachine.
func (m timedMachine) Read(payload []byte) (reply []byte, ok bool) {
	now := *m.readTime
	now.BoundTime = m.boundTime
	return m.Machine.Read(now, payload)
}

// AddTimeBounds implements replica.StateMachine.
func (m timedMachine) AddTimeBounds(payload []byte, requestAge time.Duration, isTransitSlow bool) (timeBounded []byte, ok bool) {
	isConfirmed := requestAge > m.now.SampleAge || !command.NeedsLatest(payload)
	if !isConfirmed && isTransitSlow {
		m.requestSamples()
		return nil, false
	}
	if timeBounded, ok = command.AddTimeBounds(m.clusterVersion.Get(), *m.now, command.AddJumpTime(payload, m.now.JumpTime)); ok && !isConfirmed {
		command.MarkTimeBoundsUnconfirmed(timeBounded)
	}
	if ok && (m.now.IsEarliestUnconfirmed || m.now.Latest == 0) {
		command.MarkLowerEndUnconfirmed(timeBounded)
	}
	return timeBounded, ok
}

// AreTimeBoundsOutdated implements replica.StateMachine.
func (m timedMachine) AreTimeBoundsOutdated(timeBounded []byte) bool {
	return command.AreTimeBoundsOutdated(m.now.WallTime, timeBounded)
}

// NeedsTimeBoundsWitnesses implements replica.StateMachine.
func (m timedMachine) NeedsTimeBoundsWitnesses(timeBounded []byte) bool {
	return command.AreTimeBoundsUnconfirmed(timeBounded)
}

// recheckLowerEnd runs on the loop when an epoch names a new boot (rule S8). A running batch has nothing of that epoch.
func (p *Partition) recheckLowerEnd() {
	p.options.Monitor.RecheckLowerEnd()
	if p.interval.IsEarliestUnconfirmed = true; !p.executor.isBusy {
		p.overlap.machineInterval.IsEarliestUnconfirmed = true
	}
}

// collectSettlements waits a round trip if it finds a provisional deadline, since only later samples bound its start (rule T9).
func (p *Partition) collectSettlements(ctx context.Context) []command.Operation {
	confirmBounds := sync.OnceValue(func() func(order.Uptime) order.Timestamp { return p.options.Monitor.ConfirmBounds(ctx) })
	return p.options.Machine.CollectProvisional(func(start order.Uptime) order.Timestamp { return confirmBounds()(start) }, sweepRowLimit)
}

// readInterval raises the upper end, so that it has not passed when a proposal reaches its acceptors. Reads
// use the same end, or a TTL would exceed the duration that was set.
func (p *Partition) readInterval() order.Interval {
	interval := p.options.Monitor.ReadInterval()
	if p.jump.observeLowerEnd(interval.Earliest, p.now.Monotonic); interval.IsEarliestUnconfirmed {
		p.options.Monitor.RequestSamples()
	}
	interval.JumpTime = p.jump.lowerEnd
	var lead time.Duration // In an open interval the right clocks can be at the upper end.
	if interval.IsClosed() {
		lead = interval.Latest.Sub(interval.Earliest) / 2
	}
	if interval.Latest != 0 {
		interval.Latest = interval.Latest.Add(max(p.replica.GetTimeBoundsMargin(lead), p.replica.GetBurstMargin()))
	}
	return interval
}
