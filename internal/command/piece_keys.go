package command

import (
	"github.com/vurelia/onetrip/internal/execution/verdict"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// VisitInputKeys visits the name of each key in the input of a piece. The name may refer to input.
func VisitInputKeys(input []byte, visit func(name []byte)) error {
	if verdict.StartsInput(input) {
		return visitResultKeys(input, visit)
	}
	rounds, err := decodeInputs([][]byte{input})
	if err != nil {
		return err
	}
	for _, round := range rounds[0] {
		for _, row := range round.rows {
			if row.storageKey[0] == rowformat.RowRecord {
				visit(rowformat.Row{StorageKey: row.storageKey}.GetKeyName())
			}
		}
	}
	return nil
}
