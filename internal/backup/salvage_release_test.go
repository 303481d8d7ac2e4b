package backup

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
)

// Release 05be01f4 has the same version of the data API, but cannot pin its survivors.
func TestSalvageRefusesNodeOfEarlierRelease(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /data/survivors", http.NotFound)
	routes.HandleFunc("GET /data/target", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(admin.DataTarget{Version: admin.DataAPIVersion, Bootstrap: "1"}) // SalvageBackup reports a failure.
	})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Onetrip-Founding", request.Header.Get("Onetrip-Founding"))
		routes.ServeHTTP(writer, request)
	}))
	defer server.Close()
	options := Options{Client: admin.Client{Address: server.Listener.Addr().String()}, Speed: 1, Progress: io.Discard}
	_, err := SalvageBackup(t.Context(), SalvageOptions{Options: options}, t.TempDir())
	requireContains(t, fmt.Sprint(err), "node "+options.Client.Address+" runs an earlier release")
}
