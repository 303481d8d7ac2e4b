// Package transport carries checksummed frames between the nodes of a cluster.
//
// Each pair of peers shares one TCP connection, which the node with the lower name dials and redials.
// Inside a large site it exists only while it is used; see SelectOnDemandPeers and Transport.Connect.
// Frames from one peer are delivered in order and at most once, across reconnections too; any frame
// may be lost. Bulk transfers use streams, which are connections of their own.
package transport

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/linkfault"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/platform/limits"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// Channel selects the handler of a frame.
type Channel uint8

// The channels of a connection. They share its order and its send queue.
const (
	ChannelReplica Channel = iota
	ChannelRouter
	ChannelProbe
	channelControl // handshakes and keepalives
	ChannelExchange
	channelCount
)

const (
	// keepaliveInterval is the period of the check for idle connections. An idle connection carries
	// a keepalive every second period.
	keepaliveInterval = 750 * time.Millisecond
	// keepalivesPerCongestionRestart gives 7.5 s, which must be less than the 10 s of restartCongestionControl.
	keepalivesPerCongestionRestart = 10
	// maxQuietFrameCount is the most frames in one such period on a connection whose replicas are quiescent.
	maxQuietFrameCount = 15
	// incompatibilityLogInterval is the least time between two log lines about input that cannot be read.
	incompatibilityLogInterval = 10 * time.Second
)

// Options configures a Transport.
type Options struct {
	// Cluster and Peers apply until Reconfigure.
	Cluster *config.Cluster
	Self    config.NodeID
	// Peers are the nodes to stay connected to. The relation must be symmetric.
	Peers []config.NodeID
	// Injector applies injected delay and faults to received frames. Nil turns injection off.
	Injector *linkfault.Injector
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// Identity turns on mutual TLS. Nil means clear text.
	Identity *security.Identity
	// Descriptors bounds handshakes and streams. It defaults to the process's limits.
	Descriptors limits.Descriptors
	// DialAddress defaults to the operating system's TCP.
	DialAddress func(ctx context.Context, network, address string) (net.Conn, error)
	// Dial connects to a node; the default is DialAddress with its PeerAddress.
	Dial func(ctx context.Context, node config.NodeID) (net.Conn, error)
}

// Transport is one node's end of its connections. Register all handlers before Serve; the other
// methods are safe for concurrent use.
type Transport struct {
	options Options
	process processID
	names   nameCache

	membership      atomic.Pointer[membership]
	membershipMutex sync.Mutex // serializes changes, and guards isServing
	isServing       bool
	bootstrap       atomic.Uint64
	versions        atomic.Pointer[Versions]

	frameHandlers      [channelCount]func(from config.NodeID, payload []byte)
	connectionHandlers []func(peer config.NodeID, isConnected bool)
	streamHandler      func(from config.NodeID, connection net.Conn)
	bootstrapHandler   func(from config.NodeID, bootstrap BootstrapID)

	// handshakes holds the accepted connections that have not identified themselves.
	handshakes                      *limits.ConnectionSet
	inboundStreams, outboundStreams *semaphore.Weighted

	ctx          context.Context // ends at Close
	cancel       context.CancelFunc
	servingMutex timer.Mutex // held while Serve runs
	goroutines   sync.WaitGroup
	// incompatibilityLogTime is that of the last such log line, or nil.
	incompatibilityLogTime atomic.Pointer[time.Time]
}

// NewListenConfig returns the configuration of a listener whose connections use the congestion control of links.
func NewListenConfig() net.ListenConfig { return net.ListenConfig{Control: selectCongestionControl} }

