package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/config"
)

// callHandler serves one stream, after the request line.
type callHandler func(ctx context.Context, arguments json.RawMessage, stream io.ReadWriter) error

// bufferedConnection reads through the reader that consumed the request line.
type bufferedConnection struct {
	io.Writer
	io.Reader
}

// callSentinels are the errors that keep their identity across a call.
var callSentinels = []error{admin.ErrInvalid, admin.ErrForbidden, admin.ErrInitialized, admin.ErrUnavailable}

// remoteError is the error of a call's handler.
type remoteError struct{ message, sentinel string }

func (e remoteError) Error() string        { return e.message }
func (e remoteError) Is(target error) bool { return target.Error() == e.sentinel }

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
		var response callResponse
		result, err := serve(ctx, arguments)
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
	})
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
		dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		if connection, err = n.transport.OpenStream(dialContext, target); err != nil {
			return nil, err
		}
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	request := callRequest{Version: callFormatVersion, Founding: n.getMembership().Founding, Method: name, Arguments: encoded}
	return connection, json.NewEncoder(connection).Encode(request)
}

// callNode runs a method of addMethod at any node, this one included.
func callNode[Result any](ctx context.Context, n *node, target config.NodeID, name method, arguments any) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var result Result
	var response callResponse
	connection, err := n.openStream(ctx, target, name, arguments)
	if err == nil {
		err = json.NewDecoder(connection).Decode(&response)
	}
	switch {
	case err != nil:
		return result, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	case response.Error != "":
		return result, remoteError{response.Error, response.Sentinel}
	}
	err = json.Unmarshal(response.Result, &result)
	return result, err
}
