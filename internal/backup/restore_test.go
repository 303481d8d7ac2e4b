package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// interruptRestore leaves a restore unfinished, with more than minKeyCount keys written.
func (c *testCluster) interruptRestore(directory string, minKeyCount int64) {
	c.t.Helper()
	c.interruptTransfer(func() bool {
		keyCount, _ := c.getOptions(0).Client.CountKeys(c.t.Context())
		return keyCount > minKeyCount
	}, func(ctx context.Context, options Options) error {
		_, err := RestoreBackup(ctx, options, directory)
		return err
	})
}

// requireRefusals checks that every node refuses each kind of command on seat, and names the restore as the cause.
func (c *testCluster) requireRefusals(seat string) {
	c.t.Helper()
	largeRead := []any{"STALEGET"}
	for index := range command.MaxWriteKeys {
		largeRead = append(largeRead, fmt.Sprint(seat, index))
	}
	for _, node := range c.GetFile().Nodes {
		client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1, ReadTimeout: waitTimeout})
		for _, arguments := range [][]any{{"SET", seat, "bob", "NX"}, {"GET", seat}, {"MGET", seat, "{a}"}, {"STALEGET", seat}, largeRead, {"DBSIZE"}, {"SCAN", 0}} {
			testutil.WaitUntil(c.t, fmt.Sprint(node.Name, " names the restore for ", arguments[0]), func() bool {
				reply, err := client.Do(c.t.Context(), arguments...).Result()
				if err == nil || errors.Is(err, redis.Nil) {
					c.t.Fatalf("%s at %s replied %.80s; expected a refusal", arguments[0], node.Name, fmt.Sprint(reply))
				}
				return redis.HasErrorPrefix(err, "NOQUORUM a restore")
			})
		}
		testutil.RequireNoError(c.t, client.Close())
	}
}

func TestUnfinishedRestoreRefusesClients(t *testing.T) {
	runInParallel(t)
	const seat = "{b}seat" // in partition 0
	c, directory := startCluster(t, 2), t.TempDir()
	// A key with a refund is restored after all others.
	c.runCommands([]any{"SET", "{b}stock", 9}, []any{"SET", "", "in slot 0"}, []any{"SET", seat, "ann", "EX", 3600}, []any{"ONEXPIRE", seat, "{b}stock", 1})
	expected := c.exportLines("")
	c.runExecutable(0, "backup", "--output", directory)
	c.runCommands([]any{"DEL", seat, "{b}stock"}, []any{"DEL", ""})
	c.interruptRestore(directory, 0)
	c.requireRefusals(seat)

	// A slot must not move, since its destination may have been added after the restore began.
	remainingCount := c.requestRebalance()
	c.ApplyFault("kill", "site0", "site1", "site2")
	c.ApplyFault("start", "site0", "site1", "site2")
	c.requireRefusals(seat)
	time.Sleep(3 * time.Second)
	if actual := c.requestRebalance(); actual != remainingCount {
		t.Errorf("%d slots moved during the restore; expected none", remainingCount-actual)
	}

	c.runExecutable(0, "restore", "--input", directory)
	requireEqualLines(t, c.exportLines(""), expected)
	// A delayed copy of the restore's first request has no effect.
	_, err := c.getOptions(0).Client.RaiseRestorePhase(t.Context(), 1)
	testutil.RequireNoError(t, err)
	c.expectReply("ann", "SET", seat, "bob", "NX", "GET")
	testutil.WaitUntil(t, "slots move", func() bool { return c.requestRebalance() < remainingCount })
}

func TestClusterBootstrappedForRestoreNeverAnswersAsEmpty(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 2)
	directory, damaged := c.createOrderBackup(), t.TempDir()
	testutil.RequireNoError(t, errors.Join(os.CopyFS(damaged, os.DirFS(directory)), os.Remove(getPartPath(damaged, 0))))
	c.ApplyFault("wipe", "site0", "site1", "site2")
	c.ApplyFault("start", "site0", "site1", "site2")
	waitUntil(t, func() error { return c.getOptions(0).Client.InitializeForRestore(t.Context()) })
	c.requireRefusals("order")
	requireContains(t, c.runExecutable(1, "restore", "--input", damaged), "incomplete or damaged")
	c.requireRefusals("{b}")
	c.runExecutable(0, "restore", "--input", directory)
	c.expectReply("paid", "GET", "order")
}
