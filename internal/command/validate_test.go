package command_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func checkPayload(payload []byte, declared ...order.KeyHash) error {
	_, _, err := command.Execute(commandtest.NewState(), order.Position{}, declared, payload, false)
	return err
}

func TestUnknownPayloadContentIsAnError(t *testing.T) {
	slots := slotmap.Table{{Version: 2}}
	unknownResult := command.CompileSlotMigrationStep(command.SlotMigrationStep{Slots: slots, Attempt: 1, Result: 9}, nil)
	row, _ := rowformat.EncodeKey(rowformat.Key{Name: []byte("k"), Value: []byte("value")})
	rowWrite, _ := command.CompileRows([]rowformat.Row{row}, command.RowOptions{})
	for payload, expected := range map[string]string{
		"":                                   "truncated",
		"\x20\x14\x01k":                      "truncated",
		"\x20\x14\x01k\x01v\x00":             "trailing",
		"\x20\x7e":                           "unknown opcode 63",
		"\x20\x15\x80\x80\x80\x40\x01k\x01v": "unknown options 0x8000000",
		"\x20\x1d\x10\x01k\x01v":             "unknown options 0x10", // APPEND with the option of SET NX
		"\x78\x00\x00\x00\x00\x20\x02\x01k":  "unknown flags 0x8",
		"\x20\x37\x01\x00\x7e":               "unknown mode 63",
		"\x21\x01\x36\x00":                   "inside a transaction",
		"\x20\x3e\x02\x06future\x01k":        `unknown command ["future"]`,
		"\x20\x3e\x02\x08getrange\x01k":      "with 2 arguments",
		"\x20\x3e\x00":                       "with 0 arguments",
		"\x20\x30":                           "no token",
		string(unknownResult.Payload):        "unknown result 9",
		strings.Replace(string(rowWrite.Payload), string(row.Value), "\xf1"+string(row.Value[1:]), 1): "record has format version 15",
	} {
		if err := checkPayload([]byte(payload)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("payload %q has error %v, expected %q", payload, err, expected)
		}
	}
}

func TestSlotMigrationStepWithInvalidRowRepliesWithAnError(t *testing.T) {
	row, _ := rowformat.EncodeKey(rowformat.Key{Name: []byte("k"), Value: []byte("value")})
	row.Value = row.Value[:2]
	operation := command.CompileSlotMigrationStep(command.SlotMigrationStep{Slots: slotmap.Table{{Version: 2}}, Attempt: 1}, []rowformat.Row{row})
	if reply := newDatabase(t).proposeOperation(operation); !strings.HasPrefix(reply, "-ERR invalid row") {
		t.Fatalf("reply %q, expected an error", reply)
	}
}

// Every command gets the arguments of every template, so a command needs no template of its own to be covered.
func TestEveryCompiledPayloadDecodes(t *testing.T) {
	random, specs, acceptedCount := newGenerator(1, 40), command.ListSpecs(), 0
	templates := append(slices.Clone(onetripTemplates), "SCAN 0 MATCH value COUNT number TYPE value")
	requireDecodes := func(operation command.Operation, err error) {
		if err != nil {
			return
		}
		acceptedCount++
		if err := checkPayload(operation.Payload, operation.Keys...); err != nil {
			t.Fatalf("payload %q: %v", operation.Payload, err)
		}
	}
	for range 50_000 {
		commands := random.generateTransaction(templates)
		for _, arguments := range commands {
			if random.IntN(2) == 0 {
				arguments[0] = []byte(specs[random.IntN(len(specs))].Name)
			}
			requireDecodes(command.Compile(arguments, command.Options{}))
			requireDecodes(command.Compile(append(commandtest.SplitArguments("ONCE t"), arguments...), command.Options{}))
		}
		requireDecodes(commandtest.CompileTransaction(nil, commands, command.Options{}))
	}
	if acceptedCount < 50_000 {
		t.Fatalf("%d inputs compiled, expected at least 50000", acceptedCount)
	}
}
