// Package rpc carries calls between nodes, with failover between the replicas of a partition and concurrent fan-out.
package rpc

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/transport"
)

// A call is a request to another node over a stream of its own: one line of JSON, and then one line with a
// callResponse or, for a method of AddStreamMethod, any exchange of bytes. This file has the caller's side.

const (
	callFormatVersion = 4
	maxCallBytes      = 16 << 20
	// Opening a stream takes a round trip each for TCP, TLS and the handshake. One more is slack.
	dialRoundTripCount = 4
	minDialTimeout     = time.Second
	// MaxDialTimeout is the highest result of GetDialTimeout, for the longest supported round trip.
	MaxDialTimeout = dialRoundTripCount * 600 * time.Millisecond
	// CallTimeout bounds the handler of a call, within the stream's idle timeout.
	CallTimeout = transport.StreamIdleTimeout - 3*time.Second
)

// Method is the name of a call on the wire.
type Method string

type callRequest struct {
	Version int    `json:"version"`
	Method  Method `json:"method"`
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

// Dependencies are the parts of a node that the Endpoint uses.
type Dependencies struct {
	Self      config.NodeID
	Logger    *slog.Logger
	Transport *transport.Transport
	Views     *view.Holder
}

// Endpoint makes and serves the calls of one node.
type Endpoint struct {
	Dependencies
	// Monitor is nil until the node has one. It is set before the node serves.
	Monitor *clock.Monitor
	// Handlers must not change once the node serves.
	Handlers map[Method]Handler
}

// New returns the Endpoint of a node.
func New(dependencies Dependencies) *Endpoint {
	return &Endpoint{Dependencies: dependencies, Handlers: map[Method]Handler{}}
}

func (e remoteError) Error() string { return e.message }

func (e remoteError) Is(target error) bool { return target.Error() == e.sentinel }

// GetDialTimeout bounds the opening of a stream, and so the wait for a paused or cut-off node.
func (e *Endpoint) GetDialTimeout() time.Duration {
	if e.Monitor == nil { // A starting node asks its peers for the membership first.
		return MaxDialTimeout
	}
	roundTrips, _, _ := e.Monitor.GetRoundTrips()
	if longest := slices.Max(slices.Concat(roundTrips...)); longest > 0 {
		return min(max(dialRoundTripCount*longest, minDialTimeout), MaxDialTimeout)
	}
	return MaxDialTimeout
}

// OpenStream starts a method at any node, this one included. The connection closes when ctx ends.
func (e *Endpoint) OpenStream(ctx context.Context, target config.NodeID, name Method, arguments any) (net.Conn, error) {
	encoded, err := json.Marshal(arguments)
	if err != nil {
		return nil, err
	}
	var connection net.Conn
	if target == e.Self {
		var served net.Conn
		connection, served = net.Pipe()
		go e.ServeCall(ctx, served)
	} else {
		dialContext, cancel := context.WithTimeout(ctx, e.GetDialTimeout())
		defer cancel()
		if connection, err = e.Transport.OpenStream(dialContext, target); err != nil {
			return nil, err
		}
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	request := callRequest{Version: callFormatVersion, Bootstrap: e.Views.GetMembership().Bootstrap, Method: name, Arguments: encoded}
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

// StartCall is OpenStream for a method that begins with WriteResponse. The stream can be used until ctx ends.
func StartCall[Result any](ctx context.Context, e *Endpoint, target config.NodeID, name Method, arguments any) (result Result, _ io.ReadWriter, _ error) {
	var remainder io.Reader
	var line []byte
	var response callResponse
	connection, err := e.OpenStream(ctx, target, name, arguments)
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
	return result, bufferedConnection{connection, remainder}, err
}

// CallNode runs a method of AddMethod at any node, this one included.
func CallNode[Result any](ctx context.Context, e *Endpoint, target config.NodeID, name Method, arguments any) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result, _, err := StartCall[Result](ctx, e, target, name, arguments)
	return result, err
}

// CallNamedNode is CallNode for the node with the given name.
func CallNamedNode[Result any](ctx context.Context, e *Endpoint, name string, calledMethod Method, arguments any) (result Result, err error) {
	target, err := e.Views.GetCluster().FindNode(name)
	if err != nil {
		return result, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	return CallNode[Result](ctx, e, target, calledMethod, arguments)
}
