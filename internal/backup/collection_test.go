package backup

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const pagedMemberCount = 3000

// buildCollectionCommands returns commands that store a collection of each type with pages, and a set without any.
func buildCollectionCommands(prefix string) [][]any {
	members, pairs := []any{"\xff", make([]byte, 5000)}, []any{"-inf", "", "1e-300", make([]byte, 5000)}
	for index := range pagedMemberCount - 2 {
		members, pairs = append(members, fmt.Sprint("member", index)), append(pairs, float64(index)/3, fmt.Sprint("member", index))
	}
	return [][]any{
		append([]any{"ZADD", prefix + "zset"}, pairs...), append([]any{"HSET", prefix + "hash"}, pairs...),
		append([]any{"SADD", prefix + "set"}, members...), {"DEL", prefix + "list"}, append([]any{"RPUSH", prefix + "list"}, members...),
		{"SADD", prefix + "small", "a"}, {"PEXPIREAT", prefix + "set", int64(4e12)},
	}
}

// verifyBackup checks the pages of all collections in a backup, and returns the number of its garbage rows.
func verifyBackup(t *testing.T, directory string) (garbageCount int) {
	t.Helper()
	manifest, err := readManifest(directory)
	testutil.RequireNoError(t, err)
	stored, state := storedBackup{Manifest: manifest, directory: directory}, commandtest.NewState()
	for _, listed := range manifest.Files {
		testutil.RequireNoError(t, stored.scanFile(listed, func(row rowformat.Row) error {
			if state.Set(row.StorageKey, row.Value); row.StorageKey[0] == rowformat.RowGarbage {
				garbageCount++
			}
			return nil
		}))
	}
	testutil.RequireNoError(t, commandtest.VerifyCollections(state))
	return garbageCount
}

// waitForPageSweep waits until the cluster has no garbage row, and checks the pages of each state that it sees.
func (c *testCluster) waitForPageSweep() {
	c.t.Helper()
	waitUntil(c.t, func() error {
		directory := c.t.TempDir()
		_, err := CreateBackup(c.t.Context(), c.getOptions(0), directory)
		testutil.RequireNoError(c.t, err)
		if garbageCount := verifyBackup(c.t, directory); garbageCount > 0 {
			return fmt.Errorf("%d garbage rows remain", garbageCount)
		}
		return nil
	})
}

// modifyCollections runs transactions that each add one member to a sorted set and a list, and create garbage of both
// kinds, until ctx ends. It returns their number.
func (c *testCluster) modifyCollections(ctx context.Context, prefix string) (roundCount int) {
	const script = `redis.call('zadd', KEYS[1], redis.call('rpush', KEYS[2], ARGV[1]), ARGV[1])
		for _, name in ipairs{KEYS[3], KEYS[4]} do for index = 1, 200 do redis.call('rpush', name, ARGV[2]) end end
		redis.call('ltrim', KEYS[3], 0, 0)
		return redis.call('del', KEYS[4])`
	client := c.connectClient()
	for isPending := true; c.t.Context().Err() == nil && (isPending || ctx.Err() == nil); {
		token := fmt.Sprint("round", roundCount)
		err := client.Do(c.t.Context(), "ONCE", token, "EVAL", script, 4, prefix+"zset", prefix+"list", prefix+"trimmed", prefix+"deleted", token, make([]byte, 50)).Err()
		if isPending = err != nil; !isPending {
			roundCount++
		}
	}
	return roundCount
}

// findSlotPrefix returns a hash tag of slot.
func findSlotPrefix(slot uint16) (prefix string) {
	for index := 0; prefix == "" || slotmap.GetSlot([]byte(prefix)) != slot; index++ {
		prefix = fmt.Sprintf("{%d}", index)
	}
	return prefix
}

