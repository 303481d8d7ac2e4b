// Package clock measures the delays between sites, and maintains the protocol clock, which orders proposals, and
// the interval, which bounds the true time for expiry.
//
// A node exchanges periodic probes with its peers at other sites. Each probe echoes the last one received,
// so one frame in each direction gives both ends a round trip and the offset between their monotonic
// clocks. Probes also carry the sender's clocks and its row of the delay matrix. Monitor does the
// I/O; the estimator and its two clocks are pure.
package clock

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/linkfault"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// Monitor probes a node's peers. It is safe for concurrent use.
type Monitor struct {
	transport *transport.Transport
	host      HostClocks
	startTime time.Time
	// startBootTime is the boot clock as of startTime.
	startBootTime time.Duration
	// legacyDelayRaised signals SaveLegacyDelay.
	legacyDelayRaised chan struct{}
	// sampleRequests signals serveSampleRequests.
	sampleRequests chan struct{}

	// saveMutex serializes SaveStepState, and guards savedSteps.
	saveMutex  timer.Mutex
	savedSteps stepState

	mutex     sync.Mutex
	estimator *estimator
	// holdoverStore may be nil.
	holdoverStore HoldoverStore
}

// NewMonitor returns a Monitor whose handlers are registered with peerTransport, which must not be
// serving yet. injector may be nil.
func NewMonitor(peerTransport *transport.Transport, cluster *config.Cluster, self config.NodeID,
	peers []config.NodeID, injector *linkfault.Injector,
) *Monitor {
	m := &Monitor{
		transport:         peerTransport,
		legacyDelayRaised: make(chan struct{}, 1),
		sampleRequests:    make(chan struct{}, 1),
		estimator:         newEstimator(cluster, self, peers, bootID(rand.Uint64()|1)),
	}
	m.SetHostClocks(systemClocks{injector})
	peerTransport.Handle(transport.ChannelProbe, m.HandleProbe)
	peerTransport.HandleConnectionChange(func(peer config.NodeID, isConnected bool) {
		if isConnected {
			m.sendProbe(peer, false)
		}
	})
	return m
}

// Reconfigure replaces the peers. The protocol clock and the delays between sites are kept.
func (m *Monitor) Reconfigure(cluster *config.Cluster, peers []config.NodeID) {
	m.mutex.Lock()
	addedPeers := m.estimator.setPeers(cluster, peers)
	m.mutex.Unlock()
	for _, peer := range addedPeers {
		m.sendProbe(peer, false)
	}
}

// Run sends probes and adjusts the clocks until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var sampler sync.WaitGroup
	defer sampler.Wait()
	sampler.Go(func() { m.serveSampleRequests(ctx) })
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for {
		m.mutex.Lock()
		duePeers := m.estimator.runTick(m.readAllClocks(), m.transport.IsQuiet)
		needsReply := !m.estimator.interval.isAgreed
		if m.holdoverStore != nil {
			now, bootTime := m.bracketClocks()
			m.estimator.interval.saveHoldover(m.holdoverStore, now, bootTime)
		}
		m.mutex.Unlock()
		for _, peer := range duePeers {
			m.sendProbe(peer, needsReply)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// RequestSamples has every peer probed for an immediate reply, which lowers order.Interval.SampleAge. It never blocks.
func (m *Monitor) RequestSamples() {
	select {
	case m.sampleRequests <- struct{}{}:
	default:
	}
}

func (m *Monitor) serveSampleRequests(ctx context.Context) {
	for timer.SleepFor(ctx, minRequestedProbeInterval) == nil {
		select {
		case <-m.sampleRequests:
		case <-ctx.Done():
			return
		}
		m.mutex.Lock()
		peers := m.estimator.peers
		m.mutex.Unlock()
		for _, peer := range peers {
			m.sendProbe(peer.id, true)
		}
	}
}

// Now reads the protocol clock, which never decreases once IsSynchronized. Until then it returns
// this node's wall clock, which must not be used to propose or close.
func (m *Monitor) Now() order.Timestamp {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if clock := &m.estimator.clock; clock.isSynchronized {
		return clock.readTime(m.readMonotonicClock())
	}
	return m.readClocks().wall
}

// ReadUptime reads the monotonic clock of order.Uptime. Unlike that of package time, it follows no fast slew.
func (m *Monitor) ReadUptime() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.readMonotonicClock()
}

// IsSynchronized reports whether the protocol clock and the interval's Earliest have been taken from a majority of
// the sites. Once true, it stays true.
func (m *Monitor) IsSynchronized() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.estimator.clock.isSynchronized && m.estimator.interval.hasEarliest
}

