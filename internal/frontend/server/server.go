// Package server speaks the Redis protocol to clients and passes their data commands to a Backend.
//
// A connection has two fibers. The reader parses requests, answers connection commands and
// submits the rest without waiting for them. The writer sends the replies in request order, as many
// in one system call as are complete. They meet in a pipeline, which also applies the limits.
package server

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/admin/audit"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/commandstats"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/frontend/slowlog"
	"github.com/vurelia/onetrip/internal/frontend/waitqueue"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/limits"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	acceptRetryInterval = 50 * time.Millisecond
	defaultReadTimeout  = 30 * time.Second
	defaultWriteTimeout = time.Minute
	defaultLoginTimeout = 30 * time.Second
	// maxHandshakeCount bounds the TLS handshakes in progress.
	maxHandshakeCount = 4096
)

// Backend runs compiled commands.
type Backend interface {
	// SubmitFrom never blocks. It calls done exactly once, by the Deadline, from any goroutine, with a RESP2
	// reply that nobody modifies afterwards. connection.Session is unique on this node. Calls
	// of one connection are made in order, and the backend orders those that share a key.
	SubmitFrom(connection *router.Connection, operation command.Operation, done func(reply []byte))
	// ShouldRefuse reports whether a read or write of session on slot is to get -OVERLOADED without a call of SubmitFrom.
	ShouldRefuse(session uint64, slot uint16) bool
}

// Options configures a Server.
type Options struct {
	Backend   Backend
	Cluster   *config.Cluster
	Placement *placement.Map
	Self      config.NodeID
	// ProbeSite, unless nil, never blocks. A request for the topology repeats it while isPending holds. Layout.Unserved is then current.
	ProbeSite func() (isPending bool)
	// CountUnavailableSlots, unless nil, returns the number of slots whose commands would be refused. It never blocks.
	CountUnavailableSlots func() int
	// CountKeys, unless nil, returns a recent number of keys in the cluster. It never blocks.
	CountKeys func() (keyCount int64, isKnown bool)
	// StoredLengths describes the values of this node's replicas. It may be nil.
	StoredLengths *rowformat.LengthTable
	// Waiters is notified by this node's replicas. It defaults to a table that nothing notifies.
	Waiters *waitqueue.Table
	// PubSub holds the subscriptions. The caller closes it.
	PubSub *pubsub.Hub
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// Audit defaults to a log on Logger.
	Audit *audit.Log
	// MaxConnectionCount bounds the open connections; a further one replaces an idle one, or gets an error and is closed.
	// It defaults to what the process's descriptor and heap limits allow.
	MaxConnectionCount int
	// MaxClientBytes limits the memory of all partial requests, queued transactions and unsent replies. It defaults to
	// 256 MiB, or to a quarter of the Go runtime's memory limit if that is less.
	MaxClientBytes int
	// ReadTimeout is how long a client may send nothing inside a request or a large transaction before it is
	// disconnected, and how long it may be idle before a new connection can replace it. It defaults to 30 s.
	ReadTimeout time.Duration
	// WriteTimeout is how long a client may read nothing, with the socket
	// buffers full, before it is disconnected. It defaults to one minute.
	WriteTimeout time.Duration
	// RequestTimeout is the time from a request's arrival to its deadline. It defaults to operation.RequestTimeout.
	RequestTimeout time.Duration
	// WatchTimeout is how long the EXECs of one pipeline may wait for their WATCHes in all. It defaults to 650 ms.
	WatchTimeout time.Duration
	// MaxOrderWait is how long listings and writes may wait for each other in all, before listings stop waiting. It defaults to 1.5 s.
	MaxOrderWait time.Duration
	// TLS is nil for clear text.
	TLS *tls.Config
	// Users is nil if no login is required.
	Users *security.Users
	// LoginTimeout bounds the TLS handshake, and then the time until the login. It defaults to 30 s.
	LoginTimeout time.Duration
	// ClusterVersion is the node's. Nil selects the latest.
	ClusterVersion *version.Active
}

// Server accepts client connections. It is safe for concurrent use.
type Server struct {
	// Refusals counts the replies that were sent with an availability error.
	Refusals RefusalCounts
	// SlowSubscriberCount counts the subscribers that were disconnected for their unsent output.
	SlowSubscriberCount atomic.Uint64
	// Statistics has the calls, errors and latencies by command. statisticsBySpec caches its entries by registry.Spec.Index.
	Statistics       commandstats.Table
	WritePhases      WritePhases
	statisticsBySpec []atomic.Pointer[commandstats.Command]
	slowLog          *slowlog.Log
	// commandCount counts the commands that the connections have dispatched.
	commandCount atomic.Uint64

	options        Options
	compileOptions command.Options
	startTime      time.Time
	view           atomic.Pointer[siteView]
	isDraining     atomic.Bool
	// polledKeyCount is the number of keys of other nodes that blocked clients probe periodically.
	polledKeyCount    atomic.Int64
	replySizes        replySizeTable
	memory            memoryBudget
	refusedWrites     refusalTable
	idleClients       idleQueue
	goroutines        sync.WaitGroup
	backgroundContext context.Context // ends at Close
	cancelBackground  context.CancelFunc

	mutex       sync.Mutex
	isClosed    bool
	listeners   []net.Listener
	connections map[uint64]*connection
	lastSession uint64
	handshakes  list.List // of *handshake, the oldest first
}

