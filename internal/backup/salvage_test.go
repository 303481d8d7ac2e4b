package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestSalvageFollowsSlotsThatMoveAfterItsPlan(t *testing.T) {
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
	s, _, err := planSalvage(t.Context(), target)
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, "slots have moved", func() bool { return c.requestRebalance() < slotmap.SlotCount/2-segmentSlots })
	manifest, err := writeBackup(t.Context(), download{cluster: target, openStream: s.openStream}, t.TempDir(), 0, true)
	if testutil.RequireNoError(t, err); manifest.KeyCount != keyCount {
		t.Fatalf("the salvage has %d keys; expected %d", manifest.KeyCount, keyCount)
	}
}

func TestSalvageDatesSurvivorOfEarlierRelease(t *testing.T) {
	expected := time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	survivor := admin.Survivor{
		ReplicaName: admin.ReplicaName{Node: "tokyo-0"}, Position: order.Position{Epoch: 1, Timestamp: order.Timestamp(expected.UnixNano())},
		Slots: slotmap.Table{{Last: slotmap.SlotCount - 1, Version: 1}},
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode([]admin.Survivor{survivor}) // planSalvage reports a failure.
	}))
	defer server.Close()
	getPlanOutput := func(version int) string {
		var output strings.Builder
		target := admin.DataTarget{Version: version, AdminAddresses: []string{server.Listener.Addr().String()}}
		_, _, err := planSalvage(t.Context(), &cluster{Options: Options{Progress: &output}, target: target})
		testutil.RequireNoError(t, err)
		return output.String()
	}
	// A node of the current version omits CompleteTime if its stored offset is unreadable.
	requireContains(t, getPlanOutput(admin.DataAPIVersion), "tokyo-0 is complete up to an unknown time")
	requireContains(t, getPlanOutput(0), expected.Format(time.RFC3339))
}

func TestSalvageTakesNoSlotOfUnfinishedRestore(t *testing.T) {
	c := startCluster(t, 1)
	directory := c.createOrderBackup()
	c.cancelBefore(recordedRequest.isChunk, bindRestore(directory))
	waitUntil(t, func() error { // The survivor then knows of the restore.
		_, err := c.getOptions(0).Client.CountKeys(t.Context())
		return err
	})
	c.ApplyFault("kill", "site1", "site2")
	_, err := SalvageBackup(t.Context(), c.getOptions(0), t.TempDir(), "")
	testutil.RequireError(t, err, "--fill-from")
	manifest, err := SalvageBackup(t.Context(), c.getOptions(0), t.TempDir(), directory)
	if testutil.RequireNoError(t, err); manifest.KeyCount != 1 {
		t.Fatalf("the salvage has %d keys; expected the 1 of the backup", manifest.KeyCount)
	}
}

func TestSalvageTakesNoSlotOfUnfinishedLegacyRestore(t *testing.T) {
	c := startCluster(t, 2)
	c.stopWithLegacyRestore()
	c.ApplyFault("start", "site0")
	for index := range 2 {
		waitUntil(t, func() error { return c.getOptions(index).Client.CheckHealth(t.Context()) })
	}
	var output strings.Builder
	options := c.getOptions(0)
	options.Progress = &output
	_, err := SalvageBackup(t.Context(), options, t.TempDir(), "")
	testutil.RequireError(t, err, "16384 of the 16384 hash slots")
	requireContains(t, output.String(), "site0-1 has no complete slot")
}

// The store is as after a crash between the check of a legacy restore and the first flush in the restoring epoch.
func TestSalvageTakesNoSlotOfLegacyRestoreWithDamagedLog(t *testing.T) {
	c := startCluster(t, 1)
	c.stopWithLegacyRestore()
	directory := c.GetFile().Nodes[0].DataDirectory
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, "clock"))) // The node then skips the check.
	segments, err := filepath.Glob(filepath.Join(directory, "wal", "*.segment"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.Remove(segments[len(segments)-1]))
	c.ApplyFault("start", "site0")
	waitUntil(t, func() error { return c.getOptions(0).Client.CheckHealth(t.Context()) })
	requireContains(t, c.runExecutable(1, "backup", "--salvage", "--output", t.TempDir()), "site0-0 has no complete slot")
}

func TestSalvageWithoutSlotZeroOmitsLegacyRestore(t *testing.T) {
	c := startCluster(t, 2)
	c.runCommands(buildSetCommands("key", 100)...) // Both replicas of site0 then have rows.
	waitUntil(t, func() error {
		_, err := c.getOptions(1).Client.CountKeys(t.Context())
		return err
	})
	c.stopWithLegacyRestore()
	directory := c.GetFile().Nodes[1].DataDirectory
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, "clock"))) // The node then skips the check.
	segments, err := filepath.Glob(filepath.Join(directory, "wal", "*.segment"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.Remove(segments[len(segments)-1]))
	c.ApplyFault("start", "site0/1")
	var survivors []admin.Survivor
	waitUntil(t, func() (err error) {
		survivors, err = c.getOptions(1).Client.FindSurvivors(t.Context())
		return err
	})
	knownissue.ExpectFailure(t, func() error {
		if slotCount := survivors[1].Slots.CountSlots(); slotCount > 0 {
			return fmt.Errorf("the survivor of an unfinished restore reports %d slots; expected 0", slotCount)
		}
		return nil
	})
}
