package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"syscall"
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestSalvageFillsInTheLastStateOfAFollowingBackup(t *testing.T) {
	runInParallel(t)
	source := startCluster(t, 2)
	source.runCommands([]any{"SET", "{a}seat", "free"}, []any{"SET", "{a}deleted", 1}) // in partition 1
	follower := startFollowerProcess(source)
	source.runCommands([]any{"SET", "{a}seat", "sold"}, []any{"DEL", "{a}deleted"})
	testutil.RequireNoError(t, follower.Process.Signal(syscall.SIGINT))
	follower.waitForExit(0)
	expected := source.exportLines("")
	source.ApplyFault("wipe", "site0/1", "site1/1", "site2/1")
	directory := t.TempDir()
	source.runExecutable(0, "backup", "--salvage", "--fill-from", follower.directory, "--output", directory)
	testutil.RequireNoError(t, source.Stop())

	target := startCluster(t, 1)
	target.runExecutable(0, "restore", "--input", directory)
	requireEqualLines(t, target.exportLines(""), expected)
}

func TestSalvageReadsNoWriteThatFollowsItsPlan(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	target, err := connectCluster(t.Context(), c.getOptions(0))
	testutil.RequireNoError(t, err)
	s, _, err := planSalvage(t.Context(), target, SalvageOptions{})
	testutil.RequireNoError(t, err)
	defer s.releaseLease()
	c.runCommands([]any{"MSET", "a", 1, "b", 1})
	testutil.WaitUntil(t, "every replica has checkpointed the write", func() bool {
		for index := range c.GetFile().Nodes {
			if keyCount, err := c.getOptions(index).Client.CountKeys(t.Context()); err != nil || keyCount == 0 {
				return false
			}
		}
		return true
	})
	manifest, err := writeBackup(t.Context(), download{cluster: target, openStream: s.openStream}, t.TempDir(), 0, true)
	if testutil.RequireNoError(t, err); manifest.KeyCount != 0 {
		t.Fatalf("the salvage has %d keys; expected 0, since each segment is read from the same snapshot", manifest.KeyCount)
	}
}

// The second plan lacks one slot, as if its source had deleted it just after the checkpoint of its destination.
func TestSalvageRepeatsAnyPlanThatMissesAMovingSlot(t *testing.T) {
	runInParallel(t)
	c, planCount := startCluster(t, 2), 0
	options := c.interceptResponses("/data/survivors", func(response *http.Response) {
		if planCount++; planCount != 2 {
			return
		}
		var pinned admin.PinnedSurvivors
		var body bytes.Buffer
		if err := errors.Join(json.NewDecoder(response.Body).Decode(&pinned), response.Body.Close()); err != nil {
			t.Error(err)
			return
		}
		pinned.Survivors[0].Slots[0].First++
		if err := json.NewEncoder(&body).Encode(pinned); err != nil {
			t.Error(err)
		}
		response.Body, response.ContentLength = io.NopCloser(&body), int64(body.Len())
		response.Header.Del("Content-Length")
	})
	c.runCommands([]any{"SET", "{a}seat", "sold"}, []any{"SET", "{b}seat", "sold"})
	_, err := SalvageBackup(t.Context(), SalvageOptions{Options: options}, t.TempDir())
	testutil.RequireNoError(t, err)
}

func TestSalvageReportsSourcesThatAreLaterThanASurvivor(t *testing.T) {
	firstSlots := slotmap.Table{{Last: 9, Version: 1}}
	outdated := admin.Survivor{ReplicaName: admin.ReplicaName{Node: "tokyo-0"}, Slots: firstSlots, SlotTable: firstSlots}
	destination := admin.Survivor{ReplicaName: admin.ReplicaName{Partition: 1, Node: "tokyo-1"}, Slots: slotmap.Table{{Last: 2, Owner: 1, Version: 2}}}
	s := newSalvage(SalvageOptions{}, admin.PinnedSurvivors{Survivors: []admin.Survivor{outdated, destination}})
	s.earlier = &storedBackup{Manifest: &Manifest{Cut: &cut.Cut{Slots: destination.Slots, Required: cut.Positions{0: {Epoch: 1}}}}}
	requireEqualLines(t, s.listSplits(), []string{
		"3 hash slots have left partition 0 after the state of tokyo-0, and may have transactions that it lacks",
		"the backup of --fill-from is later than partition 0, and may have transactions that it lacks",
	})
}

func TestSalvageReportsSlotsThatHaveMovedSinceTheFillingBackup(t *testing.T) {
	const line = "hash slots have moved since the backup of --fill-from, so transactions on unlisted keys may be split"
	kept := slotmap.Run{Last: 4, Version: 1}
	whole, divided := slotmap.Table{{Last: 9, Version: 1}}, slotmap.Table{kept, {First: 5, Last: 9, Owner: 1, Version: 1}}
	grown, shrinking := slotmap.Table{kept, {First: 5, Last: 9, Owner: 1, Version: 2}}, slotmap.Table{kept, {First: 5, Last: 6, Version: 2}}
	for name, test := range map[string]struct {
		backupCut        *cut.Cut
		slots, slotTable slotmap.Table
		expected         []string
	}{
		"no move":            {&cut.Cut{Slots: divided}, slotmap.Table{kept}, divided, nil},
		"no move and no cut": {nil, slotmap.Table{kept}, divided, nil},
		"growth before":      {&cut.Cut{Slots: grown}, slotmap.Table{kept}, grown, nil},
		"growth since":       {&cut.Cut{Slots: whole}, slotmap.Table{kept}, grown, []string{"5 " + line}},
		"growth and no cut":  {nil, slotmap.Table{kept}, grown, []string{"5 " + line}},
		"unfinished shrink":  {&cut.Cut{Slots: divided}, shrinking, shrinking, []string{"2 " + line}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSalvage(SalvageOptions{}, admin.PinnedSurvivors{Survivors: []admin.Survivor{{Slots: test.slots, SlotTable: test.slotTable}}})
			s.earlier = &storedBackup{Manifest: &Manifest{Cut: test.backupCut}}
			requireEqualLines(t, s.listSplits(), test.expected)
		})
	}
}

func TestSalvageReportsAFillingBackupOfAnotherCluster(t *testing.T) {
	reported := []string{"the backup of --fill-from is from another cluster or an earlier release, so transactions on unlisted keys may be split"}
	kept := slotmap.Table{{Last: 4, Version: 1}}
	for name, test := range map[string]struct {
		manifest Manifest
		slots    slotmap.Table
		expected []string
	}{
		"same cluster":      {Manifest{Bootstrap: "own", KeyCount: 1}, kept, nil},
		"another cluster":   {Manifest{Bootstrap: "other", KeyCount: 1}, kept, reported},
		"earlier release":   {Manifest{KeyCount: 1}, kept, reported},
		"empty backup":      {Manifest{Bootstrap: "other"}, kept, nil},
		"no surviving slot": {Manifest{Bootstrap: "other", KeyCount: 1}, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSalvage(SalvageOptions{}, admin.PinnedSurvivors{Survivors: []admin.Survivor{{Slots: test.slots}}})
			s.bootstrap, s.earlier = "own", &storedBackup{Manifest: &test.manifest}
			requireEqualLines(t, s.listSplits(), test.expected)
		})
	}
}
