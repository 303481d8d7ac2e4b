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

func TestReplyIsLimitedInIntegersAndEmptyValues(t *testing.T) {
	const elementCount = 500
	for _, read := range []string{"LRANGE {s}list 0 -1", "LPOS {s}list  COUNT 0"} {
		for version, expectedPrefix := range map[byte]string{8: "*", 9: "-ERR reply exceeds the limit of 1048576 integers and empty values"} {
			database := newDatabase(t)
			database.version = version
			database.runCommand(append(commandtest.SplitArguments("RPUSH {s}list"), slices.Repeat([][]byte{{}}, elementCount)...))
			var arguments [][]byte
			for argument := range strings.SplitSeq(read, " ") {
				arguments = append(arguments, []byte(argument))
			}
			commands := append(slices.Repeat([][][]byte{arguments}, registry.MaxValuelessCount/elementCount+1), commandtest.SplitArguments("INCR {s}count"))
			discarding := database.state.Clone()
			if reply := database.runTransaction(commands); !strings.HasPrefix(reply, expectedPrefix) {
				t.Fatalf("with version %d, %s replies %.80q, expected %q", version, read, reply, expectedPrefix)
			}
			executed := database.history[len(database.history)-1]
			_, _, err := command.Execute(discarding, executed.position, executed.keys, executed.payload, false)
			testutil.RequireNoError(t, err)
			requireEqualStates(t, discarding, database.state)
		}
	}
}
