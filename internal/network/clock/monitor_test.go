package clock

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/network/linkfault"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestMonitorsMeasureInjectedDelayAndIgnoreSkewedSite(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	network := transporttest.NewNetwork(t, 3, 2, roundTrip)
	network.ApplyFault(t, func(s *linkfault.State) { s.SkewClocks(3_600_000, "site0/0", "site0/1") })
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	var monitors []*Monitor
	for index, injector := range network.Injectors {
		self := config.NodeID(index)
		peers := placement.New(network.Cluster).GetPeers(self)
		peerTransport := transport.New(transport.Options{
			Cluster: network.Cluster, Self: self, Peers: peers, Injector: injector, Logger: slog.New(slog.DiscardHandler),
		})
		monitor := NewMonitor(peerTransport, network.Cluster, self, peers, injector)
		monitors = append(monitors, monitor)
		goroutines.Go(func() { _ = peerTransport.Serve(network.Listeners[self]) })
		goroutines.Go(func() {
			monitor.Run(t.Context())
			_ = peerTransport.Close()
		})
	}
	for index, monitor := range monitors {
		testutil.WaitUntil(t, "all delays are measured", func() bool {
			_, _, measured := monitor.GetRoundTrips()
			_, isPeerMeasured := monitor.GetPeerRoundTrip(config.NodeID((index + 2) % len(monitors)))
			return measured.Count() == 3 && isPeerMeasured && monitor.IsSynchronized()
		})
		if matrix, _, _ := monitor.GetRoundTrips(); matrix[1][2] < roundTrip {
			t.Errorf("node %d measured %v; expected at least %v", index, matrix[1][2], roundTrip)
		}
		if offset := time.Until(time.Unix(0, int64(monitor.Now()))); offset.Abs() > time.Minute {
			t.Errorf("protocol clock of node %d is off by %v", index, offset)
		}
	}
}
