package mixedload

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

const (
	dialTimeout = time.Second
	// replyTimeout ends the wait for a node that has lost power. CheckReplyTimes has the promised limit.
	replyTimeout = 10 * time.Second
)

type connection struct {
	net.Conn
	id      int
	replies *resp.ReplyReader
}

func (l *Load) openConnection(address string) (*connection, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	socket, err := l.options.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connectionCount++
	return &connection{socket, l.connectionCount, resp.NewReplyReader(socket)}, nil
}

// acquireConnection prefers the most recently used connection, so that the state of an earlier pipeline matters.
func (l *Load) acquireConnection(address string) (*connection, error) {
	l.mutex.Lock()
	idle := l.idleConnections[address]
	if len(idle) == 0 {
		l.mutex.Unlock()
		return l.openConnection(address)
	}
	defer l.mutex.Unlock()
	l.idleConnections[address] = idle[:len(idle)-1]
	return idle[len(idle)-1], nil
}

// releaseConnection closes all idle connections to address if c has failed, since its node has probably ended.
func (l *Load) releaseConnection(address string, c *connection, hasFailed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleConnections[address] = append(l.idleConnections[address], c)
	if hasFailed {
		l.closeIdleConnectionsLocked(address)
	}
}

func (l *Load) closeIdleConnectionsLocked(address string) {
	for _, c := range l.idleConnections[address] {
		_ = c.Close()
	}
	delete(l.idleConnections, address)
}

// CloseIdleConnections must be called once a node has restarted, so that later commands are not lost on connections to its previous process.
func (l *Load) CloseIdleConnections(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeIdleConnectionsLocked(address)
}

func (c *connection) writeRequests(requests ...request) error {
	var output []byte
	for _, arguments := range requests {
		output = resp.AppendRequest(output, arguments...)
	}
	_, err := c.Write(output)
	return err
}

func (c *connection) readReply() (resp.Value, error) {
	encoded, err := c.replies.ReadEncoded()
	if err != nil {
		return resp.Value{}, err
	}
	return resp.ParseReply(bytes.Clone(encoded))
}

// sendPipeline sends attempts on one connection, with random gaps, and calls onEnd as each ends. It omits those for which it has no connection.
func (l *Load) sendPipeline(address string, attempts []*attempt, onEnd func(*attempt)) {
	c, err := l.acquireConnection(address)
	if err != nil {
		return
	}
	sent := make(chan *attempt, len(attempts))
	var reading sync.WaitGroup
	var readError error
	reading.Go(func() {
		for a := range sent {
			if readError == nil {
				readError = c.readAttemptReply(a)
			}
			a.end = l.GetTime()
			onEnd(a)
		}
	})
	maxGap := drawElement(l.random, 0, 0, time.Millisecond, 30*time.Millisecond)
	for _, a := range attempts {
		a.address, a.connectionID, a.start = address, c.id, l.GetTime()
		l.recordAttempt(a)
		sent <- a
		if err = c.writeRequests(a.requests...); err != nil {
			break
		}
		time.Sleep(time.Duration(l.random.Float64() * float64(maxGap)))
	}
	close(sent)
	reading.Wait()
	l.releaseConnection(address, c, err != nil || readError != nil)
}

func (c *connection) readAttemptReply(a *attempt) (err error) {
	var reply resp.Value
	err = c.SetReadDeadline(time.Now().Add(replyTimeout))
	for index := 0; index < len(a.requests) && err == nil; index++ {
		reply, err = c.readReply()
	}
	if err != nil {
		_ = c.Close() // That ends a blocked write.
		return err
	}
	a.reply = &reply
	return nil
}
