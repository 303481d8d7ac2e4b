package cli

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestSafeToStopWaitsForRunningReconfiguration(t *testing.T) {
	d := startDeployment(t)
	d.beginReplacement("add node")
	answered := make(chan struct{})
	reportAnswer := sync.OnceFunc(func() { close(answered) })
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.getAdminAddress(0)})
	proxy.ModifyResponse = func(*http.Response) error { reportAnswer(); return nil }
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)

	var output bytes.Buffer
	command := d.buildCommand(t.Context(), "safe-to-stop", "oregon-0", "--address", server.Listener.Addr().String(), "--min-margin", "1", "--wait", "5m")
	command.Stdout, command.Stderr = &output, &output
	testutil.RequireNoError(t, command.Start())
	testutil.ReceiveValue(t, answered)
	d.expectReconfiguration(0, "may be stopped: oregon-0")
	if err := command.Wait(); err != nil {
		t.Fatalf("safe-to-stop returned %v, expected status 0:\n%s", err, &output)
	}
}