// New returns a Server that is not yet listening.
func New(options Options) *Server {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	if options.Audit == nil {
		options.Audit = audit.New(options.Logger)
	}
	if options.Waiters == nil {
		options.Waiters = new(waitqueue.Table)
	}
	if options.MaxConnectionCount == 0 {
		options.MaxConnectionCount = computeMaxConnectionCount(limits.GetDescriptors().ClientConnections, limits.GetHeapLimit(), options.TLS != nil)
	}
	if options.WriteTimeout == 0 {
		options.WriteTimeout = defaultWriteTimeout
	}
	if options.LoginTimeout == 0 {
		options.LoginTimeout = defaultLoginTimeout
	}
	options.RequestTimeout = cmp.Or(options.RequestTimeout, operation.RequestTimeout)
	options.WatchTimeout = cmp.Or(options.WatchTimeout, defaultWatchTimeout)
	options.MaxOrderWait = cmp.Or(options.MaxOrderWait, defaultMaxOrderWait)
	options.ReadTimeout = cmp.Or(options.ReadTimeout, defaultReadTimeout)
	s := &Server{
		memory:         memoryBudget{limitBytes: cmp.Or(options.MaxClientBytes, computeClientMemoryLimit()), maxRoutedBytes: router.ComputeMaxConnectionBytes()},
		options:        options,
		compileOptions: command.Options{TokenRetention: options.Cluster.TokenRetention, Scripts: new(command.ScriptCache), ClusterVersion: options.ClusterVersion},
		startTime:      time.Now(),
		connections:    map[uint64]*connection{},
	}
	s.statisticsBySpec, s.slowLog = make([]atomic.Pointer[commandstats.Command], command.CountSpecs()), slowlog.New()
	for _, name := range []string{"get", "set", "exec"} { // Their metrics exist before the first call.
		s.Statistics.GetCommand(name)
	}
	s.Reconfigure(Layout{Cluster: options.Cluster, Placement: options.Placement})
	s.backgroundContext, s.cancelBackground = context.WithCancel(context.Background())
	s.goroutines.Go(func() { s.runEviction(s.backgroundContext) })
	return s
}

// Serve accepts connections to the client address. It returns nil after Close, which closes listener.
func (s *Server) Serve(listener net.Listener) error { return s.acceptConnections(listener, false) }

// ServeShard is Serve for the shard address, which shows the owners of the slots and refuses DBSIZE, SCAN and KEYS.
func (s *Server) ServeShard(listener net.Listener) error { return s.acceptConnections(listener, true) }

func (s *Server) acceptConnections(listener net.Listener, isShard bool) error {
	s.mutex.Lock()
	isClosed := s.isClosed
	s.listeners = append(s.listeners, listener)
	s.mutex.Unlock()
	if isClosed {
		return listener.Close()
	}
	for {
		socket, err := listener.Accept()
		if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
			_ = tcpSocket.SetReadBuffer(maxUnreadBytes / 2) // Linux doubles the value. It fails only for a closed socket.
		}
		if err == nil {
			s.evictIdleClientIfFull()
		}
		switch {
		case err == nil && s.options.TLS != nil:
			s.startTLS(socket, isShard)
		case err == nil:
			s.startConnection(socket, isShard)
		case errors.Is(err, net.ErrClosed):
			return nil
		default:
			s.options.Logger.Warn("accepting a client connection failed", "error", err)
			time.Sleep(acceptRetryInterval)
		}
	}
}

func (s *Server) startConnection(socket net.Conn, isShard bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		_ = socket.Close()
		return
	}
	if len(s.connections) >= s.options.MaxConnectionCount {
		s.goroutines.Go(func() {
			refuseConnection(socket, fmt.Sprintf("ERR max number of clients reached: the limit is %d", s.options.MaxConnectionCount))
		})
		return
	}
	s.lastSession++
	client, err := newConnection(s, s.lastSession, socket, isShard)
	if err != nil {
		s.options.Logger.Warn("setting up a client connection failed", "error", err)
		return
	}
	s.connections[client.routing.Session] = client
	s.goroutines.Add(1)
	client.startFibers(func() {
		defer s.goroutines.Done()
		s.removeConnection(client)
	})
}

func (s *Server) removeConnection(client *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, client.routing.Session)
}

func refuseConnection(socket net.Conn, message string) {
	_ = socket.SetDeadline(time.Now().Add(lingerTimeout))
	_, _ = socket.Write(resp.AppendError(nil, message))
	_ = socket.Close()
}

func (s *Server) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.connections))
}

// GetConnectionCount returns the number of open client connections.
func (s *Server) GetConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

// Close closes the listeners and connections, and waits until nothing more is submitted to the
// Backend. Replies that are still pending are discarded.
func (s *Server) Close() error {
	s.cancelBackground()
	s.mutex.Lock()
	s.isClosed = true
	var errs []error
	for _, listener := range s.listeners {
		if err := listener.Close(); !errors.Is(err, net.ErrClosed) {
			errs = append(errs, err)
		}
	}
	for _, client := range s.connections {
		client.abortConnection()
	}
	s.mutex.Unlock()
	s.goroutines.Wait()
	return errors.Join(errs...)
}
