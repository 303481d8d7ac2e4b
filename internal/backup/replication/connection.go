package replication

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// idleTimeout is the default repl-timeout of Redis, six times the period of its pings.
const idleTimeout = time.Minute

// ErrForbidden is wrapped by the error for a source that refuses a replica, and would do so again.
var ErrForbidden = errors.New("it forbids replication")

// connection has passed the handshake of a replica.
type connection struct {
	net.Conn
	input *bufio.Reader
	// start is the position at which the stream begins. It follows a snapshot if hasSnapshot.
	start       Position
	hasSnapshot bool
	stopClosing func() bool
}

// openConnection asks for the stream after position, or for a snapshot if that is zero. The connection ends with ctx.
func openConnection(ctx context.Context, options *redis.Options, position Position) (*connection, error) {
	dial := options.Dialer
	if dial == nil {
		dial = redis.NewDialer(options)
	}
	socket, err := dial(ctx, "tcp", options.Addr)
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: socket, start: position, stopClosing: context.AfterFunc(ctx, func() { _ = socket.Close() })}
	c.input = bufio.NewReaderSize(c, 64<<10)
	if err := c.runHandshake(options); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *connection) Read(buffer []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(idleTimeout)) // The read reports a closed connection.
	return c.Conn.Read(buffer)
}

func (c *connection) Close() error {
	c.stopClosing()
	return c.Conn.Close()
}

func (c *connection) sendRequest(arguments ...string) error {
	_ = c.SetWriteDeadline(time.Now().Add(idleTimeout)) // The write reports a closed connection.
	_, err := c.Write(resp.AppendRequest(nil, arguments...))
	return err
}

// readLine skips the empty lines that a source sends while it prepares a snapshot.
func (c *connection) readLine() (string, error) {
	for {
		line, err := c.input.ReadSlice('\n')
		if text := strings.TrimSpace(string(line)); err != nil || text != "" {
			return text, err
		}
	}
}

func (c *connection) runCommand(arguments ...string) (reply string, err error) {
	if err = c.sendRequest(arguments...); err == nil {
		reply, err = c.readLine()
	}
	switch {
	case err != nil || !strings.HasPrefix(reply, "-"):
		return reply, err
	case strings.HasPrefix(reply, "-LOADING") || strings.HasPrefix(reply, "-NOMASTERLINK") || strings.HasPrefix(reply, "-BUSY"):
		return "", errors.New(reply[1:])
	}
	return "", fmt.Errorf("%w: %s got %q; --follow needs the commands PSYNC and REPLCONF, so permit them, or stop the writers and import without --follow", ErrForbidden, arguments[0], reply[1:])
}

func (c *connection) runHandshake(options *redis.Options) error {
	if options.Password != "" {
		if _, err := c.runCommand("AUTH", cmp.Or(options.Username, "default"), options.Password); err != nil {
			return err
		}
	}
	if _, err := c.runCommand("REPLCONF", "capa", "eof", "capa", "psync2"); err != nil {
		return err
	}
	reply, err := c.runCommand("PSYNC", cmp.Or(c.start.HistoryID, "?"), strconv.FormatInt(c.start.Offset+1, 10))
	switch words := strings.Fields(reply); {
	case err != nil:
	case words[0] == "+CONTINUE" && len(words) == 2:
		c.start.HistoryID = words[1]
	case words[0] == "+FULLRESYNC" && len(words) == 3:
		c.start, c.hasSnapshot = Position{HistoryID: words[1]}, true
		c.start.Offset, err = strconv.ParseInt(words[2], 10, 64)
	default:
		err = fmt.Errorf("PSYNC got the unknown reply %q", reply)
	}
	return err
}

// readSnapshot calls decode, which must consume exactly the snapshot.
func (c *connection) readSnapshot(decode func(*bufio.Reader) error) error {
	header, err := c.readLine()
	if err != nil || !strings.HasPrefix(header, "$") {
		return cmp.Or(err, fmt.Errorf("it sent %q instead of a snapshot", header))
	}
	endMark, hasEndMark := strings.CutPrefix(header, "$EOF:")
	if err := decode(c.input); err != nil || !hasEndMark {
		return err
	}
	received := make([]byte, len(endMark))
	if _, err := io.ReadFull(c.input, received); err != nil || string(received) != endMark {
		return cmp.Or(err, errors.New("its snapshot lacks the end mark"))
	}
	return nil
}
