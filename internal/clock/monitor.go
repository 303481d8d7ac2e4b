// Package clock measures the delays between sites and maintains the protocol clock.
//
// A node exchanges periodic probes with its peers at other sites. Each probe echoes the last one received,
// so one frame in each direction gives both ends a round trip and the offset between their monotonic
// clocks. Probes also carry the sender's clocks and its row of the delay matrix. Monitor does the
// I/O; the estimator and the protocol clock are pure.
package clock

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/codec"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/linkfault"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/transport"
)

// Monitor probes a node's peers. It is safe for concurrent use.
type Monitor struct {
	transport  *transport.Transport
	injector   *linkfault.Injector
	startTime  time.Time
	recordPath string
	// clockStarted is closed once the protocol clock runs.
	clockStarted chan struct{}
	// maxLag and isRunning are copies of the clock's state, for readers that must not lock.
	maxLag    atomic.Int64
	isRunning atomic.Bool

	mutex     sync.Mutex
	estimator *estimator
	// isAwaitingSave keeps a running clock from use until its record is durable. Every committed write
	// thus leaves a record at a majority of the sites, of which any later majority has one.
	isAwaitingSave bool
}

// NewMonitor returns a Monitor whose handlers are registered with peerTransport, which must not be
// serving yet. injector may be nil.
func NewMonitor(peerTransport *transport.Transport, cluster *config.Cluster, self config.NodeID,
	peers []config.NodeID, injector *linkfault.Injector,
) *Monitor {
	m := &Monitor{
		transport:    peerTransport,
		injector:     injector,
		startTime:    time.Now(),
		clockStarted: make(chan struct{}),
		estimator:    newEstimator(cluster, self, peers, bootID(rand.Uint64())),
	}
	m.estimator.clock.onStart = func() { close(m.clockStarted) }
	peerTransport.Handle(transport.ChannelProbe, m.handleProbe)
	peerTransport.HandleConnectionChange(func(peer config.NodeID, isConnected bool) {
		if isConnected {
			m.sendProbe(peer)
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
		m.sendProbe(peer)
	}
}

// Run sends probes and adjusts the protocol clock until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for {
		m.mutex.Lock()
		duePeers := m.estimator.runTick(m.readClocks(), m.transport.IsQuiet)
		m.publishLagLocked()
		m.mutex.Unlock()
		for _, peer := range duePeers {
			m.sendProbe(peer)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// Now reads the protocol clock, which never decreases once IsSynchronized. Until then it returns
// this node's wall clock, which must not be used to propose or close.
func (m *Monitor) Now() order.Timestamp {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if clock := &m.estimator.clock; clock.isSynchronized {
		return clock.readTime(time.Since(m.startTime))
	}
	return m.readClocks().wall
}

// IsSynchronized reports whether the protocol clock has been taken from a majority of the sites.
// Once true, it stays true.
func (m *Monitor) IsSynchronized() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.estimator.clock.isSynchronized && !m.isAwaitingSave
}

// GetMaxLag returns an upper bound of the true time minus the protocol clock, without locking. Until
// isRunning it is the bound in this node's stored record, which the clock may exceed when it starts.
func (m *Monitor) GetMaxLag() (maxLag time.Duration, isRunning bool) {
	isRunning = m.isRunning.Load()
	return time.Duration(m.maxLag.Load()), isRunning
}

func (m *Monitor) publishLagLocked() {
	m.maxLag.Store(int64(m.estimator.clock.record.maxLag))
	m.isRunning.Store(m.estimator.clock.isSynchronized)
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

func (m *Monitor) readClocks() reading {
	now := time.Now()
	return reading{
		monotonic: now.Sub(m.startTime),
		wall:      order.Timestamp(now.UnixNano()).Add(m.injector.GetClockSkew()),
	}
}

func (m *Monitor) sendProbe(peer config.NodeID) {
	m.mutex.Lock()
	if !m.estimator.hasPeer(peer) {
		m.mutex.Unlock()
		return
	}
	outgoing := m.estimator.buildProbe(peer, m.readClocks())
	m.mutex.Unlock()
	encoder := codec.NewEncoder(make([]byte, 0, 128))
	codeProbe(encoder, &outgoing)
	m.transport.Send(peer, transport.ChannelProbe, encoder.GetBytes())
}

// handleProbe drops a malformed probe, as if it were lost.
func (m *Monitor) handleProbe(from config.NodeID, payload []byte) {
	var received probe
	decoder := codec.NewDecoder(payload)
	codeProbe(decoder, &received)
	if err := decoder.Finish(); err != nil {
		m.transport.ReportInvalidFrame(from, err)
		return
	}
	m.mutex.Lock()
	if m.estimator.hasPeer(from) {
		m.estimator.observeProbe(from, &received, m.readClocks())
		m.publishLagLocked()
	}
	m.mutex.Unlock()
	if received.needsReply {
		m.sendProbe(from)
	}
}
