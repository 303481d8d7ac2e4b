package backup

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestSalvageFollowsSlotsThatMoveAfterItsPlan(t *testing.T) {
	runInParallel(t)
	const keyCount = 2000
	c := startCluster(t, 2)
	c.runCommands(buildSetCommands("key", keyCount)...)
	for index := range c.GetFile().Nodes { // Every replica has then executed the writes.
		waitUntil(t, func() error {
			_, err := c.getOptions(index).Client.CountKeys(t.Context())
			return err
		})
	}
	target, err := connectCluster(t.Context(), c.getOptions(0))
	testutil.RequireNoError(t, err)
	s, _, err := planSalvage(t.Context(), target, SalvageOptions{})
	testutil.RequireNoError(t, err)
	defer s.releaseLease()
	testutil.WaitUntil(t, "slots have moved", func() bool { return c.requestRebalance() < slotmap.SlotCount/2-segmentSlots })
	manifest, err := writeBackup(t.Context(), download{cluster: target, openStream: s.openStream}, t.TempDir(), 0, true)
	if testutil.RequireNoError(t, err); manifest.KeyCount != keyCount {
		t.Fatalf("the salvage has %d keys; expected %d", manifest.KeyCount, keyCount)
	}
}

func TestSalvageTakesNoSlotOfUnfinishedRestore(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	directory := c.createOrderBackup()
	c.cancelBefore(recordedRequest.isChunk, bindRestore(directory))
	waitUntil(t, func() error { // The survivor then knows of the restore.
		_, err := c.getOptions(0).Client.CountKeys(t.Context())
		return err
	})
	c.ApplyFault("kill", "site1", "site2")
	_, err := SalvageBackup(t.Context(), SalvageOptions{Options: c.getOptions(0)}, t.TempDir())
	testutil.RequireError(t, err, "--fill-from")
	manifest, err := SalvageBackup(t.Context(), SalvageOptions{Options: c.getOptions(0), EarlierDirectory: directory}, t.TempDir())
	if testutil.RequireNoError(t, err); manifest.KeyCount != 1 {
		t.Fatalf("the salvage has %d keys; expected the 1 of the backup", manifest.KeyCount)
	}
}

// A position is on the protocol clock, which can be wrong by any amount. Nodes of earlier releases derived the time from it.
func TestSalvageDoesNotPrintProtocolTimeAsTrueTime(t *testing.T) {
	survivors := []admin.Survivor{{
		ReplicaName: admin.ReplicaName{Node: "tokyo-0"}, Position: order.Position{Epoch: 1, Timestamp: order.Timestamp(time.Now().UnixNano())},
		Slots: slotmap.Table{{Last: 1, Version: 1}},
	}}
	const refusal = "use the binary of the cluster's release"
	for version, expected := range map[int]string{0: refusal, 1: refusal, admin.DataAPIVersion: "tokyo-0 is complete up to an unknown time"} {
		responses := map[string]any{"/data/survivors": admin.PinnedSurvivors{Survivors: survivors}, "/data/target": admin.DataTarget{Version: version, Bootstrap: "1"}}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.Header.Del("Content-Length")
			maps.Copy(writer.Header(), request.Header)                      // A node repeats the bootstrap.
			_ = json.NewEncoder(writer).Encode(responses[request.URL.Path]) // SalvageBackup reports a failure.
		}))
		var output strings.Builder
		options := Options{Client: admin.Client{Address: server.Listener.Addr().String()}, Speed: 1, Progress: &output}
		_, err := SalvageBackup(t.Context(), SalvageOptions{Options: options}, t.TempDir())
		server.Close()
		requireContains(t, fmt.Sprint(&output, err), expected)
	}
}
