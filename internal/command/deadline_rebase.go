package command

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// CompileDeadlineRebase returns a proposal that converts the absolute deadline of row by the proposal's offset, and moves its
// row of the expiry index (rule S9). It is a sweep that lists the key as a counter, so it stores the record and expires nothing.
func CompileDeadlineRebase(row rowformat.Row) Operation {
	rebase := program{instructions: []registry.Instruction{{
		Opcode: registry.OpcodeSweepKeys, Options: registry.OptionAmount, Amount: 1, Words: [][]byte{bytes.Clone(rowformat.GetClientKey(row.StorageKey))},
	}}}
	return rebase.buildOperation(KindWrite, rowformat.DecodeSlot(row.StorageKey), rebase.hashClientKeys())
}
