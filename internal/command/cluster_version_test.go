package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func newVersionedSpec(name string, minClusterVersion formats.Cluster) *registry.Spec {
	return &registry.Spec{
		Name: name, Class: registry.ClassWrite, Arity: 2, KeyRange: registry.OneKey, MinClusterVersion: minClusterVersion,
		Run: func(tx registry.Transaction, _ [][]byte) error {
			tx.GetReply().WriteInteger(7)
			return nil
		},
	}
}

func TestCommandNeedsAPayloadVersion(t *testing.T) {
	testutil.RequireError(t, command.RegisterCommand(t, newVersionedSpec("later", formats.MaxCluster+1)), "needs a new version of formats.Payload")
}

func TestCommandOfLaterClusterVersionIsUnknown(t *testing.T) {
	testutil.RequireNoError(t, command.RegisterCommand(t, newVersionedSpec("later", formats.MaxCluster)))
	for _, line := range []string{"LATER a", "ONCE t LATER a"} {
		compile := func(clusterVersion *version.Active) error {
			_, err := command.Compile(commandtest.SplitArguments(line), command.Options{ClusterVersion: clusterVersion})
			return err
		}
		testutil.RequireNoError(t, compile(version.NewActive(formats.MaxCluster)))
		testutil.RequireError(t, compile(version.NewActive(formats.MinCluster)), "unknown command 'LATER'")
		testutil.RequireError(t, compile(new(version.Active)), "NOQUORUM this node has not confirmed")
	}
	_, err := command.Compile(commandtest.SplitArguments("NOSUCH a"), command.Options{ClusterVersion: new(version.Active)})
	testutil.RequireError(t, err, "ERR unknown command")
}

func TestPayloadVersionSelectsCalledCommands(t *testing.T) {
	registerCallers(t)
	testutil.RequireNoError(t, command.RegisterCommand(t, newVersionedSpec("added", formats.FirstCluster)))
	runScripts(t, map[string]string{"the cluster version has the command": `
		CALL a ADDED a => :7
		EVAL return(redis.call('ADDED',KEYS[1])) 1 a => :7`})
	runScriptsOn(t, newThirdReleaseDatabase, map[string]string{"the payload is older": `
		CALL a ADDED => -ERR unknown command 'ADDED'
		EVAL return(redis.pcall('ADDED',KEYS[1])) 1 a => -ERR Unknown Redis command called from script`})
}
