package command_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestReplyIsLimitedInEmptyValues(t *testing.T) {
	const elementCount = 500
	commands := append(slices.Repeat([][][]byte{commandtest.SplitArguments("LRANGE {s}list 0 -1")}, registry.MaxEmptyCount/elementCount+1),
		commandtest.SplitArguments("INCR {s}count"))
	for version, expectedPrefix := range map[byte]string{8: "*", 9: "-ERR reply exceeds the limit of 1048576 empty values"} {
		database := newDatabase(t)
		database.version = version
		database.runCommand(append(commandtest.SplitArguments("RPUSH {s}list"), slices.Repeat([][]byte{{}}, elementCount)...))
		discarding := database.state.Clone()
		if reply := database.runTransaction(commands); !strings.HasPrefix(reply, expectedPrefix) {
			t.Fatalf("with version %d, the reply is %.80q, expected %q", version, reply, expectedPrefix)
		}
		executed := database.history[len(database.history)-1]
		_, _, err := command.Execute(discarding, executed.position, executed.keys, executed.payload, false)
		testutil.RequireNoError(t, err)
		requireEqualStates(t, discarding, database.state)
	}
}
