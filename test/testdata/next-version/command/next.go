package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// countRevision makes every modification of a string store the new row format.
func (e *entry) countRevision() {
	if e.executor.GetClusterVersion() >= formats.MaxCluster {
		e.Revision++
	}
}

// runRevise counts as a modification of its key, and replies with the number of those since the finalization.
func runRevise(tx registry.Transaction, arguments [][]byte) error {
	e := tx.LoadKey(arguments[1]).(*entry)
	e.markModified()
	tx.GetReply().WriteInteger(int64(e.Revision))
	return nil
}

func init() {
	err := registerCommand(&registry.Spec{
		Name: "revise", Class: registry.ClassWrite, Arity: 2, Flags: []string{"write"}, KeyRange: registry.OneKey, Run: runRevise,
		MinClusterVersion: formats.MaxCluster,
	})
	if err != nil {
		panic(err)
	}
}
