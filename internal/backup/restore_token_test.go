package backup

import "testing"

func TestRestoreRefusesClusterWithTokensOfDeletedKeys(t *testing.T) {
	runInParallel(t)
	c, directory := startCluster(t, 1), t.TempDir()
	c.runCommands([]any{"SET", "stock", 10})
	c.runExecutable(0, "backup", "--output", directory)
	c.runCommands([]any{"ONCE", "order", "DECR", "stock"}, []any{"DEL", "stock"})
	requireContains(t, c.runExecutable(1, "restore", "--input", directory), "it has the tokens of earlier writes")
	c.expectReply("0", "EXISTS", "stock")
}
