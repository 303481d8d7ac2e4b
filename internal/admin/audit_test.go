package admin

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/admin/audit"
)

func TestLoginsRefusalsAndActionsAreAudited(t *testing.T) {
	var output strings.Builder
	handler := newProtectedHandler(t)
	handler.Audit = audit.New(slog.New(slog.NewTextHandler(&output, nil)))
	sendRequest(handler, "GET /healthz", "root", http.Header{})
	sendRequest(handler, "GET /status?secret", "", http.Header{})
	sendRequest(handler, "GET /status", "secret", http.Header{})
	sendRequest(handler, "GET /status", "reader", http.Header{})
	sendRequest(handler, "POST /init", "writer", http.Header{})
	for _, body := range []string{`{"name": "auto"}`, `{"name": "auto"}`, "secret"} {
		request := httptest.NewRequest(http.MethodPost, "/scheme", strings.NewReader(body))
		request.SetBasicAuth("root", "root-password")
		handler.ServeHTTP(httptest.NewRecorder(), request)
	}
	handler.Audit.WriteSummary()
	const expected = `event=refusal user="" client=192.0.2.1:1234 action="GET /status" outcome=401 count=1
event=failed_login user=(unknown) client=192.0.2.1:1234 action="GET /status" outcome=401 count=1
event=login user=reader client=192.0.2.1:1234 action=http outcome=ok count=1
event=refusal user=writer client=192.0.2.1:1234 action="POST /init" outcome=403 count=1
event=login user=root client=192.0.2.1:1234 action=http outcome=ok count=1
event=action user=root client=192.0.2.1:1234 action="POST /scheme" outcome=started count=1 detail=auto
event=action user=root client=192.0.2.1:1234 action="POST /scheme" outcome=ok count=1 detail=auto
event=action user=root client=192.0.2.1:1234 action="POST /scheme" outcome=started count=1 detail=auto
event=action user=root client=192.0.2.1:1234 action="POST /scheme" outcome=ok count=1 detail=auto
event=action user=root client=192.0.2.1:1234 action="POST /scheme" outcome=400 count=1
event=login user=root client=192.0.2.1 action=http outcome=ok count=2
`
	if actual := regexp.MustCompile("time=.* msg=audit ").ReplaceAllString(output.String(), ""); actual != expected {
		t.Errorf("the audit log is:\n%sexpected:\n%s", actual, expected)
	}
}
