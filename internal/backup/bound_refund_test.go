package backup

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestCopiedRefundsStayBoundToTheirCounters(t *testing.T) {
	runInParallel(t)
	source, directory := startCluster(t, 1), t.TempDir()
	source.runCommands([]any{"SET", "{a}hold", "ann"})
	for _, counter := range []string{"{a}kept", "{a}replaced-before", "{a}deleted-before", "{a}replaced-after"} {
		source.runCommands([]any{"ONEXPIRE", "{a}hold", counter, 4})
	}
	source.runCommands([]any{"DEL", "{a}replaced-before", "{a}deleted-before"}, []any{"MSET", "{a}kept", 10, "{a}replaced-before", 20})
	source.runExecutable(0, "backup", "--output", directory)
	for subcommand, input := range map[string]string{"restore": directory, "import": writeInput(t, strings.Join(source.exportLines(""), ""))} {
		t.Run(subcommand, func(t *testing.T) {
			target := startCluster(t, 1)
			target.runExecutable(0, subcommand, "--input", input)
			target.runCommands([]any{"DEL", "{a}replaced-after"}, []any{"SET", "{a}replaced-after", 30})
			target.runCommands([]any{"EXPIRE", "{a}hold", 0})
			target.expectReply("[14 20 <nil> 30]", "MGET", "{a}kept", "{a}replaced-before", "{a}deleted-before", "{a}replaced-after")
		})
	}
}

func TestImportedBoundRefundsRecreateNoExpiredCounter(t *testing.T) {
	runInParallel(t)
	c, past := startCluster(t, 1), time.Now().Add(-time.Hour)
	lines := fmt.Sprintf(`{"key":"{a}stock","value":"0","expires_at_ms":%d}`+"\n", past.UnixMilli()) + buildHoldLines("a", 600, past.Add(time.Minute)) +
		`{"key":"{a}open","value":"ann","on_expire":[{"counter":"{a}stock","amount":1}]}` + "\n" + buildStockLine("b") + buildHoldLines("b", 600, past)
	c.runExecutable(0, "import", "--input", writeInput(t, strings.ReplaceAll(lines, `"amount":1`, `"amount":1,"bound":true`)))
	c.runCommands([]any{"EXPIRE", "{a}open", 0})
	c.expectFinalStock("a", "<nil>")
	c.expectFinalStock("b", "600")
}
