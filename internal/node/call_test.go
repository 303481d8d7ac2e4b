package node

import (
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
)

func TestOnlyCallWithRequestIsLoggedAsFailed(t *testing.T) {
	for input, isLogged := range map[string]bool{"": false, `{"version":`: true} {
		var output strings.Builder
		n := &node{logger: slog.New(slog.NewTextHandler(&output, nil))}
		caller, served := net.Pipe()
		go func() {
			_, _ = io.WriteString(caller, input)
			_ = caller.Close()
		}()
		if n.serveCall(t.Context(), served); (output.Len() > 0) != isLogged {
			t.Errorf("a stream that ends after %q logs %q; expected a log line: %t", input, output.String(), isLogged)
		}
	}
}
