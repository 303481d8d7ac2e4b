package node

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

// callHandler serves one stream, after the request line.
type callHandler func(ctx context.Context, arguments json.RawMessage, stream io.ReadWriter) error

// bufferedConnection reads through the reader that consumed the request line.
type bufferedConnection struct {
	io.Writer
	io.Reader
}

// callSentinels are the errors that keep their identity across a call.
var callSentinels = []error{admin.ErrInvalid, admin.ErrForbidden, admin.ErrInitialized, admin.ErrUnavailable, errSlotMoving}

// addStreamMethod registers a method whose handler exchanges bytes with the caller of openStream.
func addStreamMethod[Arguments any](n *node, name method, serve func(context.Context, Arguments, io.ReadWriter) error) {
	n.methods[name] = func(ctx context.Context, encoded json.RawMessage, stream io.ReadWriter) error {
		var arguments Arguments
		if err := json.Unmarshal(encoded, &arguments); err != nil {
			return err
		}
		return serve(ctx, arguments, stream)
	}
}

// addMethod registers a method for callNode. The context of serve ends after callTimeout.
func addMethod[Arguments, Result any](n *node, name method, serve func(context.Context, Arguments) (Result, error)) {
	addStreamMethod(n, name, func(ctx context.Context, arguments Arguments, stream io.ReadWriter) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		result, err := serve(ctx, arguments)
		return writeResponse(stream, result, err)
	})
}

// writeResponse sends err as a callResponse, or result if err is nil.
func writeResponse(stream io.Writer, result any, err error) error {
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

// serveCall answers one stream that another node has opened.
func (n *node) serveCall(ctx context.Context, connection net.Conn) {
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
	case request.Bootstrap.ConflictsWith(n.views.GetMembership().Bootstrap):
		err = writeResponse(connection, nil, errOtherBootstrap)
	case n.methods[request.Method] == nil:
		err = writeResponse(connection, nil, fmt.Errorf("unknown method %q", request.Method))
	default:
		err = n.methods[request.Method](ctx, request.Arguments, bufferedConnection{connection, reader})
	}
	if err != nil {
		n.logger.Warn("call from a peer failed", "method", request.Method, "error", err)
	}
}
