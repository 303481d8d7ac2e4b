package admin

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
)

func newProtectedHandler(t *testing.T) *Handler {
	var defaultAccess Access
	handler := NewHandler(&fakeNode{}, prometheus.NewRegistry(),
		NewJSONRoute("GET /added", defaultAccess, func(context.Context, struct{}) (any, error) { return nil, nil }))
	handler.Users = security.NewUsers([]config.User{
		securitytest.NewUser(t, "reader", config.RoleReadOnly), securitytest.NewUser(t, "writer", config.RoleReadWrite), securitytest.NewUser(t, "root", config.RoleAdmin),
	})
	return handler
}

func sendRequest(handler http.Handler, line, user string, header http.Header) *httptest.ResponseRecorder {
	method, target, _ := strings.Cut(line, " ")
	request, response := httptest.NewRequest(method, target, nil), httptest.NewRecorder()
	if request.Header = header; user != "" {
		request.SetBasicAuth(user, user+"-password")
	}
	handler.ServeHTTP(response, request)
	return response
}

func TestRoutesRequireTheirRole(t *testing.T) {
	handler := newProtectedHandler(t)
	adminOnly := [4]int{401, 403, 403, 200}
	for line, expected := range map[string][4]int{
		"GET /healthz": {200, 200, 200, 200}, "GET /status": {401, 200, 200, 200}, "GET /metrics": {401, 200, 200, 200},
		"POST /verify": adminOnly, "POST /init": adminOnly, "GET /debug/pprof/goroutine": adminOnly, "GET /added": adminOnly,
	} {
		for index, user := range []string{"", "reader", "writer", "root"} {
			response := sendRequest(handler, line, user, http.Header{})
			if response.Code != expected[index] || (response.Code == 401) != (response.Header().Get("WWW-Authenticate") != "") {
				t.Errorf("%s as %q: status %d with %v, expected %d", line, user, response.Code, response.Header(), expected[index])
			}
		}
	}
}

func TestOnlyUsersOfAllKeysMaySeeKeys(t *testing.T) {
	handler := NewHandler(&fakeNode{}, prometheus.NewRegistry(),
		NewJSONRoute("GET /added", AccessReadOnly, func(ctx context.Context, _ struct{}) (bool, error) { return MaySeeKeys(ctx), nil }))
	restricted := securitytest.NewUser(t, "restricted", config.RoleReadWrite)
	restricted.KeyPatterns = []string{"a*"}
	handler.Users = security.NewUsers([]config.User{restricted, securitytest.NewUser(t, "probe", config.RoleMonitor), securitytest.NewUser(t, "reader", config.RoleReadOnly)})
	for user, expected := range map[string]string{"restricted": "false\n", "probe": "false\n", "reader": "true\n"} {
		if body := sendRequest(handler, "GET /added", user, http.Header{}).Body.String(); body != expected {
			t.Errorf("MaySeeKeys of %s is %q, expected %q", user, body, expected)
		}
		if status := sendRequest(handler, "GET /debug/pprof/heap", user, http.Header{}).Code; status != http.StatusForbidden {
			t.Errorf("a profile for %s has the status %d, expected 403", user, status)
		}
	}
}

func TestBrowserRequestsOfOtherOriginsAreRefused(t *testing.T) {
	handler := newProtectedHandler(t)
	handler.RefusesHostNames = true
	for _, test := range []struct {
		line     string
		header   http.Header
		expected int
	}{
		{"POST http://127.0.0.1:1/verify", http.Header{"Sec-Fetch-Site": {"same-origin"}}, 200},
		{"POST http://127.0.0.1:1/verify", http.Header{"Sec-Fetch-Site": {"same-site"}}, 403},
		{"POST http://127.0.0.1:1/verify", http.Header{"Origin": {"http://127.0.0.1:2"}}, 403},
		{"GET http://[::1]:1/debug/pprof/goroutine", http.Header{"Sec-Fetch-Site": {"cross-site"}}, 403},
		{"GET http://localhost:1/status", http.Header{"Sec-Fetch-Site": {"cross-site"}}, 200},
		{"POST http://rebound.example:1/verify", http.Header{"Sec-Fetch-Site": {"same-origin"}}, 403},
	} {
		if response := sendRequest(handler, test.line, "root", test.header); response.Code != test.expected {
			t.Errorf("%s with %v: status %d, expected %d", test.line, test.header, response.Code, test.expected)
		}
	}
}

func TestClientNamesWrongCredentialsAndDoesNotRetryThem(t *testing.T) {
	serverConfig, trusting := securitytest.NewConfigPair(t)
	_, otherAuthority := securitytest.NewConfigPair(t)
	server := httptest.NewUnstartedServer(newProtectedHandler(t))
	server.Listener, server.Config.ErrorLog = tls.NewListener(server.Listener, serverConfig), log.New(io.Discard, "", 0)
	server.Start()
	t.Cleanup(server.Close)
	for expected, credentials := range map[string]security.Credentials{
		"requires TLS; pass --ca-file":  {},
		"unknown authority":             {TLS: otherAuthority},
		"pass --user":                   {TLS: trusting},
		"invalid user name or password": {TLS: trusting, User: "root", Password: "secret"},
		"POST /init requires admin":     {TLS: trusting, User: "writer", Password: "writer-password"},
	} {
		err := Client{Address: server.Listener.Addr().String(), Credentials: credentials}.Initialize(t.Context())
		if err == nil || !strings.Contains(err.Error(), expected) || errors.Is(err, ErrUnavailable) {
			t.Errorf("error %v, expected a permanent one with %q", err, expected)
		}
	}
}
