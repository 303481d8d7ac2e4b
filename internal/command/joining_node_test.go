package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// See journal/bugs/joining-node-applies-version-1-limits.md.
func TestNodeWithoutMembershipGivesNoFinalErrorForACommandOfVersion2(t *testing.T) {
	deletion := commandtest.SplitArguments("DEL" + repeatFormat(" {a}%d", command.MaxWriteKeys))
	for clusterVersion, expectedPrefix := range map[formats.Cluster]string{0: "NOQUORUM", 1: "ERR", 2: "<nil>"} {
		testutil.SetClusterVersion(t, clusterVersion)
		transaction := command.NewTransaction(command.Options{})
		for _, arguments := range [][][]byte{deletion, commandtest.SplitArguments("DEL {a}last")} {
			testutil.RequireNoError(t, transaction.AddCommand(command.Lookup(arguments[0]), arguments))
		}
		_, transactionErr := transaction.Compile(nil)
		for _, err := range []error{transactionErr} {
			if !strings.HasPrefix(fmt.Sprint(err), expectedPrefix) {
				t.Errorf("cluster version %d gives %v, expected %s", clusterVersion, err, expectedPrefix)
			}
		}
		if _, err := command.Compile(commandtest.SplitArguments("NOSUCH a"), command.Options{}); !strings.HasPrefix(fmt.Sprint(err), "ERR unknown command") {
			t.Errorf("cluster version %d gives %v for NOSUCH, expected an unknown command", clusterVersion, err)
		}
	}
}
