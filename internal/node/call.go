package node

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/network/transport"
)

// A call is a request to another node over a stream of its own: one line of JSON, and then one line with a
// callResponse or, for a method of addStreamMethod, any exchange of bytes. This file has the caller's side.

const (
	callFormatVersion = 4
	maxCallBytes      = 16 << 20
	// Opening a stream takes a round trip each for TCP, TLS and the handshake. One more is slack.
	dialRoundTripCount = 4
	// The range of getDialTimeout. Its upper end is for the longest supported round trip.
	minDialTimeout, maxDialTimeout = time.Second, dialRoundTripCount * 600 * time.Millisecond
	// callTimeout bounds the handler of a call, within the stream's idle timeout.
	callTimeout = transport.StreamIdleTimeout - 3*time.Second
)

type method string

type callRequest struct {
	Version int    `json:"version"`
	Method  method `json:"method"`
	// Bootstrap is the caller's. Memberships, slot hints and snapshots must not pass between bootstraps.
	Bootstrap membership.BootstrapID `json:"founding,omitempty"`
	Arguments json.RawMessage        `json:"arguments,omitempty"`
}

type callResponse struct {
	Result json.RawMessage `json:"result,omitempty"`
	Error  string          `json:"error,omitempty"`
	// Sentinel is the text of the element of callSentinels that Error wraps.
	Sentinel string `json:"sentinel,omitempty"`
}

// remoteError is the error of a call's handler.
type remoteError struct{ message, sentinel string }

func (e remoteError) Error() string { return e.message }

func (e remoteError) Is(target error) bool { return target.Error() == e.sentinel }

// getDialTimeout bounds the opening of a stream, and so the wait for a paused or cut-off node.
func (n *node) getDialTimeout() time.Duration {
	if n.monitor == nil { // A starting node asks its peers for the membership first.
		return maxDialTimeout
	}
	roundTrips, _, _ := n.monitor.GetRoundTrips()
	if longest := slices.Max(slices.Concat(roundTrips...)); longest > 0 {
		return min(max(dialRoundTripCount*longest, minDialTimeout), maxDialTimeout)
	}
	return maxDialTimeout
}

// openStream starts a method at any node, this one included. The connection closes when ctx ends.
func (n *node) openStream(ctx context.Context, target config.NodeID, name method, arguments any) (net.Conn, error) {
	encoded, err := json.Marshal(arguments)
	if err != nil {
		return nil, err
	}
	var connection net.Conn
	if target == n.self {
		var served net.Conn
		connection, served = net.Pipe()
		go n.serveCall(ctx, served)
	} else {
		dialContext, cancel := context.WithTimeout(ctx, n.getDialTimeout())
		defer cancel()
		if connection, err = n.transport.OpenStream(dialContext, target); err != nil {
			return nil, err
		}
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	request := callRequest{Version: callFormatVersion, Bootstrap: n.views.GetMembership().Bootstrap, Method: name, Arguments: encoded}
	return connection, json.NewEncoder(connection).Encode(request)
}

// readLine reads a line of at most maxCallBytes, and returns the remainder of stream, which has no limit.
func readLine(stream io.Reader) (line []byte, remainder io.Reader, err error) {
	limited := &io.LimitedReader{R: stream, N: maxCallBytes}
	reader := bufio.NewReader(limited)
	line, err = reader.ReadBytes('\n')
	limited.N = math.MaxInt64
	return line, reader, err
}

// startCall is openStream for a method that begins with writeResponse. remainder can be read until ctx ends.
func startCall[Result any](ctx context.Context, n *node, target config.NodeID, name method, arguments any) (result Result, remainder io.Reader, _ error) {
	var line []byte
	var response callResponse
	connection, err := n.openStream(ctx, target, name, arguments)
	if err == nil {
		line, remainder, err = readLine(connection)
	}
	if err == nil {
		err = json.Unmarshal(line, &response)
	}
	switch {
	case err != nil:
		return result, nil, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	case response.Error != "":
		return result, nil, remoteError{response.Error, response.Sentinel}
	}
	err = json.Unmarshal(response.Result, &result)
	return result, remainder, err
}

// callNode runs a method of addMethod at any node, this one included.
func callNode[Result any](ctx context.Context, n *node, target config.NodeID, name method, arguments any) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result, _, err := startCall[Result](ctx, n, target, name, arguments)
	return result, err
}

func callNamedNode[Result any](ctx context.Context, n *node, name string, calledMethod method, arguments any) (result Result, err error) {
	target, err := n.views.GetCluster().FindNode(name)
	if err != nil {
		return result, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	return callNode[Result](ctx, n, target, calledMethod, arguments)
}
