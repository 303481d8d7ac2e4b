// Package simnet is a TCP network in memory, for use under testing/synctest. It models delay, jitter, link rates,
// socket buffers, cuts, slow start and the delay of retransmissions.
package simnet

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/platform/timer"
)

// synRetryInterval is the time after which a dial without an answer is repeated.
const synRetryInterval = time.Second

// Condition describes one direction between two machines.
type Condition struct {
	Delay, MaxJitter time.Duration
	// BytesPerSecond is shared by the connections of the link. 0 is unlimited.
	BytesPerSecond int
	// LossRate is the probability that a packet is lost. It then arrives a round trip late, and later packets wait for it.
	LossRate float64
	// IsCut keeps data in the sender's buffer.
	IsCut bool
	// HasSlowStart limits each connection to a congestion window and a pacing rate, at an MTU of 1,500.
	HasSlowStart bool
}

type link struct {
	Condition
	random *rand.Rand
	// idleTime is when the link has sent every segment that it was given.
	idleTime time.Time
}

// Network connects hosts. It is safe for concurrent use.
type Network struct {
	seed                uint64
	getInitialCondition func(from, to netip.Addr) Condition

	mutex   sync.Mutex // guards the hosts, listeners and streams too
	hosts   map[netip.Addr]*Host
	links   map[[2]netip.Addr]*link
	streams []*stream
	trace   *xxhash.Digest
}

// New returns a network without hosts, whose jitter depends on seed.
func New(seed uint64, getInitialCondition func(from, to netip.Addr) Condition) *Network {
	return &Network{seed: seed, getInitialCondition: getInitialCondition, hosts: map[netip.Addr]*Host{}, links: map[[2]netip.Addr]*link{}, trace: xxhash.New()}
}

func (n *Network) getLinkLocked(from, to netip.Addr) *link {
	key := [2]netip.Addr{from, to}
	if n.links[key] == nil {
		random := rand.New(rand.NewPCG(n.seed, xxhash.Sum64(append(from.AsSlice(), to.AsSlice()...))))
		n.links[key] = &link{Condition: n.getInitialCondition(from, to), random: random}
	}
	return n.links[key]
}

// ChangeCondition applies change to the link from one address to another. Segments in flight are not affected.
func (n *Network) ChangeCondition(from, to netip.Addr, change func(*Condition)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change(&n.getLinkLocked(from, to).Condition)
	n.advanceStreamsLocked()
}

func (n *Network) advanceStreamsLocked() {
	n.streams = slices.DeleteFunc(n.streams, func(s *stream) bool { return s.hasEndArrived && s.isReaderClosed })
	for _, s := range n.streams {
		s.advanceLocked()
	}
}

// GetTraceDigest returns a hash of the arrival time and size of every segment so far.
func (n *Network) GetTraceDigest() uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.trace.Sum64()
}

func (n *Network) traceArrivalLocked(arrived segment) {
	var record [16]byte
	binary.LittleEndian.PutUint64(record[:], uint64(arrived.arrivalTime.UnixNano()))
	binary.LittleEndian.PutUint64(record[8:], uint64(arrived.size))
	_, _ = n.trace.Write(record[:]) // It never fails.
}

// Host holds the sockets of one process.
type Host struct {
	network *Network
	address netip.Addr
	// recordTransfer is called for each read by a fiber, and for each write.
	recordTransfer func(readSize int)

	listeners           map[uint16]*listener
	lastPort            uint16
	isPaused, isStopped bool
}

// AddHost replaces the host at address, which must be stopped. If that was powered off, its connections are now reset.
func (n *Network) AddHost(address netip.Addr, recordTransfer func(readSize int)) *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.hosts[address]; previous != nil {
		previous.isPaused = false
		n.advanceStreamsLocked()
	}
	n.hosts[address] = &Host{network: n, address: address, recordTransfer: recordTransfer, listeners: map[uint16]*listener{}}
	return n.hosts[address]
}

// SetPaused withholds or releases what the host sends.
func (h *Host) SetPaused(isPaused bool) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.isPaused = isPaused
	h.network.advanceStreamsLocked()
}

// Stop closes the host's connections, and refuses new ones. After a power-off, unsent data is lost and no peer is told.
func (h *Host) Stop(isPowerOff bool) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.isStopped, h.isPaused = true, isPowerOff
	for _, s := range h.network.streams {
		if s.sender == h {
			if isPowerOff {
				s.dropUnsentLocked()
			}
			s.closeWriterLocked()
		}
		if s.receiver == h {
			s.closeReaderLocked()
		}
	}
}

// DialContext connects to address, which has the form IP:port.
func (h *Host) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	target, err := netip.ParseAddrPort(address)
	for err == nil {
		h.network.mutex.Lock()
		outbound, inbound := h.network.getLinkLocked(h.address, target.Addr()), h.network.getLinkLocked(target.Addr(), h.address)
		roundTrip := outbound.Delay + inbound.Delay
		h.network.mutex.Unlock()
		if err = timer.SleepFor(ctx, roundTrip); err != nil {
			break
		}
		var dialed *connection
		if dialed, err = h.tryConnect(target, outbound, inbound); dialed != nil {
			return dialed, nil
		}
		if err == nil {
			err = timer.SleepFor(ctx, synRetryInterval-roundTrip)
		}
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(target), Err: err}
}

// tryConnect returns neither a connection nor an error if target does not answer.
func (h *Host) tryConnect(target netip.AddrPort, outbound, inbound *link) (*connection, error) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	remote := h.network.hosts[target.Addr()]
	switch {
	case h.isStopped || remote == nil || remote.isStopped && remote.isPaused || outbound.IsCut || inbound.IsCut:
		return nil, nil
	case remote.isStopped || remote.listeners[target.Port()] == nil:
		return nil, syscall.ECONNREFUSED
	}
	h.lastPort++
	local := netip.AddrPortFrom(h.address, h.lastPort|1<<15)
	output, input := newStreamLocked(h, remote, outbound, inbound), newStreamLocked(remote, h, inbound, outbound)
	remote.listeners[target.Port()].queueLocked(&connection{local: target, remote: local, input: output, output: input})
	return &connection{local: local, remote: target, input: input, output: output}, nil
}
