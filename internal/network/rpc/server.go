package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/vurelia/onetrip/internal/admin"
)

// This file has the serving side of calls.

// Handler serves one stream, after the request line.
type Handler func(ctx context.Context, arguments json.RawMessage, stream io.ReadWriter) error

// bufferedConnection reads through the reader that consumed the request line.
type bufferedConnection struct {
	io.Writer
	io.Reader
}

var (
	// ErrSlotMoving is wrapped with a slot that the called partition does not own.
	ErrSlotMoving = errors.New("is moving to another partition")
	// ErrOtherBootstrap refuses a call from a node with another BootstrapID.
	ErrOtherBootstrap = errors.New("the peer belongs to another founding of the cluster; stop the node of the abandoned one, and empty its data directory")
)

// callSentinels are the errors that keep their identity across a call.
var callSentinels = []error{admin.ErrInvalid, admin.ErrForbidden, admin.ErrInitialized, admin.ErrUnavailable, admin.ErrCutLost, ErrSlotMoving}

// AddStreamMethod registers a method whose handler exchanges bytes with the caller of OpenStream.
func AddStreamMethod[Arguments any](e *Endpoint, name Method, serve func(context.Context, Arguments, io.ReadWriter) error) {
	e.Handlers[name] = func(ctx context.Context, encoded json.RawMessage, stream io.ReadWriter) error {
		var arguments Arguments
		if err := json.Unmarshal(encoded, &arguments); err != nil {
			return err
		}
		return serve(ctx, arguments, stream)
	}
}

// AddMethod registers a method for CallNode. The context of serve ends after CallTimeout.
func AddMethod[Arguments, Result any](e *Endpoint, name Method, serve func(context.Context, Arguments) (Result, error)) {
	AddStreamMethod(e, name, func(ctx context.Context, arguments Arguments, stream io.ReadWriter) error {
		ctx, cancel := context.WithTimeout(ctx, CallTimeout)
		defer cancel()
		result, err := serve(ctx, arguments)
		return WriteResponse(stream, result, err)
	})
}

// WriteResponse sends err as a callResponse, or result if err is nil.
func WriteResponse(stream io.Writer, result any, err error) error {
	var response callResponse
	if err == nil {
		response.Result, err = json.Marshal(result)
	}
	if err != nil {
		response.Error = err.Error()
	}
	for _, sentinel := range callSentinels {
		if errors.Is(err, sentinel) {
			response.Sentinel = sentinel.Error()
		}
	}
	return json.NewEncoder(stream).Encode(response)
}

// ServeCall answers one stream that another node has opened.
func (e *Endpoint) ServeCall(ctx context.Context, connection net.Conn) {
	defer func() { _ = connection.Close() }()
	line, reader, err := readLine(connection)
	var request callRequest
	if len(line) == 0 { // The caller's handshake timed out, as it does when this node is still starting.
		return
	} else if err == nil {
		err = json.Unmarshal(line, &request)
	}
	switch {
	case err != nil:
	case request.Version != callFormatVersion:
		err = fmt.Errorf("call has format version %d; this binary reads version %d", request.Version, callFormatVersion)
	case request.Bootstrap.ConflictsWith(e.Views.GetMembership().Bootstrap):
		err = WriteResponse(connection, nil, ErrOtherBootstrap)
	case e.Handlers[request.Method] == nil:
		err = WriteResponse(connection, nil, fmt.Errorf("unknown method %q", request.Method))
	default:
		err = e.Handlers[request.Method](ctx, request.Arguments, bufferedConnection{connection, reader})
	}
	if err != nil {
		e.Logger.Warn("call from a peer failed", "method", request.Method, "error", err)
	}
}
