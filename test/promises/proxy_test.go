package promises

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
)

const (
	// Small segments and receive buffers make the excess over a rate limit queue in the sending node's socket.
	proxySegmentSize, proxyReceiveBufferSize = 1400, 16 << 10
	proxyChunkSize                           = 4 << 10
	// maxBurstDuration is the idle time for which a link earns credit. It compensates for late timers.
	maxBurstDuration = 10 * time.Millisecond
)

// link is one direction between two sites, given by their indexes.
type link struct{ from, to int }

// peerProxy forwards the connections between nodes, and limits the rate of each link. All connections of a link share its rate.
type peerProxy struct {
	nodes []*node

	mutex          sync.Mutex
	bytesPerSecond int
	// idleTimes has an entry for each limited link: the time at which it has sent all reserved bytes.
	idleTimes map[link]time.Time
}

// startPeerProxy restarts every node behind a proxy on its peer address. The cluster must have no TLS and no later change of nodes.
func (r *run) startPeerProxy() {
	path := filepath.Join(r.cluster.GetDataDirectory(), "cluster.toml")
	cluster, err := config.Load(path)
	if err != nil {
		r.t.Fatal(err)
	}
	r.applyFault("kill", r.sites...)
	r.proxy = &peerProxy{nodes: r.nodes}
	firstPort := clustertest.ReservePorts(r.t, len(cluster.Nodes))
	for index := range cluster.Nodes {
		n := &cluster.Nodes[index]
		n.PeerListenAddress = "127.0.0.1:" + strconv.Itoa(firstPort+index)
		listener, err := (&net.ListenConfig{Control: limitSocketBuffers}).Listen(r.t.Context(), "tcp", n.PeerAddress)
		if err != nil {
			r.t.Fatal(err)
		}
		r.t.Cleanup(func() { _ = listener.Close() })
		go r.proxy.acceptConnections(listener, r.nodes[index], n.PeerListenAddress)
	}
	content, err := cluster.Encode()
	if err == nil {
		err = os.WriteFile(path, content, 0o600)
	}
	if err != nil {
		r.t.Fatal(err)
	}
	r.applyFault("start", r.sites...)
	r.waitUntilReady(r.sites)
}

func limitSocketBuffers(_, _ string, connection syscall.RawConn) error {
	var optionError error
	err := connection.Control(func(descriptor uintptr) {
		optionError = errors.Join(syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, proxySegmentSize),
			syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, proxyReceiveBufferSize))
	})
	return errors.Join(err, optionError)
}

// setLimits limits each of links to bytesPerSecond, and removes the limit of every other link.
func (p *peerProxy) setLimits(links []link, bytesPerSecond int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bytesPerSecond, p.idleTimes = bytesPerSecond, map[link]time.Time{}
	for _, l := range links {
		p.idleTimes[l] = time.Time{}
	}
}

// reserveBytes returns how long l takes to send its earlier reservations and byteCount more.
func (p *peerProxy) reserveBytes(l link, byteCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	idleTime, isLimited := p.idleTimes[l]
	if !isLimited {
		return 0
	}
	delay := max(time.Until(idleTime), -maxBurstDuration) + time.Duration(byteCount)*time.Second/time.Duration(p.bytesPerSecond)
	p.idleTimes[l] = time.Now().Add(delay)
	return delay
}

func (p *peerProxy) acceptConnections(listener net.Listener, acceptor *node, listenAddress string) {
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		go p.forwardConnection(accepted, acceptor, listenAddress)
	}
}

func (p *peerProxy) forwardConnection(accepted net.Conn, acceptor *node, listenAddress string) {
	defer func() { _ = accepted.Close() }()
	// The dialer's handshake is one write, which contains the names of both nodes.
	handshake := make([]byte, proxyChunkSize)
	size, _ := accepted.Read(handshake)
	dialerIndex := slices.IndexFunc(p.nodes, func(n *node) bool { return n != acceptor && bytes.Contains(handshake[:size], []byte(n.Name)) })
	if dialerIndex < 0 {
		return
	}
	dialed, err := (&net.Dialer{Control: limitSocketBuffers}).Dial("tcp", listenAddress)
	if err != nil {
		return
	}
	dialerSite := p.nodes[dialerIndex].siteIndex
	go p.copyBytes(dialed, io.MultiReader(bytes.NewReader(handshake[:size]), accepted), link{dialerSite, acceptor.siteIndex})
	p.copyBytes(accepted, dialed, link{acceptor.siteIndex, dialerSite})
}

// copyBytes copies at the rate of l until an error, and then closes destination.
func (p *peerProxy) copyBytes(destination net.Conn, source io.Reader, l link) {
	defer func() { _ = destination.Close() }()
	chunk := make([]byte, proxyChunkSize)
	for {
		size, err := source.Read(chunk)
		if err != nil {
			return
		}
		time.Sleep(p.reserveBytes(l, size))
		if _, err := destination.Write(chunk[:size]); err != nil {
			return
		}
	}
}
