package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// Access is the least privilege that a route requires.
type Access uint8

// The access levels. The zero value is the strictest.
const (
	AccessAdmin Access = iota
	// AccessReadOnly admits every user. The response must have no value, and no key unless MaySeeKeys.
	AccessReadOnly
	AccessPublic
)

// Route is one endpoint of the API.
type Route struct {
	// Pattern has the syntax of http.ServeMux.
	Pattern string
	Access  Access
	Handler http.Handler
	// MaxBodyBytes bounds the body of a request. It defaults to 64 KiB.
	MaxBodyBytes int64
	// hasJSONBody is set if Handler calls recordActionStart with the decoded body.
	hasJSONBody bool
}

// NewJSONRoute returns a route that decodes the body, if there is one, and encodes the result of serve.
func NewJSONRoute[Request, Response any](pattern string, access Access, serve func(context.Context, Request) (Response, error)) Route {
	return Route{Pattern: pattern, Access: access, hasJSONBody: true, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body Request
		if err := json.NewDecoder(request.Body).Decode(&body); err != nil && !errors.Is(err, io.EOF) {
			writeResponse(writer, nil, fmt.Errorf("%w: %w", ErrInvalid, err))
			return
		}
		if recordActionStart(writer, body) {
			document, err := serve(request.Context(), body)
			writeResponse(writer, document, err)
		}
	})}
}

// NewQueryRoute is like NewJSONRoute for a request whose parameters are in the URL.
func NewQueryRoute[Response any](pattern string, access Access, serve func(context.Context, url.Values) (Response, error)) Route {
	return Route{Pattern: pattern, Access: access, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		document, err := serve(request.Context(), request.URL.Query())
		writeResponse(writer, document, err)
	})}
}
