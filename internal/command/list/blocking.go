package list

import (
	"cmp"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

var (
	blockingPop  = registry.Blocking{Type: rowformat.TypeList}
	blockingMove = registry.Blocking{Type: rowformat.TypeList, HasDestination: true}
)

// newBlockingPopCommand returns the function of BLPOP or BRPOP key [key ...] timeout.
func newBlockingPopCommand(direction collection.Direction) registry.RunFunction {
	return func(tx registry.Transaction, arguments [][]byte) error {
		list, key, err := registry.StartBlockingPop(tx, openList, arguments, 2)
		if list == nil {
			return err
		}
		return popElements(tx, key, list, direction, 1)
	}
}

// runBlockingMove runs BLMOVE source destination LEFT|RIGHT LEFT|RIGHT timeout.
func runBlockingMove(tx registry.Transaction, arguments [][]byte) error {
	if timeoutErr := registry.CheckTimeout(tx, arguments[5]); timeoutErr != nil {
		_, _, err := parseMoveEnds(arguments)
		return cmp.Or(err, timeoutErr)
	}
	return runMove(tx, arguments)
}

// runBlockingPopPush runs BRPOPLPUSH source destination timeout.
func runBlockingPopPush(tx registry.Transaction, arguments [][]byte) error {
	if err := registry.CheckTimeout(tx, arguments[3]); err != nil {
		return err
	}
	return runPopPush(tx, arguments)
}
