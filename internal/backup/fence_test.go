package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// recordedRequest is a request of a transfer.
type recordedRequest struct {
	method, path string
	body         []byte
}

func (r recordedRequest) isPostTo(path string) bool {
	return r.method == http.MethodPost && r.path == path
}

func (r recordedRequest) hasMode(mode command.RowMode) bool {
	var write admin.RowWrite
	return r.isPostTo("/data/write") && json.NewDecoder(bytes.NewReader(r.body)).Decode(&write) == nil && write.Mode == mode
}

// isChunk reports whether the request writes rows of a backup or of an import's source.
func (r recordedRequest) isChunk() bool {
	return r.hasMode(command.RowModeInsert) || r.hasMode(command.RowModeKeepRefunds)
}

// interceptRequests returns options that reach the first node through a proxy. It calls intercept, one call at a time,
// before each request, and answers with status 502 instead if that returns false. No retry bypasses the proxy.
func (c *testCluster) interceptRequests(intercept func(recordedRequest) (shouldForward bool)) Options {
	options := c.getOptions(0)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: options.Client.Address})
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	var mutex sync.Mutex
	shouldForward := func(request recordedRequest) bool {
		mutex.Lock()
		defer mutex.Unlock()
		return intercept(request)
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || !shouldForward(recordedRequest{request.Method, request.URL.Path, body}) {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(writer, request)
	}))
	c.t.Cleanup(server.Close)
	options.Client.Address = server.Listener.Addr().String()
	return c.disableFailover(options)
}

// suspendBefore returns options that call action before the first request for which isSelected holds.
func (c *testCluster) suspendBefore(isSelected func(recordedRequest) bool, action func()) Options {
	actOnce := sync.OnceFunc(action)
	return c.interceptRequests(func(request recordedRequest) bool {
		if isSelected(request) {
			actOnce()
		}
		return true
	})
}

// cancelBefore runs a transfer, and cancels it instead of sending the first request for which isSelected holds.
func (c *testCluster) cancelBefore(isSelected func(recordedRequest) bool, run func(context.Context, Options) error) (withheld recordedRequest) {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	err := run(ctx, c.interceptRequests(func(request recordedRequest) bool {
		if ctx.Err() == nil && isSelected(request) {
			withheld = request
			cancel()
		}
		return ctx.Err() == nil
	}))
	testutil.RequireError(c.t, err, context.Canceled.Error())
	return withheld
}

// replayRequest sends a POST request as a node does that resumes after a pause, and returns the response.
func (c *testCluster) replayRequest(request recordedRequest) string {
	c.t.Helper()
	var response bytes.Buffer
	waitUntil(c.t, func() error {
		response.Reset()
		err := c.getOptions(0).Client.Call(c.t.Context(), request.method, request.path, bytes.NewReader(request.body), &response)
		if result := (admin.RowWriteResult{}); json.Unmarshal(response.Bytes(), &result) == nil && result.Error != "" && !result.IsInvalid {
			return fmt.Errorf("transient failure: %s", result.Error)
		}
		return err
	})
	return response.String()
}

func bindImport(path string) func(context.Context, Options) error {
	return func(ctx context.Context, options Options) error {
		_, err := importFile(ctx, options, path, io.Discard)
		return err
	}
}

func bindRestore(directory string) func(context.Context, Options) error {
	return func(ctx context.Context, options Options) error {
		_, err := RestoreBackup(ctx, options, directory)
		return err
	}
}

// buildLines returns the lines of keys with one value.
func buildLines(value string, names ...string) (lines string) {
	for _, name := range names {
		lines += string(appendLine(nil, rowformat.Key{Name: []byte(name), Value: []byte(value)}))
	}
	return lines
}

// findNeighborKey returns a key in another slot of the segment of name, so that one chunk has both.
func findNeighborKey(name string) string {
	for index := 0; ; index++ {
		other := fmt.Sprint(name, "-", index)
		if slot, otherSlot := slotmap.GetSlot([]byte(name)), slotmap.GetSlot([]byte(other)); slot != otherSlot && slot/segmentSlots == otherSlot/segmentSlots {
			return other
		}
	}
}

func TestSupersededImportWritesNothing(t *testing.T) {
	runInParallel(t)
	shared := startCluster(t, 1)
	for _, key := range []string{"same path", "another path"} {
		shared.runSubtest("a delayed chunk, and a corrected file at "+key, func(t *testing.T, c *testCluster) {
			removedKey := findNeighborKey(key)
			path := writeInput(t, buildLines("old", key, removedKey))
			delayed := c.cancelBefore(recordedRequest.isChunk, bindImport(path))
			if key == "another path" {
				path += ".corrected"
			}
			testutil.RequireNoError(t, os.WriteFile(path, []byte(buildLines("new", key)), 0o600))
			testutil.RequireNoError(t, bindImport(path)(t.Context(), c.getOptions(1)))
			requireContains(t, c.replayRequest(delayed), "superseded")
			c.expectReply("[new <nil>]", "MGET", key, removedKey)
		})
	}

	shared.runSubtest("a running import is overtaken", func(t *testing.T, c *testCluster) {
		path := writeInput(t, buildLines("old", "overtaken"))
		err := bindImport(path)(t.Context(), c.suspendBefore(recordedRequest.isChunk, func() {
			testutil.RequireNoError(t, os.WriteFile(path, []byte(buildLines("new", "overtaken")), 0o600))
			c.runExecutable(0, "import", "--input", path)
		}))
		testutil.RequireError(t, err, "another import of this source has started")
		requireEqualLines(t, c.exportLines("overtaken"), []string{buildLines("new", "overtaken")})
		c.runExecutable(0, "import", "--input", path)
	})
}

