//go:build linux

package nodesim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/node"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
)

// Machine runs one node. One goroutine at a time may call its methods.
type Machine struct {
	config.Node
	// ClusterVersions is the range that the next process supports. Beyond formats.MaxCluster, it writes the formats of that.
	ClusterVersions version.Range
	cluster         *Cluster
	address         netip.Addr
	random          *rand.Rand
	disk            *disk
	memory          *diskproof.Memory
	clocks          hostClocks
	process         *process // nil while the node is down
	// dropsProbes discards the clock probes that the node receives, and no other frames.
	dropsProbes atomic.Bool
}

type process struct {
	clusterVersion *version.Active
	processor      *processor
	sockets        *simnet.Host
	requestStop    context.CancelFunc
	exited         chan struct{}
	isKilled       atomic.Bool
}

// hostClocks implements clock.HostClocks.
type hostClocks struct {
	bootTime time.Time
	skew     *atomic.Int64
	// From slewStart, unless that is nil, 1/slewDivisor of the simulated time is a time daemon's slew.
	slewStart *atomic.Pointer[time.Time]
	// frozenDuration is reported as slew, which stops the node's monotonic and protocol clocks for that long.
	frozenDuration *atomic.Int64
}

// slewDivisor makes the clocks faster than the true time by a twelfth.
const slewDivisor = 13

func (c hostClocks) ReadSlew() time.Duration {
	slew := time.Duration(c.frozenDuration.Load())
	if start := c.slewStart.Load(); start != nil {
		slew += time.Since(*start) / slewDivisor
	}
	return slew
}

func (c hostClocks) ReadBootClock() time.Duration { return time.Since(c.bootTime) }
func (c hostClocks) GetClockSkew() time.Duration  { return time.Duration(c.skew.Load()) }

func (m *Machine) logAction(action string, attributes ...any) {
	m.cluster.logger.With("node", m.Name).Warn("simulator: "+action, attributes...)
}

// Start starts the node, which must be down, and does not wait until it serves.
func (m *Machine) Start() { m.startProcess(m.cluster.reportFailure) }

func (m *Machine) startProcess(reportFailure func(error)) {
	m.logAction("start")
	c, file := m.cluster, m.cluster.GetConfiguration()
	stopRequest, requestStop := context.WithCancel(context.Background())
	p := &process{clusterVersion: new(version.Active), processor: newProcessor(), requestStop: requestStop, exited: make(chan struct{})}
	p.sockets = c.network.AddHost(m.address, p.processor.recordTransfer)
	m.process = p
	host := node.Host{
		FileSystem: m.disk, Memory: m.memory, Clocks: m.clocks, Listen: p.sockets.Listen, Dial: p.sockets.DialContext, WrapMachine: p.processor.wrapMachine,
		ShouldDropProbe: m.dropsProbes.Load, ClusterVersion: p.clusterVersion, ClusterVersions: m.ClusterVersions, OmitsProcessMetrics: true,
	}
	c.processes.Go(func() {
		defer close(p.exited)
		p.processor.adoptGoroutine(m.Name)
		threadContext, stopThread := context.WithCancel(context.Background())
		defer stopThread()
		go p.processor.thread.Run(threadContext, p.processor.runTurn)
		self, err := file.FindNode(m.Name)
		if err == nil {
			err = node.Run(stopRequest, host, file, self, c.newNodeLogger(m.Name, &p.isKilled))
		}
		if err != nil && !p.isKilled.Load() {
			reportFailure(fmt.Errorf("node %s stopped: %w", m.Name, err))
		}
	})
}

// IsRunning reports whether the node has a process, paused or not.
func (m *Machine) IsRunning() bool { return m.process != nil }

// Stop drains the node, as SIGTERM does, and waits until it has exited.
func (m *Machine) Stop() {
	m.logAction("stop")
	m.process.requestStop()
	<-m.process.exited
	m.detachProcess(false)
}

// Kill ends the process as SIGKILL does: its connections close, and its unsynced writes stay.
func (m *Machine) Kill() {
	m.logAction("kill")
	m.detachProcess(false)
}

// PowerOff ends the process without closing its connections. The machine loses its memory and about half of its unsynced writes.
func (m *Machine) PowerOff() {
	m.logAction("power off")
	m.detachProcess(true)
}

// Wipe kills the node and empties its disk.
func (m *Machine) Wipe() {
	m.logAction("wipe")
	m.detachProcess(false)
	m.disk = newDisk(vfs.NewCrashableMem())
}

// detachProcess gives the machine copies of its disk and memory. A goroutine cannot be killed, so the process
// then shuts down on the originals, without a network.
func (m *Machine) detachProcess(isPowerOff bool) {
	p, unsyncedPercent := m.process, 100
	p.isKilled.Store(true)
	p.sockets.Stop(isPowerOff)
	m.process, m.memory = nil, m.memory.Clone()
	if isPowerOff {
		m.memory, m.clocks.bootTime, unsyncedPercent = &diskproof.Memory{}, time.Now(), 50
	}
	var err error
	if m.disk, err = m.disk.cloneAfterCrash(unsyncedPercent, m.random); err != nil {
		m.cluster.reportFailure(errors.Join(fmt.Errorf("copy the disk of %s", m.Name), err))
	}
	p.processor.setPaused(false)
	p.requestStop()
}

// SetPaused stops or resumes the node's fibers and its output. Its other goroutines keep running.
func (m *Machine) SetPaused(isPaused bool) {
	m.logAction("set paused", "is_paused", isPaused)
	m.process.processor.setPaused(isPaused)
	m.process.sockets.SetPaused(isPaused)
}

// SetSlowdown multiplies the CPU costs of the running process by factor.
func (m *Machine) SetSlowdown(factor int) {
	m.logAction("set slowdown", "factor", factor)
	m.process.processor.slowdown.Store(int64(factor))
}

// SetSyncDuration sets the time of each write to the log, until the process ends.
func (m *Machine) SetSyncDuration(duration time.Duration) {
	m.logAction("set sync duration", "duration", duration)
	m.disk.syncDuration.Store(int64(duration))
}

// SetStoreOpenDuration makes the next start of a node that is down as slow as with a large store.
func (m *Machine) SetStoreOpenDuration(duration time.Duration) {
	m.disk.openDuration.Store(int64(duration))
}

// SetClockSkew sets the error of the machine's wall clock.
func (m *Machine) SetClockSkew(skew time.Duration) {
	m.logAction("set clock skew", "skew", skew)
	m.clocks.skew.Store(int64(skew))
}

// GetAdminClient returns a client of the node's admin address.
func (m *Machine) GetAdminClient() admin.Client {
	return admin.Client{Address: m.AdminAddress, Credentials: m.cluster.getCredentials()}
}

// SetExecutionCost sets the CPU time of each proposal's execution, until the process ends.
func (m *Machine) SetExecutionCost(cost time.Duration) {
	m.logAction("set execution cost", "cost", cost)
	m.process.processor.extraExecutionCost.Store(int64(cost - executionCost))
}

// StallProcessor stops the running process for duration, as a hypervisor does. Unlike SetPaused, it interrupts a fiber's turn.
func (m *Machine) StallProcessor(duration time.Duration) {
	m.process.processor.stallEnd.Store(time.Now().Add(duration).UnixNano())
}
