package bench

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// client is a socket to a node that has answered a PING.
type client struct {
	address     string
	socket      net.Conn
	replies     *resp.ReplyReader
	timeout     time.Duration
	stopWatcher func() bool
}

// dialClient connects to address and logs in. The socket closes when ctx ends. A paused process accepts
// connections but does not answer the PING.
func (r *run) dialClient(ctx context.Context, address string) (*client, error) {
	dialContext, cancel := context.WithTimeout(ctx, r.ReplyTimeout)
	defer cancel()
	socket, err := r.Credentials.DialContext(dialContext, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &client{address: address, socket: socket, replies: resp.NewReplyReader(socket), timeout: r.ReplyTimeout}
	c.stopWatcher = context.AfterFunc(ctx, func() { _ = socket.Close() })
	if r.Credentials.Password != "" {
		err = c.expectReply("+OK\r\n", "AUTH", r.Credentials.GetUser(), string(r.Credentials.Password))
	}
	if err == nil {
		err = c.expectReply("+PONG\r\n", "PING")
	}
	if err != nil {
		c.closeSocket()
		return nil, err
	}
	return c, nil
}

func (c *client) expectReply(expected string, arguments ...string) error {
	return c.exchangeCommands(resp.AppendRequest(nil, arguments...), 1, func(reply []byte) error {
		if string(reply) != expected {
			return fmt.Errorf("%s answered %s with %.80q", c.address, arguments[0], reply)
		}
		return nil
	})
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