// createOrderBackup returns a backup with the key "order", which the cluster then lacks.
func (c *testCluster) createOrderBackup() (directory string) {
	directory = c.t.TempDir()
	c.runCommands([]any{"SET", "order", "paid"})
	c.runExecutable(0, "backup", "--output", directory)
	c.runCommands([]any{"DEL", "order"})
	return directory
}

func TestOvertakenRestoreWritesNothing(t *testing.T) {
	runInParallel(t)
	shared := startCluster(t, 1)
	directory := shared.createOrderBackup()
	for name, isSelected := range map[string]func(recordedRequest) bool{
		"the fence":              func(r recordedRequest) bool { return r.isPostTo("/data/fence") },
		"the refusal of clients": func(r recordedRequest) bool { return r.isPostTo("/data/restore-phase") },
		"the job's record":       func(r recordedRequest) bool { return r.isPostTo("/data/write") },
	} {
		shared.runSubtest("before "+name, func(t *testing.T, c *testCluster) {
			_, err := RestoreBackup(t.Context(), c.suspendBefore(isSelected, func() {
				c.runExecutable(0, "restore", "--input", directory)
				c.runCommands([]any{"DEL", "order"})
			}), directory)
			testutil.RequireError(t, err, "another restore has started")
			requireEqualLines(t, c.exportLines(""), nil) // An export also fails while clients are refused.
		})
	}

	shared.runSubtest("between the check for keys and the read of the fence", func(t *testing.T, c *testCluster) {
		isFenceRead := func(r recordedRequest) bool {
			return bytes.Contains(r.body, []byte(command.GetFenceRowName(restoreJobName)))
		}
		_, err := RestoreBackup(t.Context(), c.suspendBefore(isFenceRead, func() {
			c.runExecutable(0, "restore", "--input", directory)
			c.runCommands([]any{"DEL", "order"}, []any{"SET", "refund", "paid"})
		}), directory)
		testutil.RequireError(t, err, "the cluster is not empty")
		requireEqualLines(t, c.exportLines(""), []string{buildLines("paid", "refund")})
	})
}

func TestDelayedRequestsOfFinishedRestoreHaveNoEffect(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	var mutex sync.Mutex
	var requests []recordedRequest
	_, err := RestoreBackup(t.Context(), c.interceptRequests(func(request recordedRequest) bool {
		mutex.Lock()
		defer mutex.Unlock()
		requests = append(requests, request)
		return true
	}), c.createOrderBackup())
	testutil.RequireNoError(t, err)
	c.runCommands([]any{"DEL", "order"})
	mutex.Lock()
	defer mutex.Unlock()
	for _, request := range slices.Backward(requests) {
		if request.method == http.MethodPost { // Under another ID, a chunk is as after the expiry of its token.
			request.body = bytes.Replace(request.body, []byte(`"chunk_id":"`), []byte(`"chunk_id":"delayed`), 1)
			c.replayRequest(request)
		}
	}
	requireEqualLines(t, c.exportLines(""), nil)
}

func TestTransferNeverContinuesInAnotherCluster(t *testing.T) {
	runInParallel(t)
	c, other := startCluster(t, 1), startCluster(t, 1)
	other.runCommands([]any{"SET", "key", "other"})
	// The first node describes the cluster and fails. The other cluster has taken over the next address.
	target, err := c.getOptions(0).Client.GetDataTarget(t.Context())
	testutil.RequireNoError(t, err)
	target.AdminAddresses[0] = other.getOptions(0).Client.Address
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/data/target" {
			writer.WriteHeader(http.StatusBadGateway)
		}
		_ = json.NewEncoder(writer).Encode(target)
	}))
	defer server.Close()
	options := c.getOptions(0)
	options.Client.Address = server.Listener.Addr().String()

	expected := buildLines("own", "key")
	testutil.RequireNoError(t, bindImport(writeInput(t, expected))(t.Context(), options))
	requireEqualLines(t, other.exportLines(""), []string{buildLines("other", "key")})
	var exported strings.Builder
	if _, err := Export(t.Context(), options, nil, &exported); err != nil || exported.String() != expected {
		t.Fatalf("the export is %q, %v; expected %q", exported.String(), err, expected)
	}
}

func TestTransfersRefuseClusterWithRestoreInAnyStep(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	directory := c.createOrderBackup()
	isRead := func(r recordedRequest) bool { return r.isPostTo("/data/read") }
	// This restore has refused clients and stored no job, while the backup waits to read.
	_, err := CreateBackup(t.Context(), c.suspendBefore(isRead, func() {
		c.cancelBefore(func(r recordedRequest) bool { return r.isPostTo("/data/write") }, bindRestore(directory))
	}), t.TempDir())
	testutil.RequireError(t, err, errRestoreUnfinished.Error())
	for _, arguments := range [][]string{{"backup", "--output", t.TempDir()}, {"export"}, {"import", "--input", writeInput(t, buildLines("", "key"))}} {
		requireContains(t, c.runExecutable(1, arguments...), errRestoreUnfinished.Error())
	}
	c.runExecutable(0, "restore", "--input", directory)
	c.runCommands([]any{"DEL", "order"})
	_, err = CreateBackup(t.Context(), c.suspendBefore(isRead, func() { c.runExecutable(0, "restore", "--input", directory) }), t.TempDir())
	testutil.RequireError(t, err, "a restore into this cluster ran meanwhile")
}