func TestCollectionsSurviveMigrationSnapshotBackupAndSalvage(t *testing.T) {
	source, prefix := startCluster(t, 2), findSlotPrefix(0)
	source.runCommands(buildCollectionCommands(prefix)...)
	source.runCommands(buildStreamCommands(prefix)...)
	unmodifiedLines := source.exportLines(prefix + "s")

	ctx, stopWrites := context.WithCancel(t.Context())
	defer stopWrites()
	var writer errgroup.Group
	var roundCount int
	writer.Go(func() error { roundCount = source.modifyCollections(ctx, prefix); return nil })
	testutil.WaitUntil(t, "slot 0 has moved", func() bool { return source.requestRebalance() < slotmap.SlotCount/2-segmentSlots })
	var directory string
	testutil.WaitUntil(t, "a backup has garbage", func() bool {
		directory = t.TempDir()
		_, err := CreateBackup(t.Context(), source.getOptions(0), directory)
		testutil.RequireNoError(t, err)
		return verifyBackup(t, directory) > 1
	})
	stopWrites()
	testutil.RequireNoError(t, writer.Wait())
	source.expectReply(fmt.Sprint(pagedMemberCount+roundCount-1), "ZRANK", prefix+"zset", fmt.Sprint("round", roundCount-1))
	source.expectReply(fmt.Sprint(pagedMemberCount+roundCount), "LLEN", prefix+"list")
	source.waitForPageSweep()
	expected := source.exportLines("")

	// Only a site that has received all rows by snapshots survives.
	source.ApplyFault("wipe", "site0")
	source.ApplyFault("start", "site0")
	salvageDirectory := source.salvageFirstSite()
	testutil.RequireNoError(t, source.Stop())

	target := startCluster(t, 1)
	_, err := RestoreBackup(t.Context(), target.getOptions(0), directory)
	testutil.RequireNoError(t, err)
	requireEqualLines(t, target.exportLines(prefix+"s"), unmodifiedLines)
	target.waitForPageSweep()
	for line := range slices.Values(target.exportLines("")) {
		name, _ := findLineName([]byte(line))
		target.runCommands([]any{"DEL", name})
	}
	_, err = RestoreBackup(t.Context(), target.getOptions(0), salvageDirectory)
	testutil.RequireNoError(t, err)
	target.waitForPageSweep()
	requireEqualLines(t, target.exportLines(""), expected)
}

// salvageFirstSite waits until all replicas have equal digests, kills the other sites, and salvages site0.
func (c *testCluster) salvageFirstSite() (directory string) {
	waitUntil(c.t, func() error {
		output, err := exec.CommandContext(c.t.Context(), c.executable, "verify", "--address", c.getOptions(0).Client.Address).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	c.ApplyFault("kill", "site1", "site2")
	directory = c.t.TempDir()
	_, err := SalvageBackup(c.t.Context(), SalvageOptions{Options: c.getOptions(0)}, directory)
	testutil.RequireNoError(c.t, err)
	return directory
}

func TestRestoreSharesNoPageWithItsSource(t *testing.T) {
	key, err := parseLine([]byte(buildSetLine("a", "member", pagedMemberCount)))
	testutil.RequireNoError(t, err)
	built, state := builtCollections{}, commandtest.NewState()
	for _, s := range built.listSpools() {
		s.maxRunCost = defaultRunCost
	}
	testutil.RequireNoError(t, built.addCollection(key, slotmap.GetSlot(key.Name), new(job)))
	record, _ := built.records.pending[0].DecodeKey()
	deleted := rowformat.Row{StorageKey: built.stagingRows.pending[0].StorageKey, Value: rowformat.EncodeGarbage(rowformat.Garbage{Type: key.Type, Descriptor: record.Value})}
	for mask, owner := range []rowformat.Row{deleted, built.records.pending[0].Row, deleted} {
		for _, row := range append(built.pages.pending, pendingRow{Row: owner}) {
			masked := maskGeneration(row.Row, uint64(mask))
			state.Set(masked.StorageKey, masked.Value)
		}
	}
	testutil.RequireNoError(t, commandtest.VerifyCollections(state))
}
