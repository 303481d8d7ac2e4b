package server

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/fiber"
	"github.com/vurelia/onetrip/internal/resp"
	"github.com/vurelia/onetrip/internal/router"
)

const (
	// maxBatchBytes bounds the replies of one write system call, unless one reply is larger.
	maxBatchBytes = 128 << 10
	// lingerTimeout bounds the wait for a client to close its side after the last reply.
	lingerTimeout = time.Second
	// discardChunkBytes is the input between two checks of lingerTimeout, for a client that never pauses.
	discardChunkBytes = 32 << 10
)

var (
	replyOK         = []byte(resp.OK)
	writeBufferPool = sync.Pool{New: func() any { return new([maxBatchBytes]byte) }}
)

// connection is one client's session.
type connection struct {
	server    *Server
	socket    fiber.Socket
	pipeline  *pipeline
	startTime time.Time
	// isShard is set for a connection to the shard address.
	isShard bool
	// countedSlots is the value of siteView.countedSlots at the connection's start, or at its last DBSIZE or SCAN.
	countedSlots *command.SlotRange
	// masterSeed is random, so that the clients that are shown a single master spread over the site.
	masterSeed int

	localAddress, remoteAddress net.Addr
	inputState                  atomic.Int32 // see stoppableInput
	// hasPartialRequest is set if the reader's latest read of the socket continues a request.
	hasPartialRequest     atomic.Bool
	routing               router.Connection
	inputWait, outputWait clientWait
	// inputMemory has the buffer of requests, and transaction.
	inputMemory memoryAccount

	// identityMutex guards the writes to identity, and its reads by other connections.
	identityMutex sync.Mutex
	identity      identity

	// Owned by the reader fiber.
	requests       *resp.RequestReader
	transaction    transaction
	deferred       deferredReplies
	unqueuedGuards unqueuedGuards
	// watchWait is how long the reader has waited for WATCH replies since it last ran out of input.
	watchWait  time.Duration
	isQuitting bool
	// hasCapacity is set from a successful waitForCapacity until the next request enters the pipeline.
	hasCapacity bool
}

// newConnection takes ownership of accepted, and closes it after an error.
func newConnection(server *Server, session uint64, accepted net.Conn, isShard bool) (*connection, error) {
	socket, err := fiber.NewSocket(accepted)
	if err != nil {
		return nil, err
	}
	c := &connection{
		server: server, routing: router.Connection{Session: session}, socket: socket, startTime: time.Now(),
		localAddress: accepted.LocalAddr(), remoteAddress: accepted.RemoteAddr(), isShard: isShard, masterSeed: rand.Int(),
		countedSlots: server.view.Load().countedSlots,
		pipeline:     newPipeline(&server.memory), inputMemory: memoryAccount{budget: &server.memory}, identity: identity{protocol: resp.RESP2},
	}
	c.outputWait.endWait()
	c.requests = resp.NewRequestReader(stoppableInput{&clientInput{connection: c}, &c.inputState})
	c.requests.CheckBufferSize = c.checkInputMemory
	socket.SetReadWaitCallback(c.flushDeferredReplies)
	return c, nil
}

// serveRequests runs the connection, on its reader fiber, until it is closed. A client that only closes its
// sending side still gets every reply.
func (c *connection) serveRequests() {
	reader := c.pipeline.reader
	var isWriterFinished atomic.Bool
	c.pipeline.writer.Start(func() {
		c.writeReplies()
		_ = c.socket.CloseWrite() // After a failure, discardInput ends at the error or its deadline.
		isWriterFinished.Store(true)
		reader.Resume()
	})
	c.readRequests()
	c.flushDeferredReplies()
	c.requests, c.transaction = nil, transaction{}
	c.inputMemory.setHeldBytes(0)
	c.pipeline.closeInput()
	for !isWriterFinished.Load() {
		reader.Suspend()
	}
	c.discardInput()
	c.abortConnection()
}

func (c *connection) abortConnection() {
	c.pipeline.abortRequests()
	_ = c.socket.Close()
}

// discardInput reads until the client closes. Closing a socket with unread input resets the
// connection, which could destroy the last replies.
func (c *connection) discardInput() {
	deadline := time.Now().Add(lingerTimeout)
	input := fiber.Reader{Socket: c.socket, Fiber: c.pipeline.reader, GetDeadline: func() time.Time { return deadline }}
	for err := error(nil); err == nil && time.Until(deadline) > 0; {
		_, err = io.CopyN(io.Discard, input, discardChunkBytes)
	}
}

