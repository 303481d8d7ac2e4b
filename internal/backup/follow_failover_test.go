package backup

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
)

func TestFollowerSkipsAnUnresponsiveNodeAfterTheStreamTimeout(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	pausedNode := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // The server detects a closed connection only after the body.
		<-request.Context().Done()
	}))
	defer pausedNode.Close()
	runningNode := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/data/changes" {
			cancel()
		}
	}))
	defer runningNode.Close()

	var output strings.Builder
	c := &cluster{Options: Options{Progress: &output}}
	c.target.AdminAddresses = []string{pausedNode.Listener.Addr().String(), runningNode.Listener.Addr().String()}
	_ = (&follower{cluster: c, ctx: ctx}).followPartition(admin.ChangeRead{}) // It returns once runningNode cancels ctx.
	requireContains(t, output.String(), "no response for "+streamIdleTimeout.String())
}