// ReadInterval returns bounds of the true time, which hold while at most a minority of the sites have wrong wall clocks.
func (m *Monitor) ReadInterval() order.Interval {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.readClocks()
	if interval := m.estimator.readInterval(now); interval.WallTime >= now.wall && !m.estimator.interval.hasStepped(now) {
		return interval
	}
	// Only the boot clock tells a step from a suspend. A suspend could also explain why the wall clock is ahead of the holdover.
	return m.estimator.readInterval(m.readAllClocks())
}

// GetRoundTrips returns symmetric site-by-site matrices: the median round trip, and how much longer
// a slow round trip takes. Unknown entries are 0, and a silent site keeps its last values. measured
// is a largest set of sites, this one included, whose mutual round trips are all known.
func (m *Monitor) GetRoundTrips() (matrix, jitter [][]time.Duration, measured knowledge.SiteSet) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.estimator.matrix.getRoundTrips()
}

// GetPeerRoundTrip returns the median round trip to a peer at another site, if one has been measured.
func (m *Monitor) GetPeerRoundTrip(peer config.NodeID) (time.Duration, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.estimator.peersByID[peer]
	if state == nil {
		return 0, false
	}
	return state.delay.roundTrip, state.delay.roundTrip > 0
}

// readClocks returns a reading in the cluster time, which includes any step since the last readAllClocks.
func (m *Monitor) readClocks() reading { return m.estimator.convertReading(m.readSystemClocks()) }

func (m *Monitor) readAllClocks() reading {
	return m.estimator.compensateReading(m.readAllSystemClocks())
}

// readMonotonicClock is a faster readSystemClocks().monotonic.
func (m *Monitor) readMonotonicClock() time.Duration {
	if elapsed := time.Since(m.startTime); !m.estimator.slew.needsSample(elapsed) {
		return m.estimator.slew.convertMonotonic(elapsed)
	}
	return m.readSystemClocks().monotonic
}

// readSystemClocks returns a reading with every step, but with a limited slew.
func (m *Monitor) readSystemClocks() reading {
	return m.estimator.slew.convertReading(m.readSlewedClocks())
}

// readSlewedClocks returns an unconverted reading, within slewSampleInterval of a sample of the slew.
func (m *Monitor) readSlewedClocks() reading {
	now := time.Now()
	for ; m.estimator.slew.needsSample(now.Sub(m.startTime)); now = time.Now() {
		m.estimator.observeSlew(now.Sub(m.startTime), m.host.ReadSlew())
	}
	return reading{
		monotonic: now.Sub(m.startTime),
		wall:      order.Timestamp(now.UnixNano()).Add(m.host.GetClockSkew()),
	}
}

// readAllSystemClocks also sets suspendedTime, which takes a system call.
func (m *Monitor) readAllSystemClocks() reading {
	bootTime, now := m.host.ReadBootClock(), m.readSlewedClocks()
	now.suspendedTime = bootTime - m.startBootTime - now.monotonic
	return m.estimator.slew.convertReading(now)
}

func (m *Monitor) sendProbe(peer config.NodeID, needsReply bool) {
	m.mutex.Lock()
	if !m.estimator.hasPeer(peer) {
		m.mutex.Unlock()
		return
	}
	outgoing := m.estimator.buildProbe(peer, m.readAllClocks(), needsReply)
	m.mutex.Unlock()
	encoder := codec.NewEncoder(make([]byte, 0, 128))
	serializeProbe(encoder, m.transport.GetClusterVersion(), &outgoing)
	m.transport.Send(peer, transport.ChannelProbe, encoder.GetBytes())
}

// HandleProbe drops a malformed probe, as if it were lost.
func (m *Monitor) HandleProbe(from config.NodeID, payload []byte) {
	var received probe
	decoder := codec.NewDecoder(payload)
	serializeProbe(decoder, formats.MaxCluster, &received)
	if err := decoder.Finish(); err != nil {
		m.transport.ReportInvalidFrame(from, err)
		return
	}
	m.mutex.Lock()
	if m.estimator.hasPeer(from) {
		if received.legacyDelay > m.estimator.legacyDelay && len(m.legacyDelayRaised) == 0 {
			m.legacyDelayRaised <- struct{}{}
		}
		m.estimator.receiveProbe(from, &received, m.readAllSystemClocks())
	}
	m.mutex.Unlock()
	if received.needsReply {
		m.sendProbe(from, false)
	}
}
