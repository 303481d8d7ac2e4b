package bench

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// loadSocket is the socket of a connection.
type loadSocket interface {
	// tryWrite returns how much of commands the socket took without waiting.
	tryWrite(commands []byte) int
	writeAll(commands []byte) error
	// visitReplies returns the first error of the socket or of visit, which must not block.
	visitReplies(visit func(reply []byte) error) error
	closeSocket()
}

func (c *client) tryWrite([]byte) int { return 0 }

func (c *client) writeAll(commands []byte) error {
	_, err := c.socket.Write(commands)
	return err
}

func (c *client) visitReplies(visit func(reply []byte) error) error {
	for {
		reply, err := c.replies.ReadEncoded()
		if err == nil {
			err = visit(reply)
		}
		if err != nil {
			return err
		}
	}
}

// polledClient reads its replies on a fiber, so that no reply wakes a thread. See journal/design/benchmark-generator.md.
type polledClient struct {
	*client
	polled fiber.Socket
	reader *fiber.Fiber
}

// dialLoadSocket is dialClient for a connection.
func (r *run) dialLoadSocket(ctx context.Context, endpoint *node) (loadSocket, error) {
	dialed, err := r.dialClient(ctx, endpoint.address)
	if err != nil {
		return nil, err
	}
	if endpoint.address == endpoint.shardAddress {
		if err := dialed.startPipelining(); err != nil {
			dialed.closeSocket()
			return nil, err
		}
	}
	if _, isPlainTCP := dialed.socket.(*net.TCPConn); !isPlainTCP {
		return dialed, nil
	}
	dialed.stopWatcher()
	c := &polledClient{client: dialed, reader: fiber.New()}
	if c.polled, err = fiber.NewSocket(dialed.socket); err != nil {
		return nil, err
	}
	c.replies, c.stopWatcher = resp.NewReplyReader(c), context.AfterFunc(ctx, func() { _ = c.polled.Close() })
	return c, nil
}

func (c *polledClient) Read(buffer []byte) (int, error) { return c.polled.TryRead(c.reader, buffer) }

func (c *polledClient) tryWrite(commands []byte) int { return c.polled.TryWrite(commands) }

func (c *polledClient) writeAll(commands []byte) (err error) {
	writer := fiber.New()
	writer.Run(func() { err = c.polled.Write(writer, commands, time.Time{}) })
	return err
}

func (c *polledClient) visitReplies(visit func(reply []byte) error) (err error) {
	c.reader.Run(func() {
		if err = c.client.visitReplies(visit); errors.Is(err, fiber.ErrNoInput) {
			c.reader.RestartAtResume()
		}
	})
	return err
}

func (c *polledClient) closeSocket() {
	c.stopWatcher()
	_ = c.polled.Close() // a second call fails harmlessly
}