// New returns a Transport that connects to its peers once Serve runs.
func New(options Options) *Transport {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	if options.Descriptors == (limits.Descriptors{}) {
		options.Descriptors = limits.GetDescriptors()
	}
	t := &Transport{
		options:         options,
		process:         processID(rand.Uint64() | 1),
		names:           nameCache{lookUpHost: net.DefaultResolver.LookupHost, dialIP: (&net.Dialer{Control: selectCongestionControl}).DialContext},
		handshakes:      limits.NewConnectionSet(options.Descriptors.PeerHandshakes),
		inboundStreams:  semaphore.NewWeighted(int64(options.Descriptors.Streams)),
		outboundStreams: semaphore.NewWeighted(int64(options.Descriptors.Streams)),
	}
	if options.DialAddress == nil {
		options.DialAddress = t.names.dialAddress
	}
	if options.Dial == nil {
		t.options.Dial = func(ctx context.Context, node config.NodeID) (net.Conn, error) {
			return options.DialAddress(ctx, "tcp", t.getPeerAddress(ctx, node))
		}
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.membership.Store(&membership{})
	t.SetVersions(Versions{})
	t.Reconfigure(options.Cluster, options.Peers)
	return t
}

// Handle registers the handler of a channel. The handler owns payload. Calls for one peer are
// sequential. They run on a fiber, so a handler should not block.
func (t *Transport) Handle(channel Channel, handler func(from config.NodeID, payload []byte)) {
	t.frameHandlers[channel] = handler
}

// HandleConnectionChange adds a handler that is called before the first frame of each connection
// to a peer, and after its last. A failed Connect is reported as a disconnection too.
func (t *Transport) HandleConnectionChange(handler func(peer config.NodeID, isConnected bool)) {
	t.connectionHandlers = append(t.connectionHandlers, handler)
}

// Send queues a copy of payload for a peer, and never blocks. It returns false, and the frame is
// certain not to arrive, if the peer is disconnected, its queue would exceed MaxQueueSize, or
// payload exceeds MaxPayloadSize.
func (t *Transport) Send(to config.NodeID, channel Channel, payload []byte) bool {
	sender := t.getSender(to)
	if sender == nil || len(payload) > MaxPayloadSize {
		return false
	}
	outgoing := frame{channel: channel, bootstrap: t.getBootstrap(), payload: payload}
	if t.options.Injector != nil {
		outgoing.sendTime = time.Now().UnixNano()
	}
	return sender.sendFrame(outgoing)
}

// IsConnected reports whether a connection to the peer is established.
func (t *Transport) IsConnected(peer config.NodeID) bool { return t.getSender(peer) != nil }

// IsQuiet reports whether a peer is connected, and has lately been sent only a few frames a second.
func (t *Transport) IsQuiet(peer config.NodeID) bool {
	sender := t.getSender(peer)
	return sender != nil && sender.isQuiet.Load()
}

// Connect starts one attempt to connect to an on-demand peer, and never blocks. The connection carries
// no keepalives, so it ends once either end has sent nothing for silenceTimeout.
func (t *Transport) Connect(peer config.NodeID) {
	if p := t.membership.Load().getPeer(peer); p != nil {
		p.requestDial()
	}
}

func (t *Transport) getSender(peer config.NodeID) *sender {
	if p := t.membership.Load().getPeer(peer); p != nil {
		return p.sender.Load()
	}
	return nil
}

// Serve connects to the peers and accepts their connections until Close, after which it returns
// nil. It closes listener.
func (t *Transport) Serve(listener net.Listener) error {
	t.servingMutex.Lock()
	defer t.servingMutex.Unlock()
	if t.ctx.Err() != nil {
		return listener.Close()
	}
	defer t.goroutines.Wait()
	defer t.cancel()
	t.goroutines.Go(func() {
		<-t.ctx.Done()
		_ = listener.Close()
	})
	if isBBRMissing(listener) {
		t.options.Logger.Warn("the kernel does not offer BBR, so packet loss will slow the links; load the module tcp_bbr, and list bbr in net.ipv4.tcp_allowed_congestion_control")
	}
	t.goroutines.Go(t.sendKeepalives)
	t.setServing(true)
	defer t.setServing(false)
	return t.acceptConnections(listener)
}

// Close ends all connections and streams, and waits for running frame handlers.
func (t *Transport) Close() error {
	t.cancel()
	t.servingMutex.Lock()
	defer t.servingMutex.Unlock()
	return nil
}

func (t *Transport) acceptConnections(listener net.Listener) error {
	for {
		connection, err := listener.Accept()
		if err != nil {
			if t.ctx.Err() != nil {
				return nil
			}
			if errors.Is(err, net.ErrClosed) {
				return err
			}
			t.options.Logger.Warn("accepting a peer connection failed", "error", err)
			_ = timer.SleepFor(t.ctx, redialInterval) // After Close the next Accept ends the loop.
			continue
		}
		t.handshakes.AddConnection(connection)
		t.goroutines.Go(func() { t.admitConnection(connection) })
	}
}

func (t *Transport) admitConnection(connection net.Conn) {
	accepted, err := t.answerHandshake(connection)
	t.handshakes.RemoveConnection(connection)
	switch {
	case err != nil:
		if errors.Is(err, ErrIncompatible) || isCertificateError(err) {
			t.logIncompatibility("refused a peer connection", "address", connection.RemoteAddr(), "error", err)
		} else {
			t.options.Logger.Debug("peer handshake failed", "address", connection.RemoteAddr(), "error", err)
		}
		_ = connection.Close()
	case accepted.isStream:
		t.admitStream(accepted)
	default:
		t.membership.Load().peers[accepted.id].admitConnection(accepted.connection, accepted.process)
	}
}

// ReportInvalidFrame logs, at a bounded rate, that a handler could not decode a peer's payload.
func (t *Transport) ReportInvalidFrame(from config.NodeID, err error) {
	t.logIncompatibility("dropped a message", "peer", t.getNodeName(from), "error", err)
}

func (t *Transport) logIncompatibility(message string, attributes ...any) {
	now, last := time.Now(), t.incompatibilityLogTime.Load()
	if (last == nil || now.Sub(*last) >= incompatibilityLogInterval) && t.incompatibilityLogTime.CompareAndSwap(last, &now) {
		t.options.Logger.Error(message, attributes...)
	}
}

func (t *Transport) sendKeepalives() {
	for period := 1; timer.SleepFor(t.ctx, keepaliveInterval) == nil; period++ {
		current := t.membership.Load()
		for id, p := range current.peers {
			if p == nil || current.modes[id] == modeOnDemand {
				continue
			}
			if sender := p.sender.Load(); sender != nil {
				frameCount := sender.frameCount.Swap(0)
				sender.isQuiet.Store(frameCount <= maxQuietFrameCount)
				if frameCount == 0 {
					t.Send(p.id, channelControl, nil)
				}
				if period%keepalivesPerCongestionRestart == 0 {
					sender.socket.Control(restartCongestionControl)
				}
			}
		}
	}
}
