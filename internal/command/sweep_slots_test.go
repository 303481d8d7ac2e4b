package command

import (
	"reflect"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
)

func buildTestSweep(opcode registry.Opcode, amount int64, keys ...string) Operation {
	instruction := registry.Instruction{Opcode: opcode, Options: registry.OptionAmount, Amount: amount}
	for _, key := range keys {
		instruction.Words = append(instruction.Words, []byte(key))
	}
	sweep := program{instructions: []registry.Instruction{instruction}}
	return sweep.buildOperation(KindWrite, slotmap.GetSlot(instruction.Words[0]), sweep.hashClientKeys())
}

// {b} has a lower slot than {a}.
func TestSplitSweepKeepsCountersAndBoundsWithTheirKeys(t *testing.T) {
	const tombstone = 12345
	actual := SplitSweepsBySlot([]Operation{
		buildTestSweep(registry.OpcodeSweepKeys, 2, "{b}1", "{a}1", "{a}2", "{a}free", "{a}total"),
		buildTestSweep(registry.OpcodeClearTombstones, tombstone, "{a}1", "{b}1"),
	})
	expected := []Operation{
		buildTestSweep(registry.OpcodeSweepKeys, 0, "{b}1"),
		buildTestSweep(registry.OpcodeSweepKeys, 2, "{a}1", "{a}2", "{a}free", "{a}total"),
		buildTestSweep(registry.OpcodeClearTombstones, tombstone, "{b}1"),
		buildTestSweep(registry.OpcodeClearTombstones, tombstone, "{a}1"),
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the sweeps are %+v, expected %+v", actual, expected)
	}
}
