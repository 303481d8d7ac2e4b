package clock

import (
	"context"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

const confirmationPollInterval = 5 * time.Millisecond

// maxEndedProcesses bounds estimator.endedUptimes.
const maxEndedProcesses = 64

// uptimeSnapshot relates the monotonic clocks of the known processes to the true time, at one instant.
type uptimeSnapshot struct {
	instant time.Duration
	// latest is the interval's upper end, or zero unless the interval was closed.
	latest  order.Timestamp
	uptimes []knownUptime
}

// knownUptime is a process's monotonic clock, extrapolated to the snapshot from lastReading. That clock may have stood
// still since, so it tells the age of no later instant.
type knownUptime struct {
	order.Uptime
	lastReading time.Duration
}

// UptimeReport is a knownUptime at the instant of another node's ListUptimes.
type UptimeReport struct {
	Process     uint64        `json:"process"`
	Elapsed     time.Duration `json:"elapsed"`
	LastReading time.Duration `json:"last_reading"`
}

// boundTime subtracts from latest the time that had certainly passed since start, which precedes the snapshot.
func (s uptimeSnapshot) boundTime(start order.Uptime) order.Timestamp {
	if s.latest == 0 {
		return 0
	}
	age := s.measureAge(start)
	return s.latest.Add(age/driftDivisor - age)
}

// measureAge returns how far the clock of start's process had advanced since start, or zero if that is unknown.
func (s uptimeSnapshot) measureAge(start order.Uptime) time.Duration {
	for _, uptime := range s.uptimes {
		if uptime.Process == start.Process && start.Elapsed <= uptime.lastReading {
			return max(uptime.Elapsed-start.Elapsed, 0)
		}
	}
	return 0
}

func (e *estimator) takeSnapshot(now reading) uptimeSnapshot {
	snapshot := uptimeSnapshot{instant: now.monotonic, uptimes: e.listUptimes(now.monotonic)}
	if interval := e.readInterval(now); interval.IsClosed() {
		snapshot.latest = interval.Latest
	}
	return snapshot
}

func (e *estimator) listUptimes(instant time.Duration) []knownUptime {
	uptimes := append(make([]knownUptime, 0, len(e.peers)+1), knownUptime{order.Uptime{Process: uint64(e.boot), Elapsed: instant}, instant})
	for _, peer := range e.peers {
		uptimes = append(uptimes, peer.extrapolateUptime(instant))
	}
	for _, ended := range e.endedUptimes {
		ended.Elapsed += instant
		uptimes = append(uptimes, ended)
	}
	return uptimes
}

func (p *peerState) extrapolateUptime(instant time.Duration) knownUptime {
	sendTime := p.lastProbe.sendTime.monotonic
	return knownUptime{order.Uptime{Process: uint64(p.lastProbe.boot), Elapsed: sendTime + instant - p.receiveTime}, sendTime}
}

// recordEndedProcess keeps the last reading of the peer's process if boot replaces it, since deadlines may start on its clock.
func (e *estimator) recordEndedProcess(peer *peerState, boot bootID) {
	if peer.lastProbe.boot != 0 && peer.lastProbe.boot != boot {
		e.endedUptimes = append(e.endedUptimes[max(len(e.endedUptimes)+1-maxEndedProcesses, 0):], peer.extrapolateUptime(0))
	}
}

// confirmSnapshot raises snapshot.latest to the bound from the samples that were taken after it (rule T9). It
// returns false until a majority has such samples.
func (e *estimator) confirmSnapshot(snapshot *uptimeSnapshot, now reading) bool {
	offset, hasMajority := e.interval.boundOffsetAt(snapshot.instant, e.collectSamples(now))
	if hasMajority && snapshot.latest != 0 {
		snapshot.latest = max(snapshot.latest, order.Timestamp(snapshot.instant+offset))
		snapshot.uptimes = e.listUptimes(snapshot.instant)
	}
	return hasMajority
}

// confirmClosedSnapshot is confirmSnapshot, but withdraws snapshot.latest if the interval has opened since. A clock that is
// far ahead then counts, and a settlement would make its error final (rule T6).
func (e *estimator) confirmClosedSnapshot(snapshot *uptimeSnapshot, now reading) bool {
	isConfirmed := e.confirmSnapshot(snapshot, now)
	if isConfirmed && !e.readInterval(now).IsClosed() {
		snapshot.latest = 0
	}
	return isConfirmed
}

// BoundTime returns a time that is not before a past instant, or zero unless the interval is closed. It is within
// about a round trip of the instant if this node has probed its process, and otherwise the present. It does not
// allow for a freeze of this node's clocks, so no deadline may be set from it.
func (m *Monitor) BoundTime(instant order.Uptime) order.Timestamp {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.estimator.takeSnapshot(m.readClocks()).boundTime(instant)
}

// SnapshotAges returns a function that gives a lower bound on the age of an instant at this call, apart from the rate error of
// the monotonic clocks. It needs no interval, and gives zero unless this node has probed the instant's process since.
func (m *Monitor) SnapshotAges() func(order.Uptime) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.estimator.takeSnapshot(m.readClocks()).measureAge
}

// ListUptimes returns the monotonic clocks that this node knows, for the ConfirmBounds of another.
func (m *Monitor) ListUptimes() (reports []UptimeReport) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, known := range m.estimator.listUptimes(m.readMonotonicClock()) {
		reports = append(reports, UptimeReport{known.Process, known.Elapsed, known.lastReading})
	}
	return reports
}

// ConfirmBounds probes the peers, and returns a function like BoundTime for the instants before this call, which
// holds after a freeze too. That function returns zero if no majority replied within disagreementTimeout, or the interval has opened.
func (m *Monitor) ConfirmBounds(ctx context.Context) func(order.Uptime) order.Timestamp {
	return m.ConfirmReportedBounds(ctx, nil)
}

// ConfirmReportedBounds is ConfirmBounds that also dates instants by reports. Those precede this call, so their ages are only lower.
func (m *Monitor) ConfirmReportedBounds(ctx context.Context, reports []UptimeReport) func(order.Uptime) order.Timestamp {
	m.mutex.Lock()
	snapshot := m.estimator.takeSnapshot(m.readClocks())
	m.mutex.Unlock()
	m.RequestSamples()
	ctx, cancel := context.WithTimeout(ctx, disagreementTimeout)
	defer cancel()
	if err := timer.PollUntil(ctx, confirmationPollInterval, func() (bool, error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return m.estimator.confirmClosedSnapshot(&snapshot, m.readClocks()), nil
	}); err != nil {
		snapshot.latest = 0
	}
	for _, report := range reports {
		snapshot.uptimes = append(snapshot.uptimes, knownUptime{order.Uptime{Process: report.Process, Elapsed: report.Elapsed}, report.LastReading})
	}
	return snapshot.boundTime
}
