package admin

import (
	"io"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
)

func TestOpenResponseFollowsChangeOfItsUser(t *testing.T) {
	root, other := securitytest.NewUser(t, "root", config.RoleAdmin), securitytest.NewUser(t, "other", config.RoleAdmin)
	demoted, rekeyed := root, root
	demoted.Role, rekeyed.PasswordHash = config.RoleReadWrite, other.PasswordHash
	for name, test := range map[string]struct {
		users    []config.User
		expected string
	}{
		"removal":      {[]config.User{other}, "before"},
		"lower role":   {[]config.User{demoted}, "before"},
		"new password": {[]config.User{rekeyed}, "before"},
		"another user": {[]config.User{root, other}, "before after"},
	} {
		users := security.NewUsers([]config.User{root})
		handler := NewHandler(&fakeNode{}, prometheus.NewRegistry(), Route{Pattern: "GET /stream", Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(flushingWriter{writer}, "before")
			users.Replace(test.users)
			_, _ = io.WriteString(flushingWriter{writer}, " after")
		})})
		handler.Users = users
		if actual := sendRequest(handler, "GET /stream", "root", http.Header{}).Body.String(); actual != test.expected {
			t.Errorf("%s: the response is %q, expected %q", name, actual, test.expected)
		}
	}
}
