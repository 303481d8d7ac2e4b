package bench

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/vurelia/onetrip/internal/resp"
)

// client is a socket to a node that has answered a PING.
type client struct {
	address     string
	socket      net.Conn
	replies     *resp.ReplyReader
	timeout     time.Duration
	stopWatcher func() bool
}

// dialClient connects to address. The socket closes when ctx ends. A paused process accepts
// connections but does not answer the PING.
func dialClient(ctx context.Context, address string, timeout time.Duration) (*client, error) {
	dialer := net.Dialer{Timeout: timeout}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &client{address: address, socket: socket, replies: resp.NewReplyReader(socket), timeout: timeout}
	c.stopWatcher = context.AfterFunc(ctx, func() { _ = socket.Close() })
	err = c.exchangeCommands(resp.AppendRequest(nil, "PING"), 1, func(reply []byte) error {
		if string(reply) != "+PONG\r\n" {
			return fmt.Errorf("%s answered PING with %.80q", address, reply)
		}
		return nil
	})
	if err != nil {
		c.closeSocket()
		return nil, err
	}
	return c, nil
}

// exchangeCommands sends pipelined commands and visits their replies. After an error the client
// must be closed.
func (c *client) exchangeCommands(commands []byte, replyCount int, visit func(reply []byte) error) error {
	if err := c.socket.SetDeadline(time.Now().Add(c.timeout)); err != nil {
		return err
	}
	if _, err := c.socket.Write(commands); err != nil {
		return err
	}
	for range replyCount {
		reply, err := c.replies.ReadEncoded()
		if err != nil {
			return err
		}
		if err := visit(reply); err != nil {
			return err
		}
	}
	return c.socket.SetDeadline(time.Time{})
}

func (c *client) closeSocket() {
	c.stopWatcher()
	_ = c.socket.Close() // a second call fails harmlessly
}