func (c *connection) readRequests() {
	for !c.isQuitting && (c.hasCapacity || c.pipeline.waitForCapacity(c.server.options.WriteCostTimeout)) {
		c.hasCapacity = true
		arguments, err := c.requests.ReadRequest()
		switch {
		case err == nil:
			c.dispatchCommand(arguments)
			if !c.requests.HasBufferedInput() {
				c.watchWait = 0
			}
		case errors.As(err, new(resp.LimitError)):
			c.rejectCommand(arguments, err)
		case errors.As(err, new(resp.ProtocolError)):
			c.queueError(err)
			return
		default:
			return
		}
		if !c.transaction.isLarge() {
			c.inputWait.endWait()
		}
	}
}

func (c *connection) dispatchCommand(arguments [][]byte) {
	spec, err := command.FindSpec(arguments)
	if err == nil {
		err = c.authorizeCommand(spec)
	}
	switch {
	case err != nil && isHTTPRequest(arguments[0]):
		c.isQuitting = true
	case err != nil:
		c.rejectCommand(arguments, err)
	case c.transaction.isOpen && !isImmediateInTransaction(spec):
		c.queueInTransaction(spec, arguments)
	case spec.Class == command.ClassTransaction:
		c.runTransactionCommand(spec, arguments)
	case spec.Class == command.ClassConnection:
		c.queueResult(connectionHandlers[spec.Name](c, arguments))
	case spec.Class == command.ClassPartitionRead && c.isShard:
		c.queueError(c.submitShardRead(spec, arguments))
	case spec.Class == command.ClassQueuedOnly:
		c.rejectCommand(arguments, c.submitCommand(spec, arguments)) // Compile always rejects it.
	default:
		c.queueError(c.submitCommand(spec, arguments))
	}
}

// isHTTPRequest detects the lines of an HTTP request, whose body must not run as inline commands:
// any web page can make a browser post to a loopback port.
func isHTTPRequest(name []byte) bool {
	return bytes.EqualFold(name, []byte("post")) || bytes.EqualFold(name, []byte("host:"))
}

func (c *connection) queueReply(reply []byte) {
	c.pipeline.appendComplete(c.startRequest(), reply)
}

// queueError queues err as a reply, unless it is nil.
func (c *connection) queueError(err error) {
	if err != nil {
		c.queueReply(resp.AppendError(nil, err.Error()))
	}
}

func (c *connection) queueResult(reply []byte, err error) {
	if c.queueError(err); err == nil {
		c.queueReply(reply)
	}
}

func (c *connection) writeReplies() {
	for batchBytes := 0; ; {
		var batch *request
		if batch, batchBytes = c.pipeline.takeBatch(batchBytes, maxBatchBytes); batch == nil {
			return
		}
		if err := c.writeBatch(batch); err != nil {
			if errors.Is(err, os.ErrDeadlineExceeded) {
				c.server.options.Logger.Warn("closing a client connection that does not read its replies",
					"client", c.remoteAddress, "timeout", c.server.options.WriteTimeout)
			}
			c.abortConnection()
			return
		}
	}
}

func (c *connection) writeBatch(batch *request) error {
	storage := writeBufferPool.Get().(*[maxBatchBytes]byte)
	defer writeBufferPool.Put(storage)
	buffer, unknownCount := storage[:0], 0
	for batch != nil {
		current := batch
		batch = batch.next
		reply := current.getReply()
		c.server.Refusals.countReply(reply)
		if current.isRead {
			c.server.replySizes.recordSize(current.firstKey, len(reply))
		} else {
			unknownCount += current.countUnknownWrites()
		}
		buffer = current.protocol.AppendReply(current.deferred.appendReplies(buffer), reply)
		current.returnToPool()
	}
	c.routing.ReleaseKeys(unknownCount, func() bool { return c.socket.IsInputEmpty() && !c.hasPartialRequest.Load() })
	now := time.Now()
	c.outputWait.beginWait(now.Sub(c.startTime))
	defer c.outputWait.endWait()
	return c.socket.Write(c.pipeline.writer, buffer, now.Add(c.server.options.WriteTimeout))
}
