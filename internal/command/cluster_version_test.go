package command_test

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/formats"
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

func TestCommandOfLaterClusterVersionIsUnknown(t *testing.T) {
	spec := newVersionedSpec("later", formats.MaxCluster+1)
	testutil.RequireError(t, command.RegisterCommand(t, spec), "needs a new version of formats.Payload")
	_, err := command.Compile([][]byte{[]byte("LATER"), []byte("a")}, command.Options{})
	if testutil.RequireError(t, err, "unknown command 'LATER'"); slices.Contains(command.ListSpecs(), spec) {
		t.Error("ListSpecs has a command of a later cluster version")
	}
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
