// Package statuspage is the page at / of the admin address: its embedded assets, and the documents
// that its scripts poll. The sources in assets are served as they are, with no build step.
package statuspage

import (
	"embed"
	"net/http"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
)

// contentSecurityPolicy allows the page's own files only, and with Trusted Types makes the browser
// refuse to parse any string as markup or script.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets/*.html assets/*.css assets/*.js assets/*.svg
var assets embed.FS

// SchemeTrace describes how each live site's write spreads in one partition.
type SchemeTrace struct {
	Epoch         order.Epoch        `json:"epoch"`
	Scheme        string             `json:"scheme"`
	Policy        string             `json:"policy"`
	Reason        string             `json:"reason"`
	HasEarlyVotes bool               `json:"has_early_votes"`
	Spreads       []synthesis.Spread `json:"spreads"`
}

// NewRoutes returns the routes of the page and its assets, followed by documents. It adds the
// content security policy to all of them, and disables caching.
func NewRoutes(documents ...admin.Route) []admin.Route {
	routes := append([]admin.Route{
		{Pattern: "GET /{$}", Access: admin.AccessReadOnly, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			http.ServeFileFS(writer, request, assets, "assets/index.html")
		})},
		{Pattern: "GET /assets/{name}", Access: admin.AccessReadOnly, Handler: http.FileServerFS(assets)},
	}, documents...)
	for index, route := range routes {
		routes[index].Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
			writer.Header().Set("Cache-Control", "no-store")
			route.Handler.ServeHTTP(writer, request)
		})
	}
	return routes
}
