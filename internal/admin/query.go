package admin

import (
	"context"
	"net/http"
	"net/url"
)

// NewQueryRoute is like NewJSONRoute for a request whose parameters are in the URL.
func NewQueryRoute[Response any](pattern string, access Access, serve func(context.Context, url.Values) (Response, error)) Route {
	return Route{Pattern: pattern, Access: access, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		document, err := serve(request.Context(), request.URL.Query())
		writeResponse(writer, document, err)
	})}
}
