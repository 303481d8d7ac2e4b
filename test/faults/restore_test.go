package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRestoredHoldIsRefundedAfterScanOmitsIt(t *testing.T) {
	// Between the restore of an expired hold and its sweep, SCAN omits the hold and the stock lacks its refund.
	// A check that adds them up then finds 9 of 10: finding 19 of journal/reviews/independent-check.md.
	const stock, seat = "{show}stock", "{show}seat"
	source, directory := startCluster(t, 3, localcluster.Options{}), t.TempDir()
	source.waitUntil("the hold", func(ctx context.Context) error {
		transaction := source.connectClient("tokyo").TxPipeline()
		transaction.Do(ctx, "SET", stock, 9)
		transaction.Do(ctx, "SET", seat, "held", "EX", 600)
		transaction.Do(ctx, "ONEXPIRE", seat, stock, 1)
		_, err := transaction.Exec(ctx)
		return err
	})
	options := backup.Options{Client: source.getAdmin("tokyo"), Speed: 1, Progress: io.Discard}
	_, err := backup.CreateBackup(t.Context(), options, directory)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, source.Stop())

	target := startWorkloadCluster(t, source.workload, localcluster.Options{})
	target.ApplyFault("power-off", target.sites...) // Only a reboot makes a step count as elapsed time.
	target.ApplyFault("skew-clock", append([]string{"3600000"}, target.sites...)...)
	target.ApplyFault("start", target.sites...)
	target.waitUntilReady(target.sites...)
	client := target.connectClient("tokyo")
	readScannedKeys := func(ctx context.Context) (string, error) {
		keys, _, err := client.Scan(ctx, 0, "", 1024).Result()
		if err != nil {
			return "", err
		}
		values, err := client.MGet(ctx, keys...).Result()
		return fmt.Sprint(keys, values), err
	}

	// The sweep of the slot is paused until a later request of the restore, which the proxy delays.
	var beforeSweep string
	var readOnce sync.Once
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: target.getNode("tokyo").AdminAddress})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/data/target" {
			serveTargetWithoutOtherNodes(writer, request, target.getAdmin("tokyo"))
			return
		}
		if keyCount, _ := target.getAdmin("tokyo").CountKeys(request.Context()); keyCount == 2 {
			readOnce.Do(func() {
				if scanned, err := readScannedKeys(request.Context()); err == nil {
					t.Errorf("a client read %s during the restore; expected a refusal", scanned)
				}
				// The first sweep may follow the admission of clients. Admitting them now makes that order certain.
				if _, err := target.getAdmin("tokyo").RaiseRestorePhase(request.Context(), 2); err != nil {
					t.Error(err)
				}
				_ = pollUntil(request.Context(), func(ctx context.Context) (err error) { // An error leaves beforeSweep wrong.
					beforeSweep, err = readScannedKeys(ctx)
					return err
				})
			})
		}
		proxy.ServeHTTP(writer, request)
	}))
	options.Client = admin.Client{Address: server.Listener.Addr().String()}
	_, err = backup.RestoreBackup(t.Context(), options, directory)
	server.Close()
	testutil.RequireNoError(t, err)
	if expected := "[{show}stock] [9]"; beforeSweep != expected {
		t.Errorf("the keys and values before the sweep are %q; expected %q", beforeSweep, expected)
	}
	target.waitUntil("the refund", func(ctx context.Context) error {
		if afterSweep, err := readScannedKeys(ctx); afterSweep != "[{show}stock] [10]" {
			return fmt.Errorf("the keys and values are %q, with the error %w", afterSweep, err)
		}
		return nil
	})
}

// serveTargetWithoutOtherNodes hides the members' addresses, so that a restore repeats a failed request through the proxy.
func serveTargetWithoutOtherNodes(writer http.ResponseWriter, request *http.Request, client admin.Client) {
	target, err := client.GetDataTarget(request.Context())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	target.AdminAddresses = nil
	writer.Header().Set("Onetrip-Founding", request.Header.Get("Onetrip-Founding"))
	_ = json.NewEncoder(writer).Encode(target) // The restore reports a truncated response.
}
